//! Whether an audit has passed: what the log's replay and the ledger show together, and what they leave open.

use std::{fmt, path::Path, str::FromStr};

use bitcoin::BlockHash;
use chain::Tip;
use client::{api, words};
use federation::books::Tally;
use serde::Serialize;

use crate::{
    Counts, Failure, Guarded, Report,
    completeness::{self, Blocks},
    followed_to,
    reserves::{self, Reserves},
};

const MAY_BE_OLD: &str = "the log stands still or too few replicas answer, so this may be old. Those that do not may have more of it";
const PASSED: &str = "every key follows from its transcript, no coin is planned twice, the books balance, and the members' \
                      attestations do not dispute them";

/// What an audit was asked to do.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    /// Whether it read files, and not the live log.
    pub is_export: bool,
    /// How old those are said to be.
    pub as_of: Option<AsOf>,
    /// Where it saves its progress.
    pub progress: Option<&'a Path>,
}

/// The last block that is older than an export. A height names whichever block has it now, which may be a newer one.
#[derive(Clone, Copy)]
pub enum AsOf {
    /// By its hash.
    Hash(BlockHash),
    /// By its height.
    Height(u32),
}

impl FromStr for AsOf {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let block = text.parse().map(Self::Hash).or_else(|_| text.parse().map(Self::Height));
        block.map_err(|_| "that is neither the hash nor the height of a block")
    }
}

impl AsOf {
    /// Looks the block up.
    pub async fn find(self, ledger: &chain::Client) -> Result<Tip, chain::Error> {
        Ok(match self {
            Self::Hash(hash) => Tip { hash, height: ledger.get_block_header(hash).await?.height },
            Self::Height(height) => Tip { hash: ledger.get_block_hash(height).await?, height },
        })
    }
}

/// All that an audit found.
#[derive(Serialize)]
pub struct Verdict {
    /// The replay. Its `ok` and `failure` speak for the whole audit.
    #[serde(flatten)]
    pub report: Report,
    /// The coins on the ledger, if they were looked up.
    pub reserves: Option<Reserves>,
    /// The ledger's blocks against the members' reports, if they were compared.
    pub blocks: Option<Blocks>,
}

impl Verdict {
    /// Judges a replay. A ledger node comes with a block that it had before the log was read.
    pub async fn reach(
        mut report: Report,
        ledger: Option<(chain::Client, Tip)>,
        scope: Scope<'_>,
    ) -> anyhow::Result<Self> {
        let (mut reserves, mut blocks, mut reason) = (None, None, None);
        if let Some((ledger, known)) = ledger.filter(|_| report.sound) {
            let found = reserves::check(&report.state, &ledger, known).await?;
            let compared = compare_blocks(&mut report, &ledger, scope).await?;
            reason = misreport(&compared)
                .or_else(|| lack_of_cover(&report, &found, scope))
                .or_else(|| too_old(&report, known, scope));
            (reserves, blocks) = (Some(found), Some(compared));
        }
        let by_the_log = || frozen_beyond_the_reserve(&report).or_else(|| left_by_its_members(&report));
        if let Some(reason) = reason.or_else(|| by_the_log().filter(|_| report.ok)) {
            (report.ok, report.failure) = (false, Some(Failure { position: report.position, reason }));
        }
        Ok(Self { report, reserves, blocks })
    }

