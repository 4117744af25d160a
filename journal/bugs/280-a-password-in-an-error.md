# 280. A URL given in place of a file was echoed with its password

**Status:** partly fixed

**Cause.** Only usage errors hid URLs. An error about a file quotes the file's name.

**Fix.** One rule, `service::logging::without_logins`, serves a command's final error, every check, the warnings about gateways and every log line. All goes from the first login's start to the last `@`. A login starts at `://`, or at a `:` in a word that goes on to an `@`. Our first fix took each `://` by itself, and so showed the start of a password that held one. The second left out logs, and logins without `://`.

**Left.** Text that lacks the `@`, or lacks `://` and has a space in its password, cannot be told from other words.

**Tests.** `a_url_in_place_of_a_file_is_quoted_without_its_password`, `a_login_without_a_scheme_is_quoted_without_its_password` and `no_log_line_holds_a_password`.

**Cost.** A line with a URL and a later `@` loses what lies between them.
