//! A depositor opens an address, pays it from a plain wallet, and finds that in the statement.

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};

use crate::founders::Founders;
use crate::machine::eventually;

#[tokio::test(flavor = "multi_thread")]
async fn a_depositor_pays_a_numbered_address_and_reads_the_statement() {
    let mut founders = Founders::found().await;
    assert!(founders.depositor.step("open-address").await.contains("--number 1`"));
    let said = founders.depositor.set("NUMBER", 1).step("deposit-by-number").await;
    let address = said.lines().find_map(|line| line.strip_prefix("bitcoin:")).unwrap();
    let script_pubkey =
        address.parse::<Address<NetworkUnchecked>>().unwrap().assume_checked().script_pubkey();
    let paid = founders.sim.pay(&[TxOut { value: Amount::from_sat(400_000), script_pubkey }], true).await;

    let row = format!(",deposit,{}:0,,1,400000,", paid.unwrap().compute_txid());
    let has_it = async || Some(founders.depositor.step("books").await).filter(|said| said.contains(&row));
    let said = eventually("the deposit in the statement", has_it).await;
    assert!(said.contains(",address_opened,") && said.contains("Account ll1"), "{said}");
}
