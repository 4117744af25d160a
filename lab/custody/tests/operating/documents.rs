//! The commands in the operator's documents. A block that opens with "```sh NAME" is the step NAME.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::LazyLock;

const OPERATING: &str = include_str!("../../../../docs/operating.md");
const API: &str = include_str!("../../../../docs/api.md");
const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");
const ALERTS: &str = include_str!("../../../../deploy/prometheus/alerts.yml");
const ALERT_TESTS: &str = include_str!("../../../../deploy/prometheus/alerts_test.yml");

/// An earlier release's guides, if `$CUSTODY_RELEASED` names its source. A test of the upgrade from it follows those.
pub fn released() -> Option<[&'static str; 2]> {
    static GUIDES: LazyLock<Option<[&str; 2]>> = LazyLock::new(|| {
        let docs = Path::new(&std::env::var_os("CUSTODY_RELEASED")?).join("docs");
        Some(
            ["operating.md", "runbook.md"].map(|it| &*std::fs::read_to_string(docs.join(it)).unwrap().leak()),
        )
    });
    *GUIDES
}

/// The steps that this release takes only in their new form. CHANGELOG.md must name each.
const CHANGED: [&str; 1] = ["cut-stop"];

fn steps() -> impl Iterator<Item = (&'static str, &'static str)> {
    let earlier = released().into_iter().flat_map(steps_in).filter(|step| !CHANGED.contains(&step.0));
    earlier.chain(steps_in([OPERATING, API, RUNBOOK]))
}

fn steps_in<const N: usize>(guides: [&'static str; N]) -> impl Iterator<Item = (&'static str, &'static str)> {
    let blocks = guides.into_iter().flat_map(|text| text.split("```").skip(1).step_by(2));
    blocks.map(|block| {
        let step = block.strip_prefix("sh ").and_then(|block| block.split_once('\n'));
        step.unwrap_or_else(|| panic!("this block has no name: {block}"))
    })
}

pub fn step(name: &str) -> &'static str {
    steps().find(|step| step.0 == name).unwrap_or_else(|| panic!("the documents have no step {name}")).1
}

#[test]
fn every_block_in_the_documents_is_named_by_a_test() {
    let tests = [
        include_str!("founders.rs"),
        include_str!("repairs.rs"),
        include_str!("replacement.rs"),
        include_str!("amendments.rs"),
        include_str!("sponsors.rs"),
        include_str!("upgrade.rs"),
        include_str!("archives.rs"),
        include_str!("books.rs"),
        include_str!("cuts.rs"),
        include_str!("hardware.rs"),
        include_str!("few_steps.rs"),
        include_str!("policies.rs"),
    ]
    .concat();
    let mut names = BTreeSet::new();
    for (name, _) in steps() {
        assert!(names.insert(name), "two blocks are named {name}");
        assert!(tests.contains(&format!("\"{name}\"")), "no test runs {name}");
    }
}

#[test]
fn every_alert_has_a_test_and_links_to_the_runbook_entry_that_names_it() {
    let alerts: Vec<_> = ALERTS.split("- alert: ").skip(1).collect();
    assert!(!alerts.is_empty());
    for alert in alerts {
        let name = alert.lines().next().unwrap();
        let anchor = alert.split_once("runbook.md#").unwrap().1.lines().next().unwrap();
        let is_linked =
            |entry: &&str| entry.lines().next().unwrap().to_lowercase().replace(' ', "-") == anchor;
        assert!(RUNBOOK.split("\n## ").find(is_linked).is_some_and(|entry| entry.contains(name)), "{name}");
        assert!(ALERT_TESTS.contains(name), "{name} has no test");
    }
}

#[test]
fn the_shipped_unit_sets_nothing_that_commands_cannot_read_in_the_configuration() {
    let unit = include_str!("../../../../deploy/systemd/custody@.service");
    let setting = unit.lines().find(|line| line.starts_with("Environment=CUSTODY_"));
    assert_eq!(setting, None, "only the node sees this setting");
}
