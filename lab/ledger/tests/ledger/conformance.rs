//! What the federation expects of a Bitcoin node, in Core's methods alone.
//!
//! This runs against the stand-in. To run it against Core 31, start a new regtest node that nothing else uses:
//!
//! ```text
//! bitcoind -regtest -datadir=$(mktemp -d) -rpcuser=u -rpcpassword=p &
//! REGTEST_URL=http://u:p@127.0.0.1:18443 cargo test -p ledger --test ledger conformance
//! ```
//!
//! The expectations are our reading of Core. We have not run them against it.

use std::slice::from_ref;
use std::time::Duration;

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{Amount, BlockHash, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness};
use chain::{Client, Error, code};
use ledger::Wallet;
use ledger::model::{FeeMarket, Guards, Rate};
use serde_json::{Value, json};

use crate::served::Served;
use crate::world::{Coin, NOW_US, World, coin};

struct Node {
    rpc: Client,
    wallet: Wallet,
    coins: Vec<Coin>,
}

/// One test, since its steps share one chain.
#[tokio::test]
async fn the_node_answers_as_the_federation_expects() {
    let stand_in = Served::start();
    // REGTEST_URL holds a real Bitcoin Core to the same test. It is off because that needs a regtest `bitcoind`; set it
    // if you have one. Nothing has run against Core's daemon (journal/25-stand-in-ledger.md).
    let url = std::env::var("REGTEST_URL").unwrap_or(stand_in.config.url("test"));
    let mut node = Node::funded(Client::new(&url).unwrap().with_timeout(Duration::from_secs(120))).await;
    node.blocks_are_linked_and_can_be_waited_for().await;
    node.a_transaction_gets_a_different_answer_at_each_stage().await;
    node.refusals_have_cores_codes_and_reasons().await;
    node.a_child_pays_for_its_parent().await;
    node.a_version_3_child_evicts_its_sibling().await;
    node.a_reorganisation_returns_a_transaction_to_the_mempool().await;
    node.anyone_spends_an_anchor_with_an_empty_witness().await;
    node.a_conflicting_child_passes_the_limit_on_descendants().await;
    node.a_fraction_of_a_satoshi_for_a_vbyte_is_relayed_and_reported().await;
    node.bad_calls_have_cores_codes().await;
    both_dialects_of_json_rpc_are_spoken(&url).await;
}

/// Not in the test above, since Core's shortest `-mempoolexpiry` is an hour. Its `mempool_expiry.py` shows the same.
#[test]
fn a_transaction_expires_after_336_hours_with_its_descendants_and_may_come_again() {
    const HOUR_US: u64 = 3_600_000_000;
    let mut world = World::new();
    let funds = world.coin();
    world.ledger.set_fee_market(FeeMarket { rate: Rate(50_000), share: 1.0 });
    let parent = world.accept(world.spend(funds, 500));
    let child = world.spend(coin(&parent, 0), 500);
    for tx in [&parent, &child] {
        world.ledger.send("test", tx, Guards::default(), NOW_US + 300 * HOUR_US).unwrap();
    }
    world.ledger.mine(NOW_US + 336 * HOUR_US);
    assert!(world.waits(&parent) && world.waits(&child));
    world.ledger.mine(NOW_US + 337 * HOUR_US);
    assert_eq!((world.ledger.mempool().count(), world.ledger.chain().height_of(parent.txid)), (0, None));
    world.accept(parent);
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, Error>, code: i32, start: &str) {
    match result {
        Err(Error::Rpc(error)) if error.code == code && error.message.starts_with(start) => {}
        other => panic!("expected {code} {start}, got {other:?}"),
    }
}

fn first_output(tx: &Transaction) -> Coin {
    (OutPoint::new(tx.compute_txid(), 0), tx.output[0].value.to_sat())
}

