//! What a federation must live through. Each scenario runs under load, acts through the commands and the ledger's
//! RPC, looks through the HTTP API and the ledger's record, and ends with the history checker and `custody audit`.

mod absences;
mod committees;
mod deposits;
mod ledger;
mod lying_gateway;
mod lying_replica;
mod sponsors;
mod sponsors_money;
mod vaults;
mod volumes;

use ::ledger::sim::{self, Sim};
use anyhow::{Context, Result, bail, ensure};
use bitcoin::{Address, Amount, OutPoint, Transaction, TxOut};
use client::api::EpochView;
use client::api::{Ceremony, CeremonyPhase, Deposit, SignedRequest, Status, Withdrawal, WithdrawalStatus};
use federation::{Epoch, Height, Key, epochs::EpochState, settlement::Memo};
use harness::{
    Answer, Devnet, History, Options, Recorder, eventually,
    load::{Load, Profile},
};
use serde_json::Value;
use threshold::Secret;

use crate::{CUSTODY, json};

const BLOCK_INTERVAL_MS: u64 = 250;
const DEPOSIT: Amount = Amount::from_sat(5_000_000);

fn steady() -> Profile {
    Profile { rate: 20.0, ..Profile::default() }
}

fn with_spares(spares: u16) -> Options {
    Options { spares, ..Options::quick() }
}

fn new_account() -> Key {
    Secret::generate(&mut rand::thread_rng()).public().into()
}

/// A federation under load.
struct Scenario {
    load: Option<Load>,
    recorder: Recorder,
    api: client::Client,
    devnet: Devnet,
    /// An account that the load leaves alone.
    customer: Secret,
}

impl Scenario {
    async fn start(options: &Options) -> Result<Self> {
        let mut scenario = Self::idle(Devnet::temporary(CUSTODY, options).await?).await?;
        scenario.open_for_business().await?;
        Ok(scenario)
    }

    async fn idle(devnet: Devnet) -> Result<Self> {
        Ok(Self::recorded_by(Recorder::start(&devnet).await?, devnet))
    }

    fn recorded_by(recorder: Recorder, devnet: Devnet) -> Self {
        let customer = Secret::generate(&mut rand::thread_rng());
        Self { load: None, recorder, api: devnet.gateway(0), devnet, customer }
    }

    async fn open_for_business(&mut self) -> Result<()> {
        let deposit = self.recorder.deposit(self.customer.public().into(), DEPOSIT).await?;
        self.load = Some(self.recorder.load(steady()).await?);
        self.listed(deposit).await.map(drop)
    }

    fn ledger(&self) -> &Sim {
        self.devnet.ledger()
    }

    /// Runs `custody` in the devnet's folder. It must succeed.
    fn command(&self, line: &str) -> Value {
        let mut command = self.devnet.custody(&line.split(' ').collect::<Vec<_>>());
        tokio::task::block_in_place(|| json(&mut command))
    }

    async fn kill(&self, names: &[&str]) -> Result<()> {
        for name in names {
            self.devnet.kill(name).await?;
        }
        Ok(())
    }

    async fn await_status(&self, what: &str, test: impl Fn(&Status) -> bool) -> Result<Status> {
        eventually(what, async || Ok(Some(self.api.status().await?).filter(&test))).await
    }

    async fn await_alarm(&self, code: &str) -> Result<()> {
        let raised =
            async || Ok(self.api.alarms().await?.items.iter().any(|it| it.code == code).then_some(()));
        eventually(code, raised).await
    }

    /// Votes for a rotation with these arguments, and waits until its ceremony has ended one way or the other.
    async fn hold_ceremony(&self, arguments: &str) -> Result<Ceremony> {
        let id = self.command(&format!("devnet rotate . --members {arguments}"))["ceremony"].as_u64();
        let has_ended = |it: &Ceremony| {
            Some(it.ceremony.0) == id && matches!(it.phase, CeremonyPhase::Activated | CeremonyPhase::Aborted)
        };
        eventually("the ceremony", async || {
            Ok(self.api.ceremonies().await?.items.into_iter().find(has_ended))
        })
        .await
    }

    /// Returns at activation.
    async fn rotate(&self, arguments: &str) -> Result<Ceremony> {
        let ceremony = self.hold_ceremony(arguments).await?;
        ensure!(ceremony.phase == CeremonyPhase::Activated, "{ceremony:#?}");
        Ok(ceremony)
    }

