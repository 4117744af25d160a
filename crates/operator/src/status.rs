//! The federation on one screen, and "may I switch this off?".

use std::fmt;

use anyhow::{Result, ensure};
use client::{
    Client,
    api::{self, Alarm, Health, KeyMargin, Member, NodeProblem, Replicas, Reserves, Severity, SwitchOff},
    words::{cover, date, names, sat, span, word},
};
use federation::{Epoch, FeeRate};
use federation::{bequests::KeyState, providers::ProviderLoss};
use serde::Serialize;

/// What `custody status` shows: `/v1/status`, and the other reads that an operator wants with it.
#[derive(Serialize)]
pub struct Status {
    #[serde(flatten)]
    status: api::Status,
    reserves: Reserves,
    keys: Vec<KeyMargin>,
    providers: Vec<ProviderLoss>,
    /// The epochs that have retired, each with the state of its key.
    retired: Vec<api::EpochView>,
    /// The signers that are still needed.
    members: Vec<Member>,
    replicas: Replicas,
    alarms: Vec<Alarm>,
    health: Health,
}

impl Status {
    /// Asks the gateway.
    pub async fn fetch(gateway: &Client) -> Result<Self> {
        let (status, reserves, members, epochs, alarms) = tokio::try_join!(
            gateway.status(),
            gateway.reserves(),
            gateway.members(),
            gateway.last_known_epochs(),
            gateway.alarms()
        )?;
        // The others may wait seconds for the present, and this must not be older than the alarms.
        let replicas = gateway.replicas_since(status.position).await?;
        let serving = members
            .items
            .into_iter()
            .filter(|it| it.in_ceremony || !it.epochs.is_empty() || !it.bequeaths.is_empty());
        Ok(Self {
            status,
            reserves,
            keys: members.keys,
            providers: members.providers,
            retired: epochs.items.into_iter().filter(|it| it.retired_time.is_some()).collect(),
            members: serving.collect(),
            replicas,
            alarms: alarms.items,
            health: alarms.health,
        })
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { status, reserves, .. } = self;
        let stale = match (status.log_stalled_ms, status.unconfirmed_ms) {
            (Some(ms), _) => format!("; STALLED: no replica has shown a new block for {} s", ms / 1_000),
            (_, Some(ms)) => {
                format!("; UNCONFIRMED: the members have confirmed no later block for {} s", ms / 1_000)
            }
            _ if status.caught_up => String::new(),
            _ => "; STALE: the gateway is not caught up".to_owned(),
        };
        write_health(f, &self.health)?;
        writeln!(f, "Federation\t{}, rules {}", status.federation_id, status.rules)?;
        writeln!(
            f,
            "Log\tvolume {}, position {} at {}{stale}",
            status.volume,
            status.position,
            date(status.time)
        )?;
        writeln!(
            f,
            "Ledger\ttip {}, settled {}, {} sat/vB",
            status.tip,
            status.settled_height,
            FeeRate::per_kvb(status.fee_rate_kvb)
        )?;
        let none = if status.caught_up { "no address yet" } else { "address unknown" };
        let address = status.deposit_address.as_deref().unwrap_or(none);
        writeln!(f, "Deposits\t{address}; {} held", reserves.held.count)?;
        let mut accepted =
            format!("{} accepted, {} not yet settled", status.next_sequence, reserves.unsettled.count);
        if reserves.undone.count > 0 {
            accepted += &format!(", {} UNPAID since a reorganisation", reserves.undone.count);
        }
        match status.deferral {
            Some(reason) => writeln!(f, "Withdrawals\t{accepted}; TURNED AWAY: {reason}")?,
            None => writeln!(f, "Withdrawals\t{accepted}")?,
        }
        writeln!(f, "Pause\t{}", status.pause)?;
        match status.outflow_left {
            Some(left) => {
                let (limit, window) =
                    (status.params.outflow_limit, span(status.params.outflow_window_s * 1_000));
                writeln!(f, "Outflow\t{} left, of {} in {window}", sat(left.to_sat()), sat(limit.to_sat()))?;
            }
            None => writeln!(f, "Outflow\tno limit")?,
        }
        let (assets, owed) = (sat(reserves.assets.to_sat()), sat(reserves.liabilities.to_sat()));
        writeln!(f, "Books\tcoins {assets}, owed {owed}, reserve {}", sat(reserves.reserve.to_sat()))?;
        if reserves.young.count > 0 {
            let (count, sum) = (reserves.young.count, sat(reserves.young.amount.to_sat()));
            writeln!(f, "Young\t{sum} in {count} coins, credited but not yet spendable")?;
        }
        writeln!(f, "Covered\t{}", cover(reserves))?;
        for KeyMargin { epoch, state, threshold, members, margin, .. } in &self.keys {
            let margin = outlook(*margin, "CANNOT SIGN");
            writeln!(f, "Epoch {epoch}\t{}, {threshold}-of-{members}, {margin}", word(state))?;
        }
        for alike in self.retired.chunk_by(|a, b| (a.key_state, a.holders) == (b.key_state, b.holders)) {
            write_retired(f, alike)?;
        }
        write_quorum(f, &self.replicas)?;
        if let Some(rotation) = &status.rotation {
            let (epoch, phase, awaited) = (rotation.epoch, word(&rotation.phase), &rotation.awaited);
            let waiting =
                if awaited.is_empty() { String::new() } else { format!(", waiting for {}", names(awaited)) };
            writeln!(f, "Rotation\tto epoch {epoch}: {phase}{waiting}")?;
        }
        writeln!(f, "\nMEMBER\tEPOCHS\tTIP\tHEARD\tPROBLEM")?;
        self.members.iter().try_for_each(|member| write_member(f, member))?;
        write_replicas(f, &self.replicas)?;
        writeln!(f, "\nPROVIDER\tITS LOSS")?;
        self.providers.iter().try_for_each(|loss| writeln!(f, "{}\t{}", loss.name(), loss.reason))?;
        let params = toml::Table::try_from(&status.params).map_err(|_| fmt::Error)?;
        let params: Vec<_> = params.iter().map(|(name, value)| format!("{name}={value}")).collect();
        writeln!(f, "\nPARAMETERS")?;
        params.chunks(3).try_for_each(|row| writeln!(f, "{}", row.join("\t")))?;
        write_alarms(f, &self.alarms)
    }
}

