//! Nodes' configuration files: writing one, and trying it before the node does.

mod check;
mod ledger;
mod role;

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use follower::Federation;
use serde::Deserialize;
use toml_edit::{DocumentMut, Item, Value};

pub use self::{check::check, role::Role};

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

/// The federation that a node's configuration names, with its addresses and its sources of snapshots.
pub fn federation_of(file: &Path) -> Result<Federation> {
    #[derive(Deserialize)]
    struct AnyNode {
        follower: follower::Config,
    }
    Ok(service::config::load::<AnyNode>(file)?.follower.load(file)?)
}

/// The same, with the snapshots of a node that is no signer to start from.
pub fn federation_with_snapshots_of(file: &Path) -> Result<Federation> {
    #[derive(Deserialize)]
    struct AnyNode {
        data_dir: std::path::PathBuf,
    }
    let (mut federation, node) = (federation_of(file)?, service::config::load::<AnyNode>(file)?);
    federation.borrow_unsigned_snapshots(&service::config::resolve(file, &node.data_dir));
    Ok(federation)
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
