//! Keys at offsets, each compared with libsecp256k1's own x-only tweak.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use secp256k1::{SECP256K1, Scalar, SecretKey, XOnlyPublicKey};
use threshold::signing::{self, Answer, Error, Message};
use threshold::{MemberIndex, Secret, find_offsets, keys_at};

use crate::committee::{Ceremony, Signers, members};

/// Around the places where a digit of the generator's table carries.
const EDGES: [u32; 12] = [0, 1, 2, 255, 256, 257, 511, 512, 131_328, 1 << 27, 1 << 31, u32::MAX];

fn reference(key: XOnlyPublicKey, offset: i64) -> XOnlyPublicKey {
    let bytes = [&[0; 24][..], &offset.unsigned_abs().to_be_bytes()].concat();
    let Ok(tweak) = SecretKey::from_slice(&bytes) else { return key };
    key.add_tweak(SECP256K1, &Scalar::from(if offset < 0 { tweak.negate() } else { tweak }))
        .expect("a finite sum")
        .0
}

fn signers(seed: u64) -> Signers {
    let mut ceremony = Ceremony::new(3, 5, seed);
    let dealings = ceremony.deal(&members(0..5));
    ceremony.conclude(&dealings, &members([0, 2, 4]))
}

fn messages(count: usize, rng: &mut ChaCha20Rng) -> Vec<Message> {
    let offsets = Vec::from_iter((0..count).map(|_| rng.r#gen::<u32>() >> rng.gen_range(0..32)).chain(EDGES));
    offsets.into_iter().map(|offset| Message { digest: rng.r#gen(), offset }).collect()
}

/// Sixteen keys have every mix of parities. Whole batches take the hints and the vector code, and single messages do not.
#[test]
fn each_signature_is_valid_under_its_own_key_and_not_under_the_next() {
    for seed in 0..16 {
        let mut signers = signers(seed);
        let (key, all) =
            (signers.key.output_key(), messages(if seed < 4 { 153 } else { 4 }, &mut signers.rng));
        for messages in [&all[..], &all[..1]] {
            let signatures = signers.sign_with(messages, |_, answer| answer).unwrap();
            let derived =
                keys_at(&key.serialize(), &Vec::from_iter(messages.iter().map(|it| it.offset))).unwrap();
            assert_eq!((signatures.len(), derived.len()), (messages.len(), messages.len()));
            for ((signature, message), derived) in signatures.iter().zip(messages).zip(derived) {
                let (digest, offset) =
                    (secp256k1::Message::from_digest(message.digest), i64::from(message.offset));
                assert_eq!(derived, reference(key, offset).serialize());
                assert!(signature.verify(&digest, &reference(key, offset)).is_ok());
                assert!(signature.verify(&digest, &reference(key, offset + 1)).is_err());
            }
        }
    }
}

#[test]
fn blame_falls_on_the_liar_alone_under_every_key() {
    for seed in 0..16 {
        let mut signers = signers(seed);
        let messages = &messages(4, &mut signers.rng)[..4];
        let lie = |member, answer: Answer| if member == MemberIndex(2) { answer.corrupted() } else { answer };
        let (mut session, nonces) = signers.start(messages);
        for (share, nonces) in signers.shares.iter().zip(nonces) {
            let answer = signing::sign(share, &signers.key, session.request(), messages, nonces).unwrap();
            session.receive(share.member(), lie(share.member(), answer)).unwrap();
        }
        assert_eq!(session.check(&members([0, 4])), Ok(()));
        assert_eq!(session.check(&members([0, 2])), Err(Error::Liars(members([2]))));
        assert_eq!(session.finish(), Err(Error::Liars(members([2]))));
    }
}

/// Otherwise a coordinator that could choose among keys would choose a challenge once the nonce point is fixed.
#[test]
fn the_same_nonces_and_message_give_another_nonce_point_at_another_offset() {
    let [first, second, again] = [1, 2, 1].map(|offset| {
        let signatures = signers(0).sign_with(&[Message { digest: [1; 32], offset }], |_, answer| answer);
        signatures.unwrap()[0].serialize()[..32].to_vec()
    });
    assert!(first == again && first != second);
}

/// Several threads build a table of this size. Each row of it has 1,025 multiples, so none can be missing unseen.
#[test]
fn a_search_among_millions_finds_offsets_all_over_its_range() {
    let key = Secret::generate(&mut ChaCha20Rng::seed_from_u64(2)).public();
    let offsets = Vec::from_iter((1..=5_000_000).step_by(331).chain([5_000_000]));
    let sought = Vec::from_iter(offsets.iter().map(|it| reference(key, i64::from(*it)).serialize()));
    let found = find_offsets(&[key.serialize()], 5_000_000, &sought);
    assert!(offsets.into_iter().map(|offset: u32| Some((0, offset))).eq(found));
}

/// The bounds go up and down, so the table grows several times, and is also larger than a search needs.
#[test]
fn a_search_finds_exactly_the_offsets_from_1_to_its_bound() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let [first, second, stranger] = [(); 3].map(|()| Secret::generate(rng).public());
    let offsets = (-20..5_200).chain(299_990..300_010).chain(149_990..150_010);
    let paid: Vec<(usize, i64)> = offsets.map(|offset| (rng.gen_range(0..2), offset)).collect();
    let mut sought =
        Vec::from_iter(paid.iter().map(|&(key, it)| reference([first, second][key], it).serialize()));
    sought.extend([stranger.serialize(), [0; 32], [0xff; 32]]);
    for max in [0, 1, 2, 3, 1_024, 1_025, 5_001, 300_000, 4, 5_000] {
        let due =
            paid.iter().map(|&(key, it)| (1..=i64::from(max)).contains(&it).then_some((key, it as u32)));
        let found = find_offsets(&[first.serialize(), second.serialize()], max, &sought);
        assert!(due.chain([None; 3]).eq(found), "up to {max}");
    }
}
