//! What a devnet is made of, as the command line gives it.

use std::{fmt::Display, path::PathBuf};

use bitcoin::Network;
use clap::{Args, Command, FromArgMatches, builder::ArgPredicate, value_parser};
use federation::Params;
use operator::{founding::usual_params, links::Links};
use serde::{Serialize, de::DeserializeOwned};
use threshold::MAX_MEMBERS;
use toml::{Table, Value};

/// Across regions the log's blocks are further apart than the usual interval, so each gathers a batch by itself. The usual
/// one would now and then hold a batch over for a whole block more.
const REGIONS_BATCH_INTERVAL_MS: u64 = 25;

const SHORT_SEASONING_BLOCKS: u64 = 4;
/// What the founders are taken to have, unless links are capped.
const FAST_LINK_MBIT: u32 = 2_000;
const LEDGER_CALL_MS: u64 = 10;

/// The ledger's config fields that the devnet chooses itself.
const NOT_PARAMETERS: [&str; 3] = ["listen", "password", "data_dir"];

/// Options that make no sense, as opposed to an action that failed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Usage(pub String);

/// The shape of a devnet.
#[derive(Args, Clone, Debug)]
#[command(after_help = parameters_help(), about = None, long_about = None)]
#[group(id = "devnet")]
pub struct Options {
    /// Members of epoch 0, named s1 to sN.
    #[arg(long, value_name = "N", default_value_t = 7, value_parser = value_parser!(u16).range(1..=MAX_MEMBERS as i64))]
    pub signers: u16,
    /// Members needed to sign [default: the least above two thirds].
    #[arg(long, value_name = "T")]
    pub threshold: Option<u16>,
    /// Further signers, which are in no committee yet.
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u16).range(..=1_000))]
    pub spares: u16,
    /// Bulletin replicas, named b1 to bN.
    #[arg(long, value_name = "N", default_value_t = 4, default_value_ifs = at_providers("7"), value_parser = value_parser!(u16).range(1..=64))]
    pub replicas: u16,
    /// Further replicas, which no volume lists yet.
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u16).range(..=1_000))]
    pub spare_replicas: u16,
    /// Gateways, named g1 to gN.
    #[arg(long, value_name = "N", default_value_t = 1, default_value_ifs = at_providers("5"), value_parser = value_parser!(u16).range(1..=64))]
    pub gateways: u16,
    /// Sponsors, named p1 to pN. With none, nothing raises the fee of a stuck transaction.
    #[arg(long, value_name = "N", default_value_t = 1, default_value_ifs = at_providers("2"), value_parser = value_parser!(u16).range(..=64))]
    pub sponsors: u16,
    /// Coins to generate, with heavy-tailed amounts.
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u64).range(..=10_000_000))]
    pub coins: u64,
    /// Depositors to generate. They share all the coins but the reserve.
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = value_parser!(u64).range(..=100_000_000))]
    pub depositors: u64,
    /// Numbered deposit addresses to open. With any, half of the coins and of a load's deposits are paid to such addresses.
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "balances_file")]
    pub addresses: u32,
    /// The reserve's share of the coins, if the depositors are generated.
    #[arg(long, value_name = "PERCENT", default_value_t = 10, conflicts_with = "balances_file", value_parser = value_parser!(u64).range(1..=99))]
    pub reserve_percent: u64,
    /// Fixes the generated coins and depositors, so that each host can make them for itself [default: new ones].
    #[arg(long, value_name = "N")]
    pub money_seed: Option<u64>,
    /// The coins, one amount a line, instead of generated ones.
    #[arg(long, value_name = "FILE", conflicts_with = "coins")]
    pub coins_file: Option<PathBuf>,
    /// The opening balances, as `account,amount` lines, instead of generated ones.
    #[arg(long, value_name = "FILE", conflicts_with = "depositors")]
    pub balances_file: Option<PathBuf>,
    /// Where nodes run, as `node,host` lines [default: all on loopback]. The ledger's name is `ledger`, and a
    /// sponsor without a line runs beside the ledger node that it calls.
    #[arg(long, value_name = "FILE")]
    pub hosts: Option<PathBuf>,
    /// The first of the consecutive ports that nodes listen on [default: free ones].
    #[arg(long, value_name = "P", value_parser = value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
    // It is off because a devnet is normally on one host. Turn it on when replicas are far apart. On 74 machines the
    // worst 5 s p99 fell from 716 to 461 ms, in one run and partly through other changes
    // (journal/15-leading-the-log.md).
    /// Give the bulletin and the batches their timing for nodes in several regions, with the replicas far apart or near.
    #[arg(long)]
    pub regions: bool,
    // It is off because a devnet is normally on one host. Turn it on to lay out many hosts as `bench handover --network
    // providers` lays out one. It only measures (journal/125-a-ledger-node-at-each-provider.md).
    /// Deal the nodes in turn to five providers: east, west, europe, asia and south. Implies --regions, seven replicas,
    /// five gateways and two sponsors. It delays nothing by itself.
    #[arg(long)]
    pub providers: bool,
    /// Give each provider this many members, in that order, such as 33,27,20,12,8. Implies --providers.
    #[arg(long, value_name = "LIST", value_delimiter = ',', action = clap::ArgAction::Set)]
    pub provider_sizes: Option<Vec<u16>>,
    // Choose `own` to measure signing: one mempool shows every member each transaction at once, which no real network
    // does. It is off because it takes five more processes (journal/125-a-ledger-node-at-each-provider.md).
    /// Which ledger node the signers and sponsors call.
    #[arg(long, value_enum, value_name = "CHOICE", default_value = "shared")]
    pub ledger_nodes: LedgerNodes,
    /// With --ledger-nodes own: how long each submission to such a node takes [default: 10].
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(..=60_000))]
    pub ledger_call_ms: Option<u64>,
    // Turn it on for any figure that is to be published. It is off because deposits then mature, and so old keys retire, two
    // minutes later. It only measures (journal/220-the-run-measured.md).
    /// Take the parameters that `genesis assemble` gives for links of 2,000 Mbit/s, and not a plain devnet's.
    #[arg(long)]
    pub assembled: bool,
    /// The links' speed in Mbit/s, if the log's budget must suit them. It caps nothing by itself.
    #[arg(skip)]
    pub link_mbit: Option<u32>,
    /// Set a genesis or ledger parameter. They are listed below.
    #[arg(long, value_name = "NAME=VALUE")]
    pub set: Vec<String>,
}

