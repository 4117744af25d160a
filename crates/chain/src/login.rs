//! Where a node is, and how to log in to it: `http://user:password@host:port`, or `http://host:port?cookie=/path`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use percent_encoding::percent_decode_str;
use reqwest::Url;
use tokio::{sync::Mutex, task::spawn_blocking};

use crate::Error;

#[derive(Clone)]
pub(crate) enum Login {
    Password(String, String),
    /// A file that holds `user:password`. Core writes a new one each time it starts. With it goes what it last held.
    Cookie(PathBuf, Arc<Mutex<Option<(String, String)>>>),
}

impl Login {
    /// Splits the text into a URL that can be printed, and the login.
    pub(crate) fn parse(text: &str) -> Result<(Url, Self), Error> {
        let bad = |why: &str| Error::Url(why.into());
        let rest = text.trim().split_once("://").filter(|(scheme, _)| scheme.eq_ignore_ascii_case("http"));
        let (_, rest) = rest.ok_or_else(|| bad("its scheme is not http"))?;
        let (node, login) = match rest.split_once("?cookie=").filter(|(node, _)| !node.contains('@')) {
            Some((node, file)) if file.starts_with('/') => (node, Self::Cookie(file.into(), Arc::default())),
            Some(_) => return Err(bad("the cookie file's path must start with /")),
            None => {
                // No host has an `@`, so a password may have any character.
                let (login, node) = rest.rsplit_once('@').unwrap_or(("", rest));
                let (user, password) = login.split_once(':').unwrap_or((login, ""));
                let decode = |part| percent_decode_str(part).decode_utf8_lossy().into_owned();
                (node, Self::Password(decode(user), decode(password)))
            }
        };
        Ok((Url::parse(&format!("http://{node}")).map_err(|error| bad(&error.to_string()))?, login))
    }

    /// The user and the password. A cookie is read again only once it has been `refused`, and on another thread, since
    /// it lies on the node's disk and the caller may be the thread that pays.
    pub(crate) async fn read(&self, refused: Option<&(String, String)>) -> Result<(String, String), Error> {
        let (file, mut known) = match self {
            Self::Password(user, password) => return Ok((user.clone(), password.clone())),
            Self::Cookie(file, known) => (file.clone(), known.lock().await),
        };
        if let Some(login) = known.as_ref().filter(|it| Some(*it) != refused) {
            return Ok(login.clone());
        }
        let read = spawn_blocking(move || read_cookie(&file)).await;
        Ok(known.insert(read.map_err(|error| Error::Unreachable(error.to_string()))??).clone())
    }
}

fn read_cookie(file: &Path) -> Result<(String, String), Error> {
    // The file is gone while the node is down, so that passes as an outage does.
    let lacking = |why: String| Error::Unreachable(format!("its cookie file {}: {why}", file.display()));
    let text = std::fs::read_to_string(file).map_err(|error| lacking(error.to_string()))?;
    let line = text.trim_start_matches('\u{feff}').lines().next().unwrap_or_default();
    let (user, password) = line.split_once(':').ok_or_else(|| lacking("expected user:password".into()))?;
    Ok((user.into(), password.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_password_may_have_any_character_and_is_never_printed() {
        for (written, meant) in [("a/b#c?d@e:f", "a/b#c?d@e:f"), ("se%40cret", "se@cret"), ("100%", "100%")] {
            let (url, login) = Login::parse(&format!("http://s1:{written}@127.0.0.1:7000")).unwrap();
            assert_eq!(url.as_str(), "http://127.0.0.1:7000/");
            assert_eq!(login.read(None).await, Ok(("s1".into(), meant.into())));
        }
        for wrong in
            ["ftp://s1:secret@host", "s1:secret@host", "http://s1:secret", "http://host?cookie=secret"]
        {
            assert!(!Login::parse(wrong).err().unwrap().to_string().contains("secret"));
        }
    }

    #[tokio::test]
    async fn a_cookie_is_read_again_only_once_refused_and_a_missing_one_is_an_outage() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("core@main #1");
        let (url, login) = Login::parse(&format!("http://node:8332?cookie={}", file.display())).unwrap();
        assert_eq!(url.as_str(), "http://node:8332/");
        assert!(matches!(login.read(None).await, Err(Error::Unreachable(why)) if why.contains("core@main")));
        let mut refused = None;
        for (saved, password) in [("__cookie__:first", "first"), ("\u{feff}__cookie__:a:%40\r\n", "a:%40")] {
            std::fs::write(&file, saved).unwrap();
            let wanted = ("__cookie__".into(), password.into());
            assert_eq!(login.read(refused.as_ref()).await.as_ref(), Ok(&wanted));
            std::fs::write(&file, "unread:unread").unwrap();
            assert_eq!(login.read(None).await.as_ref(), Ok(&wanted));
            refused = Some(wanted);
        }
    }
}
