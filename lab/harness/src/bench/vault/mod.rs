//! The vault on slow and hostile ledgers: the real state machine and the stand-in ledger's model, in virtual time.
//!
//! Everything else is ideal. The log orders an entry at once, the `committee` signs at once, and the `relayer`
//! submits at once. Only the `sponsorship` is real too. So what the `clients` wait for is the planner alone, and a day takes seconds. Each
//! [`Scenario`] is played by `play` once for each seed and each start of its run, and the worst figures count.

mod attackers;
mod clients;
mod committee;
mod figures;
mod forecasts;
mod market;
mod miner;
mod play;
mod relayer;
mod scenarios;
mod sponsorship;
#[cfg(test)]
mod tests;

use anyhow::{Result, ensure};
use bitcoin::Amount;
pub use figures::Figures;
pub use market::Market;
use rayon::prelude::*;
pub use scenarios::{Coins, Run, Scenario};
use serde::Serialize;

/// What to measure.
#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// Play only the scenarios whose names start with this: fast-blocks, slow-blocks, slow-deposits, full-blocks, run (run-equal-1s to
    /// run-heavy-10m), fee-market, quarter, year, hostile-clients or outbid. With `drawn`, each seed draws a vault and a market.
    #[arg(long, value_name = "NAME", default_value = "", hide_default_value = true)]
    pub scenario: String,
    /// The first seed. The same seed gives the same figures.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many seeds to play each scenario with.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..=1_000))]
    pub seeds: u64,
    /// In how many blocks a run asks for its third of the vault.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=100))]
    pub run_blocks: u64,
    /// The reserve to start with. By default it is 20 BTC for year and hostile-clients, and 800 for the others.
    #[arg(long, value_name = "BTC", value_parser = clap::value_parser!(u64).range(0..=4_000))]
    pub reserve_btc: Option<u64>,
    /// What the sponsor's wallet starts with. With 0 nothing gets a child.
    #[arg(long, value_name = "BTC", default_value_t = scenarios::SPONSOR_BTC, value_parser = clap::value_parser!(u64).range(0..=4_000))]
    pub sponsor_btc: u64,
    /// By how many blocks the members' fee estimates lag behind the market, as Bitcoin Core's do.
    #[arg(long, value_name = "BLOCKS", default_value_t = 0)]
    pub estimate_lag: u64,
}

/// The benchmark's result.
#[derive(Debug, Serialize)]
pub struct Report {
    /// One for each scenario.
    pub items: Vec<Figures>,
}

/// Plays the chosen scenarios. `settings` override the parameters that `genesis assemble` would choose.
pub fn run(plan: &Plan, settings: &[(String, String)], say: impl Fn(String) + Sync) -> Result<Report> {
    let mut scenarios = scenarios::all(plan.run_blocks);
    scenarios.retain(|scenario| scenario.name.starts_with(&plan.scenario));
    let (seeds, is_drawn) = (
        Vec::from_iter((0..plan.seeds).map(|it| plan.seed.wrapping_add(it))),
        plan.scenario == scenarios::DRAWN,
    );
    scenarios.extend(seeds.iter().filter(|_| is_drawn).map(|seed| Scenario::drawn(*seed)));
    ensure!(!scenarios.is_empty(), "no scenario's name starts with `{}`; --help lists them", plan.scenario);
    for scenario in &mut scenarios {
        scenario.reserve = plan.reserve_btc.map(Amount::from_int_btc).or(scenario.reserve);
        scenario.sponsor = Amount::from_int_btc(plan.sponsor_btc);
        scenario.estimate_lag = plan.estimate_lag;
    }
    let measure = |(index, scenario): (usize, &Scenario)| {
        let seeds = if is_drawn { &seeds[index..=index] } else { &seeds }.iter().copied();
        let plays: Vec<_> = seeds.flat_map(|seed| scenario.variants().map(move |it| (it, seed))).collect();
        let figures: Result<Vec<_>> = plays.par_iter().map(|(it, seed)| it.play(settings, *seed)).collect();
        say(format!("{}: played {} times", scenario.name, plays.len()));
        Ok(figures?.into_iter().reduce(Figures::and).expect("there is at least one seed"))
    };
    Ok(Report { items: scenarios.par_iter().enumerate().map(measure).collect::<Result<_>>()? })
}
