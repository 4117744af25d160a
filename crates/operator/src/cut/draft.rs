//! From the members' stops to a cut that lacks only approvals. It is made at one signer's anchor, from that signer's records.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail};
use client::words::names;
use federation::cut::{BadCut, BadStop, Cut, SignedCut, Stop};
use federation::{Digest, Epoch, Key, Rules, State};
use follower::anchor::Anchor;

use super::{OwnSigner, Summary, check_is_free, check_release, read_stop};
use crate::motion::ReplicaChanges;

/// What an operator asks for.
#[derive(clap::Args)]
pub struct Draft {
    /// All the stops that you have, your own among them.
    #[arg(required = true)]
    stops: Vec<PathBuf>,
    /// The configuration of your signer.
    #[arg(long, value_name = "FILE", default_value = "signer.toml")]
    pub config: PathBuf,
    #[command(flatten)]
    replicas: ReplicaChanges,
    /// Upgrade to this version of the rules.
    #[arg(long, value_name = "VERSION")]
    rules: Option<u32>,
    /// The draft to create.
    #[arg(long, value_name = "FILE", default_value = "draft.cut")]
    out: PathBuf,
}

impl Draft {
    /// Writes the draft. Stops that cannot count are left out, and the summary names them.
    pub fn write(self, signer: &OwnSigner) -> Result<Summary> {
        let out = &self.out;
        let (OwnSigner { federation, data_dir, keys }, id) = (signer, signer.id());
        let me = Key::from(keys.identity.public());
        let mut given: Vec<_> =
            self.stops.iter().map(|path| Ok((read_stop(path, id)?, path))).collect::<Result<_>>()?;
        given.sort_by_key(|(stop, _)| std::cmp::Reverse((stop.term, stop.position)));
        let own = given.iter().find(|(stop, _)| stop.member == me);
        let (own, _) =
            own.context("your own signer's stop is not among these; run `custody cut stop` first")?;
        let tip = follower::cut::state_at(federation, data_dir, me, anchor(own.position, &own.hash))
            .context("your signer's records do not lead to its stop; have another operator make the draft")?;
        let state = &*tip.state;
        let is_ancestor =
            |at, hash: &Digest| follower::cut::is_ancestor(federation, data_dir, anchor(at, hash), &tip);

        let (mut stops, mut left_out, mut astray) = (Vec::<Stop>::new(), Vec::new(), Vec::new());
        for (stop, path) in &given {
            let (name, path) =
                (state.confirmer(&stop.member).map_or("its author", |card| &card.name), path.display());
            match state.check_stop(stop, is_ancestor) {
                Ok(()) if stops.iter().any(|it| it.member == stop.member) => {}
                Ok(()) => stops.push(stop.clone()),
                Err(BadStop::Beyond(theirs)) => bail!(
                    "a cut from here would be too low: your signer stopped at block {}, and that of {name} at {theirs}. \
                     Have {name} make the draft. Only if that fails, leave out {path}",
                    own.position
                ),
                Err(BadStop::Term(theirs, ours)) if theirs > ours => bail!(
                    "{name} has taken cut {theirs}, and your signer has not. Install that cut, and stop again. If there \
                     is no such cut, leave out {path}"
                ),
                Err(why) => {
                    astray.extend(matches!(why, BadStop::Branch(_)).then(|| name.to_string()));
                    left_out.push(format!("{path}: {why}"));
                }
            }
        }
        state.check_stops(&stops, is_ancestor).map_err(|bad| match bad {
            BadCut::Stops { epoch, .. } => anyhow!("{bad}. {}", advice(state, epoch, &stops, &astray)),
            bad => bad.into(),
        })?;
        stops.truncate(state.stops_to_carry(&stops));

        let today = state.cut(&tip.hash);
        let cut = Cut {
            replicas: self.replicas.apply(state)?,
            rules: self.rules.map_or(today.rules, Rules),
            ..today
        };
        state.check_unsigned_cut(&cut)?;
        signer.check_reaches(cut.term, cut.position)?;
        check_release(&cut)?;
        check_is_free(out, &cut)?;
        let signed = SignedCut { cut, stops, approvals: Vec::new() };
        follower::cut::write(federation, data_dir, me, &signed, out)?;
        Ok(Summary { left_out, ..Summary::checked(federation, state, out)? })
    }
}

fn anchor(position: federation::Position, hash: &Digest) -> Anchor {
    Anchor { position, hash: hash.0 }
}

/// What to do when this epoch has too few stops. Those `astray` have stopped on another branch.
fn advice(state: &State, epoch: Epoch, stops: &[Stop], astray: &[String]) -> String {
    let committee = &state.epoch(epoch).expect("it confirms").committee;
    let lacking =
        committee.members.iter().filter(|card| stops.iter().all(|stop| stop.member != card.identity));
    let (astray, silent): (Vec<_>, Vec<_>) =
        lacking.map(|card| card.name.clone()).partition(|it| astray.contains(it));
    if astray.is_empty() {
        return format!("Ask {} for theirs", names(&silent));
    }
    if astray.len() <= committee.max_faulty() {
        return format!(
            "Ask {} for theirs. Your signer's records do not lead from the stops of {}",
            names(&silent),
            names(&astray)
        );
    }
    let most = committee.members.len() - astray.len();
    let risk = match most.saturating_sub(committee.max_faulty()) {
        0 => "the other branch may be the confirmed one".into(),
        faults => format!(
            "that can undo what was confirmed, if {faults} or more others have lied or lost their disks"
        ),
    };
    format!(
        "The members are split: {} stopped on another branch, so have one of them try. If no branch has enough, {} of them \
         must give theirs up with `custody cut stop --join`. Beware: {risk}. Read \"A split\" in the runbook first",
        names(&astray),
        committee.threshold() - most
    )
}