/// Which ledger node the signers and sponsors call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LedgerNodes {
    /// The miner, so that all have one mempool.
    Shared,
    /// Their provider's, named l1 to l5, which has its own mempool and Bitcoin Core's threads, queue and relay. Implies --providers.
    Own,
}

/// Another default, for a devnet with providers.
fn at_providers(value: &'static str) -> [(&'static str, ArgPredicate, &'static str); 3] {
    [
        ("providers", "true".into(), value),
        ("provider_sizes", ArgPredicate::IsPresent, value),
        ("ledger_nodes", "own".into(), value),
    ]
}

/// The command line's defaults.
impl Default for Options {
    fn default() -> Self {
        let no_arguments = Self::augment_args(Command::new("devnet")).get_matches_from(["devnet"]);
        Self::from_arg_matches(&no_arguments).expect("every option has a default")
    }
}

impl Options {
    /// A small devnet with fast blocks, for tests: 3-of-4, 300 coins, four blocks a second, depth 3.
    pub fn quick() -> Self {
        Self { signers: 4, coins: 300, depositors: 200, ..Self::default() }
            .with("block_interval_ms", 250)
            .with("confirmation_depth", 3)
            .with("fee_patience_blocks", 3)
            .with("pool_coins", 200)
    }

    /// The same with prices and seasoning, as for real coins but with a short memory. What has been set stays.
    pub fn priced(mut self) -> Self {
        let cover = Params::recommended(&[]).expect("no setting can be wrong").fee_cover_percent;
        let first =
            [format!("fee_cover_percent={cover}"), format!("seasoning_blocks={SHORT_SEASONING_BLOCKS}")];
        self.set.splice(..0, first);
        self
    }

    /// The same with one more `--set`. The last value of a parameter counts.
    pub fn with(mut self, name: &str, value: impl Display) -> Self {
        self.set.push(format!("{name}={value}"));
        self
    }

    /// Whether the nodes are dealt to five providers.
    pub fn has_providers(&self) -> bool {
        self.providers || self.provider_sizes.is_some() || self.ledger_nodes == LedgerNodes::Own
    }

