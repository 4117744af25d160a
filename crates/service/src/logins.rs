//! Keeps passwords out of all that a process says.
//!
//! A mistyped URL cannot be told from the words around it in a message. It can where it enters the process, since its end is
//! known there. So every argument, variable and configured string is noted, whatever it was given for.

use std::{
    env,
    fmt::Display,
    ops::Range,
    sync::{PoisonError, RwLock},
};

use toml::Value;

static NOTED: RwLock<Vec<Login>> = RwLock::new(Vec::new());

/// What may be a login.
#[derive(PartialEq)]
struct Login {
    /// With its colon. It is empty for a later piece of a password.
    user: String,
    password: String,
}

/// Hides the password that this value may hold from all later messages, and says whether it may hold one.
fn note(value: &str) -> bool {
    Login::within(value).map(Login::hide).is_some()
}

/// The same for each string and key in a configuration.
pub fn note_toml(text: &str) {
    let mut open = Vec::from_iter(text.parse().map(Value::Table));
    if open.is_empty() {
        text.split(['\n', '"', '\'']).for_each(|piece| _ = note(piece));
    }
    while let Some(value) = open.pop() {
        match value {
            Value::String(text) => _ = note(&text),
            Value::Array(items) => open.extend(items),
            Value::Table(fields) => {
                open.extend(fields.into_iter().flat_map(|(key, value)| [key.into(), value]))
            }
            _ => {}
        }
    }
}

/// The same for this process's arguments and its `CUSTODY_` variables. Says whether the arguments may hold a password.
pub fn note_the_command_line() -> bool {
    let variables = env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("CUSTODY_"));
    variables.for_each(|(_, value)| _ = note(&value.to_string_lossy()));
    let words = Vec::from_iter(env::args_os().skip(1).map(|it| it.to_string_lossy().into_owned()));
    let logins = Vec::from_iter((0..words.len()).filter(|at| note(&words[*at])));
    // Without quotes, the shell has cut the password at its spaces.
    for rest in logins.iter().filter(|at| !words[**at].contains('@')).map(|at| &words[at + 1..]) {
        for word in &rest[..rest.iter().position(|it| it.contains('@')).map_or(0, |last| last + 1)] {
            Login { user: String::new(), password: word.clone() }.hide();
        }
    }
    !logins.is_empty()
}

impl Login {
    /// A password begins at the first colon that has no other meaning, and ends at the last `@`, or with the value.
    fn within(value: &str) -> Option<Self> {
        let is_time =
            value.rsplit('=').next()?.chars().all(|it| it.is_ascii_digit() || "-:.TZ+".contains(it));
        let is_time = is_time && value.split(':').next()?.ends_with(|it: char| it.is_ascii_digit());
        value.match_indices(':').filter(|_| !is_time).find_map(|(at, _)| {
            let (before, after) = (&value[..at], &value[at + 1..]);
            let user = before.rsplit(|it: char| !it.is_alphanumeric()).next()?;
            let password = after.rsplit_once('@').map_or(after, |(password, _)| password);
            let is_scheme =
                after.starts_with("//") && !before.contains(':') || ["http", "https"].contains(&user);
            let is_ipv6 =
                before.rsplit_once('[').is_some_and(|(_, it)| !it.contains(']')) && after.contains(']');
            let is_hex = |text: &str| text.len() == 64 && text.bytes().all(|it| it.is_ascii_hexdigit());
            let is_ours = is_hex(user) || user == "hex" && after.bytes().all(|it| it.is_ascii_hexdigit());
            let is_port = is_port(before, after) && !(after.contains('@') && password.contains(' '));
            (!(is_scheme || is_ipv6 || is_ours || is_port))
                .then(|| Self { user: format!("{user}:"), password: password.into() })
        })
    }

    fn hide(self) {
        let (escaped, mut noted) =
            (format!("{:?}", self.password), NOTED.write().unwrap_or_else(PoisonError::into_inner));
        for password in [escaped[1..escaped.len() - 1].into(), self.password] {
            let login = Self { user: self.user.clone(), password };
            if !noted.contains(&login) {
                noted.push(login);
            }
        }
    }

    /// Where the text has this password, or after its user a start of it, as the folder of a path is.
    fn shown_in<'a>(&'a self, text: &'a str) -> impl Iterator<Item = Range<usize>> {
        let starts = text.match_indices(&self.user).map(|(at, user)| at + user.len());
        let shown = starts.map(|start| {
            let same =
                text[start..].chars().zip(self.password.chars()).take_while(|(left, right)| left == right);
            start..start + same.map(|(it, _)| it.len_utf8()).sum::<usize>()
        });
        shown.filter(|it| !it.is_empty() && (!self.user.is_empty() || it.len() == self.password.len()))
    }
}