    /// What this pass leaves open, beyond what every pass does.
    fn unchecked(&self) -> Vec<String> {
        let mut doubts = Vec::new();
        if self.report.may_be_old {
            doubts.push(format!("whether the log goes on after position {}", self.report.position));
        }
        let (Some(Reserves { spent_since, .. }), Some(Blocks { not_compared, .. })) =
            (&self.reserves, &self.blocks)
        else {
            doubts.push(
            "whether the ledger has these coins, whether they cover the debts, and whether the books hold every deposit"
                .into(),
        );
            return doubts;
        };
        if spent_since.count > 0 {
            doubts.push(format!(
                "whether the {} coins spent after this position were stolen",
                spent_since.count
            ));
        }
        if *not_compared > 0 {
            doubts.push(format!(
            "whether the members told the truth of {not_compared} settled blocks, so deposits may have been left out, \
             invented, or given to another account"
        ));
        }
        doubts
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let report @ Report { federation_id, rules, position, confirmed_to, books, state, .. } = &self.report;
        writeln!(
            f,
            "Federation {federation_id}, under version {rules} of the rules, up to position {position}"
        )?;
        writeln!(f, "  confirmed by the members' reports up to position {confirmed_to}")?;
        if report.may_be_old {
            writeln!(f, "  WARNING: {MAY_BE_OLD}")?;
        }
        if report.continued_from.0 > 0 {
            writeln!(
                f,
                "  continued from an audit that had passed up to position {}",
                report.continued_from
            )?;
        }
        for epoch in &report.epochs {
            let (state, quorum) =
                (words::word(&epoch.state), format!("{}-of-{}", epoch.threshold, epoch.members.len()));
            writeln!(f, "  epoch {:<3} {state:<8} {quorum:<10} {}", epoch.epoch, epoch.address)?;
        }
        let Counts { deposits, withdrawals, transfers, transactions, checkpoints, .. } = report.counts;
        write!(f, "  {deposits} deposits, {withdrawals} withdrawals, {transfers} transfers, ")?;
        writeln!(f, "{transactions} transactions, {checkpoints} signed checkpoints")?;
        let Guarded { with_policy, frozen, paused } = report.accounts;
        writeln!(
            f,
            "  {with_policy} accounts with a policy, {frozen} frozen, {paused} paused by the members"
        )?;
        let [coins, balances, unsettled, held] =
            [books.assets(), books.balances, books.unsettled.amount, books.held.amount].map(|it| it.to_sat());
        write!(f, "  coins {coins} = balances {balances} + unsettled {unsettled} + held {held} ")?;
        writeln!(f, "+ reserve {} (satoshis)", books.reserve.to_sat())?;
        writeln!(f, "  the ledger is settled up to block {}", state.settled_height())?;
        let Tally { count, amount } = books.young();
        writeln!(f, "  young: {count} of those coins, worth {}", amount.to_sat())?;
        writeln!(f, "  covered: {}", words::cover(&api::Reserves::of(state, true)))?;
        match &self.reserves {
            Some(reserves) => reserves.fmt(f)?,
            None => writeln!(f, "  the coins were not looked up on the ledger, which `--ledger` does")?,
        }
        self.blocks.iter().try_for_each(|blocks| blocks.fmt(f))?;
        if report.mispriced.count > 0 {
            writeln!(f, "  WRONG CHARGES: {}", report.mispriced.count)?;
        }
        report
            .mispriced
            .first
            .iter()
            .try_for_each(|it| writeln!(f, "    at {}: {}", it.position, it.reason))?;
        if !report.differing.is_empty() {
            writeln!(f, "  WARNING: these members attest another state: {}", report.differing.join(", "))?;
        }
        if !report.ok {
            return Ok(());
        }
        writeln!(f, "Passed: {PASSED}.")?;
        if confirmed_to < position {
            write!(f, "That includes blocks after position {confirmed_to}, ")?;
            writeln!(f, "which this log does not show to be confirmed. A fork or a cut may drop those.")?;
        }
        self.unchecked().iter().try_for_each(|doubt| writeln!(f, "Not checked: {doubt}."))
    }
}

/// A first comparison can take hours, so it is saved as far as it has got.
async fn compare_blocks(
    report: &mut Report,
    ledger: &chain::Client,
    scope: Scope<'_>,
) -> anyhow::Result<Blocks> {
    let open = |report: &Report| report.testimony.open_claims(&report.state).len();
    let before = open(report);
    let compared = completeness::check(&report.state, &mut report.testimony, ledger).await;
    if let Some(progress) = scope.progress.filter(|_| open(report) < before) {
        report.save(progress)?;
    }
    compared
}

