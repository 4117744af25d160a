//! What can go wrong, and when. A fault is tied to a phase, since the phases of a ceremony are too short to hit
//! by chance.

use federation::{State, ceremony, epochs::EpochState};

/// How bad the faults get, and so what is promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Climate {
    /// At most n−t of any committee are faulty, some for good. All promises hold, with P4's two minutes.
    Tolerable,
    /// Any signer may fail, and reorganisations may be deep. Work must get done once the faults end.
    Severe,
    /// The bulletin forks, and fewer than 2t−n signers lie or lose their disks. P1 and P5 hold.
    Forked,
}

/// What the federation is busy with. A running ceremony hides an older handover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "they are the protocol's")]
pub enum Phase {
    Founding,
    Steady,
    Dealing,
    Verdicts,
    Proving,
    Grace,
    Sweeping,
}

impl Phase {
    /// Every phase, in order.
    pub const ALL: [Self; 7] = [
        Self::Founding,
        Self::Steady,
        Self::Dealing,
        Self::Verdicts,
        Self::Proving,
        Self::Grace,
        Self::Sweeping,
    ];

    pub(crate) fn of(state: &State) -> Self {
        let oldest =
            state.epochs().map(|epoch| state.epoch_state(epoch)).find(|it| *it != EpochState::Retired);
        match (oldest, &state.newest_ceremony().phase) {
            (None, _) => Self::Founding,
            (_, ceremony::Phase::Dealing { .. }) => Self::Dealing,
            (_, ceremony::Phase::Verdicts { .. } | ceremony::Phase::Escrow { .. }) => Self::Verdicts,
            (_, ceremony::Phase::Proving { .. }) => Self::Proving,
            (Some(EpochState::Grace), _) => Self::Grace,
            (Some(EpochState::Sweeping), _) => Self::Sweeping,
            _ => Self::Steady,
        }
    }
}

/// A kind of fault. Whom it strikes, and for how long, is drawn when it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// Signers are killed, and started again later.
    Kill,
    /// Signers are killed, and started again at once.
    Restart,
    /// Signers freeze with their links open.
    Pause,
    /// Signers come back with an empty disk.
    Wipe,
    /// Signers come back with an old disk.
    Rollback,
    /// Signers are started a second time, from a copy of their disk.
    Twin,
    /// Signers are cut off from the rest, and maybe from the log and the ledger.
    Partition,
    /// The same, in one direction only.
    OneWayPartition,
    /// All that some signers do takes up to 800 ms longer.
    Slow,
    /// Signers' clocks jump ahead, and run fast or slow.
    ClockSkew,
    /// Signers' ledger nodes fall some blocks back, and stay there.
    StaleLedger,
    /// Corrupt signers tell a few lies each.
    Lies,
    /// Every signer is killed, the log stops too, and the sponsor loses its disk.
    KillAll,
    /// The log makes no blocks.
    LogOutage,
    /// The log delays, reorders, repeats and spoils entries, and admits junk.
    LogDisorder,
    /// The log's clock is ahead or behind.
    LogClockSkew,
    /// The log splits in two, and signers are then moved between the branches.
    Fork,
    /// The ledger replaces fewer blocks than the confirmation depth.
    Reorg,
    /// The ledger replaces settled blocks.
    DeepReorg,
    /// The ledger forgets transactions that it had taken.
    LostMempool,
    /// Others fill every block at a high fee.
    FeeSpike,
    /// Half of the ledger's answers are lost.
    LostReplies,
    /// Custodians abort the running ceremony.
    AbortVote,
    /// Fees rise, by up to twenty times, and may stay there.
    FeeRise,
    /// The same, and the mempool's floor rises with them.
    Eviction,
    /// Recipients spend their outputs so as to keep the sponsor's children out, and fees rise.
    Pin,
    /// Hundreds of small coins are paid in.
    Dust,
    /// Blocks come much more slowly than usual.
    SlowBlocks,
    /// The old and the new committee cannot reach each other until the handover is over.
    Split,
    /// The ledger replaces up to `seasoning_blocks` settled blocks, and their deposits never return.
    LostDeposits,
    /// As many honest members of the new committee as its `min_ready` can spare freeze, for the scenario's `absence`.
    Absence,
    /// The corrupt signers fall silent for good.
    Desertion,
    /// The replicas are lost for good, and people cut the log.
    LostLog,
}

impl Fault {
    /// The kinds that a hostile ledger's profile draws from.
    pub(crate) const HOSTILE_LEDGER: [Self; 11] = [
        Self::FeeRise,
        Self::FeeRise,
        Self::Eviction,
        Self::Eviction,
        Self::Pin,
        Self::Dust,
        Self::SlowBlocks,
        Self::Split,
        Self::LostDeposits,
        Self::Reorg,
        Self::LostMempool,
    ];

    /// The kinds that the classic profile draws from. Adding one would change every seed's script.
    pub(crate) const CLASSIC: [Self; 23] = [
        Self::Kill,
        Self::Restart,
        Self::Pause,
        Self::Wipe,
        Self::Rollback,
        Self::Twin,
        Self::Partition,
        Self::OneWayPartition,
        Self::Slow,
        Self::ClockSkew,
        Self::StaleLedger,
        Self::Lies,
        Self::KillAll,
        Self::LogOutage,
        Self::LogDisorder,
        Self::LogClockSkew,
        Self::Fork,
        Self::Reorg,
        Self::DeepReorg,
        Self::LostMempool,
        Self::FeeSpike,
        Self::LostReplies,
        Self::AbortVote,
    ];

    /// Whether it may be drawn at random in this climate. A fork is planned apart.
    pub(crate) fn suits(self, climate: Climate) -> bool {
        match self {
            Self::Fork => false,
            Self::KillAll | Self::DeepReorg => climate != Climate::Tolerable,
            _ => true,
        }
    }
}