/// Whether a colon between these has a port after it, in an address that goes on as one can.
fn is_port(before: &str, after: &str) -> bool {
    let rest = after.trim_start_matches(|it: char| it.is_ascii_digit());
    let host = before.rsplit(['/', ',', '=', '@']).next().unwrap_or_default();
    let may_have_a_path = host.contains(['.', ']']) || host == "localhost";
    let next = rest.trim_start_matches(['/', '"', '\'', ']', ' ']);
    after[..after.len() - rest.len()].parse::<u16>().is_ok()
        && (next.is_empty()
            || next.starts_with("?cookie=")
            || next.starts_with(',') && next.contains(':')
            || rest.starts_with('/') && may_have_a_path)
}

/// Whether [`without_logins`] could change this text, or any string that it holds as JSON.
pub(crate) fn may_show_a_login(text: &str) -> bool {
    let noted = NOTED.read().unwrap_or_else(PoisonError::into_inner);
    text.contains('@') || noted.iter().any(|login| text.contains(&login.user))
}

/// The text without any password that has been noted, and without whatever else has the form of a login.
pub fn without_logins(text: impl Display) -> String {
    let (text, noted) = (format!("{text:#}"), NOTED.read().unwrap_or_else(PoisonError::into_inner));
    let mut hidden = Vec::from_iter(noted.iter().flat_map(|login| login.shown_in(&text)));
    hidden.extend(login_by_its_form(&text));
    hidden.sort_by_key(|range| range.start);
    let (mut shown, mut done) = (String::new(), 0);
    for Range { start, end } in hidden {
        if start > done || shown.is_empty() {
            shown.extend([&text[done..start], "***"]);
        }
        done = done.max(end);
    }
    shown + &text[done..]
}

/// A password may hold anything, even another URL, so this is all from the first login's start to the last `@`. A login starts
/// after `://`, or else after a `:` in a word that goes on to an `@`. The examples that messages give do not count.
fn login_by_its_form(text: &str) -> Option<Range<usize>> {
    const EXAMPLES: [&str; 2] = [" http://user:password", " https://name:password"];
    let is_example =
        |at: usize| EXAMPLES.iter().any(|it| text[..at].ends_with(it)) && text[at..].starts_with("@host");
    let ends = Vec::from_iter(text.match_indices('@').map(|(at, _)| at).filter(|at| !is_example(*at)));
    let end = *ends.last()?;
    let in_its_word = |&at: &usize| {
        let word = text[..at].rsplit(char::is_whitespace).next()?;
        Some(at - word.len() + word.find(':')?)
    };
    let colon = text[..end].find("://").into_iter().chain(ends.iter().find_map(in_its_word)).min()?;
    Some(colon + if text[colon..].starts_with("://") { 3 } else { 1 }..end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_keeps_its_examples_and_loses_every_login() {
        for kept in ["expected http://host:port or https://name:password@host", "b1: ask about b1@host:7201"]
        {
            assert_eq!(without_logins(kept), kept);
        }
        for (text, shown) in [
            ("http://a:b @/c@one, https://token@two", "http://***@two"),
            (
                "http://a:b://c@one is not http://user:password@host",
                "http://***@one is not http://user:password@host",
            ),
            ("http://a:b://user:password@host", "http://***@host"),
            ("error: alice:b@c d@one: no such file", "error: alice:***@one: no such file"),
            ("http:/alice:b://c@one", "http:***@one"),
        ] {
            assert_eq!(without_logins(text), shown);
        }
    }

    #[test]
    fn a_noted_password_is_hidden_however_it_is_quoted() {
        for value in
            ["http://u1:pass word", "u2:pass \"word@node", "ledger=u3:12 pass@node", "u4:pa/ss://word"]
        {
            assert!(note(value));
            let folder = std::path::Path::new(value).parent().unwrap();
            let said = without_logins(format!("{value}, {value:?} in {}: why", folder.display()));
            assert!(["pa", "word"].iter().all(|it| !said.contains(it)) && said.ends_with(": why"), "{said}");
        }
    }

    /// Bug 814.
    #[test]
    fn a_password_that_starts_like_a_port_or_a_time_or_is_in_a_key_is_hidden() {
        let mut leaks = Vec::new();
        for (user, start) in ["12Z", "12+", "12/", "12?", "12:", "12,", "12'", "12\""].iter().enumerate() {
            let value = format!("http://v{user}:{start}word");
            note(&value);
            leaks.push(without_logins(value));
        }
        for (text, key) in [("'w1:word' = 1", "w1:word"), ("'w2:word' = 1\n'w2:word' = 2", "w2:word")] {
            note_toml(text);
            leaks.push(without_logins(key));
        }
        leaks.retain(|it| it.contains("word"));
        assert_eq!(leaks, [""; 0]);
    }

    #[test]
    fn addresses_outpoints_accounts_and_times_hold_no_password() {
        let (outpoint, account) = (format!("{}:70000=x", "a".repeat(64)), format!("hex:{}", "a".repeat(64)));
        for value in [
            "http://one.example:80/path,https://two:443/",
            "one:80,two:80",
            "http://node:8332?cookie=/core@main",
            "sources=[\"http://[fe80::a]:80\"]",
            "b1@host:7201",
            "2027-01-10T09:30:00Z",
            &outpoint,
            &account,
        ] {
            assert!(!note(value), "{value}");
        }
    }
}