impl Node {
    async fn funded(rpc: Client) -> Self {
        let wallet = Wallet::new(rand::random());
        let mut coins = Vec::new();
        for &hash in &rpc.generate_to_address(108, &wallet.address()).await.unwrap()[..8] {
            coins.push(first_output(&rpc.get_block(hash).await.unwrap().txdata[0]));
        }
        Self { rpc, wallet, coins }
    }

    fn spend(&self, coin: Coin, fee: u64) -> Transaction {
        self.wallet.spend(&[coin], vec![self.wallet.output(coin.1 - fee)])
    }

    async fn mine(&self) -> BlockHash {
        self.rpc.generate_to_address(1, &self.wallet.address()).await.unwrap()[0]
    }

    async fn blocks_are_linked_and_can_be_waited_for(&self) {
        let info = self.rpc.get_blockchain_info().await.unwrap();
        let tip = info.tip();
        assert_eq!((info.chain.as_str(), info.headers), ("regtest", tip.height));
        assert_eq!(
            self.rpc.get_block_hash(0).await,
            Ok(bitcoin::constants::genesis_block(bitcoin::Network::Regtest).block_hash())
        );
        assert_refused(
            self.rpc.get_block_hash(tip.height + 1).await,
            code::INVALID_PARAMETER,
            "Block height out of range",
        );
        assert_eq!(self.rpc.wait_for_new_block(Duration::from_millis(50), None).await, Ok(tip));

        let (woken, next) =
            tokio::join!(self.rpc.wait_for_new_block(Duration::from_secs(60), Some(tip.hash)), self.mine());
        assert_eq!(woken.unwrap().hash, next);
        let header = self.rpc.get_block_header(tip.hash).await.unwrap();
        assert_eq!((header.height, header.confirmations, header.next), (tip.height, 2, Some(next)));
        let block = self.rpc.get_block(next).await.unwrap();
        assert!(block.header.prev_blockhash == tip.hash && block.check_merkle_root());
        assert_eq!(
            self.rpc.call("getblockheader", json!([next, false])).await,
            Ok(serialize_hex(&block.header))
        );
        self.rpc.estimate_smart_fee(6).await.unwrap();
    }

    async fn a_transaction_gets_a_different_answer_at_each_stage(&mut self) {
        let coin = self.coins.pop().unwrap();
        let tx = self.spend(coin, 1_234);
        let (rpc, txid) = (&self.rpc, tx.compute_txid());
        let dry_run = async || rpc.test_mempool_accept(from_ref(&tx)).await.unwrap().remove(0);
        assert!(dry_run().await.allowed && rpc.get_mempool_entry(txid).await.unwrap().is_none());

        assert_eq!(rpc.send_raw_transaction(&tx).await, Ok(txid));
        assert_eq!(rpc.send_raw_transaction(&tx).await, Ok(txid));
        assert_eq!(dry_run().await.reject_reason.unwrap(), "txn-already-in-mempool");
        assert_eq!(rpc.get_raw_mempool().await, Ok(vec![txid]));
        assert_eq!(rpc.get_raw_transaction(txid).await, Ok(tx.clone()));
        let (entry, info) =
            (rpc.get_mempool_entry(txid).await.unwrap().unwrap(), rpc.get_mempool_info().await.unwrap());
        assert_eq!((entry.vsize, entry.fees.base.to_sat(), info.size, info.bytes), (111, 1_234, 1, 111));
        assert_eq!(info.min_relay_fee.to_sat_per_kwu(), 25);
        assert!(rpc.get_tx_out(coin.0, true).await.unwrap().is_none());
        assert!(rpc.get_tx_out(coin.0, false).await.unwrap().unwrap().coinbase);
        let change = first_output(&tx);
        assert_eq!(rpc.get_tx_out(change.0, true).await.unwrap().unwrap().confirmations, 0);

        self.mine().await;
        let output = rpc.get_tx_out(change.0, false).await.unwrap().unwrap();
        assert_eq!(
            (output.confirmations, output.value.to_sat(), &output.script_pubkey),
            (1, change.1, self.wallet.script())
        );
        assert_refused(
            rpc.send_raw_transaction(&tx).await,
            code::ALREADY_IN_CHAIN,
            "Transaction outputs already in utxo set",
        );

        rpc.generate_block(&self.wallet.address(), &[self.spend(change, 0)]).await.unwrap();
        assert_refused(rpc.send_raw_transaction(&tx).await, code::VERIFY, "bad-txns-inputs-missingorspent");
    }

