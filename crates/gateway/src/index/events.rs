//! Events as `/v1/events` gives them: the state machine's own, but with a transaction's coins counted, not listed.

use bitcoin::Txid;
use federation::{
    Amount, Epoch, Event, Height, PlanNumber, Planned, Position, Purpose, Timestamp, transaction::Payment,
};
use serde::Serialize;

#[derive(Serialize)]
struct Stamped<T> {
    position: Position,
    index: u32,
    time: Timestamp,
    #[serde(flatten)]
    event: T,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Shortened<'a> {
    Planned {
        transaction: Outline<'a>,
    },
    Broadcast {
        transaction: Outline<'a>,
    },
    Settled {
        transaction: Outline<'a>,
        height: Height,
    },
    #[serde(untagged)]
    Other(&'a Event),
}

#[derive(Serialize)]
struct Outline<'a> {
    txid: Txid,
    number: PlanNumber,
    purpose: &'a Purpose,
    signer: Epoch,
    destination: Epoch,
    inputs: usize,
    payments: &'a [Payment],
    change_outputs: usize,
    fee: Amount,
    vbytes: u64,
}

fn outline(planned: &Planned) -> Outline<'_> {
    Outline {
        txid: planned.txid,
        number: planned.number,
        purpose: &planned.purpose,
        signer: planned.signer,
        destination: planned.destination,
        inputs: planned.inputs.len(),
        payments: &planned.payments,
        change_outputs: planned.change.len(),
        fee: planned.fee,
        vbytes: planned.vbytes,
    }
}

pub(super) fn to_json(position: Position, index: u32, time: Timestamp, event: &Event) -> Vec<u8> {
    let event = match event {
        Event::Planned { transaction } => Shortened::Planned { transaction: outline(transaction) },
        Event::Broadcast { transaction } => Shortened::Broadcast { transaction: outline(transaction) },
        Event::Settled { transaction, height } => {
            Shortened::Settled { transaction: outline(transaction), height: *height }
        }
        other => Shortened::Other(other),
    };
    serde_json::to_vec(&Stamped { position, index, time, event }).expect("events are plain data")
}
