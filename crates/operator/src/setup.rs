//! One operator's folder, which is the current one: its keys and cards, and then a configuration for each of its nodes.
//! Each step keeps what an earlier run has made, and adds the rest.

use std::fs;
use std::net::Ipv6Addr;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result, bail, ensure};
use federation::{Card, Genesis, Key, Provider};
use keys::{KeyFile, Passphrase, ReplicaKey, SignerKeys, SponsorKey, WorkFactor};
use service::files::{self, Readers};

use crate::card::{self, Draft, Summary};
use crate::config::{self, Role};
use crate::custodian::{Custodian, read_key};

/// The port in a signer's template.
const USUAL_PORT: u16 = 7100;
/// The signer's key file.
pub const SIGNER_KEY: &str = "signer.key";
const REPLICA_KEY: &str = "replica.key";
const SPONSOR_KEY: &str = "sponsor.key";
/// The key files of a folder's nodes.
pub const NODE_KEYS: [&str; 3] = [SIGNER_KEY, REPLICA_KEY, SPONSOR_KEY];
const GENESIS: &str = "genesis.toml";
/// What listens on each port from the signer's on, unless that is the usual one.
const LISTENERS: [(Role, &str, &str); 7] = [
    (Role::Signer, "listen", "0.0.0.0"),
    (Role::Signer, "metrics", "127.0.0.1"),
    (Role::Bulletin, "peer_listen", "0.0.0.0"),
    (Role::Bulletin, "client_listen", "0.0.0.0"),
    (Role::Bulletin, "metrics", "127.0.0.1"),
    (Role::Gateway, "listen", "127.0.0.1"),
    (Role::Sponsor, "metrics", "127.0.0.1"),
];

/// The ports of the [`LISTENERS`].
fn ports(first: u16) -> Result<[u16; 7]> {
    ensure!((1..=u16::MAX - 6).contains(&first), "{first} is not the first of seven ports");
    let usual = [USUAL_PORT, 7101, 7200, 7201, 7202, 7001, 7301];
    Ok(if first == USUAL_PORT { usual } else { std::array::from_fn(|index| first + index as u16) })
}

/// Who an operator is, and what it runs beside a signer and a gateway.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("voter").required(true))]
pub struct Operator {
    /// What the others will call you.
    #[arg(long)]
    pub name: String,
    /// The DNS name or IP address at which they reach this machine.
    #[arg(long)]
    host: String,
    /// Who hosts this machine. Use the name that other operators there use.
    #[arg(long, value_name = "NAME")]
    provider: Option<Provider>,
    /// The signer's port. With any but the default, this machine's nodes also take the next six.
    #[arg(long, default_value_t = USUAL_PORT)]
    port: u16,
    /// The custodian's public key, as `custody keys new custodian` printed it on the cold machine.
    #[arg(long, value_name = "KEY", group = "voter", value_parser = read_key)]
    custodian: Option<Key>,
    /// In its place: the public key or xpub of a device that signs Bitcoin messages. It signs the card now.
    #[arg(long, value_name = "KEY", group = "voter", value_parser = read_key)]
    external: Option<Key>,
    /// Also run a replica of the log here. Seven operators should.
    #[arg(long)]
    replica: bool,
    /// Also run a sponsor here. Two operators should.
    #[arg(long)]
    sponsor: bool,
}