    /// How long a submission to a provider's ledger node takes, if there are such nodes.
    pub(super) fn own_call_ms(&self) -> Result<Option<u64>, Usage> {
        match (self.ledger_nodes, self.ledger_call_ms) {
            (LedgerNodes::Own, call_ms) => Ok(Some(call_ms.unwrap_or(LEDGER_CALL_MS))),
            (LedgerNodes::Shared, None) => Ok(None),
            (LedgerNodes::Shared, Some(_)) => Err(Usage("--ledger-call-ms needs --ledger-nodes own".into())),
        }
    }

    pub(super) fn has_regions(&self) -> bool {
        self.regions || self.has_providers()
    }

    /// The genesis parameters and the ledger's config. What is not set suits what is, and a vault of so many `coins`.
    pub(super) fn parameters(
        &self,
        ledger: ledger::Config,
        coins: usize,
    ) -> Result<(Params, ledger::Config), Usage> {
        let (set, ledger) = self.apply(&Params::default(), &ledger)?;
        let usual = if self.assembled { self.as_assembled()? } else { self.plain(&set) };
        // No rewind then undoes a deposit that has been spent. Without seasoning there is no such depth.
        let reorg_memory_blocks =
            if set.seasoning_blocks > 0 { set.seasoning_blocks } else { set.reorg_memory_blocks };
        // The coins that were asked for are not merged.
        let suited =
            Params { max_coins: usual.max_coins.max(coins as u64 * 5 / 4), reorg_memory_blocks, ..usual };
        let (params, ledger) = self.apply(&suited, &ledger)?;
        params.check().map_err(|error| Usage(error.to_string()))?;
        ledger.check().map_err(|error| Usage(error.to_string()))?;
        Ok((params, ledger))
    }

    fn as_assembled(&self) -> Result<Params, Usage> {
        let (names, all) = (table(&Params::default()), [self.link_settings(), self.set.clone()].concat());
        let settings =
            all.iter().filter_map(|it| it.split_once('=')).filter(|(name, _)| names.contains_key(*name));
        let settings = Vec::from_iter(settings.map(|(name, value)| (name.to_owned(), value.to_owned())));
        usual_params(Network::Regtest, &settings).map_err(|error| Usage(format!("--set: {error}")))
    }

    fn plain(&self, set: &Params) -> Params {
        let paced = set.clone().paced();
        let is_batched_by_log =
            self.has_regions() && paced.batch_interval_ms == Params::default().batch_interval_ms;
        Params {
            batch_interval_ms: if is_batched_by_log {
                REGIONS_BATCH_INTERVAL_MS
            } else {
                paced.batch_interval_ms
            },
            min_deposit: set.min_deposit.max(set.least_min_deposit()),
            ..paced
        }
    }

    fn link_settings(&self) -> Vec<String> {
        let (members, replicas) = (self.signers.into(), self.replicas.into());
        let readers = usize::from(self.signers + self.spares + self.gateways + self.sponsors);
        let mbit = self.link_mbit.or(self.assembled.then_some(FAST_LINK_MBIT));
        let settings = mbit.map(|mbit| Links { mbit, members, readers, replicas }.settings());
        settings.into_iter().flatten().map(|(name, value)| format!("{name}={value}")).collect()
    }

    /// Applies each `--set` to the genesis parameters, the ledger's config, or both.
    fn apply(&self, params: &Params, ledger: &ledger::Config) -> Result<(Params, ledger::Config), Usage> {
        let mut tables = [table(params), table(ledger)];
        for setting in self.link_settings().iter().chain(&self.set) {
            let bad = |problem: &str| Usage(format!("--set {setting}: {problem}"));
            let (name, text) = setting.split_once('=').ok_or_else(|| bad("expected NAME=VALUE"))?;
            let fields: Vec<_> = tables.iter_mut().filter_map(|table| table.get_mut(name)).collect();
            if fields.is_empty() || NOT_PARAMETERS.contains(&name) {
                return Err(bad("no such parameter; --help lists them"));
            }
            for field in fields {
                *field = text.parse().unwrap_or_else(|_| Value::String(text.into()));
            }
        }
        let [params, ledger] = tables;
        Ok((untable(params)?, untable(ledger)?))
    }
}

fn table(value: &impl Serialize) -> Table {
    Table::try_from(value).expect("parameters are plain data")
}

