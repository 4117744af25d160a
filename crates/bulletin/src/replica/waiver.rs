//! The file in which a replica's operator names the [witnesses](super::witnesses) that it is to do without.
//!
//! Each start deletes it. So it ends one wait, and neither a backup nor a habit can make silence count as a no.

use std::{collections::BTreeSet, fs::File, io, io::Read, path::Path};

use tokio::task::spawn_blocking;

/// Far more than all nodes' names take.
const MAX_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) enum Waiver {
    #[default]
    Absent,
    Unreadable(io::Error),
    Of(BTreeSet<String>),
}

impl Waiver {
    pub async fn read(path: &Path) -> Self {
        let path = path.to_owned();
        let text = spawn_blocking(move || io::read_to_string(File::open(path)?.take(MAX_BYTES))).await;
        match text.unwrap_or_else(|ended| Err(ended.into())) {
            Ok(text) => Self::parse(&text),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Self::Absent,
            Err(error) => Self::Unreadable(error),
        }
    }

    /// The names stand on lines of their own, or between commas.
    pub fn parse(text: &str) -> Self {
        Self::Of(text.split([',', '\n']).map(|name| name.trim().to_owned()).collect())
    }

    pub fn lists(&self, name: &str) -> bool {
        matches!(self, Self::Of(names) if names.contains(name))
    }

    /// What to do about the nodes that are awaited in spite of this, which was read from `path`.
    pub fn advice(&self, path: &Path, has_quorums: bool) -> String {
        if !has_quorums {
            return "Start them. So many cannot be waived.".into();
        }
        let remark = match self {
            Self::Absent => String::new(),
            Self::Unreadable(error) => format!(" That file cannot be read: {error}."),
            Self::Of(_) => " That file is there, but lacks these names, as they are spelt here.".into(),
        };
        format!(
            "Start them. If that cannot be done, waive them, which gives up any block that only they hold: write their names to {}.{remark}",
            std::path::absolute(path).unwrap_or_else(|_| path.into()).display()
        )
    }
}
