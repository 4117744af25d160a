//! The transactions of people who wish us no good.

use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxOut, script::PushBytesBuf, transaction::Version};
use federation::{FeeRate, Key, Params, Planned, settlement::Memo, transaction::DUST};
use ledger::model::{Rate, Wallet};
use rand::{Rng, seq::SliceRandom};
use threshold::Secret;

/// Room for all that we send, as the guarantees assume.
pub const BLOCK_VBYTES: u64 = 100_000;
/// What a pinning recipient withdraws: enough for the fee of 1,000 vB at any rate that the market reaches.
pub const PINNED_AMOUNT: Amount = Amount::from_sat(500_000);

/// With one input, this makes a child of version 3 just about as large as it may be.
const PIN_PADDING_BYTES: usize = 870;
/// Core's limit on a cluster, less the payout.
const PIN_CHAIN: usize = 63;
const PIN_LINK_VBYTES: u64 = 111;

/// The market's next rate: from half as much again to twenty times as much, and at most `max_fee_rate`.
pub fn risen(rate: FeeRate, params: &Params, rng: &mut impl Rng) -> FeeRate {
    let tenths = [15, 20, 40, 100, 200].choose(rng).expect("there is a choice");
    params.clamp(FeeRate(rate.0.max(2) * tenths / 10))
}

/// The recipient who pins.
pub fn pinner() -> Wallet {
    Wallet::new(0x7069_6e73)
}

/// What the [`pinner`] sends, in order, to keep a child of ours from `payout`. That is the largest
/// child that version 3 allows, paying just too little to be mined, or else a full cluster at the mempool's `floor`.
pub fn pin(payout: &Planned, market: FeeRate, floor: Rate) -> Vec<Transaction> {
    let (wallet, unsigned) = (pinner(), payout.unsigned());
    let Some((vout, output)) =
        (0..).zip(&unsigned.output).find(|(_, it)| it.script_pubkey == *wallet.script())
    else {
        return Vec::new();
    };
    let coin = (OutPoint::new(payout.txid, vout), output.value.to_sat());
    let spend = |coin: (OutPoint, u64), fee: u64, padding: Option<TxOut>| {
        let rest = coin.1.checked_sub(fee).filter(|rest| *rest >= DUST.to_sat())?;
        Some(wallet.spend_in(
            unsigned.version,
            &[coin],
            [wallet.output(rest)].into_iter().chain(padding).collect(),
        ))
    };
    if unsigned.version != Version(3) {
        let link = |coin| spend(coin, floor.fee(PIN_LINK_VBYTES), None);
        let next =
            |last: &Transaction| link((OutPoint::new(last.compute_txid(), 0), last.output[0].value.to_sat()));
        return std::iter::successors(link(coin), next).take(PIN_CHAIN).collect();
    }
    let child = |fee| spend(coin, fee, Some(padding()));
    let vbytes = child(0).map_or(0, |child| child.vsize() as u64);
    let too_little = market.of(payout.vbytes + vbytes).to_sat().saturating_sub(payout.fee.to_sat() + 1);
    child(too_little.max(floor.fee(vbytes))).into_iter().collect()
}

/// The outputs of one payment of `count` small coins to `key`: all of one size, about the least deposit or far below
/// it, and for an account, for the reserve, or with no memo.
pub fn dust(key: &Key, count: usize, params: &Params, rng: &mut impl Rng) -> Vec<TxOut> {
    let least = params.min_deposit;
    let amounts = [DUST, Amount::from_sat(1_000), least - Amount::ONE_SAT, least, least];
    let value = *amounts.choose(rng).expect("there is a choice");
    let account = Secret::from_bytes(&rng.r#gen()).expect("almost all bytes are a key").public().into();
    let memos = [Some(Memo::Account(account)), Some(Memo::Reserve), None];
    let memo = memos.choose(rng).expect("there is a choice");
    let memo = memo.map(|memo| TxOut { value: Amount::ZERO, script_pubkey: memo.script() });
    std::iter::repeat_n(TxOut { value, script_pubkey: key.script() }, count).chain(memo).collect()
}

fn padding() -> TxOut {
    let push = PushBytesBuf::try_from(vec![0; PIN_PADDING_BYTES]).expect("it is far below 4 GiB");
    TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(push) }
}