    async fn refusals_have_cores_codes_and_reasons(&mut self) {
        let coin = self.coins.pop().unwrap();
        let paying = |outputs| self.wallet.spend(&[coin], outputs);
        let mut forged = self.spend(coin, 1_000);
        forged.input[0].witness = Witness::from_slice(&[[1; 64]]);
        let cases = [
            (self.spend(coin, 0), "min relay fee not met"),
            (paying(vec![self.wallet.output(coin.1 - 9_000), self.wallet.output(329)]), "dust"),
            (paying(vec![self.wallet.output(1_000); 2_400]), "tx-size"),
            (paying(vec![self.wallet.output(coin.1 + 1)]), "bad-txns-in-belowout"),
            (forged.clone(), "mempool-script-verify-flag-failed (Invalid Schnorr signature)"),
        ];
        for (tx, reason) in cases {
            assert_refused(self.rpc.send_raw_transaction(&tx).await, code::REJECTED, reason);
        }
        assert_refused(
            self.rpc.generate_block(&self.wallet.address(), &[forged]).await,
            code::VERIFY,
            "TestBlockValidity failed",
        );
        let generous = json!([serialize_hex(&self.spend(coin, Amount::ONE_BTC.to_sat()))]);
        assert_refused(
            self.rpc.call::<Txid>("sendrawtransaction", generous).await,
            code::VERIFY,
            "Fee exceeds maximum",
        );

        self.rpc.send_raw_transaction(&self.spend(coin, 2_000)).await.unwrap();
        assert_refused(
            self.rpc.send_raw_transaction(&self.spend(coin, 1_999)).await,
            code::REJECTED,
            "insufficient fee",
        );
        let mut last = self.spend(coin, 3_000);
        for _ in 0..64 {
            self.rpc.send_raw_transaction(&last).await.unwrap();
            last = self.spend(first_output(&last), 200);
        }
        assert_refused(self.rpc.send_raw_transaction(&last).await, code::REJECTED, "too-large-cluster");
        self.mine().await;
    }

    async fn a_child_pays_for_its_parent(&mut self) {
        let coin = self.coins.pop().unwrap();
        let parent = self.spend(coin, 0);
        let package = |fee| [parent.clone(), self.spend(first_output(&parent), fee)];
        assert_refused(
            self.rpc.send_raw_transaction(&package(1_000)[1]).await,
            code::VERIFY,
            "bad-txns-inputs-missingorspent",
        );
        let failed = self.rpc.submit_package(&package(15)).await.unwrap();
        assert!(!failed.is_success() && failed.results.values().all(|member| member.error.is_some()));

        let [_, child] = package(1_000);
        assert!(self.rpc.submit_package(&package(1_000)).await.unwrap().is_success());
        let entry = self.rpc.get_mempool_entry(parent.compute_txid()).await.unwrap().unwrap();
        assert_eq!((entry.descendant_count, entry.fees.descendant.to_sat()), (2, 1_000));
        assert_eq!(entry.spent_by, [child.compute_txid()]);
        assert_eq!(self.rpc.get_block(self.mine().await).await.unwrap().txdata[1..], [parent, child]);
    }

