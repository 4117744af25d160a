//! Each kind of fault, from the moment that it strikes until it has ended.

use std::time::Duration;

use anyhow::Result;
use federation::Epoch;
use rustix::process::Signal;
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    World,
    machines::TWIN,
    script::{Fault, Kind},
};
use crate::{
    Role,
    devnet::{
        layout::LEDGER,
        signals::{SLOW_CYCLE, signal_all},
    },
    network::{self, Effect},
    patiently,
};

/// The time between two blows of a fault that repeats.
const BEAT: Duration = Duration::from_millis(1_200);
const REPLIES_LOST: f64 = 0.3;

impl World {
    /// Calls `struck` once the fault is in place, and returns once it has been undone.
    pub(super) async fn inflict(&self, fault: &Fault, old: Epoch, struck: impl FnOnce()) -> Result<()> {
        let Self { machines, network, .. } = self;
        let (nodes, others) = (&fault.nodes[..], &self.all_but(&fault.nodes)[..]);
        // Each arm calls this when its first blow has landed, and learns when to end.
        let begin = || {
            struck();
            Instant::now() + fault.duration()
        };
        let cut = Effect::Cut { breaks: fault.lossy };
        match fault.kind {
            Kind::Kill | Kind::KillAll | Kind::Wipe | Kind::RollBack => {
                match fault.kind {
                    Kind::Wipe => machines.hands().await.wipe(nodes),
                    Kind::RollBack => machines.hands().await.roll_back(nodes),
                    _ => machines.hands().await.kill(nodes),
                }?;
                sleep_until(begin()).await;
                machines.hands().await.start(nodes)?;
            }
            Kind::Restart => {
                self.restart(nodes).await?;
                let end = begin();
                while next_beat(end).await {
                    self.restart(nodes).await?;
                }
            }
            Kind::Pause => {
                let pids = machines.pids(nodes);
                signal_all(&pids, Signal::STOP);
                sleep_until(begin()).await;
                signal_all(&machines.pids(nodes), Signal::CONT);
            }
            Kind::Slow => {
                let (pids, end) = (machines.pids(nodes), begin());
                while Instant::now() < end {
                    for (order, time) in SLOW_CYCLE {
                        signal_all(&pids, order);
                        sleep(time).await;
                    }
                }
            }
            Kind::Twin => self.run_twin(nodes, begin).await?,
            Kind::Partition => {
                let _cuts = network.partition(nodes, others, fault.lossy)?;
                sleep_until(begin()).await;
            }
            Kind::Mute | Kind::Deaf | Kind::Lag | Kind::LostReplies => {
                let _rule = match fault.kind {
                    Kind::Mute => network.impose(nodes, others, cut),
                    Kind::Deaf => network.impose(others, nodes, cut),
                    Kind::Lag => {
                        network.impose(nodes, others, Effect::Delay(Duration::from_millis(fault.size as u64)))
                    }
                    _ => network.impose(nodes, others, Effect::Lose(REPLIES_LOST)),
                }?;
                sleep_until(begin()).await;
            }
            Kind::ClockSkew => {
                machines.set_clocks(nodes, fault.size)?;
                sleep_until(begin()).await;
                machines.set_clocks(nodes, 0)?;
            }
            Kind::FeeRise | Kind::Eviction | Kind::Pin | Kind::Dust | Kind::SlowBlocks | Kind::Split => {
                self.inflict_from_outside(fault, old, begin).await?
            }
            Kind::Reorganisation | Kind::LostMempool => {
                self.upset_ledger(fault).await?;
                let end = begin();
                while next_beat(end).await {
                    self.upset_ledger(fault).await?;
                }
            }
        }
        Ok(())
    }

    fn all_but(&self, names: &[String]) -> Vec<String> {
        network::names(&self.machines.devnet).into_iter().filter(|name| !names.contains(name)).collect()
    }

    async fn restart(&self, nodes: &[String]) -> Result<()> {
        let mut hands = self.machines.hands().await;
        hands.kill(nodes)?;
        hands.start(nodes)
    }

    async fn run_twin(&self, original: &[String], begin: impl FnOnce() -> Instant) -> Result<()> {
        let address = self.machines.hands().await.start_twin(&original[0])?;
        let peers = self.machines.devnet.names(Role::Signer);
        let _divert = self.network.impose(&peers, original, Effect::Divert(address))?;
        let end = begin() + BEAT;
        // Peers choose between the copies only when they dial, so their links are broken now and then.
        while next_beat(end).await {
            let _redial = self.network.impose(&peers, original, Effect::Lose(0.5))?;
            sleep(BEAT / 6).await;
        }
        self.machines.hands().await.kill(&[TWIN.into()])
    }

    /// Waits for the ledger to be up, and keeps other faults from killing it half-way.
    async fn upset_ledger(&self, fault: &Fault) -> Result<()> {
        let devnet = &self.machines.devnet;
        let (ledger, client) = (devnet.ledger(), devnet.ledger().client());
        let ledger_is_up = async {
            loop {
                let hands = self.machines.hands().await;
                if client.get_blockchain_info().await.is_ok() {
                    return Ok(hands);
                }
                drop(hands);
                sleep(BEAT / 6).await;
            }
        };
        let _hands = patiently(LEDGER, ledger_is_up).await?;
        self.note_upset();
        let depth = fault.size as u32;
        if depth == 0 {
            return Ok(ledger.evict(None).await.map(drop)?);
        }
        // A block that came between these steps would make the reorganisation one deeper.
        ledger.mining(0).await?;
        let tip = client.get_blockchain_info().await?.blocks;
        client.invalidate_block(client.get_block_hash(tip + 1 - depth).await?).await?;
        if fault.lossy {
            ledger.evict(None).await?;
        }
        ledger.mine(depth + 1).await?;
        self.note_upset();
        Ok(ledger.mining(devnet.federation().genesis.charter.params.block_interval_ms).await?)
    }
}

/// Waits for the next blow, and says whether there is one before the end.
async fn next_beat(end: Instant) -> bool {
    sleep_until(end.min(Instant::now() + BEAT)).await;
    Instant::now() < end
}
