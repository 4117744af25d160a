# 280. A URL given in place of a file was echoed with its password

**Status:** fixed

**Cause.** An error about a file quotes the file's name, and one about a setting quotes its value. Three fixes looked for a login in the finished message. The first took each `://` by itself, and so showed the start of a password that held one. The second left out logs, and logins without `://`. The third could not see a URL that lacks its `@`, or lacks `://` and has a space in its password: in a message, nothing says where such a value ends.

**Fix.** Its end is known where it enters the process. So `service::logins` notes every argument, `CUSTODY_` variable and string of a configuration, whatever field it was given for. A password begins at the first colon that is not that of a scheme, a port, an IPv6 address, an outpoint or `hex:`, and ends at the last `@` or with the value. No error, check, warning or log line then shows it, or a start of it, plain or escaped. Words that the shell has cut off a password are hidden too. The search for the form of a login stays, for text from elsewhere.

**Not chosen.** Refusing such a value outside the fields for URLs would refuse paths with a colon, which work today. Cutting every message at a suspicious colon loses its cause, and mangles times and module names. Hiding the password's words wherever they occur would show a password such as `node` by the gaps.

**What no rule can see.** Text that is a well-formed address, as `alice:1234` is, or that has no colon and no `@`.

**Tests.** `no_mistyped_url_shows_its_password_wherever_it_is_given` gives five mistyped URLs in thirteen places. 22 of those 65 showed the password before. Also `a_noted_password_is_hidden_however_it_is_quoted`, `a_url_in_place_of_a_file_is_quoted_without_its_password`, `a_login_without_a_scheme_is_quoted_without_its_password` and `no_log_line_holds_a_password`.

**Cost.** An error shows a path with a colon only up to there. While an argument may hold a password, a usage error names the option and not its value. A line with a URL and a later `@` loses what lies between them.