fn untable<T: DeserializeOwned>(table: Table) -> Result<T, Usage> {
    table.try_into().map_err(|error| Usage(format!("--set: {}", error.to_string().trim().replace('\n', " "))))
}

fn parameters_help() -> String {
    let mut all = table(&ledger::Config::new(([127, 0, 0, 1], 0).into(), "", ""));
    all.retain(|name, _| !NOT_PARAMETERS.contains(&name));
    all.extend(table(&Params::default()));
    let line = |(name, value): (String, Value)| format!("\n  {name}={}", value.to_string().trim_matches('"'));
    let lines: String = all.into_iter().map(line).collect();
    format!("Parameters for --set, with their defaults (block_timing is `fixed` or `exponential`):{lines}")
}

/// Expands a list like `s1-s6,s9` into names.
pub fn expand_names(list: &str) -> Result<Vec<String>, Usage> {
    expand('s', list)
}

/// The same for a list of replicas, like `b2-b5`.
pub fn expand_replicas(list: &str) -> Result<Vec<String>, Usage> {
    expand('b', list)
}

fn expand(prefix: char, list: &str) -> Result<Vec<String>, Usage> {
    let number = |name: &str| name.strip_prefix(prefix).unwrap_or(name).parse::<u16>().ok();
    let mut names = Vec::new();
    for part in list.split(',').map(str::trim) {
        let (first, last) = part.split_once('-').unwrap_or((part, part));
        match (number(first), number(last)) {
            (Some(first), Some(last)) if first <= last => {
                names.extend((first..=last).map(|number| format!("{prefix}{number}")));
            }
            _ => {
                return Err(Usage(format!(
                    "`{part}` is neither a name like {prefix}9 nor a range like {prefix}1-{prefix}6"
                )));
            }
        }
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parameters(options: Options) -> Result<(Params, ledger::Config), Usage> {
        options.parameters(ledger::Config::new(([127, 0, 0, 1], 1).into(), "secret", "data"), 0)
    }

    #[test]
    fn a_shared_parameter_reaches_genesis_and_ledger() {
        let options = Options::quick().with("block_interval_ms", 70).with("block_timing", "exponential");
        let (params, ledger) = parameters(options).unwrap();
        assert_eq!((params.block_interval_ms, ledger.block_interval_ms), (70, 70));
    }

    #[test]
    fn a_plain_devnet_has_no_prices_and_the_memory_follows_the_seasoning() {
        let chosen = |options| {
            let (params, _) = parameters(options).unwrap();
            (params.fee_cover_percent, params.seasoning_blocks, params.reorg_memory_blocks)
        };
        assert_eq!(chosen(Options::default()), (0, 0, Params::default().reorg_memory_blocks));
        assert_eq!(chosen(Options::default().priced()), (125, 4, 4));
        assert_eq!(chosen(Options::default().with("seasoning_blocks", 9).priced()), (125, 9, 9));
        assert_eq!(chosen(Options::default().with("reorg_memory_blocks", 2).priced()), (125, 4, 2));
    }

    #[test]
    fn an_assembled_devnet_has_the_founders_parameters() {
        let options =
            Options { signers: 100, replicas: 7, providers: true, assembled: true, ..Options::default() };
        let (params, ledger) =
            parameters(options.with("block_timing", "exponential").with("reorg_memory_blocks", 9)).unwrap();
        let settings =
            [("log_bytes_per_s", "8000000"), ("phase_deadline_ms", "10000"), ("reorg_memory_blocks", "9")];
        let settings = settings.map(|(name, value)| (name.to_owned(), value.to_owned()));
        assert_eq!(params, usual_params(Network::Regtest, &settings).unwrap());
        assert_eq!((params.seasoning_blocks, &table(&ledger)["block_timing"]), (9, &"exponential".into()));
    }

    #[test]
    fn a_bad_setting_is_named() {
        for (name, value) in
            [("depth", "1"), ("password", "x"), ("grace_blocks", "x"), ("confirmation_depth", "0")]
        {
            let error = parameters(Options::default().with(name, value)).err().unwrap().to_string();
            assert!(error.contains(name), "{error}");
        }
    }

    #[test]
    fn ranges_expand() {
        assert_eq!(expand_names("s1-s3,s9").unwrap(), ["s1", "s2", "s3", "s9"]);
        assert!(["", "s3-s1", "b1", "s1-"].iter().all(|list| expand_names(list).is_err()));
    }
}