    async fn a_version_3_child_evicts_its_sibling(&mut self) {
        let coin = self.coins.pop().unwrap();
        let spend = |coin: Coin, outputs: &[u64]| {
            let outputs = outputs.iter().map(|satoshis| self.wallet.output(*satoshis)).collect();
            self.wallet.spend_in(Version(3), &[coin], outputs)
        };
        let parent = spend(coin, &[100_000, coin.1 - 101_000]);
        let pin = spend(first_output(&parent), &[99_000]);
        let child = spend((OutPoint::new(parent.compute_txid(), 1), coin.1 - 101_000), &[coin.1 - 103_000]);
        assert!(self.rpc.submit_package(&[parent.clone(), pin.clone()]).await.unwrap().is_success());
        let grandchild = self.rpc.send_raw_transaction(&spend(first_output(&pin), &[98_000])).await;
        assert_refused(grandchild, code::REJECTED, "TRUC-violation");

        self.rpc.send_raw_transaction(&child).await.unwrap();
        assert_eq!(self.rpc.get_block(self.mine().await).await.unwrap().txdata[1..], [parent, child]);
    }

    async fn a_reorganisation_returns_a_transaction_to_the_mempool(&mut self) {
        let coin = self.coins.pop().unwrap();
        let txid = self.rpc.send_raw_transaction(&self.spend(coin, 1_000)).await.unwrap();
        let (holder, tip) = (self.mine().await, self.mine().await);
        self.rpc.invalidate_block(holder).await.unwrap();
        assert_eq!(self.rpc.get_raw_mempool().await, Ok(vec![txid]));
        assert_eq!(self.rpc.get_block_header(tip).await.unwrap().confirmations, -1);
        assert_eq!(self.rpc.get_block(holder).await.unwrap().txdata.len(), 2);

        self.rpc.generate_block(&self.wallet.address(), &[]).await.unwrap();
        self.rpc.reconsider_block(holder).await.unwrap();
        assert_eq!(self.rpc.get_blockchain_info().await.unwrap().best_block_hash, tip);
        assert_eq!(self.rpc.get_raw_mempool().await, Ok(vec![]));
    }

    /// A version 3 transaction whose outputs are 100,000 sat, its change and an anchor.
    fn anchored(&self, coin: Coin) -> Transaction {
        let anchor = TxOut { value: Amount::from_sat(240), script_pubkey: ScriptBuf::new_p2a() };
        let outputs = vec![self.wallet.output(100_000), self.wallet.output(coin.1 - 101_000), anchor];
        self.wallet.spend_in(Version(3), &[coin], outputs)
    }

    /// Spends the first output of `parent` and its anchor.
    fn child_of_anchored(&self, parent: &Transaction, fee: u64) -> Transaction {
        let coins = [first_output(parent), (OutPoint::new(parent.compute_txid(), 2), 240)];
        let mut child = self.wallet.spend_in(Version(3), &coins, vec![self.wallet.output(100_240 - fee)]);
        self.wallet.sign(&mut child, &[parent.output[0].clone(), parent.output[2].clone()]);
        child.input[1].witness.clear();
        child
    }

    async fn anyone_spends_an_anchor_with_an_empty_witness(&mut self) {
        let coin = self.coins.pop().unwrap();
        let parent = self.anchored(coin);
        let child = self.child_of_anchored(&parent, 1_000);
        let mut stuffed = child.clone();
        stuffed.input[1].witness.push([1]);
        self.rpc.send_raw_transaction(&parent).await.unwrap();
        assert_refused(
            self.rpc.send_raw_transaction(&stuffed).await,
            code::REJECTED,
            "bad-witness-nonstandard",
        );
        self.rpc.send_raw_transaction(&child).await.unwrap();
        assert_eq!(self.rpc.get_block(self.mine().await).await.unwrap().txdata[1..], [parent, child]);
    }

