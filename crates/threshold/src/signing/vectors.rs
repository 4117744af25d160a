//! The official vectors of BIP 445, draft 0.14.1.
//!
//! An error case must fail for the reason that it gives. The vectors' points are compressed and ours are not, so
//! libsecp256k1 reads them here; `tests/threshold/signing_attacks.rs` tests our own decoding.

use k256::Scalar;
use serde_json::{Value, json};

use super::equation::{Binder, Equation};
use super::nonce::AggregateNonce;
use super::signer_set::SignerSet;
use super::{Error, PublicNonce, Request, SecretNonce, sign};
use crate::MemberIndex;
use crate::curve::{Point, PublicScalar, SecretScalar};
use crate::keygen::{GroupKey, Share};
use crate::tweak::TweakedKey;
use crate::vectors::{Fixed, array, json, list, point, text};

/// Errors in arguments that our API does not have. A `GroupKey` is only ever derived from checked dealings, never
/// put together from parts, and each tweak and partial signature comes paired with its mode or its signer.
const NOT_EXPRESSIBLE: [&str; 5] = [
    "The provided key material is incorrect: the public shares do not match the threshold public key.",
    "The threshold public key must not be the point at infinity.",
    "The number of participants must be n <= 128.",
    "The tweaks and is_xonly lists must have the same length.",
    "The psigs and ids lists must have the same length.",
];

/// A result, or an error in the vectors' own words.
type Outcome<T> = Result<T, Value>;

fn refusal(message: &str) -> Value {
    json!({ "type": "ValueError", "message": message })
}

fn blame(signer: Option<usize>, contribution: &str) -> Value {
    json!({ "type": "InvalidContributionError", "signer_index": signer, "contrib": contribution })
}

fn number(value: &Value) -> usize {
    value.as_u64().unwrap() as usize
}

#[derive(Clone, Copy)]
struct Case<'a> {
    group: &'a Value,
    case: &'a Value,
}

/// Runs the cases in these sections of a file, and compares each outcome with the expected one.
fn run(file: &str, sections: &[&str], operation: impl Fn(Case) -> Outcome<Value>) {
    let vectors = json(&format!("bip445/{file}_vectors.json"));
    let groups = vectors.get("test_groups").map_or(std::slice::from_ref(&vectors), list);
    let (mut passed, mut skipped) = (0, 0);
    for group in groups {
        for case in sections.iter().flat_map(|section| list(&group[section])) {
            if NOT_EXPRESSIBLE.iter().any(|message| case["error"] == refusal(message)) {
                skipped += 1;
                continue;
            }
            let expected = case.get("error").cloned().map_or(Ok(case["expected"].clone()), Err);
            assert_eq!(operation(Case { group, case }), expected, "{file}, case {}", case["tc_id"]);
            passed += 1;
        }
    }
    println!("{file} {sections:?}: {passed} cases run, {skipped} not expressible");
    assert!(passed > skipped);
}