/// One line for a run of retired epochs whose keys are in the same hands.
fn write_retired(f: &mut fmt::Formatter<'_>, alike: &[api::EpochView]) -> fmt::Result {
    let epochs = match alike {
        [first, .., last] => format!("Epochs {} to {}", first.epoch, last.epoch),
        _ => format!("Epoch {}", alike[0].epoch),
    };
    let fate = match (alike[0].key_state, alike[0].holders) {
        (KeyState::Forfeited, _) | (_, None) => ", FORFEITED".into(),
        (KeyState::Inherited, Some(heirs)) => format!(", inherited by epoch {heirs}"),
        (_, Some(holders)) => format!(", NOT YET INHERITED from the members of epoch {holders}"),
    };
    writeln!(f, "{epochs}\tretired{fate}")
}

/// All that a gateway tells before it has caught up. While the log stands still, it never does.
pub struct LogStatus {
    replicas: Replicas,
    alarms: api::Alarms,
}

impl LogStatus {
    /// Asks the gateway.
    pub async fn fetch(gateway: &Client) -> Result<Self> {
        let alarms = gateway.early_alarms().await?;
        Ok(Self { replicas: gateway.replicas().await?, alarms })
    }
}

impl fmt::Display for LogStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_health(f, &self.alarms.health)?;
        write_quorum(f, &self.replicas)?;
        write_replicas(f, &self.replicas)?;
        write_alarms(f, &self.alarms.items)
    }
}

fn write_health(f: &mut fmt::Formatter<'_>, health: &Health) -> fmt::Result {
    let Health { level, title, cause, advice, requests, signer_margin, wait, .. } = health;
    writeln!(f, "Verdict\t{}: {title}\nCause\t{cause}\nTo do\t{advice}", word(level))?;
    let signers = signer_margin.map_or("unknown".into(), |margin| outlook(margin, "too few"));
    let wait = wait.as_ref().map_or("no withdrawal just now".into(), ToString::to_string);
    writeln!(f, "Requests\t{}\nWait\t{wait}\nSigners\t{signers}\n", word(requests).replace('_', " "))
}

fn write_alarms(f: &mut fmt::Formatter<'_>, alarms: &[Alarm]) -> fmt::Result {
    alarms.iter().try_for_each(|Alarm { code, severity, message, .. }| {
        let severity = if *severity == Severity::Critical { "CRITICAL" } else { "warning" };
        writeln!(f, "{severity} ({code}): {message}")
    })
}

fn write_quorum(
    f: &mut fmt::Formatter<'_>,
    Replicas { items, voting, margin, .. }: &Replicas,
) -> fmt::Result {
    writeln!(f, "Replicas\t{voting} of {} voting, {}", items.len(), outlook(*margin, "NO QUORUM"))
}

fn write_replicas(f: &mut fmt::Formatter<'_>, replicas: &Replicas) -> fmt::Result {
    writeln!(f, "\nREPLICA\tADDRESS\tPROBLEM")?;
    replicas.items.iter().try_for_each(|it| {
        writeln!(f, "{}\t{}\t{}", it.name, it.address, problem(it.problem.as_ref(), it.voting))
    })
}

fn outlook(margin: i32, failure: &str) -> String {
    match margin {
        0.. => format!("{margin} more may fail"),
        _ => format!("{failure}, {} short", margin.unsigned_abs()),
    }
}

fn write_member(f: &mut fmt::Formatter<'_>, member: &Member) -> fmt::Result {
    let epochs =
        Vec::from_iter(member.bequeaths.iter().chain(&member.epochs).map(Epoch::to_string)).join(",");
    let tip = member.tip.map_or("-".into(), |tip| tip.to_string());
    let heard = member.last_report_age_ms.map_or("never".into(), |ms| format!("{} ago", span(ms)));
    writeln!(
        f,
        "{}\t{epochs}\t{tip}\t{heard}\t{}",
        member.name,
        problem(member.problem.as_ref(), member.able == member.epochs)
    )
}