fn misreport(blocks: &Blocks) -> Option<String> {
    let first = blocks.misreported.first()?;
    Some(format!(
        "a threshold of members has misreported {} of the ledger's blocks, first block {}: a deposit may have been left out, \
         invented, or given to another account",
        blocks.misreported.len(),
        first.height
    ))
}

/// Why the reserves are not proven, if they are not.
fn lack_of_cover(report: &Report, found: &Reserves, scope: Scope<'_>) -> Option<String> {
    if let [first, ..] = &found.missing[..] {
        let doubt = match scope.as_of {
            None if scope.is_export => {
                ". They are stolen, or were spent after the export was made: audit the live log, or give --as-of"
            }
            Some(AsOf::Height(_)) => {
                ". They are stolen, or the block at that height was replaced after the export was made: audit the live \
                 log, or give --as-of the hash that it had then"
            }
            _ if report.may_be_old => {
                ". They are stolen, or were spent by blocks that only silent replicas have, or after a cut whose file is not \
                 beside the genesis file"
            }
            _ if report.members_silent => {
                ". They are stolen, or were spent after a cut whose file is not beside the genesis file: too few members \
                 confirm this log"
            }
            _ => "",
        };
        return Some(format!(
            "the ledger lacks {} of its coins, such as {}{doubt}",
            found.missing.len(),
            first.outpoint
        ));
    }
    if report.books.unpaid.count > 0 {
        let unpaid = report.books.unpaid.amount.to_sat();
        return Some(format!(
            "accepted withdrawals of {unpaid} sat are unpaid, since their payouts spend a lost deposit"
        ));
    }
    match report.books.shortfall.map(|it| it.to_sat()) {
        // One liar can show the start of the log, from before the coins and the debts.
        Some(0) if report.may_be_old => Some(
            "the log stands still, so the reserves are not proven: silent replicas may know of more coins and debts".into(),
        ),
        Some(0) => None,
        Some(short) => frozen_beyond_the_reserve(report)
            .or_else(|| Some(format!("its coins fall {short} sat short of what it owes"))),
        None => Some("it has halted, so what it has lost is not known yet".into()),
    }
}

/// The log alone shows this, and no ledger node could tell better.
fn frozen_beyond_the_reserve(Report { books, .. }: &Report) -> Option<String> {
    let (short, frozen) = (books.shortfall?.to_sat(), (books.frozen + books.frozen_held).to_sat());
    (short > 0 && frozen > 0).then(|| {
        format!("its coins fall {short} sat short of what it owes, since only a retired key can spend {frozen} sat of them")
    })
}

/// A branch that a cut has dropped is sound in itself, and only the members' silence tells it from the live log.
fn left_by_its_members(report: &Report) -> Option<String> {
    report.members_silent.then(|| {
        "it is sound so far, but may no longer be the federation's log: too few members confirm it. They are down, or have left \
         it by a cut whose file is not beside the genesis file. While they are down, audit an export"
            .into()
    })
}

/// The books must have settled all that had its confirmations at the `known` block. Else they may lack deposits, and nobody
/// would look for their coins. An export can be old, and so can the books of a live log whose members have stopped settling.
fn too_old(report: &Report, known: Tip, scope: Scope<'_>) -> Option<String> {
    let reached = followed_to(&report.state).0;
    let (source, advice) = match scope.is_export {
        false if report.members_silent => (
            "log",
            "Its members have stopped settling blocks, or have left it by a cut: find out which, and audit again",
        ),
        false => ("log", "Its members have stopped settling blocks: find out why, and audit again"),
        true => ("export", "Audit the live log, or a later export"),
    };
    (reached < u64::from(known.height)).then(|| {
        format!(
            "the {source} has followed the ledger only to height {reached}, so the reserves are not proven at height {}: \
             it may lack coins and debts. {advice}",
            known.height
        )
    })
}