impl<'a> Case<'a> {
    /// What the case's `{name}_index` picks from the group's `{name}s`.
    fn one(self, name: &str) -> &'a str {
        text(&self.group[format!("{name}s")][number(&self.case[format!("{name}_index")])])
    }

    /// The same for `{name}_indices`, which may be absent.
    fn many(self, name: &str) -> Vec<&'a str> {
        let indices = self.case[format!("{name}_indices")].as_array().into_iter().flatten();
        indices.map(|index| text(&self.group[format!("{name}s")][number(index)])).collect()
    }

    fn signers(self) -> Vec<MemberIndex> {
        list(&self.case["ids"]).iter().map(|id| MemberIndex(number(id) as u16)).collect()
    }

    fn message(self) -> Vec<u8> {
        hex::decode(text(&self.case["msg"])).unwrap()
    }

    fn key(self) -> Outcome<GroupKey> {
        let internal = point(text(&self.group["thresh_pk"])).unwrap();
        let mut output = TweakedKey::untweaked(internal);
        for (index, tweak) in self.many("tweak").into_iter().map(array).enumerate() {
            let reason = match PublicScalar::from_bytes(&tweak) {
                None => "The tweak value is out of range.",
                Some(_) => "The tweaked threshold public key must not be the point at infinity.",
            };
            output = output.tweaked(&tweak, self.case["is_xonly"][index] == true).ok_or(refusal(reason))?;
        }
        // The largest committees list only the shares that sign, and those stand in for the rest.
        let committee = list(&self.group["pubshares"]).iter().cycle().take(number(&self.group["n"]));
        let mut verification_shares: Vec<_> =
            committee.map(|key| point(text(key)).unwrap().to_key()).collect();
        for (index, (signer, key)) in self.signers().into_iter().zip(self.many("pubshare")).enumerate() {
            let key =
                point(key).ok_or(refusal(&format!("The pubshare at index {index} is not a valid point.")))?;
            if let Some(slot) = verification_shares.get_mut(usize::from(signer)) {
                *slot = key.to_key();
            }
        }
        let threshold = number(&self.group["t"]) as u16;
        Ok(GroupKey { threshold, transcript_hash: [0; 32], internal, output, verification_shares })
    }

    fn public_nonces(self) -> Outcome<Vec<PublicNonce>> {
        let read = |text: &str| Some(PublicNonce([point(&text[..66])?, point(&text[66..])?]));
        let nonces = self.many("pubnonce").into_iter().enumerate();
        nonces.map(|(index, text)| read(text).ok_or(blame(Some(index), "pubnonce"))).collect()
    }

    fn aggregate_nonce(self) -> Outcome<AggregateNonce> {
        let Some(text) = self.case["aggnonce"].as_str() else {
            let sums = AggregateNonce::sums(&self.public_nonces()?.chunks(1).collect::<Vec<_>>());
            return sums.first().copied().ok_or(refusal("The pubnonces list must not be empty."));
        };
        let half = |text: &str| match point(text) {
            None if array(text) != [0; 33] => Err(blame(None, "aggnonce")),
            half => Ok(half),
        };
        Ok(AggregateNonce([half(&text[..66])?, half(&text[66..])?]))
    }

    fn secret_nonce(self) -> Outcome<SecretNonce> {
        let half = |text, which| {
            SecretScalar::from_bytes(&array(text))
                .ok_or(refusal(&format!("The {which} half of secnonce is out of range.")))
        };
        let (first, second) = self.one("secnonce").split_at(64);
        Ok(SecretNonce([half(first, "first")?, half(second, "second")?]))
    }

    fn session(self) -> Outcome<(GroupKey, SignerSet, Equation)> {
        let key = self.key()?;
        let signers = SignerSet::new(&key, &self.signers()).unwrap();
        let equations =
            Binder::new(&signers).equations(&[self.aggregate_nonce()?], &[(key.output, self.message())], &[]);
        Ok((key, signers, equations[0]))
    }

    fn sign(self) -> Outcome<Value> {
        let scalar = SecretScalar::from_bytes(&array(self.one("secshare")));
        let scalar = scalar.ok_or(refusal("The secshare is out of range."))?;
        let share = Share::new(MemberIndex(number(&self.case["signer_id"]) as u16), scalar).unwrap();
        let partial = if let Ok(message) = <[u8; 32]>::try_from(self.message()) {
            let request =
                Request { signers: self.signers(), nonces: vec![self.aggregate_nonce()?], hints: vec![] };
            let answer = sign(&share, &self.key()?, &request, &[message], vec![self.secret_nonce()?]);
            answer.map_err(|error| self.in_their_words(error))?.0[0].0
        } else {
            // Our API takes only 32-byte messages, but the equations under it take any.
            let (_, signers, equation) = self.session()?;
            let weight = signers.weight(share.member);
            equation.sign(self.secret_nonce()?, &SecretScalar::new(weight * share.scalar.expose()))
        };
        Ok(hex::encode_upper(partial.to_bytes()).into())
    }

    fn accepts(self, signer_index: usize, partial: &Value) -> Outcome<bool> {
        let ((key, signers, equation), signer) = (self.session()?, self.signers()[signer_index]);
        let (nonce, share) = (self.public_nonces()?[signer_index], key.verification_share(signer).unwrap());
        let weight = signers.weight(signer);
        let partial = PublicScalar::from_bytes(&array(text(partial)));
        Ok(partial.is_some_and(|partial| equation.accepts(partial.0, &nonce, share, weight)))
    }

    /// Signs, and has the coordinator's check accept the result.
    fn sign_and_verify(self) -> Outcome<Value> {
        let partial = self.sign()?;
        let index = list(&self.case["ids"]).iter().position(|id| *id == self.case["signer_id"]).unwrap();
        assert_eq!(self.accepts(index, &partial), Ok(true));
        Ok(partial)
    }

    fn in_their_words(self, error: Error) -> Value {
        match error {
            Error::NotASigner(_) => refusal("The signer's id is missing from the ids list."),
            Error::RepeatedSigner(_) => refusal("The ids list contains duplicate elements."),
            Error::TooFewSigners { .. } => refusal("The number of signers must satisfy t <= u <= n."),
            Error::WrongKey => {
                refusal("The signer's pubshare does not match its entry in the pubshares list.")
            }
            Error::UnknownMember(member) => {
                let index = self.signers().iter().position(|&signer| signer == member).unwrap();
                refusal(&format!("The id at index {index} must satisfy 0 <= id <= n - 1."))
            }
            other => panic!("{other}"),
        }
    }
}

