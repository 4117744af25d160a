//! What can befall all the replicas at once.

use std::{
    convert::Infallible,
    fs,
    path::Path,
    pin::pin,
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bitcoin::Network;
use bulletin::{Block, Cluster, Writer};
use client::api::SignedRequest;
use federation::Amount;
use harness::{
    Devnet, Role,
    devnet::{KEY_FILE, PASSPHRASE},
    eventually,
};
use keys::{KeyFile, SignerKeys};
use ledger::sim::nobody;
use tokio::{io::copy_bidirectional, net::TcpStream, sync::watch, task::JoinSet, time::sleep};

/// Copies of the running replicas' folders, as they all were at one moment.
pub struct Backup<'a> {
    devnet: &'a Devnet,
    names: Vec<String>,
}

impl<'a> Backup<'a> {
    /// `meanwhile` runs while the replicas are frozen.
    pub fn take(devnet: &'a Devnet, meanwhile: impl FnOnce() -> Result<()>) -> Result<Self> {
        let mut names = devnet.names(Role::Bulletin);
        names.retain(|name| devnet.pid(name).is_some());
        names.iter().try_for_each(|name| devnet.pause(name))?;
        meanwhile()?;
        names.iter().try_for_each(|name| copy(&devnet.dir().join(name), &devnet.dir().join(twin(name))))?;
        names.iter().try_for_each(|name| devnet.resume(name))?;
        Ok(Self { devnet, names })
    }

    /// Kills all replicas, and starts them from the copies.
    pub fn restore(self) -> Result<()> {
        self.devnet.kill_together(&self.names)?;
        for name in &self.names {
            fs::remove_dir_all(self.devnet.data_dir(name))?;
            fs::rename(self.devnet.data_dir(&twin(name)), self.devnet.data_dir(name))?;
            fs::remove_dir_all(self.devnet.dir().join(twin(name)))?;
        }
        self.devnet.start_together(&self.names)
    }

    /// Starts the copies beside the originals, on a network of their own.
    pub fn run_too(&self) -> Result<Twins> {
        let ports = service::free_ports(3 * self.names.len())?;
        let address =
            |replica: usize, port: usize| toml::Value::from(ports.address(3 * replica + port).to_string());
        let table = |port| -> toml::Table {
            self.names
                .iter()
                .enumerate()
                .map(|(replica, name)| (name.clone(), address(replica, port)))
                .collect()
        };
        let (clients, mut processes) = (table(1), Vec::new());
        for (replica, name) in self.names.iter().enumerate() {
            self.devnet.configure(&twin(name), |config| {
                for (port, key) in ["peer_listen", "client_listen", "metrics"].into_iter().enumerate() {
                    config.insert(key.into(), address(replica, port));
                }
                config.insert("peers".into(), table(0).into());
                set_replicas(config, &clients)
            })?;
            let command = self.devnet.node(name)?.command.iter().map(|word| word.replace(name, &twin(name)));
            let log = fs::File::create(self.devnet.dir().join(twin(name)).join("log"))?;
            let mut command = self.devnet.custody(&Vec::from_iter(command));
            processes.push(Process(command.stdout(Stdio::null()).stderr(log).spawn()?));
        }
        Ok(Twins { _processes: processes, clients, _ports: ports })
    }
}

/// A second run of every replica. They end when this is dropped.
pub struct Twins {
    _processes: Vec<Process>,
    clients: toml::Table,
    _ports: service::Ports,
}

impl Twins {
    /// Tells the copies, in every signer's name, that they lack no block, until they vote. So the log forks.
    pub async fn deceive(&self, devnet: &Devnet) -> Result<()> {
        let mut liars = answer_for(devnet, &devnet.names(Role::Signer), &self.cluster(devnet)?, None)?;
        for name in self.clients.keys() {
            let log = devnet.dir().join(twin(name)).join("log");
            let votes = async || Ok(fs::read_to_string(&log)?.contains("voting").then_some(()));
            eventually("a copy to vote", votes).await?;
        }
        liars.shutdown().await;
        Ok(())
    }

    pub fn cluster(&self, devnet: &Devnet) -> Result<Cluster> {
        let mut cluster = devnet.federation().cluster();
        for replica in &mut cluster.replicas {
            replica.client_address = self.clients[&replica.name].as_str().context("no address")?.into();
        }
        Ok(cluster)
    }

    /// Sends the copies requests for dust until this is dropped. An idle log slows down, and might never outgrow a busy one.
    pub fn keep_busy(&self, devnet: &Devnet) -> Result<JoinSet<Infallible>> {
        let (writer, secret) = (Writer::new(self.cluster(devnet)?), devnet.depositors()?.secret(0));
        let federation = devnet.federation().genesis.id;
        Ok(JoinSet::from_iter([async move {
            loop {
                let dust = SignedRequest::new(&federation, &secret, &nobody(), Amount::ONE_SAT, None);
                let request = dust.request(Network::Regtest).expect("the address is a devnet's");
                let _may_be_refused = writer.append(request.seal(&dust.signature)).await;
                sleep(Duration::from_millis(20)).await;
            }
        }]))
    }

