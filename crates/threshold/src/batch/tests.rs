use super::*;
use crate::{Secret, tagged_hash};

/// The verdict of the random combination, once `eightfold` has been seen to agree with libsecp256k1 on each claim.
fn verify_all(claims: &[Claim]) -> bool {
    let twice = [claims, claims].concat();
    assert_eq!(Arithmetic::Auto.verify_each(&twice), twice.iter().map(passes_alone).collect::<Vec<_>>());
    let verdict = super::verify_all(None, claims);
    assert_eq!(super::verify_all(Processor::detect(), claims), verdict);
    verdict
}

/// Every third is by the same key.
fn genuine(count: u32) -> Vec<Claim> {
    let claim = |index: u32| {
        let owner = if index.is_multiple_of(3) { 0 } else { index };
        let secret = Secret::from_bytes(&tagged_hash("key", &[&owner.to_be_bytes()])).unwrap();
        let message = tagged_hash("message", &[&index.to_be_bytes()]);
        let (key, signature) = (secret.public().serialize(), secret.sign(&message));
        Claim { key, message, signature, hints: Hints::of(&key, &signature) }
    };
    (0..count).map(claim).collect()
}

fn passes_alone(claim: &Claim) -> bool {
    XOnlyPublicKey::from_slice(&claim.key).is_ok_and(|key| verify(&key, &claim.message, &claim.signature))
}

fn signature(nonce: &[u8], s: &[u8]) -> Signature {
    Signature::from_slice(&[nonce, s].concat()).unwrap()
}

/// The odd y of this x.
fn negated(x: &[u8; 32]) -> [u8; 32] {
    lift(x).map_or([0; 32], |point| (-point).y().into())
}

fn shift(claim: &mut Claim, by: Scalar) {
    let bytes = claim.signature.serialize();
    let s = PublicScalar::from_bytes(bytes.last_chunk().unwrap()).unwrap().0 + by;
    claim.signature = signature(&bytes[..32], &s.to_bytes());
}

#[test]
fn genuine_batches_of_any_size_pass() {
    let claims = genuine(600);
    assert!([0, 1, 2, 3, 4, 50, 600].iter().all(|count| verify_all(&claims[..*count])));
    assert!(verify_all(&[claims[1]; 5]));
}

#[test]
fn a_forgery_in_a_batch_that_is_combined_spoils_no_other_verdict() {
    let mut claims = genuine(MIN_COMBINED_EIGHTFOLD as u32);
    shift(&mut claims[7], Scalar::ONE);
    assert!(!verify_all(&claims));
}

#[test]
fn one_flipped_bit_anywhere_fails_the_batch() {
    let genuine = genuine(4);
    for bit in 0..128 * 8 {
        let (mut claims, victim) = (genuine.clone(), bit % 4);
        let Claim { key, message, signature, .. } = &mut claims[victim];
        let mut bytes = [&key[..], &message[..], &signature.serialize()].concat();
        bytes[bit / 8] ^= 1 << (bit % 8);
        (*key, *message) = (bytes[..32].try_into().unwrap(), bytes[32..64].try_into().unwrap());
        *signature = Signature::from_slice(&bytes[64..]).unwrap();
        assert!(!passes_alone(&claims[victim]) && !verify_all(&claims), "bit {bit}");
    }
}

#[test]
fn numbers_out_of_range_and_a_nonce_with_an_odd_y_fail_as_they_do_alone() {
    let secret = Secret::from_bytes(&[7; 32]).unwrap();
    let (key, message) = (secret.public().serialize(), [1; 32]);
    let sign_with = |nonce: Scalar| {
        let point = Point::generator().times(&nonce).unwrap().x();
        let challenge = Hasher::new("BIP0340/challenge").with(point).with(key).with(message).scalar();
        signature(&point, &(nonce + challenge * secret.scalar().expose()).to_bytes())
    };
    let (even, odd) = (sign_with(Scalar::ONE), sign_with(-Scalar::ONE));
    let bytes = even.serialize();
    let others = [[0; 32], [0xff; 32]].map(|it| [signature(&it, &bytes[32..]), signature(&bytes[..32], &it)]);
    for signature in [even, odd].into_iter().chain(others.into_iter().flatten()) {
        let right = Hints::of(&key, &signature);
        for hints in
            [right, Hints::NONE, Hints([right.0[0], negated(signature.serialize().first_chunk().unwrap())])]
        {
            let claim = Claim { key, message, signature, hints };
            assert_eq!([passes_alone(&claim), verify_all(&[claim])], [signature == even; 2]);
        }
    }
}

#[test]
fn a_signature_by_the_negated_key_fails_even_with_that_key_as_the_hint() {
    let (key, message) = (Point::generator().x(), [1; 32]);
    let challenge = Hasher::new("BIP0340/challenge").with(key).with(key).with(message).scalar();
    for secret in [Scalar::ONE, -Scalar::ONE] {
        let signature = signature(&key, &(Scalar::ONE + challenge * secret).to_bytes());
        let hints = Hints([negated(&key), Hints::of(&key, &signature).0[1]]);
        let claim = Claim { key, message, signature, hints };
        assert_eq!([passes_alone(&claim), verify_all(&[claim])], [secret == Scalar::ONE; 2]);
    }
}

/// Anyone could sign for a key that was read as infinity, since `s·G` would be the whole equation.
#[test]
fn a_key_off_the_curve_is_not_taken_for_infinity() {
    let signature = signature(&Point::generator().x(), &Scalar::ONE.to_bytes());
    for key in [[0; 32], [0xff; 32]] {
        let claim = Claim { key, message: [1; 32], signature, hints: Hints::NONE };
        assert_eq!([passes_alone(&claim), verify_all(&[claim])], [false; 2]);
    }
}

#[test]
fn wrong_hints_fail_no_genuine_signature() {
    let mut claims = genuine(4);
    for bit in 0..64 * 8 {
        claims[bit % 4].hints.0.as_flattened_mut()[bit / 8] ^= 1 << (bit % 8);
        assert!(verify_all(&claims), "bit {bit}");
    }
    claims[1].hints = Hints([[0xff; 32]; 2]);
    assert!(verify_all(&claims));
}

#[test]
fn errors_that_cancel_under_the_honest_weights_change_the_weights() {
    let honest = genuine(2);
    let (mut forged, known) = (honest.clone(), weights(&honest).take(2).collect::<Vec<_>>());
    shift(&mut forged[0], known[1]);
    shift(&mut forged[1], -known[0]);
    assert_eq!(holds(None, &forged, weights(&honest)), Some(true));
    assert!(!verify_all(&forged));
}
