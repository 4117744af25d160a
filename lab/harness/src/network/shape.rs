//! Where the nodes are, and how thin their links.

use std::time::Duration;

use crate::Devnet;

/// Between the regions, in their order. These are the delays of `journal/real-machines.md`.
const ROUND_TRIPS_MS: [[u64; 4]; 4] =
    [[0, 70, 90, 170], [70, 0, 150, 110], [90, 150, 0, 210], [170, 110, 210, 0]];

/// What a network is like while no fault strikes it. The default neither delays nor caps anything.
#[derive(clap::Args, Clone, Copy, Debug, Default, PartialEq, Eq)]
#[command(about = None, long_about = None)]
#[group(id = "shape")]
pub struct Shape {
    /// Run every link through a relay that delays it as between these places, and counts its bytes.
    #[arg(long = "network", value_enum, value_name = "PLACES")]
    pub places: Option<Places>,
    /// Cap what each node but the ledger sends, and what it receives, over all its links together.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub link_mbit: Option<u32>,
}

/// Where the nodes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Places {
    /// Side by side.
    OneSite,
    /// Dealt in turn to east, west, Europe and Asia, with the ledger and the clients in the east. Implies --regions.
    Regions,
}

impl Shape {
    /// Whether the nodes are far apart, and so need the devnet's settings for regions.
    pub fn has_regions(&self) -> bool {
        self.places == Some(Places::Regions)
    }

    pub(super) fn one_way_delay(&self, devnet: &Devnet, from: &str, to: &str) -> Duration {
        if !self.has_regions() {
            return Duration::ZERO;
        }
        let [from, to] = [from, to].map(|name| Region::of(devnet, name) as usize);
        Duration::from_millis(ROUND_TRIPS_MS[from][to]) / 2
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Region {
    East,
    West,
    Europe,
    Asia,
}

impl Region {
    /// Each role is dealt out from the east on. The clients are no node, and sit in the east too.
    pub(crate) fn of(devnet: &Devnet, name: &str) -> Self {
        let place = |role| devnet.with_role(role).position(|node| node.name == name);
        let index = devnet.node(name).ok().and_then(|node| place(node.role)).unwrap_or(0);
        [Self::East, Self::West, Self::Europe, Self::Asia][index % 4]
    }
}