impl Operator {
    /// Makes the keys, the draft and the replica's card, and has a device sign the draft. All keys have one passphrase.
    pub fn init(&self, passphrase_file: Option<&Path>, work: WorkFactor) -> Result<Summary> {
        let (name, [signer, _, peer, client, ..]) = (&self.name, ports(self.port)?);
        let host = self.checked_host()?;
        let [endpoint, peer, client] = [signer, peer, client].map(|port| format!("{host}:{port}"));
        Card::check_form(name, &endpoint)?;
        let [draft_file, card_file, replica_file] = ["draft", "card", "replica"].map(|it| file_of(name, it));
        for (card, key) in [(&draft_file, SIGNER_KEY), (&card_file, SIGNER_KEY), (&replica_file, REPLICA_KEY)]
        {
            let card = Some(card).filter(|card| card.exists() && !Path::new(key).exists());
            card.map_or(Ok(()), |it| bail!("{} is here without its {key}: restore that", it.display()))?;
        }

        let passphrase = match key_files().first() {
            Some(file) => Passphrase::find(passphrase_file, file.as_ref())?,
            None => Passphrase::choose(passphrase_file, SIGNER_KEY.as_ref())?,
        };
        // A mistyped passphrase must not lock the keys that are still to be made.
        for file in key_files() {
            keys::AnyKeys::open(file.as_ref(), &passphrase)?;
        }
        let keys: SignerKeys = open_or_create(SIGNER_KEY, &passphrase, work)?;
        let custodian = self.custodian.or(self.external).expect("one of them is required");
        let draft = Draft::new(name, &endpoint, self.provider.clone(), &keys, custodian)?;
        let renewed = renewed_card(&draft_file, &card_file, &keys)?;
        let summary = renewed.clone().unwrap_or_else(|| draft.summary());
        let is_signed = is_there(&card_file, &summary, |file| Ok(Summary::of(&card::read(file)?)))?;
        if renewed.is_none() && !is_there(&draft_file, &summary, |file| Ok(Draft::read(file)?.summary()))? {
            draft.write(&draft_file)?;
        }
        if self.replica || Path::new(REPLICA_KEY).exists() {
            let key: ReplicaKey = open_or_create(REPLICA_KEY, &passphrase, work)?;
            let card = card::replica(name, &peer, &client, self.provider.clone(), &key)?;
            if !is_there(&replica_file, &card, card::read_replica)? {
                card::write_replica(&replica_file, &card)?;
            }
        }
        if self.sponsor {
            open_or_create::<SponsorKey>(SPONSOR_KEY, &passphrase, work)?;
        }
        if self.external.is_some() && !is_signed {
            card::write(&card_file, &draft.sign(&Custodian::External(custodian))?)?;
        }
        Ok(summary)
    }

    fn checked_host(&self) -> Result<String> {
        if let Ok(address) = self.host.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
            return Ok(format!("[{address}]"));
        }
        let is_plain = self.host.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it));
        ensure!(
            is_plain && !["", "0.0.0.0"].contains(&&*self.host),
            "--host is the DNS name or IP address at which others reach you, with no scheme and no port"
        );
        Ok(self.host.clone())
    }
}

/// The nodes' key files that are here.
pub fn key_files() -> Vec<&'static str> {
    NODE_KEYS.into_iter().filter(|file| Path::new(file).exists()).collect()
}

/// An operator's `draft`, `card` or `replica`.
pub fn file_of(name: &str, kind: &str) -> PathBuf {
    format!("{name}.{kind}").into()
}

fn open_or_create<K: KeyFile>(file: &str, passphrase: &Passphrase, work: WorkFactor) -> Result<K> {
    if !Path::new(file).exists() {
        K::generate().create(file, passphrase, work)?;
    }
    Ok(K::open(file, passphrase)?)
}

/// The card, if the signer's keys are no longer those of the first draft. That draft stays, since it has the nodes' ports.
fn renewed_card(draft: &Path, card: &Path, keys: &SignerKeys) -> Result<Option<Summary>> {
    let identity = keys.identity.public().into();
    if !(draft.exists() && card.exists()) || Draft::read(draft)?.identity == identity {
        return Ok(None);
    }
    let (file, card) = (card.display(), card::read(card)?);
    ensure!(
        card.identity == identity,
        "{file} is not {SIGNER_KEY}'s. After a renewal, put your new card there"
    );
    Ok(Some(Summary::of(&card)))
}

/// Whether an earlier run has made this card. Others may have a copy, so one that differs is not replaced.
fn is_there<T: PartialEq>(file: &Path, wanted: &T, read: impl Fn(&Path) -> Result<T>) -> Result<bool> {
    ensure!(
        !file.exists() || read(file)? == *wanted,
        "{} has another host, port, provider or key. If no federation uses it yet, delete your draft, cards and \
         configurations, keep the keys, and run this again",
        file.display()
    );
    Ok(file.exists())
}

/// A folder that [`Operator::init`] has filled.
pub struct Folder(Summary);

impl Folder {
    /// Finds this operator's draft, or else the only one.
    pub fn open(name: Option<&str>) -> Result<Self> {
        let is_ours = |file: &PathBuf| {
            file.extension() == Some("draft".as_ref()) && name.is_none_or(|it| *file == file_of(it, "draft"))
        };
        let files = fs::read_dir(".")?.flatten().map(|entry| PathBuf::from(entry.file_name()));
        match &files.filter(is_ours).collect::<Vec<_>>()[..] {
            [draft] => Ok(Self(Draft::read(draft)?.summary())),
            [] => bail!("your draft is not in this folder: go to where you ran `custody init`"),
            _ => bail!("this folder has several drafts: say with --name which is yours"),
        }
    }

