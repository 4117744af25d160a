//! A command's default parameters, for its help. They are found by running the very function that chooses them.

use federation::Params;

/// Far enough from any default to move all that is derived from it.
const PROBE_FACTOR: i64 = 600;

/// A parameter that is left unset.
pub struct Listed {
    /// Its name.
    pub name: String,
    /// What it gets if no other is set either.
    pub value: i64,
    /// The parameters that change that.
    pub follows: Vec<String>,
}

/// Lists what `choose` makes of no settings, and probes it with each parameter in turn.
pub fn list(choose: impl Fn(&[(String, String)]) -> Option<Params>) -> Vec<Listed> {
    let table = |settings: &[_]| toml::Table::try_from(choose(settings)?).ok();
    let usual = table(&[]).expect("the defaults are sound").into_iter();
    let mut listed: Vec<_> = usual
        .filter_map(|(name, value)| Some(Listed { name, value: value.as_integer()?, follows: Vec::new() }))
        .collect();
    let probes: Vec<_> = listed.iter().map(|it| (it.name.clone(), (it.value + 1) * PROBE_FACTOR)).collect();
    for (cause, value) in probes {
        let Some(moved) = table(&[(cause.clone(), value.to_string())]) else { continue };
        let others = listed.iter_mut().filter(|it| it.name != cause && moved[&it.name] != it.value.into());
        others.for_each(|it| it.follows.push(cause.clone()));
    }
    listed
}
