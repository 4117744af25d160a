# 280. A URL given in place of a file was echoed with its password

**Status:** fixed

**Cause.** Only usage errors hid URLs. An error about a file quotes the file's name.

**Fix.** A command's final error, and each failed check, loses all between its first `://` and its last `@`. Our first fix took each `://` by itself, and so showed the start of a password that held one. Warnings, logs, a password that ends in `://user:password`, and a login without `://` are not covered.

**Test.** `a_url_in_place_of_a_file_is_quoted_without_its_password`.
