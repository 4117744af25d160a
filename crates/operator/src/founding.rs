//! Assembling the genesis file. Everyone who starts from the same cards and settings gets the same id.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::Network;
use client::words::{payee, sat};
use federation::genesis::{BalancesFile, Charter, Replica};
use federation::volume::MIN_REPLICAS;
use federation::{Amount, Committee, Genesis, Params};
use serde::{Serialize, Serializer};
use serde_json::json;
use service::files::{self, Readers};

use crate::card::{self, Summary, read_each};
use crate::config::setting;
use crate::links::{Links, least_phase_ms};
use crate::table;

/// The defaults of these suit a devnet, whose blocks are quick and cheap, and would do harm on a real network.
const CHOSEN_OFF_REGTEST: [&str; 7] = [
    "start_height",
    "block_interval_ms",
    "grace_blocks",
    "phase_deadline_ms",
    "withdrawal_fee",
    "min_deposit",
    "outflow_limit",
];

/// Enough for the payouts that full blocks keep in flight. With at most twice as many coins, a sweep usually fits one block.
const REAL_POOL_COINS: u64 = 5_000;
/// What neither a sweep nor a disbursement may spend, so that payouts can still follow a rise in fees.
const REAL_RESERVE_FLOOR: Amount = Amount::from_int_btc(2);

/// The slowest link's speed in Mbit/s, unless the founders know better.
const USUAL_LINK_MBIT: u32 = 100;
/// The log's budget leaves room for the committee to grow to this size, and for this many gateways and spares.
const PLANNED_MEMBERS: usize = 64;
const PLANNED_OTHER_READERS: usize = 4;

/// What the founders have agreed on.
#[derive(clap::Args)]
pub struct Founding {
    /// bitcoin, testnet4, signet, or regtest for the stand-in ledger.
    #[arg(long)]
    network: Network,
    /// The members' cards.
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    members: Vec<PathBuf>,
    /// The replicas' cards: at least four off regtest, and seven are recommended.
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    replicas: Vec<PathBuf>,
    /// The replicas nearest to the gateways. They are listed first, and across regions the first third leads the log.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    leaders: Vec<String>,
    /// Members needed to sign [default: the least above two thirds].
    #[arg(long, value_name = "T")]
    threshold: Option<u16>,
    // Above the threshold, a key starts with a margin. It is off because n − `min_ready` + 1 members can then abort
    // the ceremony: 16 of 64 did at the old default. Raise it if you prefer that risk to a key with no margin
    // (journal/bugs/36-fewer-than-a-third-abort-a-ceremony.md).
    /// Members that must prove their share before the key activates [default: T].
    #[arg(long, value_name = "N")]
    min_ready: Option<u16>,
    /// The speed of the slowest node's link, in Mbit/s each way. The log's budget follows from it.
    #[arg(long, value_name = "N", default_value_t = USUAL_LINK_MBIT)]
    link_mbit: u32,
    /// The most signers and gateways that will follow the log at once [default: 4 more than the members, and at least 68]
    #[arg(long, value_name = "N")]
    readers: Option<usize>,
    /// Set a parameter.
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = setting)]
    settings: Vec<(String, String)>,
    /// Opening balances, as `account,amount` lines. They are written to balances.bin beside the genesis file.
    #[arg(long, value_name = "FILE")]
    balances_file: Option<PathBuf>,
}

impl Founding {
    /// Writes the genesis file, and beside it the opening balances if there are any.
    pub fn assemble(&self, out: &Path) -> Result<Genesis> {
        let mut members = read_each(&self.members, card::read)?;
        members.sort_by(|a, b| a.name.cmp(&b.name));
        let mut replicas = read_each(&self.replicas, card::read_replica)?;
        replicas.sort_by(|a, b| a.name.cmp(&b.name));
        put_first(&mut replicas, &self.leaders)?;
        let balances = self.balances_file.as_deref().map(read_balances).transpose()?;

        let text = Charter {
            rules: federation::RULES,
            network: self.network,
            params: self.params()?,
            balances: balances.as_ref().map(|(described, _)| described.clone()),
            replicas,
            committee: Committee::new(members, self.threshold, self.min_ready),
        }
        .to_toml();
        let genesis = Genesis::parse(&text)?;
        ensure!(
            self.network == Network::Regtest || self.replicas.len() >= MIN_REPLICAS,
            "on {} it takes at least {MIN_REPLICAS} replicas, or losing one stops the log for good; \
             seven can lose two, and are recommended",
            self.network
        );
        if let Some((described, bytes)) = balances {
            files::create(&out.with_file_name(described.file), &bytes, Readers::Anyone)?;
        }
        files::create(out, text.as_bytes(), Readers::Anyone)?;
        Ok(genesis)
    }

