//! Variables that hold for an earlier release alone. It passes its environment on, so the operator's own are put back here.

use std::{
    collections::BTreeMap,
    env,
    os::unix::process::CommandExt,
    process::{self, Command},
};

use anyhow::{Result, anyhow};

/// The environment variable that holds the process id, and what each overridden variable was before, as JSON.
const OVERRIDDEN: &str = "OVERRIDDEN_FOR_A_REPLAY";

pub(crate) type Overrides = BTreeMap<&'static str, String>;
type Before = (u32, BTreeMap<String, Option<String>>);

/// Gives the command these variables, and a note of what they were.
pub(crate) fn apply(command: &mut Command, overrides: &Overrides) {
    if overrides.is_empty() {
        return;
    }
    let before = overrides.keys().map(|name| (name.to_string(), env::var(name).ok())).collect();
    let before: Before = (process::id(), before);
    command.envs(overrides).env(OVERRIDDEN, serde_json::json!(before).to_string());
}

/// If this process has come back with overrides, replaces it with one that has none.
pub(crate) fn undo(same_again: impl FnOnce() -> Command) -> Result<()> {
    let noted = env::var(OVERRIDDEN).ok().and_then(|it| serde_json::from_str::<Before>(&it).ok());
    let Some((_, before)) = noted.filter(|(id, _)| *id == process::id()) else { return Ok(()) };
    let mut command = same_again();
    for (name, value) in before {
        match value {
            Some(value) => command.env(name, value),
            None => command.env_remove(name),
        };
    }
    Err(anyhow!("cannot start anew: {}", command.env_remove(OVERRIDDEN).exec()))
}
