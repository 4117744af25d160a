//! The profile `heirs`. Every member is replaced twice, and the leavers' files are deleted as soon as `may-leave` allows.
//! In each round of bequests n − t holders and n − t heirs are down, whom the seed picks. Then somebody pays the first
//! address. The heirs that were down come back with empty disks, and as many others go, so the move needs them all.

use anyhow::{Context, Result, ensure};
use bitcoin::{Amount, TxOut};
use client::api::{Deposit, DepositStatus, SwitchOff};
use federation::{Committee, Epoch, Key, deposits::HoldReason, governance::Action, settlement::Memo};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use threshold::Secret;
use tokio::task::block_in_place;

use super::{Fault, Kind, Phase, Plan, World};
use crate::{Role, Rotation, eventually, load::Profile, search::Secrets};

const LATE_DEPOSIT: Amount = Amount::ONE_BTC;

impl World {
    pub(super) async fn endure_bequests(&self, plan: &Plan) -> Result<()> {
        let (devnet, rng) = (&self.machines.devnet, &mut ChaCha8Rng::seed_from_u64(plan.seed));
        let profile = Profile { rate: plan.rate.into(), seed: plan.seed, ..Profile::default() };
        let load = self.recorder.load(profile).await?;
        let founders: &Committee = &devnet.federation().genesis.charter.committee;
        let signers = devnet.names(Role::Signer);
        let committees: Vec<_> = signers.chunks(founders.members.len()).collect();
        let mut spare =
            |names: &[String]| Vec::from_iter(names.choose_multiple(rng, founders.max_faulty()).cloned());

        let mut absent = Vec::new();
        for old in 0..2 {
            let (holders, heirs) = (committees[old], committees[old + 1]);
            absent = spare(heirs);
            self.replace_all(heirs, [spare(holders), absent.clone()].concat()).await?;
            self.search(plan)?;
            self.see_off(holders).await?;
            self.machines.hands().await.wipe(&absent)?;
            self.machines.hands().await.start(&absent)?;
            for name in &absent {
                devnet.await_ready(name).await?;
            }
        }
        let others: Vec<_> = committees[2].iter().filter(|name| !absent.contains(name)).cloned().collect();
        self.machines.hands().await.kill(&spare(&others))?;
        self.pay_the_first_address(Secret::generate(rng).public().into()).await?;
        load.stop().await;
        self.search(plan)?;
        self.machines.hands().await.check_for_crashes()
    }

    /// The `victims` are killed before the old key retires, and are still down when every key has been inherited.
    async fn replace_all(&self, heirs: &[String], victims: Vec<String>) -> Result<()> {
        let (devnet, state) = (&self.machines.devnet, self.recorder.state());
        let old = state.active().context("no key is active")?;
        let threshold = Some(old.committee.threshold);
        let rotation =
            devnet.rotate(&Rotation { members: heirs.into(), threshold, ..Rotation::default() }).await?;
        self.recorder.await_activation(&rotation).await?;
        self.machines.hands().await.kill(&victims)?;
        let (kind, aimed_at) = (Kind::Kill, Phase::Grace);
        self.note(
            &Fault { kind, nodes: victims, aimed_at, delay_ms: 0, duration_ms: 0, size: 0, lossy: true },
            old.epoch,
        );
        self.recorder.await_handover(&rotation).await?;
        let state = self.recorder.await_bequests().await?;
        ensure!(
            state.epochs().all(|it| state.holders(it.epoch).epoch == rotation.epoch),
            "a key is in other hands"
        );
        (self.say)(format!("epoch {} has inherited every older key", rotation.epoch));
        Ok(())
    }

    async fn see_off(&self, leavers: &[String]) -> Result<()> {
        let (devnet, gateway) = (&self.machines.devnet, self.machines.devnet.gateway(0));
        for name in leavers {
            let may_leave = async || {
                Ok(gateway.member(name).await?.filter(|it| it.signer_switch_off == SwitchOff::ForGood))
            };
            eventually("leave to go for good", may_leave).await?;
        }
        self.machines.hands().await.kill(leavers)?;
        for name in leavers {
            devnet.discard(name).await?;
            devnet.discard_custodian(name)?;
        }
        (self.say)(format!("all files of {} are deleted", leavers.join(" ")));
        Ok(())
    }

    async fn pay_the_first_address(&self, account: Key) -> Result<()> {
        let (devnet, gateway) = (&self.machines.devnet, self.machines.devnet.gateway(0));
        let first = self.recorder.state().epoch(Epoch(0)).context("no key is active")?.group_key;
        let outputs = [(LATE_DEPOSIT, first.script()), (Amount::ZERO, Memo::Account(account).script())];
        devnet
            .ledger()
            .pay(&outputs.map(|(value, script_pubkey)| TxOut { value, script_pubkey }), true)
            .await?;
        let listed = async |what, test: fn(&Deposit) -> bool| {
            let is_it = |deposit: &Deposit| deposit.account == Some(account) && test(deposit);
            eventually(what, async || Ok(gateway.all_deposits(None).await?.into_iter().find(is_it))).await
        };
        let held = listed("the deposit to be held", |it| it.reason == Some(HoldReason::Late)).await?;
        listed("the deposit to be moved", |it| it.releasable).await?;
        devnet.vote(Action::ReleaseLate(held.height)).await?;
        let credited =
            listed("the deposit to be credited", |it| it.status == DepositStatus::Credited).await?;
        let balance = self.recorder.catch_up().await?.accounts().balance(&account);
        ensure!(
            balance == Some(LATE_DEPOSIT - credited.fee),
            "the late deposit has left a balance of {balance:?}"
        );
        (self.say)("a deposit to the first address was held, moved and released".into());
        Ok(())
    }

    fn search(&self, plan: &Plan) -> Result<()> {
        let devnet = &self.machines.devnet;
        (self.say)(if plan.lies.is_empty() {
            "NOT SEARCHED for keys: only a build with the feature `misbehave` tells what to look for".into()
        } else {
            let nodes =
                block_in_place(|| Secrets::gather(devnet, &self.recorder.state())?.search_nodes(devnet))?;
            format!("none of {nodes} nodes has a key, or another's share")
        });
        Ok(())
    }
}
