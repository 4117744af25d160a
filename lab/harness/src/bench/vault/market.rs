//! What other people bid for block space, block by block.

use ledger::model::{FeeMarket, Rate};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Blocks in a day on Bitcoin.
pub(super) const DAY_BLOCKS: u64 = 144;
/// The usual rate on some days of the year, after Bitcoin's in 2023: a quiet winter, a rush in May, and a dear end.
#[rustfmt::skip]
const YEAR: [(u64, f64); 27] = [
    (0, 4.0), (30, 8.0), (45, 15.0), (80, 25.0), (100, 12.0), (118, 20.0), (123, 90.0), (127, 320.0), (131, 90.0),
    (140, 45.0), (160, 25.0), (190, 10.0), (240, 9.0), (258, 25.0), (280, 5.0), (300, 12.0), (309, 60.0), (320, 210.0),
    (326, 50.0), (334, 45.0), (339, 150.0), (345, 80.0), (350, 320.0), (354, 150.0), (360, 100.0), (364, 160.0), (365, 60.0),
];

/// How the fee market moves.
#[derive(Clone, Copy, Debug)]
pub enum Market {
    /// Others take this share of each block at 5 sat/vB, and outbid whatever pays less.
    Flat {
        /// From 0 to 1.
        share: f64,
    },
    /// Others take a share of each block, at one rate and from block 10 on at another.
    Step {
        /// From 0 to 1.
        share: f64,
        /// The two rates, in sat/vB.
        rates: [u64; 2],
    },
    /// Full blocks at 10 sat/vB. Around the handover that rises tenfold in four steps, and later falls back.
    Spike,
    /// The same, but it rises tenfold at once.
    Jump,
    /// The same, but it rises with each of five blocks in a row.
    Climb,
    /// Half-full blocks, whose price goes from 2 sat/vB at night to 20 by day.
    Daily,
    /// Full blocks at the rates of 2023: a quarter less at night and more by day, and a fifth either way from
    /// block to block. The highest is 480 sat/vB.
    Year,
    /// Full blocks at 10 sat/vB. In the handover that doubles twice, and later falls back. Nothing is evicted.
    Swell,
    /// Others take half of each block: at 5 sat/vB, or just above the best payout that the last block left behind.
    Outbid,
}

impl Market {
    /// The bids after this many blocks of the scenario.
    pub(super) fn at(self, block: u64) -> FeeMarket {
        let (sat_per_vbyte, share) = match self {
            Self::Flat { share } => (if share > 0.0 { 5 } else { 1 }, share),
            Self::Step { share, rates } => (rates[usize::from(block >= 10)], share),
            Self::Spike => (spike(&[(20, 20), (25, 35), (26, 60), (30, 100)], block), 1.0),
            Self::Jump => (spike(&[(25, 100)], block), 1.0),
            Self::Climb => (spike(&[(23, 16), (24, 25), (25, 40), (26, 63), (27, 100)], block), 1.0),
            Self::Daily => (2 + (block % DAY_BLOCKS).min(DAY_BLOCKS - block % DAY_BLOCKS) / 4, 0.5),
            Self::Year => (in_the_year(block), 1.0),
            Self::Swell => (
                [(56, 10), (29, 40), (25, 20), (0, 10)]
                    .iter()
                    .find(|step| block >= step.0)
                    .map_or(0, |step| step.1),
                1.0,
            ),
            Self::Outbid => (5, 0.5),
        };
        FeeMarket { rate: Rate(sat_per_vbyte * 1_000), share }
    }

    /// The mempool's floor beside these bids. In a spike it evicts and refuses all that would not be mined.
    pub(super) fn floor(self, bids: FeeMarket) -> Rate {
        match self {
            Self::Spike | Self::Jump | Self::Climb => bids.rate,
            Self::Year => Rate(bids.rate.0 / 5),
            _ => Rate(0),
        }
    }
}

fn in_the_year(block: u64) -> u64 {
    let next = YEAR.partition_point(|(day, _)| day * DAY_BLOCKS <= block).min(YEAR.len() - 1);
    let ((from_day, from), (to_day, to)) = (YEAR[next - 1], YEAR[next]);
    let progress = (block - from_day * DAY_BLOCKS) as f64 / ((to_day - from_day) * DAY_BLOCKS) as f64;
    let usual = from * (to / from).powf(progress.min(1.0));
    let hour = (block % DAY_BLOCKS).min(DAY_BLOCKS - block % DAY_BLOCKS) as f64 / DAY_BLOCKS as f64;
    let noise = ChaCha8Rng::seed_from_u64(block).gen_range(0.8..1.2);
    (usual * (0.75 + hour) * noise).round() as u64
}

/// The rate at `block` of a market that starts at 10 sat/vB, takes each of these steps at its block, and falls back.
fn spike(rise: &[(u64, u64)], block: u64) -> u64 {
    let steps = rise.iter().chain(&[(48, 50), (52, 25), (56, 10)]);
    steps.take_while(|(from, _)| block >= *from).last().map_or(10, |(_, rate)| *rate)
}