/// A gateway of rules 4 names no problem, which must not pass for none.
fn problem(it: Option<&NodeProblem>, works: bool) -> String {
    match it {
        None => if works { "-" } else { "NOT WORKING" }.into(),
        Some(NodeProblem { title, detail, .. }) if detail.is_empty() => title.clone(),
        Some(NodeProblem { title, detail, .. }) => format!("{title}: {detail}"),
    }
}

/// Whether an operator's nodes may be switched off.
#[derive(Serialize)]
pub struct Leave {
    /// The answer to the question as it was put.
    pub may_leave: bool,
    switch_off: SwitchOff,
    reason: String,
}

impl Leave {
    /// Asks about the member with this name or identity, with its replica unless `signer_only`, or else about the replica
    /// with this name or `name@address`. Neither a mistyped name nor old news gets a yes.
    pub async fn ask(gateway: &Client, name: &str, briefly: bool, signer_only: bool) -> Result<Self> {
        let status = gateway.status().await?;
        ensure!(status.caught_up, "the gateway is not caught up, so it cannot tell");
        let (switch_off, reason) = match gateway.member(name).await? {
            Some(member) if signer_only => (member.signer_switch_off, member.signer_switch_off_reason),
            Some(member) => (member.switch_off, member.switch_off_reason),
            None if signer_only => anyhow::bail!(
                "there has never been a member {name}. To ask about a replica, leave out --signer-only"
            ),
            None => {
                let replicas = gateway.replicas_since(status.position).await?;
                ensure!(
                    replicas.position >= status.position,
                    "the gateway that answers is behind, so it cannot tell"
                );
                replica_switch_off(replicas, name)?
            }
        };
        let may_leave = switch_off == SwitchOff::ForGood || (briefly && switch_off == SwitchOff::Briefly);
        Ok(Self { may_leave, switch_off, reason })
    }
}

/// A bare name means the last replica that had it. With `@` and a client address, it can mean one that was replaced.
/// A bare `@` only keeps the name from meaning a member.
fn replica_switch_off(replicas: Replicas, asked: &str) -> Result<(SwitchOff, String)> {
    let asked = asked.strip_suffix('@').unwrap_or(asked);
    let Replicas { items, former, leaving, .. } = replicas;
    let name = asked.split_once('@').map_or(asked, |(name, _)| name);
    let is_meant = |other: &str, address: &str| asked == other || asked == format!("{other}@{address}");
    if let Some(replica) = items.into_iter().find(|it| is_meant(&it.name, &it.address)) {
        let leavers = leaving.iter().map(|it| format!("{}@{}", it.name, it.address));
        let replaced = former.into_iter().chain(leavers).filter(|it| it.starts_with(&format!("{name}@")));
        let hints: String =
            replaced.map(|it| format!(" For the earlier replica of this name, ask about {it}.")).collect();
        return Ok((replica.switch_off, replica.switch_off_reason + &hints));
    }
    if let Some(replica) = leaving.into_iter().find(|it| is_meant(&it.name, &it.address)) {
        return Ok((SwitchOff::Briefly, replica.reason));
    }
    // Nothing is inferred from a later holder of the name, since an earlier one may live on under another.
    ensure!(
        former.iter().any(|it| it == asked),
        "there has never been a member or a replica {asked}, unless that replica has been renamed: then ask by its new name. \
         About the last replica that had a name, ask as NAME@"
    );
    Ok((SwitchOff::ForGood, "An amendment has removed this replica.".into()))
}

impl fmt::Display for Leave {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let answer = match self.switch_off {
            SwitchOff::ForGood => "Yes, for good.",
            SwitchOff::Briefly if self.may_leave => "Yes, briefly.",
            SwitchOff::Briefly => "Not for good.",
            SwitchOff::No => "No.",
        };
        writeln!(f, "{answer} {}", self.reason)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_can_be_asked_about_apart_from_the_member_of_its_name() {
        let replicas = Replicas {
            history_at_risk: None,
            history_unproven: None,
            position: Default::default(),
            items: Vec::new(),
            former: vec!["dave".into()],
            leaving: Vec::new(),
            voting: 4,
            needed: 3,
            margin: 1,
        };
        assert_eq!(replica_switch_off(replicas, "dave@").unwrap().0, SwitchOff::ForGood);
    }

    #[test]
    fn a_former_replica_says_nothing_of_an_earlier_one_that_had_its_name() {
        let replicas = || Replicas {
            history_at_risk: None,
            history_unproven: None,
            position: Default::default(),
            items: Vec::new(),
            former: vec!["r3@first:1".into(), "r3".into()],
            leaving: Vec::new(),
            voting: 4,
            needed: 3,
            margin: 1,
        };
        for (asked, may_go) in [("r3", true), ("r3@first:1", true), ("r3@renamed:1", false)] {
            assert_eq!(replica_switch_off(replicas(), asked).is_ok(), may_go, "{asked}");
        }
    }
}
