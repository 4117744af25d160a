//! Nodes' configuration files: writing one, and trying it before the node does.

mod check;
mod ledger;
mod role;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use follower::Federation;
use keys::{KeyFile, SignerKeys};
use serde::Deserialize;
use service::config::resolve;
use toml_edit::{DocumentMut, Item, Value};

pub(crate) use self::check::out_of_reach;
pub use self::{check::check, role::Role};

/// Parses `NAME=VALUE`.
pub fn setting(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}

/// A commented configuration, with these fields set.
pub fn generate(role: Role, settings: &[(String, String)]) -> Result<String> {
    change(role, role.template(), settings)
}

/// The same configuration, with these fields set.
pub(crate) fn change(role: Role, text: String, settings: &[(String, String)]) -> Result<String> {
    role.accepts(&text).map_err(|error| anyhow!("{}", error.message()))?;
    settings.iter().try_fold(text, |text, (field, value)| {
        let text = set(&text, field, value).with_context(|| format!("`{field}` is no field"))?;
        role.accepts(&text).map_err(|error| anyhow!("`{field}`: {}", error.message()))?;
        Ok(text)
    })
}

fn set(text: &str, field: &str, value: &str) -> Option<String> {
    // An optional field stands there as a comment, and takes that line's place.
    let leaf = field.rsplit('.').next()?;
    let text = text.replacen(&format!("\n# {leaf} = "), &format!("\n{leaf} = "), 1);
    let mut document: DocumentMut = text.parse().ok()?;
    let item = field.split('.').try_fold(document.as_item_mut(), Item::get_mut)?;
    let literal = value.parse::<Value>().ok().filter(|_| !item.is_str());
    *item = Item::Value(literal.unwrap_or_else(|| value.into()));
    Some(document.to_string())
}

/// What the configurations of several roles have in common.
#[derive(Deserialize)]
pub struct Node {
    #[serde(skip)]
    file: PathBuf,
    #[serde(default)]
    key_file: PathBuf,
    passphrase_file: Option<PathBuf>,
    #[serde(default)]
    data_dir: PathBuf,
    #[serde(default)]
    ledger: String,
    first_block: Option<u32>,
    follower: follower::Config,
}

impl Node {
    /// Reads any role's.
    pub fn load(file: &Path) -> Result<Self> {
        Ok(Self { file: file.into(), ..service::config::load(file)? })
    }

    pub(crate) fn data_dir(&self) -> PathBuf {
        resolve(&self.file, &self.data_dir)
    }

    /// Opens its key file. The `passphrase_file` goes before the one that is configured.
    pub fn unlock<K: KeyFile>(&self, passphrase_file: Option<&Path>) -> Result<K> {
        let configured = self.passphrase_file.as_ref().map(|path| resolve(&self.file, path));
        Ok(K::unlock(resolve(&self.file, &self.key_file), passphrase_file.or(configured.as_deref()))?)
    }

    /// The federation that it names, with its addresses and its sources of snapshots.
    pub fn federation(&self) -> Result<Federation> {
        Ok(self.follower.load(&self.file)?)
    }

    /// Lets a reader start from its snapshots. A signer's count only with its keys.
    pub fn lend_snapshots(&self, mut to: Federation, signer: Option<&SignerKeys>) -> Federation {
        match signer {
            Some(keys) => to.borrow_snapshots(&self.data_dir(), keys.identity.public().into()),
            None => to.borrow_unsigned_snapshots(&self.data_dir()),
        }
        to
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    #[test]
    fn every_template_is_taken_by_its_node_also_with_every_optional_line_switched_on() {
        for role in Role::value_variants() {
            let template = role.template();
            role.accepts(&template).unwrap();
            let is_field = |line: &&str| line.split(' ').nth(1) == Some("=");
            let all = template.lines().map(|line| line.strip_prefix("# ").filter(is_field).unwrap_or(line));
            role.accepts(&all.collect::<Vec<_>>().join("\n")).unwrap();
        }
    }

    #[test]
    fn settings_keep_the_comments_and_a_wrong_one_is_named() {
        let with = |role, field: &str, value: &str| generate(role, &[(field.into(), value.into())]);
        let text = with(Role::Signer, "passphrase_file", "1234").unwrap();
        assert!(text.contains("you are asked.\npassphrase_file = \"1234\"\n"), "{text}");
        assert!(
            with(Role::Gateway, "follower.genesis", "/g").unwrap().contains("beside it.\ngenesis = \"/g\"")
        );
        assert!(with(Role::Gateway, "max_in_flight", "many").unwrap_err().to_string().starts_with("`max_in"));
        assert!(
            with(Role::Gateway, "lisen", "x").unwrap_err().to_string().contains("expected one of `listen`")
        );
    }
}
