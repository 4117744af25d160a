//! The official vectors of BIPs 340, 341 and 374; `signing/vectors.rs` has those of BIP 445.
//!
//! The files are in this crate's `vectors/`, with their sources and licences.

use std::path::Path;

use rand::{CryptoRng, RngCore};
use secp256k1::{Parity, PublicKey, XOnlyPublicKey, schnorr};
use serde_json::Value;

use crate::curve::{Point, SecretScalar};
use crate::dleq::{Claim, Proof};
use crate::tweak::TweakedKey;
use crate::{Secret, tagged_hash, verify};

fn read(file: &str) -> String {
    std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("vectors").join(file)).unwrap()
}

pub fn json(file: &str) -> Value {
    serde_json::from_str(&read(file)).unwrap()
}

/// The rows after the header. Only the last column, a comment, may hold commas.
fn csv<const COLUMNS: usize>(file: &str) -> Vec<[String; COLUMNS]> {
    let row =
        |line: &str| line.splitn(COLUMNS, ',').map(String::from).collect::<Vec<_>>().try_into().unwrap();
    let rows: Vec<_> = read(file).lines().skip(1).map(row).collect();
    assert!(rows.len() > 10);
    rows
}

pub fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

pub fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

pub fn array<const N: usize>(text: &str) -> [u8; N] {
    hex::decode(text).unwrap().try_into().unwrap()
}

pub fn point(text: &str) -> Option<Point> {
    PublicKey::from_slice(&hex::decode(text).ok()?).ok().map(Point::from_key)
}

/// A "generator" that always gives the same bytes, such as a vector's auxiliary ones.
pub struct Fixed(pub [u8; 32]);

impl CryptoRng for Fixed {}

impl RngCore for Fixed {
    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        bytes.copy_from_slice(&self.0);
    }
    fn try_fill_bytes(&mut self, _: &mut [u8]) -> Result<(), rand::Error> {
        unreachable!()
    }
    fn next_u32(&mut self) -> u32 {
        unreachable!()
    }
    fn next_u64(&mut self) -> u64 {
        unreachable!()
    }
}

#[test]
fn bip340_signatures() {
    // We sign and verify only 32-byte hashes.
    let rows = csv("bip340/test-vectors.csv").into_iter().filter(|row| row[4].len() == 64);
    for [index, secret, key, aux, message, signature, result, _] in rows {
        let (message, signature) = (array(&message), signature.parse::<schnorr::Signature>().unwrap());
        for hints in [crate::Hints::NONE, crate::Hints::of(&array(&key), &signature)] {
            let claim = crate::Claim { key: array(&key), message, signature, hints };
            assert_eq!(
                crate::batch::verify_all(None, &[claim]),
                result == "TRUE",
                "case {index}, as a batch"
            );
            assert_eq!(crate::verify_each(&[claim; 2]), [result == "TRUE"; 2], "case {index}, side by side");
        }
        let key = key.parse::<XOnlyPublicKey>().ok();
        assert_eq!(
            key.is_some_and(|key| verify(&key, &message, &signature)),
            result == "TRUE",
            "case {index}"
        );
        if secret.is_empty() {
            continue;
        }
        let scalar = SecretScalar::from_bytes(&array(&secret)).unwrap();
        assert_eq!(scalar.sign(message, &mut Fixed(array(&aux))), Some(signature), "case {index}");
        let secret = Secret::from_bytes(&array(&secret)).unwrap();
        assert_eq!(Some(secret.public()), key, "case {index}");
        assert_eq!(Some(secret.sign(&message)), scalar.sign(message, &mut Fixed([0; 32])), "case {index}");
    }
}

#[test]
fn bip341_output_keys() {
    let mut without_scripts = 0;
    for case in list(&json("bip341/wallet-test-vectors.json")["scriptPubKey"]) {
        let internal: XOnlyPublicKey = text(&case["given"]["internalPubkey"]).parse().unwrap();
        let expected = &case["intermediary"];
        for parity in [Parity::Even, Parity::Odd] {
            let internal = Point::from_key(internal.public_key(parity));
            let output = if let Some(root) = expected["merkleRoot"].as_str() {
                let tweak = tagged_hash("TapTweak", &[&internal.x(), &array::<32>(root)]);
                TweakedKey::untweaked(internal).tweaked(&tweak, true)
            } else {
                without_scripts += 1;
                TweakedKey::taproot(internal)
            };
            assert_eq!(output.unwrap().point.x(), array(text(&expected["tweakedPubkey"])));
        }
    }
    assert!(without_scripts > 0);
}

#[test]
fn bip341_tweaked_signing_keys() {
    let vectors = json("bip341/wallet-test-vectors.json");
    for case in list(&vectors["keyPathSpending"][0]["inputSpending"]) {
        let expected = |name: &str| array::<32>(text(&case["intermediary"][name]));
        let secret = SecretScalar::from_bytes(&array(text(&case["given"]["internalPrivkey"]))).unwrap();
        let key = TweakedKey::untweaked(secret.public().unwrap()).tweaked(&expected("tweak"), true).unwrap();
        let tweaked = SecretScalar::new(
            crate::curve::negate_if(key.negates_shares(), *secret.expose()) + key.public_part(),
        );
        assert_eq!(
            tweaked.expose(),
            Secret::from_bytes(&expected("tweakedPrivkey")).unwrap().scalar().expose()
        );
        let signature = tweaked.sign(expected("sigHash"), &mut Fixed([0; 32])).unwrap();
        assert_eq!(signature.to_string(), text(&case["expected"]["witness"][0])[..128]);
    }
}

#[test]
fn bip374_proving() {
    for [index, g, a, b, aux, message, expected, _] in csv("bip374/test_vectors_generate_proof.csv") {
        let prove = || {
            let (g, b, secret) = (point(&g)?, point(&b)?, SecretScalar::from_bytes(&array(&a))?);
            let message = &hex::decode(&message).unwrap();
            Claim { g, a: secret.times(g)?, b, c: secret.times(b)?, message }.prove(&secret, &array(&aux))
        };
        let proof = prove().map_or("INVALID".into(), |proof| hex::encode(proof.to_bytes()));
        assert_eq!(proof, expected, "case {index}");
    }
}

#[test]
fn bip374_verifying() {
    for [index, g, a, b, c, proof, message, result, _] in csv("bip374/test_vectors_verify_proof.csv") {
        let [g, a, b, c] = [g, a, b, c].map(|text| point(&text).unwrap());
        let claim = Claim { g, a, b, c, message: &hex::decode(message).unwrap() };
        let verdict = Proof::from_bytes(&array(&proof)).is_some_and(|proof| claim.is_proved_by(&proof));
        assert_eq!(verdict, result == "TRUE", "case {index}");
    }
}