#[test]
fn bip445_nonce_generation() {
    run("nonce_gen", &["valid_tests"], |Case { case, .. }| {
        let bytes = |name: &str| case[name].as_str().map(|text| hex::decode(text).unwrap());
        let id = case["signer_id"].as_u64().map(|id| (id as u32).to_be_bytes().to_vec());
        let mut purpose = Vec::new();
        for argument in [id, bytes("pubshare"), bytes("thresh_pk_xonly")].map(Option::unwrap_or_default) {
            purpose.extend([argument.len() as u8].into_iter().chain(argument));
        }
        let message = |message: Vec<u8>| [&[1][..], &(message.len() as u64).to_be_bytes(), &message].concat();
        purpose.extend(bytes("msg").map_or(vec![0], message));
        let (share, extra) = (case["secshare"].as_str().map(array), bytes("extra_in").unwrap_or_default());
        let secret = SecretNonce::generate(&array(text(&case["rand"])), share.as_ref(), &purpose, &extra);
        let (secret, public) = super::nonce::with_public_halves(vec![secret]);
        let (secret, public) = (&secret[0], public[0]);
        if share.is_none() {
            assert_eq!(super::nonces(1, &mut Fixed(array(text(&case["rand"])))).1, [public]);
        }
        let secret = hex::encode_upper(secret.0.each_ref().map(|half| *half.to_bytes()).as_flattened());
        Ok(json!([secret, hex::encode_upper(public.0.map(Point::compressed).as_flattened())]))
    });
}

#[test]
fn bip445_nonce_aggregation() {
    run("nonce_agg", &["valid_tests", "error_tests"], |case| {
        Ok(hex::encode_upper(case.aggregate_nonce()?.compressed().as_flattened()).into())
    });
}

#[test]
fn bip445_signing() {
    run("sign_verify", &["valid_tests", "sign_error_tests"], |case| case.sign_and_verify());
}

#[test]
fn bip445_signing_under_tweaks() {
    run("tweak", &["valid_tests", "error_tests"], |case| case.sign_and_verify());
}

#[test]
fn bip445_bad_partial_signatures() {
    run("sign_verify", &["verify_fail_tests", "verify_error_tests"], |case| {
        assert!(!case.accepts(number(&case.case["signer_index"]), &case.case["psig"])?);
        Ok(Value::Null)
    });
}

#[test]
fn bip445_aggregation() {
    run("sig_agg", &["valid_tests", "error_tests"], |case| {
        let read = |(index, partial): (usize, &Value)| {
            Ok(PublicScalar::from_bytes(&array(text(partial))).ok_or(blame(Some(index), "psig"))?.0)
        };
        let partials: Outcome<Vec<Scalar>> = list(&case.case["psigs"]).iter().enumerate().map(read).collect();
        let (_, _, equation) = case.session()?;
        Ok(hex::encode_upper(equation.aggregate(partials?.into_iter()).serialize()).into())
    });
}
