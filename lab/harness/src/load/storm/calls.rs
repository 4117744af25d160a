//! What the bots of a storm send.

use bitcoin::{ScriptBuf, WPubkeyHash, hashes::Hash};
use client::api::SignedRequest;
use federation::{Amount, Request, RequestId, Timestamp};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::load::Pen;

pub(super) const ROUND: [Kind; 6] =
    [Kind::New, Kind::Repeat, Kind::New, Kind::BadSignature, Kind::New, Kind::Overdraft];
/// Far above any price on a calm ledger, so that a new withdrawal is valid.
const MAX_FEE: Amount = Amount::from_sat(100_000);
/// More than a bot ever has.
const OVERDRAFT: Amount = Amount::from_int_btc(10);

/// What a bot's call is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A valid withdrawal that was never sent before.
    New,
    /// One of those again.
    Repeat,
    /// A withdrawal with the signature of another.
    BadSignature,
    /// A well-signed withdrawal of more than the account has.
    Overdraft,
}

/// A call before it is signed, which is left to whoever makes it.
#[derive(Clone)]
pub(super) struct Draft {
    pub(super) kind: Kind,
    pub(super) request: Request,
    pen: Pen,
}

impl Draft {
    pub(super) fn sign(&self) -> SignedRequest {
        let Request { amount, .. } = self.request;
        let signed_for = if self.kind == Kind::BadSignature { amount + Amount::ONE_SAT } else { amount };
        SignedRequest { amount, ..self.pen.sign(&Request { amount: signed_for, ..self.request.clone() }) }
    }
}

pub(super) struct Calls {
    pens: Vec<Pen>,
    rng: ChaCha8Rng,
    made: usize,
    /// The valid withdrawal that was last left undecided, or else the last new one.
    to_repeat: Option<Draft>,
    is_undecided: bool,
}

impl Calls {
    pub(super) fn new(pens: Vec<Pen>, seed: u64) -> Self {
        Self { pens, rng: ChaCha8Rng::seed_from_u64(seed), made: 0, to_repeat: None, is_undecided: false }
    }

    pub(super) fn next(&mut self, time_us: u64) -> Draft {
        let kind = ROUND[self.made % ROUND.len()];
        self.made += 1;
        if kind == Kind::Repeat {
            self.is_undecided = false;
            return Draft { kind, ..self.to_repeat.take().expect("a new one comes before each repeat") };
        }
        let pen = self.pens.choose(&mut self.rng).expect("there are bots").clone();
        let small = Amount::from_sat(self.rng.gen_range(1_000..5_000));
        let request = Request {
            account: pen.account(),
            id: RequestId::new(Timestamp(time_us / 1_000), self.rng.r#gen()),
            amount: if kind == Kind::Overdraft { OVERDRAFT } else { small },
            max_fee: Some(MAX_FEE),
            script: ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array(self.rng.r#gen())),
            terms: None,
        };
        let draft = Draft { kind, request, pen };
        if kind == Kind::New && !self.is_undecided {
            self.to_repeat = Some(draft.clone());
        }
        draft
    }

    /// A bot that is told 503 tries again with its very next repeat.
    pub(super) fn was_undecided(&mut self, draft: Draft) {
        if matches!(draft.kind, Kind::New | Kind::Repeat) {
            (self.to_repeat, self.is_undecided) = (Some(draft), true);
        }
    }
}

#[cfg(test)]
mod tests {
    use federation::Digest;

    use super::*;
    use crate::Depositors;

    #[test]
    fn a_repeat_is_of_what_was_left_undecided_and_only_a_bad_signature_fails() {
        let (federation, bots) = (Digest([1; 32]), Depositors { seed: Digest([7; 32]), count: 3 });
        let pens = (0..3).map(|index| Pen::new(federation, bitcoin::Network::Regtest, bots.secret(index)));
        let mut calls = Calls::new(pens.collect(), 1);
        let first = ROUND.map(|_| calls.next(0));
        assert_eq!(first[1].request, first[0].request);
        calls.was_undecided(first[2].clone());
        calls.was_undecided(first[3].clone());
        assert_eq!(ROUND.map(|_| calls.next(0))[1].request, first[2].request);
        for draft in first {
            let key = secp256k1::XOnlyPublicKey::from_slice(&draft.request.account.0).unwrap();
            let holds =
                threshold::verify(&key, &draft.request.message(&federation).0, &draft.sign().signature);
            assert_eq!(holds, draft.kind != Kind::BadSignature);
        }
    }
}