    /// Waits until only the newest epoch is left, and the old keys hold nothing but held deposits.
    async fn await_retirement(&self) -> Result<EpochView> {
        self.await_status("the old epochs to retire", |status| status.sweeps.is_empty()).await?;
        let mut epochs = self.api.epochs().await?.items;
        let active = epochs.pop().context("there is an epoch")?;
        assert!(epochs.iter().all(|old| old.state == EpochState::Retired), "{epochs:#?}");
        for old in self.api.reserves().await?.coins.iter().filter(|coins| coins.epoch < active.epoch) {
            assert_eq!(old.holdings.total(), old.holdings.held.amount, "{old:#?}");
        }
        Ok(active)
    }

    async fn hand_over(&self, arguments: &str) -> Result<EpochView> {
        self.rotate(arguments).await?;
        self.await_retirement().await
    }

    async fn epoch(&self, epoch: u64) -> Result<EpochView> {
        self.api
            .epochs()
            .await?
            .items
            .into_iter()
            .find(|it| it.epoch == Epoch(epoch))
            .context("no such epoch")
    }

    async fn tip(&self) -> Result<Height> {
        Ok(Height(self.ledger().client().get_blockchain_info().await?.blocks.into()))
    }

    /// With the miner stopped: mines blocks, and waits until those that are deep enough have settled.
    async fn mine(&self, blocks: u64) -> Result<Status> {
        self.ledger().mine(blocks.try_into()?).await?;
        let tip = self.tip().await?;
        self.await_status("blocks to settle", |it| it.settled_height + it.params.confirmation_depth > tip)
            .await
    }

    /// A deposit to an epoch's address, which nobody has broadcast.
    async fn payment(&self, epoch: u64, memo: Memo) -> Result<Transaction> {
        let coin = TxOut { value: DEPOSIT, script_pubkey: self.epoch(epoch).await?.group_key.script() };
        Ok(self
            .ledger()
            .pay(&[coin, TxOut { value: Amount::ZERO, script_pubkey: memo.script() }], false)
            .await?)
    }

    async fn deposit(&self, epoch: u64, memo: Memo) -> Result<OutPoint> {
        let payment = self.payment(epoch, memo).await?;
        Ok(OutPoint::new(self.ledger().client().send_raw_transaction(&payment).await?, 0))
    }

    async fn listed_as(&self, coin: OutPoint, test: impl Fn(&Deposit) -> bool) -> Result<Deposit> {
        let is_it = |it: &Deposit| OutPoint::new(it.txid, it.vout) == coin && test(it);
        eventually("a deposit", async || Ok(self.api.all_deposits(None).await?.into_iter().find(is_it))).await
    }

    async fn listed(&self, coin: OutPoint) -> Result<Deposit> {
        self.listed_as(coin, |_| true).await
    }

    async fn balance(&self, account: Key) -> Result<Amount> {
        Ok(self.api.account(&account).await?.balance)
    }

    fn request(&self, to: &Address) -> SignedRequest {
        SignedRequest::new(&self.devnet.federation().genesis.id, &self.customer, to, DEPOSIT / 20, None)
    }

    /// The customer withdraws, and follows the payment until it has this status.
    async fn withdraw(&self, to: &Address, status: WithdrawalStatus) -> Result<Withdrawal> {
        let request = self.request(to);
        match self.recorder.withdraw(&request).await {
            Answer::Accepted(_) => {}
            other => bail!("the customer was answered with {other:?}"),
        }
        let accepted = self.api.withdrawal(&request.account, request.id).await?;
        self.follow(&accepted.context("it was accepted")?, status).await
    }

    async fn follow(&self, withdrawal: &Withdrawal, status: WithdrawalStatus) -> Result<Withdrawal> {
        let look = async || {
            Ok(self
                .api
                .withdrawal(&withdrawal.account, withdrawal.id)
                .await?
                .filter(|it| it.status >= status))
        };
        eventually(&format!("a withdrawal to be {status:?}"), look).await
    }

    /// A new withdrawal is accepted, signed, mined and settled.
    async fn pays(&self) -> Result<Withdrawal> {
        self.withdraw(&sim::nobody(), WithdrawalStatus::Settled).await
    }

    /// Every promise was kept, and the audit agrees with the gateway.
    async fn finish(mut self) -> Result<History> {
        self.load.take().context("every scenario has a load")?.stop().await;
        let history = self.recorder.finish().await?;
        assert_eq!(harness::check(&history), []);
        assert!(history.due.0 > 0, "nothing was withdrawn");
        crate::audit(&self.devnet).await?;
        assert!(self.api.reserves().await?.balanced);
        Ok(history)
    }

    /// The same, and no request was refused.
    async fn finish_with_all_paid(self) -> Result<()> {
        for exchange in self.finish().await?.exchanges {
            assert!(matches!(exchange.answers.last(), Some(Answer::Accepted(_))), "{exchange:#?}");
        }
        Ok(())
    }
}