    /// From its next start, this node reaches the twins and not the originals.
    pub fn attract(&self, devnet: &Devnet, node: &str) -> Result<()> {
        devnet.configure(node, |config| set_replicas(config, &self.clients))
    }
}

/// A starting signer does nothing until a quorum has answered it. So this answers for the absent, with the log's newest block, just
/// until these signers are ready.
pub async fn let_catch_up(
    devnet: &Devnet,
    cluster: &Cluster,
    signers: &[&str],
    absent: &[&str],
) -> Result<()> {
    let height = cluster.certified_height().await.context("no replica has a block")?;
    let block = bulletin::block_at(cluster.clone(), height).await?;
    let mut liars = answer_for(devnet, &super::names(absent), cluster, Some(&block))?;
    for signer in signers {
        devnet.await_ready(signer).await?;
    }
    liars.shutdown().await;
    Ok(())
}

/// Answers polls in these signers' names, as if they were starting, with this block of the first volume or with none.
fn answer_for(
    devnet: &Devnet,
    signers: &[String],
    cluster: &Cluster,
    block: Option<&Block>,
) -> Result<JoinSet<Infallible>> {
    let mut liars = JoinSet::new();
    for name in signers {
        let (folder, cluster) = (devnet.dir().join(name), cluster.clone());
        let keys = SignerKeys::unlock(folder.join(KEY_FILE), Some(&folder.join(PASSPHRASE)))?;
        let liar = follower::member::new(devnet.federation().genesis.id, keys.identity.into());
        block.iter().for_each(|block| liar.has_stored(block.height, block.hash));
        liars.spawn(async move { liar.attend(&cluster).await });
    }
    Ok(liars)
}

/// From its next start, this node reaches the originals again.
pub fn release(devnet: &Devnet, node: &str) -> Result<()> {
    devnet.configure(node, |config| set_replicas(config, &toml::Table::new()))
}

/// The links between the replicas. Their clients reach them whatever these do.
pub struct PeerLinks {
    is_open: watch::Sender<bool>,
    _relays: JoinSet<()>,
    _ports: service::Ports,
}

impl PeerLinks {
    /// The replicas use them from their next start.
    pub fn insert(devnet: &Devnet) -> Result<Self> {
        let replicas: Vec<_> = devnet.with_role(Role::Bulletin).collect();
        let (ports, is_open) = (service::free_ports(replicas.len())?, watch::Sender::new(true));
        let (mut relays, mut peers) = (JoinSet::new(), toml::Table::new());
        for (index, replica) in replicas.iter().enumerate() {
            peers.insert(replica.name.clone(), ports.address(index).to_string().into());
            let (listener, target) =
                (service::bind(ports.address(index))?, replica.address(replica.ports[0]));
            let is_open = is_open.subscribe();
            relays.spawn(async move {
                let mut connections = JoinSet::new();
                while let Ok((caller, _)) = listener.accept().await {
                    connections.spawn(relay(caller, target.clone(), is_open.clone()));
                }
            });
        }
        for replica in replicas {
            devnet.configure(&replica.name, |config| {
                config.insert("peers".into(), peers.clone().into());
                Ok(())
            })?;
        }
        Ok(Self { is_open, _relays: relays, _ports: ports })
    }

    /// Holds all traffic back, or lets it go on.
    pub fn set_open(&self, is_open: bool) {
        self.is_open.send_replace(is_open);
    }
}

async fn relay(mut caller: TcpStream, target: String, mut is_open: watch::Receiver<bool>) -> Result<()> {
    let mut replica = TcpStream::connect(target).await?;
    [&caller, &replica].into_iter().try_for_each(|end| end.set_nodelay(true))?;
    let mut copy = pin!(copy_bidirectional(&mut caller, &mut replica));
    loop {
        is_open.wait_for(|is_open| *is_open).await?;
        tokio::select! {
            ended = &mut copy => return Ok(ended.map(drop)?),
            _ = is_open.changed() => {}
        }
    }
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _may_have_ended = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn set_replicas(config: &mut toml::Table, addresses: &toml::Table) -> Result<()> {
    let follower = config["follower"].as_table_mut().context("the node follows the log")?;
    follower.insert("replicas".into(), addresses.clone().into());
    Ok(())
}

fn twin(name: &str) -> String {
    format!("{name}-twin")
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    ensure!(Command::new("cp").arg("-a").args([from, to]).status()?.success(), "cannot copy {from:?}");
    Ok(())
}