    /// Fails unless our card is in the genesis file, and a replica under our name is the one that we made.
    pub fn check_founder(&self, Genesis { charter, .. }: &Genesis) -> Result<()> {
        let (name, file) = (&self.0.name, file_of(&self.0.name, "replica"));
        ensure!(
            charter.committee.members.iter().any(|card| Summary::of(card) == self.0),
            "the genesis file lacks this card of {name}. A founder must refuse it. To be voted in later, give --newcomer"
        );
        if let Some(listed) = charter.replicas.iter().find(|it| it.name == *name && file.exists()) {
            ensure!(
                *listed == card::read_replica(&file)?,
                "the genesis file has another replica called {name}"
            );
        }
        Ok(())
    }

    /// Copies the genesis file here, and writes each node's configuration. In one that exists, only the ledger node and
    /// the `settings`, which are `ROLE.FIELD`, change.
    pub fn configure(
        &self,
        genesis: &Path,
        ledger: &str,
        passphrase_file: Option<&Path>,
        settings: &[(String, String)],
    ) -> Result<Vec<Role>> {
        let optional = [(Role::Bulletin, REPLICA_KEY), (Role::Sponsor, SPONSOR_KEY)];
        let optional = optional.into_iter().filter(|it| Path::new(it.1).exists()).map(|it| it.0);
        let roles: Vec<_> = [Role::Signer, Role::Gateway].into_iter().chain(optional).collect();
        let field_of = |role: &Role, name: &str| name.strip_prefix(&format!("{role}.")).map(str::to_owned);
        if let Some((name, _)) =
            settings.iter().find(|it| roles.iter().all(|role| field_of(role, &it.0).is_none()))
        {
            bail!("`{name}` does not start with a node of this folder, as `gateway.listen` does");
        }
        let text_of = |role: &Role| {
            let mut changes = Vec::new();
            changes.extend(
                matches!(role, Role::Signer | Role::Sponsor).then(|| ("ledger".into(), ledger.into())),
            );
            changes.extend(settings.iter().filter_map(|it| Some((field_of(role, &it.0)?, it.1.clone()))));
            let text = match role.file().exists() {
                true => files::read_text(&role.file())?,
                false => config::generate(*role, &self.first_settings(*role, genesis, passphrase_file)?)?,
            };
            config::change(*role, text, &changes).with_context(|| role.file().display().to_string())
        };
        let texts = roles.iter().map(text_of).collect::<Result<Vec<_>>>()?;
        copy_genesis(genesis)?;
        for (role, text) in roles.iter().zip(texts) {
            files::replace(&role.file(), text.as_bytes(), Readers::Owner)?;
        }
        Ok(roles)
    }

    fn first_settings(
        &self,
        role: Role,
        genesis: &Path,
        passphrase_file: Option<&Path>,
    ) -> Result<Vec<(String, String)>> {
        let (host, port) = self.0.endpoint.rsplit_once(':').context("the draft has no port")?;
        let (ports, mut settings) = (ports(port.parse()?)?, Vec::new());
        for ((_, field, ip), port) in LISTENERS.into_iter().zip(ports).filter(|it| it.0.0 == role) {
            let ip = if ip == "0.0.0.0" && host.starts_with('[') { "[::]" } else { ip };
            settings.push((field.into(), format!("{ip}:{port}")));
        }
        if let Some(file) = passphrase_file.filter(|file| role != Role::Gateway && file.is_file()) {
            settings.push(("passphrase_file".into(), absolute(file)?.display().to_string()));
        }
        // The release of rules 2 replays its own volumes with this file, and has no such field.
        if role == Role::Gateway
            && Path::new(SPONSOR_KEY).exists()
            && crate::genesis::read(genesis)?.charter.rules.0 > 2
        {
            settings.push(("sponsors".into(), format!(r#"{{ ours = "127.0.0.1:{}" }}"#, ports[6])));
        }
        Ok(settings)
    }
}

fn copy_genesis(from: &Path) -> Result<()> {
    let genesis = crate::genesis::read(from)?;
    let is_foreign = Path::new(GENESIS).exists() && crate::genesis::read(GENESIS.as_ref())?.id != genesis.id;
    ensure!(
        !is_foreign,
        "the {GENESIS} in this folder is another federation's. If that never started, delete the file"
    );
    let balances = genesis.charter.balances.as_ref().map(|it| &*it.file);
    ensure!(
        !balances.is_some_and(|name| name.contains('/')),
        "its opening balances must lie beside the genesis file"
    );
    let balances = balances.map(|name| (from.with_file_name(name), name));
    for (from, to) in
        balances.into_iter().chain([(from.into(), GENESIS)]).filter(|it| !Path::new(it.1).exists())
    {
        let bytes = fs::read(&from).with_context(|| format!("cannot read {}", from.display()))?;
        files::create(to.as_ref(), &bytes, Readers::Anyone)?;
    }
    Ok(())
}
