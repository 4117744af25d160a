//! Where the rules change, a process hands over to the release that knows them.

use std::{
    env,
    ffi::{OsStr, OsString},
    os::unix::{ffi::OsStrExt, process::CommandExt},
    process::{self, Command},
};

use federation::{RULES, Rules, rules::OtherRules};
use operator::scratch::Scratch;
use service::logging::say_at_last;

use crate::overrides::{self, Overrides};

/// The environment variable that lists the earlier releases to which this process has handed over.
const WENT_BACK_TO: &str = "HANDED_BACK_TO";
/// The one that holds `PID:RULES:STAMPS:FILE` of the program that was started. The id keeps other processes from believing it.
const STARTED_AS: &str = "HANDED_OVER_BY";
/// The one that holds when this process last started anew, in milliseconds since the Unix epoch.
const STARTED_ANEW_AT: &str = "STARTED_ANEW_AT";
/// A fault that is back so soon is not one that a start mends: a full disk, say.
const LEAST_RUN_MS: u64 = 60_000;

/// Ends a command, or hands it over with its scratch folder.
pub(crate) fn finish<T>(outcome: anyhow::Result<T>, scratch: Scratch) -> anyhow::Result<T> {
    let more: Vec<_> = scratch.path().iter().flat_map(|it| ["--scratch".as_ref(), it.as_os_str()]).collect();
    let outcome = outcome.map_err(|error| hand_over(error, &more));
    scratch.remove();
    outcome
}

/// If the error is that other rules come next, replaces this process with their release, and gives that the same arguments
/// and then `more`. The process id and the environment stay, so a supervisor sees no restart.
pub(crate) fn hand_over(error: anyhow::Error, more: &[&OsStr]) -> anyhow::Error {
    hand_over_with(error, more, &Overrides::new())
}

/// The rules that come next, if that is the error.
pub(crate) fn other_rules(error: &anyhow::Error) -> Option<Rules> {
    error.chain().find_map(|cause| cause.downcast_ref()).map(|OtherRules(rules)| *rules)
}

/// The same as [`hand_over`], with these changes to the environment.
pub(crate) fn hand_over_with(error: anyhow::Error, more: &[&OsStr], overrides: &Overrides) -> anyhow::Error {
    let Some(rules) = other_rules(&error) else { return error };
    let (release, mut arguments) = (rules.release(), env::args_os());
    if arguments.next().is_some_and(|ours| ours == *release) {
        return error.context(format!("`{release}` is the wrong release"));
    }
    // Each upgrade is passed once on the way forward, so only a loop goes back to a release again.
    let mut went_back_to = env::var(WENT_BACK_TO).unwrap_or_default();
    if rules.0 < RULES.0 {
        if went_back_to.split(' ').any(|it| it == release) {
            return error.context(format!(
                "this release and `{release}` keep handing over to each other; make a fresh bookmark, and move the folder \
                 `snapshots` out of the data folder"
            ));
        }
        went_back_to = format!("{went_back_to} {release}");
    }
    let started_as = started_as();
    let program = file_for(rules, &started_as).unwrap_or(release.as_ref());
    say_at_last(&format!("handing over to {}", program.display()));
    let mut command = Command::new(program);
    command.arg0(&release).env(STARTED_AS, &started_as);
    command.env(WENT_BACK_TO, went_back_to).envs(replica::for_the_next_release());
    overrides::apply(&mut command, overrides);
    let failure = command.args(arguments).args(more).exec();
    error.context(format!("cannot run `{}`: {failure}", program.display()))
}

/// Replaces this process with a new start of the same program, as an upgrade does. It returns if that would be a loop.
pub(crate) fn start_anew() {
    let (now, last) = (service::now_ms(), env::var(STARTED_ANEW_AT).ok().and_then(|it| it.parse().ok()));
    if last.is_some_and(|last| now.abs_diff(last) < LEAST_RUN_MS) {
        return;
    }
    let failure = the_same_again().env(STARTED_ANEW_AT, now.to_string()).exec();
    say_at_last(&format!("cannot start anew: {failure}"));
}

/// If the error is that a cut has come, starts anew, so that nothing in memory is left of a dropped branch.
pub(crate) fn take_a_cut(error: anyhow::Error) -> anyhow::Error {
    if !error.chain().any(|cause| cause.is::<follower::cut::Arrival>()) {
        return error;
    }
    error.context(format!("cannot start anew: {}", the_same_again().exec()))
}

fn the_same_again() -> Command {
    let mut command = this_command();
    // A rebuild may have to pass through the earlier releases again.
    command.env_remove(WENT_BACK_TO).envs(replica::for_the_next_release());
    say_at_last("starting anew");
    command
}

/// This program, with its arguments.
pub(crate) fn this_command() -> Command {
    let mut arguments = env::args_os();
    let name = arguments.next().unwrap_or_default();
    let mut command =
        Command::new(env::current_exe().ok().filter(|it| it.exists()).unwrap_or(name.clone().into()));
    command.arg0(name).args(arguments);
    command
}

/// The rules of the program that was started as this process.
pub(crate) fn started_with() -> Rules {
    started_as().to_string_lossy().split(':').nth(1).and_then(|it| it.parse().ok()).map_or(RULES, Rules)
}

fn started_as() -> OsString {
    let process = format!("{}:", process::id());
    env::var_os(STARTED_AS).filter(|it| it.as_bytes().starts_with(process.as_bytes())).unwrap_or_else(|| {
        let file = env::current_exe().map_or_else(|_| env::args_os().next().unwrap_or_default(), Into::into);
        let mut ours =
            OsString::from(format!("{process}{RULES}:{}:", stamps(RULES, &file).unwrap_or_default()));
        ours.push(file);
        ours
    })
}

/// The program that was started does all the work under its own rules. Else the installed release would stand in for a
/// build that is on trial, or that has a fix. But once either file has changed, the installed one is the operator's latest
/// word, and the one that `motion check` has tried.
fn file_for(rules: Rules, started_as: &OsStr) -> Option<&OsStr> {
    let prefix = format!("{}:{rules}:", process::id());
    let mut note = started_as.as_bytes().strip_prefix(prefix.as_bytes())?.splitn(2, |byte| *byte == b':');
    let (noted, file) = (note.next()?, OsStr::from_bytes(note.next()?));
    (stamps(rules, file)?.as_bytes() == noted).then_some(file)
}

fn stamps(rules: Rules, file: &OsStr) -> Option<String> {
    follower::release_stamps(rules, file.as_ref(), &env::var_os("PATH").unwrap_or_default())
}
