//! What other people bid for block space, block by block.

use ledger::model::{FeeMarket, Rate};

/// Blocks in a day on Bitcoin.
const DAY_BLOCKS: u64 = 144;

/// How the fee market moves.
#[derive(Clone, Copy, Debug)]
pub enum Market {
    /// Others take this share of each block at 5 sat/vB, and outbid whatever pays less.
    Flat {
        /// From 0 to 1.
        share: f64,
    },
    /// Full blocks at 10 sat/vB. Around the handover that rises tenfold in four steps, and later falls back.
    Spike,
    /// The same, but it rises tenfold at once.
    Jump,
    /// The same, but it rises with each of five blocks in a row.
    Climb,
    /// Half-full blocks, whose price goes from 2 sat/vB at night to 20 by day.
    Daily,
}

impl Market {
    /// The bids after this many blocks of the scenario.
    pub(super) fn at(self, block: u64) -> FeeMarket {
        let (sat_per_vbyte, share) = match self {
            Self::Flat { share } => (if share > 0.0 { 5 } else { 1 }, share),
            Self::Spike => (spike(&[(20, 20), (25, 35), (26, 60), (30, 100)], block), 1.0),
            Self::Jump => (spike(&[(25, 100)], block), 1.0),
            Self::Climb => (spike(&[(23, 16), (24, 25), (25, 40), (26, 63), (27, 100)], block), 1.0),
            Self::Daily => (2 + (block % DAY_BLOCKS).min(DAY_BLOCKS - block % DAY_BLOCKS) / 4, 0.5),
        };
        FeeMarket { rate: Rate(sat_per_vbyte * 1_000), share }
    }

    /// The mempool's floor beside these bids. In a spike it evicts and refuses all that would not be mined.
    pub(super) fn floor(self, bids: FeeMarket) -> Rate {
        if matches!(self, Self::Spike | Self::Jump | Self::Climb) { bids.rate } else { Rate(0) }
    }
}

/// The rate at `block` of a market that starts at 10 sat/vB, takes each of these steps at its block, and falls back.
fn spike(rise: &[(u64, u64)], block: u64) -> u64 {
    let steps = rise.iter().chain(&[(48, 50), (52, 25), (56, 10)]);
    steps.take_while(|(from, _)| block >= *from).last().map_or(10, |(_, rate)| *rate)
}