    async fn a_conflicting_child_passes_the_limit_on_descendants(&mut self) {
        let coin = self.coins.pop().unwrap();
        let parent = self.anchored(coin);
        let change = self.spend((OutPoint::new(parent.compute_txid(), 1), coin.1 - 101_000), 500);
        let recipients = self.spend(first_output(&parent), 500);
        let mined = [parent.clone(), change, recipients];
        self.rpc
            .invalidate_block(self.rpc.generate_block(&self.wallet.address(), &mined).await.unwrap())
            .await
            .unwrap();

        let anchor = TxIn { previous_output: OutPoint::new(parent.compute_txid(), 2), ..TxIn::default() };
        let burnt = TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return([0; 8]) };
        let third = Transaction { input: vec![anchor], output: vec![burnt], ..parent.clone() };
        assert_refused(self.rpc.send_raw_transaction(&third).await, code::REJECTED, "TRUC-violation");
        self.rpc.send_raw_transaction(&self.child_of_anchored(&parent, 5_000)).await.unwrap();
        let entry = self.rpc.get_mempool_entry(parent.compute_txid()).await.unwrap().unwrap();
        assert_eq!(entry.descendant_count, 3);
        self.mine().await;
    }

    async fn a_fraction_of_a_satoshi_for_a_vbyte_is_relayed_and_reported(&mut self) {
        let coin = self.coins.pop().unwrap();
        let txid = self.rpc.send_raw_transaction(&self.spend(coin, 23)).await.unwrap();
        let entry = self.rpc.get_mempool_entry(txid).await.unwrap().unwrap();
        assert_eq!((entry.vsize, entry.fees.base.to_sat()), (111, 23));
        self.mine().await;
    }

    async fn bad_calls_have_cores_codes(&self) {
        let unknown = BlockHash::all_zeros();
        let cases = [
            ("nosuchmethod", json!([]), code::METHOD_NOT_FOUND),
            ("getblockhash", json!([]), code::MISC),
            ("getblockhash", json!([1, 2]), code::MISC),
            ("getblockhash", json!(["one"]), code::TYPE),
            ("getblockhash", json!({ "depth": 1 }), code::INVALID_PARAMETER),
            ("getblockhash", json!({ "height": -1 }), code::INVALID_PARAMETER),
            ("getblock", json!(["abc", 0]), code::INVALID_PARAMETER),
            ("getblock", json!([unknown, 0]), code::NOT_FOUND),
            ("invalidateblock", json!([unknown]), code::NOT_FOUND),
            ("getmempoolentry", json!([unknown]), code::NOT_FOUND),
            ("getrawtransaction", json!([unknown]), code::NOT_FOUND),
            ("sendrawtransaction", json!(["00"]), code::DESERIALIZATION),
            ("submitpackage", json!([[]]), code::INVALID_PARAMETER),
            ("estimatesmartfee", json!([0]), code::INVALID_PARAMETER),
            ("generatetoaddress", json!([1, "nonsense"]), code::NOT_FOUND),
        ];
        let calls: Vec<_> = cases.iter().map(|(method, params, _)| (*method, params.clone())).collect();
        for (answer, case) in self.rpc.batch::<Value>(&calls).await.unwrap().into_iter().zip(cases) {
            assert_eq!(answer.unwrap_err().code(), Some(case.2), "{case:?}");
        }
    }
}

async fn both_dialects_of_json_rpc_are_spoken(url: &str) {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let out_of_range = json!({ "code": -8, "message": "Block height out of range" });
    let cases = [
        (
            json!({ "id": "a", "method": "getrawmempool" }),
            200,
            json!({ "id": "a", "result": [], "error": null }),
        ),
        (
            json!({ "id": 1, "method": "getblockhash", "params": [-1] }),
            500,
            json!({ "id": 1, "result": null, "error": out_of_range }),
        ),
        (
            json!({ "jsonrpc": "2.0", "id": 2, "method": "getrawmempool" }),
            200,
            json!({ "jsonrpc": "2.0", "id": 2, "result": [] }),
        ),
        (
            json!({ "jsonrpc": "2.0", "id": 3, "method": "getblockhash", "params": [-1] }),
            200,
            json!({ "jsonrpc": "2.0", "id": 3, "error": out_of_range }),
        ),
    ];
    for (request, status, answer) in cases {
        let response = http.post(url).json(&request).send().await.unwrap();
        assert_eq!((response.status().as_u16(), response.json().await.unwrap()), (status, answer));
    }
}