    fn params(&self) -> Result<Params> {
        let is_set = |name: &&str| self.settings.iter().any(|(set, _)| set == name);
        let unset: Vec<_> = CHOSEN_OFF_REGTEST.into_iter().filter(|name| !is_set(name)).collect();
        if self.network != Network::Regtest && !unset.is_empty() {
            bail!(
                "on {} these have no default, so choose them with --set: {}",
                self.network,
                unset.join(", ")
            );
        }
        let links = plan_links(self.link_mbit, self.members.len(), self.readers, self.replicas.len());
        let params = recommended(self.network, links, &self.settings)?;
        check_for_real_coins(self.network, &params, links.members)?;
        check_lifetime(self.network, &params)?;
        Ok(params)
    }
}

fn plan_links(mbit: u32, founders: usize, readers: Option<usize>, replicas: usize) -> Links {
    let members = founders.max(PLANNED_MEMBERS);
    let readers = readers.unwrap_or(members + PLANNED_OTHER_READERS).max(founders);
    Links { mbit, members: members.min(readers), readers, replicas }
}

/// What `genesis assemble` chooses on this network, for the usual links.
pub fn usual_params(network: Network, settings: &[(String, String)]) -> Result<Params> {
    recommended(network, plan_links(USUAL_LINK_MBIT, 0, None, MIN_REPLICAS), settings)
}

/// The one source of what is written, and of what the help lists.
fn recommended(network: Network, links: Links, settings: &[(String, String)]) -> Result<Params> {
    let choose = |usual: &[_]| Params::recommended(&[&links.settings()[..], usual, settings].concat());
    let paced = choose(&[])?;
    if network == Network::Regtest {
        return Ok(paced);
    }
    let is_set = settings.iter().any(|(name, _)| name == "pool_coins");
    let pool = if is_set { paced.pool_coins } else { paced.pool_coins.max(REAL_POOL_COINS) };
    let real = [
        ("pool_coins", pool),
        ("max_coins", pool.max(REAL_POOL_COINS).saturating_mul(2)),
        ("grace_margin_s", Params::least_grace_margin_s(network)),
        ("request_lifetime_s", paced.request_lifetime_s.max(Params::LEAP_PROOF_LIFETIME_S)),
        ("reserve_floor", REAL_RESERVE_FLOOR.to_sat()),
    ];
    Ok(choose(&real.map(|(name, value)| (name.to_owned(), value.to_string())))?)
}

fn check_lifetime(network: Network, params: &Params) -> Result<()> {
    let least_s = Params::LEAP_PROOF_LIFETIME_S;
    ensure!(
        network == Network::Regtest || params.request_lifetime_s >= least_s,
        "on {network}, `request_lifetime_s` must be at least {least_s}, or a leap of the replicas' clocks could expire every new request"
    );
    Ok(())
}

/// Fails for parameters that only a test can afford, with a committee of so many members.
pub(crate) fn check_for_real_coins(network: Network, params: &Params, members: usize) -> Result<()> {
    if network == Network::Regtest {
        return Ok(());
    }
    params.check_for(network).with_context(|| {
        format!("on {network} no depositor may be able to drain the reserve, and no rewind to undo a deposit that is spent")
    })?;
    let least_ms = least_phase_ms(members, params.log_bytes_per_s);
    ensure!(
        params.phase_deadline_ms >= least_ms,
        "with this `log_bytes_per_s`, `phase_deadline_ms` must be at least {least_ms}, or a busy log could abort a ceremony"
    );
    Ok(())
}

/// Every parameter with its default, one a line.
pub fn defaults() -> String {
    /// Far enough from any default to move all that is derived from it.
    const PROBE_FACTOR: i64 = 600;
    let by_links = plan_links(USUAL_LINK_MBIT, 0, None, MIN_REPLICAS).settings().map(|(name, _)| name);
    let table = |network, settings: &[_]| toml::Table::try_from(usual_params(network, settings).ok()?).ok();
    let [usual, real] =
        [Network::Regtest, Network::Bitcoin].map(|it| table(it, &[]).expect("the defaults are sound"));
    // What each parameter follows is found by running the very function that chooses them.
    let probe = |(cause, value): (&String, &toml::Value)| {
        let setting = (cause.clone(), ((value.as_integer()? + 1) * PROBE_FACTOR).to_string());
        Some((cause.clone(), table(Network::Regtest, &[setting])?))
    };
    let probes = Vec::from_iter(usual.iter().filter_map(probe));
    let line = |(name, value): (&String, &toml::Value)| {
        let causes = probes.iter().filter(|(cause, moved)| cause != name && moved[name] != *value);
        let (follows, mut notes) = (Vec::from_iter(causes.map(|(cause, _)| &**cause)), Vec::new());
        if by_links.contains(name) {
            notes.push(format!("follows the links, and assumes {MIN_REPLICAS} replicas"));
        } else if !follows.is_empty() {
            notes.push(format!("follows {}", follows.join(", ")));
        }
        if CHOSEN_OFF_REGTEST.contains(&&**name) {
            notes.push("must be set off regtest".into());
        } else if real[name] != *value {
            notes.push(format!("{} off regtest", real[name]));
        }
        let notes = if notes.is_empty() { String::new() } else { format!("  ({})", notes.join("; ")) };
        format!("{name} = {value}{notes}\n")
    };
    usual.iter().map(line).collect()
}

