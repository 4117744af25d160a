//! What holds for every honest committee.

use std::collections::BTreeSet;

use bitcoin::key::TapTweak;
use proptest::prelude::*;
use rand::Rng;
use rand::seq::SliceRandom;
use secp256k1::{Parity, SECP256K1};
use threshold::keygen::{Dealing, GroupKey, misbehave};
use threshold::{MemberIndex, Secret, signing};

use crate::committee::{Ceremony, members, through_the_wire};

/// A random t or more of the members, in random order.
fn quorum(ceremony: &mut Ceremony) -> Vec<MemberIndex> {
    let mut members: Vec<_> = ceremony.context.members().collect();
    members.shuffle(&mut ceremony.rng);
    let threshold = usize::from(ceremony.context.threshold);
    let extra = if ceremony.rng.r#gen() { 0 } else { ceremony.rng.gen_range(0..=members.len() - threshold) };
    members.truncate(threshold + extra);
    members
}

fn any_quorum_signs(threshold: u16, size: u16, batch: usize, seed: u64) {
    let mut ceremony = Ceremony::new(threshold, size, seed);
    let mut dealers = quorum(&mut ceremony);
    dealers.sort();
    let dealings = ceremony.deal(&dealers);
    let signers = quorum(&mut ceremony);
    for dealing in &dealings {
        assert_eq!(ceremony.inspect(dealing, signers[0]), Ok(()));
    }
    let messages: Vec<_> = (0..batch).map(|_| ceremony.rng.r#gen()).collect();
    let mut signers = ceremony.conclude(&dealings, &signers);
    signers.assert_signs(&messages);

    let observed: Vec<Dealing> = through_the_wire(&dealings);
    let observed =
        GroupKey::derive(&through_the_wire(&ceremony.context), &observed.iter().collect::<Vec<_>>());
    assert_eq!(observed.as_ref(), Ok(&signers.key), "an observer derives the same key");
    assert_eq!(through_the_wire(&signers.key), signers.key);
}

fn sizes(largest: u16) -> impl Strategy<Value = (u16, u16)> {
    (1..=largest).prop_flat_map(|size| (1..=size, Just(size)))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 96, failure_persistence: None, ..Default::default() })]

    #[test]
    fn small_committees_sign_batches_of_any_size((t, n) in sizes(9), batch in 0..130usize, seed: u64) {
        any_quorum_signs(t, n, batch, seed);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, failure_persistence: None, ..Default::default() })]

    #[test]
    fn committees_of_up_to_128_sign((t, n) in sizes(128), seed: u64) {
        any_quorum_signs(t, n, 2, seed);
    }
}

#[test]
fn the_extreme_committees_sign() {
    for (threshold, size) in [(1, 1), (1, 128), (43, 64), (128, 128)] {
        any_quorum_signs(threshold, size, 2, 0);
    }
}

#[test]
fn every_parity_of_internal_and_output_key_signs() {
    let mut seen = BTreeSet::new();
    for seed in 0..32 {
        let mut ceremony = Ceremony::new(2, 3, seed);
        let dealings = ceremony.deal(&members(0..3));
        let mut signers = ceremony.conclude(&dealings, &members([2, 0]));
        signers.assert_signs(&(0..16).map(|byte| [byte; 32]).collect::<Vec<_>>());

        // With shares at 1 and 2, the internal key is 2·Y1 - Y2.
        let shares = signers.key.verification_shares();
        let internal = shares[0].combine(&shares[0]).unwrap().combine(&shares[1].negate(SECP256K1)).unwrap();
        let (internal, internal_parity) = internal.x_only_public_key();
        let (output, output_parity) = internal.tap_tweak(SECP256K1, None);
        assert_eq!(signers.key.internal_key(), internal);
        assert_eq!(signers.key.output_key(), output.to_x_only_public_key());
        seen.insert([internal_parity, output_parity].map(Parity::to_u8));
    }
    assert_eq!(seen.len(), 4);
}

#[test]
fn a_share_proof_holds_for_one_member_one_key_and_one_statement() {
    let mut ceremony = Ceremony::new(2, 3, 0);
    let dealings = ceremony.deal(&members(0..3));
    let signers = ceremony.conclude(&dealings, &members([1]));
    let other_key = ceremony.conclude(&dealings[..2], &[]).key;
    let proof = signers.shares[0].prove(&signers.key, b"tip", &mut ceremony.rng);

    assert!(signers.key.verify_share_proof(MemberIndex(1), b"tip", &proof));
    assert!(!signers.key.verify_share_proof(MemberIndex(1), b"top", &proof));
    assert!(!signers.key.verify_share_proof(MemberIndex(0), b"tip", &proof));
    assert!(!signers.key.verify_share_proof(MemberIndex(3), b"tip", &proof));
    assert!(!other_key.verify_share_proof(MemberIndex(1), b"tip", &proof));
}

#[test]
fn secrets_print_as_nothing() {
    let mut ceremony = Ceremony::new(1, 1, 0);
    let dealings = ceremony.deal(&members([0]));
    let share = ceremony.conclude(&dealings, &members([0])).shares.remove(0);
    let (nonces, _) = signing::nonces(1, &mut ceremony.rng);
    assert_eq!(
        format!("{:?} {share:?} {nonces:?}", ceremony.secrets),
        "[Secret(..)] Share(..) [SecretNonce(..)]"
    );
}

#[test]
fn an_exported_share_is_the_one_that_signs() {
    let mut ceremony = Ceremony::new(2, 2, 0);
    let dealings = ceremony.deal(&members(0..2));
    let signers = ceremony.conclude(&dealings, &members([1]));
    let share = Secret::from_bytes(&misbehave::export_share(&signers.shares[0])).unwrap();
    assert_eq!(share.public(), signers.key.verification_shares()[1].x_only_public_key().0);
}
