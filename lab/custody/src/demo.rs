//! `custody demo`: a small federation of real processes, from its first key to its second.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use federation::{Amount, Event, Position, Purpose, State};
use harness::{
    Devnet, Options, Recorder, Role,
    bench::handover::{self, Figures},
    load::Profile,
};
use serde_json::{Value, json};
use tokio::{runtime::Runtime, time::sleep};

use crate::runtime::drive_devnet;

const REPLACED: u16 = 2;
const RATE: f64 = 20.0;

#[derive(clap::Args)]
pub struct Args {
    // It is off so that the demo ends by itself. Turn it on to look at the dashboard. No journal entry covers it; see
    // docs/testing.md.
    /// Go on paying withdrawals after the audit, until Ctrl-C.
    #[arg(long)]
    keep: bool,
    /// Print the result as JSON, and the story on standard error.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let tell = |line: &str| if args.json { eprintln!("{line}") } else { println!("{line}") };
    // Whichever way it ends, dropping the devnet stops its nodes and deletes its folder.
    let result = drive_devnet(Runtime::new()?, async {
        let (interrupted, start) = (service::shutdown(), Instant::now());
        let say = |what: String| tell(&format!("{:5.1} s  {what}", start.elapsed().as_secs_f64()));
        let options = Options { signers: 7, spares: REPLACED, coins: 1_000, ..Options::default() };
        let options = options.with("block_interval_ms", 500).with("pool_coins", 500).priced();
        let devnet = Devnet::scratch(std::env::current_exe()?, &options)?;
        let mut interrupted = std::pin::pin!(interrupted);
        let result = tokio::select! {
            () = &mut interrupted => return Ok(None),
            shown = show(&devnet, &say) => shown?,
        };
        if args.keep {
            let _load = Recorder::start(&devnet).await?.load(profile()).await?;
            say(format!("still running: watch {}/, and stop it with Ctrl-C", devnet.manifest().gateways[0]));
            say(format!("to rotate again: custody devnet rotate {} --members s1-s9", devnet.dir().display()));
            interrupted.await;
        }
        Ok(Some(result))
    })?;
    tell("every node is stopped, and its data deleted");
    let Some(result) = result else { bail!("interrupted") };
    if args.json {
        println!("{result}");
    }
    Ok(())
}

fn profile() -> Profile {
    Profile { rate: RATE, ..Profile::default() }
}

async fn show(devnet: &Devnet, say: &dyn Fn(String)) -> Result<Value> {
    let count = |role| devnet.with_role(role).count();
    let (signers, replicas) = (count(Role::Signer), count(Role::Bulletin));
    say(format!(
        "starting {signers} signers, {replicas} bulletin replicas, a gateway, a sponsor and a stand-in ledger"
    ));
    say(format!("dashboard: {}/", devnet.manifest().gateways[0]));
    devnet.up().await?;
    let recorder = Recorder::start(devnet).await?;
    let books = recorder.state().books();
    let coins: u64 = books.coins.values().map(|coins| coins.free.count).sum();
    say(format!("the first committee has made its key, which holds {coins} coins worth {}", books.assets()));
    tokio::select! {
        story = story(devnet, &recorder, say) => story?,
        () = narrate(&recorder, say) => {}
    }

    let history = recorder.finish().await?;
    let (requests, Figures { wait_p50_ms, wait_max_ms, .. }) =
        (history.exchanges.len(), handover::overall(&history));
    ensure!(wait_max_ms < harness::history::ENDLESS, "a withdrawal was not paid");
    say(format!(
        "all {requests} withdrawals are paid: half within {wait_p50_ms:.0} ms, and all within {wait_max_ms:.0} ms"
    ));
    if let Some(violation) = harness::check(&history).first() {
        bail!("{violation}");
    }
    say("checked against the ledger's record: all five promises are kept".into());
    let audit = audit::live(devnet.federation(), None).await?;
    ensure!(audit.ok, "the audit failed: {}", serde_json::to_string(&audit.failure)?);
    say(format!(
        "audit: {} blocks of the log replayed with no secrets; keys and books are right",
        audit.position
    ));
    Ok(json!({ "ok": true, "withdrawals": requests, "wait_p50_ms": wait_p50_ms, "wait_max_ms": wait_max_ms }))
}

async fn story(devnet: &Devnet, recorder: &Recorder, say: &dyn Fn(String)) -> Result<()> {
    let depositors = devnet.depositors()?;
    let (account, amount) = (depositors.account(depositors.count), Amount::ONE_BTC);
    let deposit = recorder.deposit(account, amount).await?;
    say(format!("a new depositor pays in {amount}, in transaction {:.8}…", deposit.txid.to_string()));
    let load = recorder.load(profile()).await?;
    say(format!("others withdraw, about {RATE} times a second, from now to the end"));
    recorder.wait_for("the deposit", |state| state.accounts().balance(&account).is_some()).await?;
    say(format!(
        "the deposit is credited, less its fee, after {} confirmations",
        recorder.state().params().confirmation_depth
    ));
    sleep(Duration::from_secs(1)).await;

    let rotation = devnet.replacement(&recorder.state(), REPLACED.into())?;
    say(format!("the custodians vote for a new committee: {}", rotation.members.join(", ")));
    recorder.await_handover(&devnet.rotate(&rotation).await?).await?;
    sleep(Duration::from_secs(1)).await;
    load.stop().await;
    Ok(())
}

/// Tells what the log shows, for ever.
async fn narrate(recorder: &Recorder, say: &dyn Fn(String)) {
    let (mut told, mut tally, mut last_tally): (Position, _, _) =
        (recorder.state().position(), Tally::default(), Instant::now());
    loop {
        sleep(Duration::from_millis(100)).await;
        for (position, event) in recorder.events_after(told) {
            told = position;
            tally.add(&event);
            milestone(&event, &recorder.state()).into_iter().for_each(say);
        }
        if last_tally.elapsed() > Duration::from_secs(2) {
            last_tally = Instant::now();
            let Tally { paid, credited, swept } = tally;
            say(format!(
                "    so far: {paid} withdrawals paid, {credited} deposits credited, {swept} coins handed over"
            ));
        }
    }
}

fn milestone(event: &Event, state: &State) -> Option<String> {
    Some(match event {
        Event::CeremonyStarted { .. } => {
            "the vote is carried; the new members deal shares of a new key".into()
        }
        Event::KeyProven { .. } => {
            "they have proven that they can sign with it, though nobody has ever seen it".into()
        }
        Event::Activated { epoch, group_key, last_grace_height: Some(last) } => {
            format!(
                "epoch {epoch} is active at {}; the old address counts until block {last} at least",
                state.address(group_key)
            )
        }
        Event::Retired { epoch } => format!("epoch {epoch} holds no more coins, and its operators may leave"),
        _ => return None,
    })
}

#[derive(Clone, Copy, Default)]
struct Tally {
    paid: usize,
    credited: usize,
    swept: usize,
}

impl Tally {
    fn add(&mut self, event: &Event) {
        match event {
            Event::Broadcast { transaction } => self.paid += transaction.payments.len(),
            Event::DepositCredited { .. } => self.credited += 1,
            Event::Settled { transaction, .. } if transaction.purpose == Purpose::Sweep => {
                self.swept += transaction.inputs.len()
            }
            _ => {}
        }
    }
}
