//! An operator starts, funds, wipes and retires a sponsor, as the documents say.

use std::str::FromStr;

use bitcoin::{Address, Amount, TxOut};
use service::Ports;

use crate::documents;
use crate::founders::{Founders, RECIPIENT};
use crate::machine::eventually;

const STATEMENT: &str = "sponsor statement --config sponsor.toml";

/// Bob starts and funds a sponsor, and fees then rise above a payout until it has settled. Gives that payout's txid.
pub async fn start_one_and_need_it(founders: &mut Founders, port: &Ports) -> String {
    let bob = &mut founders.operators[1].hot;
    let (write, check) = documents::step("configure-sponsor").trim_end().rsplit_once('\n').unwrap();
    bob.run(write).await;
    bob.readdress("sponsor.toml", &[("metrics", port.address(0))]);
    let (checked, address) = (bob.run(check).await, bob.step("sponsor-address").await);
    assert!(checked.contains(address.trim()), "{checked}");
    std::fs::create_dir(bob.file("state")).unwrap();
    bob.start_by_the_unit("sponsor");
    let script_pubkey = Address::from_str(address.trim()).unwrap().assume_checked().script_pubkey();
    founders.sim.pay(&[TxOut { value: Amount::ONE_BTC, script_pubkey }], true).await.unwrap();
    bob.await_json(STATEMENT, "/received", Amount::ONE_BTC.to_sat()).await;

    let (sim, ledger) = (&founders.sim, founders.sim.client());
    sim.mining(0).await.unwrap();
    let earlier = sim.all_submissions(0).await.unwrap().len() as u64;
    let rise = async {
        let is_payout =
            |it: &ledger::sim::Submission| it.transaction().unwrap().output[0].value.to_sat() == 150_000;
        let record = async || sim.all_submissions(earlier).await.unwrap().into_iter().find(is_payout);
        let payout = eventually("the payout", record).await.txid;
        assert!(ledger.get_mempool_entry(payout).await.unwrap().is_some());
        sim.fee_market(40.0, 1.0).await.unwrap();
        sim.mining(200).await.unwrap();
        payout.to_string()
    };
    tokio::join!(founders.assert_pays(), rise).1
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sponsor_from_the_guide_raises_a_payout_and_accounts_for_it_after_losing_its_disk() {
    let (mut founders, port) = (Founders::found().await, service::free_ports(1).unwrap());
    let payout = start_one_and_need_it(&mut founders, &port).await;
    let bob = &mut founders.operators[1].hot;
    bob.kill("sponsor").await;
    bob.run("rm -r state/*").await;
    let is_listed = async || bob.step("sponsor-statement").await.contains(&payout).then_some(());
    eventually("a statement that reaches the child", is_listed).await;
    bob.set("ADDRESS", "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4");
    bob.assert_fails(documents::step("sponsor-drain"), "--to").await;
    bob.set("ADDRESS", RECIPIENT);
    let is_empty = async || {
        bob.step("sponsor-drain").await;
        (bob.json(STATEMENT).await["balance"] == 0).then_some(())
    };
    eventually("an empty wallet", is_empty).await;
    let is_accounted_for = async || {
        let statement = bob.json(STATEMENT).await;
        let [spent, withdrawn] = ["spent", "withdrawn"].map(|name| statement[name].as_u64().unwrap());
        (spent + withdrawn == Amount::ONE_BTC.to_sat()).then_some(())
    };
    eventually("a statement that reaches the drain", is_accounted_for).await;
}