fn read_balances(path: &Path) -> Result<(BalancesFile, Vec<u8>)> {
    let parse = |[account, amount]: [&str; 2]| Ok((payee(account)?, table::amount(amount)?));
    let balances = table::read(path, ["account", "amount"], parse)?;
    ensure!(
        !balances.is_empty(),
        "{} lists no account: leave --balances-file out to start with none",
        path.display()
    );
    Ok(BalancesFile::encode("balances.bin", balances)?)
}

/// A genesis file, for its founders to read through.
pub struct Overview<'a>(pub &'a Genesis);

impl Serialize for Overview<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Charter { rules, network, params, balances, replicas, committee } = &self.0.charter;
        let all = json!({
            "federation_id": self.0.id, "rules": rules, "network": network, "threshold": committee.threshold,
            "min_ready": committee.min_ready, "members": Vec::from_iter(committee.members.iter().map(Summary::of)),
            "replicas": replicas, "balances": balances, "params": params,
        });
        all.serialize(to)
    }
}

impl fmt::Display for Overview<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Charter { rules, network, params, balances, replicas, committee } = &self.0.charter;
        writeln!(f, "Members: {} of {} must sign", committee.threshold, committee.members.len())?;
        committee.members.iter().try_for_each(|card| writeln!(f, "  {}", Summary::of(card)))?;
        writeln!(f, "Replicas: {} of {} may fail", (replicas.len() - 1) / 3, replicas.len())?;
        replicas.iter().try_for_each(|replica| writeln!(f, "  {}", card::replica_line(replica)))?;
        writeln!(f, "Parameters, on {network} and under version {rules} of the rules")?;
        for (name, value) in toml::Table::try_from(params).map_err(|_| fmt::Error)? {
            writeln!(f, "  {name}\t{value}")?;
        }
        if let Some(BalancesFile { accounts, total, .. }) = balances {
            writeln!(f, "Opening balances: {} in {accounts} accounts", sat(total.to_sat()))?;
        }
        writeln!(f, "Federation id: {}", self.0.id)
    }
}

/// Moves the `leaders` to the front, and otherwise keeps the order.
pub(crate) fn put_first(replicas: &mut [Replica], leaders: &[String]) -> Result<()> {
    for name in leaders {
        ensure!(
            replicas.iter().any(|replica| replica.name == *name),
            "--leaders: no replica is called {name}"
        );
    }
    replicas.sort_by_key(|replica| !leaders.contains(&replica.name));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn real_coins_get_the_sizes_and_the_floor_that_the_help_names_unless_those_are_set() {
        let sizes = |settings: &[(&str, &str)]| {
            let settings: Vec<_> =
                settings.iter().map(|&(name, value)| (name.into(), value.into())).collect();
            let params = recommended(Network::Bitcoin, plan_links(100, 5, None, 7), &settings).unwrap();
            [params.pool_coins, params.max_coins, params.reserve_floor.to_sat()]
        };
        assert_eq!(sizes(&[("block_interval_ms", "600000")]), [5_000, 10_000, 200_000_000]);
        assert!(sizes(&[]).iter().all(|value| defaults().contains(&format!("{value} off regtest"))));
        assert_eq!(sizes(&[("pool_coins", "8000"), ("reserve_floor", "0")]), [8_000, 16_000, 0]);
    }

    #[test]
    fn leaders_are_listed_first_and_must_exist() {
        let replica = |name: &str| Replica {
            name: name.into(),
            key: [0; 32],
            peer_address: String::new(),
            client_address: String::new(),
            provider: None,
        };
        let mut replicas = ["a", "b", "c", "d"].map(replica);
        assert!(put_first(&mut replicas, &["e".into()]).is_err());
        put_first(&mut replicas, &["d".into(), "b".into()]).unwrap();
        assert_eq!(replicas.map(|replica| replica.name), ["b", "d", "a", "c"]);
    }

    #[test]
    fn with_real_coins_a_request_outlives_every_leap_of_the_clocks_that_signers_confirm() {
        let chosen =
            |network, name: &str, value: &str| usual_params(network, &[(name.into(), value.into())]).unwrap();
        for interval_ms in ["1000", "30000", "600000"] {
            let params = chosen(Network::Signet, "block_interval_ms", interval_ms);
            assert!(params.request_lifetime_s * 1_000 >= 2 * Params::MAX_LEAD_MS);
            check_lifetime(Network::Signet, &params).unwrap();
        }
        let short = chosen(Network::Signet, "request_lifetime_s", "7199");
        assert!(
            check_lifetime(Network::Signet, &short).is_err()
                && check_lifetime(Network::Regtest, &short).is_ok()
        );
        assert!(short.check_for(Network::Signet).is_ok(), "a stored federation could not be amended");
    }
}
