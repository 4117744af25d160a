//! What corrupt signers and coordinators might try. They speak JSON here, which is easy to tamper with.

use proptest::prelude::*;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use secp256k1::{PublicKey, SECP256K1};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use threshold::MemberIndex;
use threshold::signing::{self, Answer, Error, PublicNonce, Request, Session};

use crate::committee::{Ceremony, Signers, members};

const MESSAGES: [[u8; 32]; 2] = [[1; 32], [2; 32]];

/// Members 0, 2 and 4 of a 3-of-5 committee.
fn signers(seed: u64) -> Signers {
    let mut ceremony = Ceremony::new(3, 5, seed);
    let dealings = ceremony.deal(&members(0..5));
    ceremony.conclude(&dealings, &members([0, 2, 4]))
}

fn tampered<T: Serialize + DeserializeOwned>(value: &T, change: impl FnOnce(&mut Value)) -> Option<T> {
    let mut value = json!(value);
    change(&mut value);
    serde_json::from_value(value).ok()
}

/// What member 0 says to a request that the coordinator has changed. Its nonces are the same each time.
fn answer_to(messages: &[[u8; 32]], change: impl FnOnce(&mut Value)) -> Result<Answer, Error> {
    let mut signers = signers(0);
    let (session, mut nonces) = signers.start(messages);
    let request = tampered(session.request(), change).expect("a request that decodes");
    signing::sign(&signers.shares[0], &signers.key, &request, messages, nonces.remove(0))
}

#[test]
fn a_bad_partial_signature_names_its_signers_and_no_others() {
    for seed in 0..8 {
        for liars in [members([2]), members([0, 4]), members([0, 2, 4])] {
            let lie =
                |member, answer: Answer| if liars.contains(&member) { answer.corrupted() } else { answer };
            assert_eq!(signers(seed).sign_with(&MESSAGES, lie), Err(Error::Liars(liars.clone())));
        }
    }
}

#[test]
fn a_bad_partial_signature_is_found_before_all_have_answered() {
    for seed in 0..8 {
        let mut signers = signers(seed);
        let (mut session, mut nonces) = signers.start(&MESSAGES);
        let mut answer = |index: usize| {
            signing::sign(
                &signers.shares[index],
                &signers.key,
                session.request(),
                &MESSAGES,
                nonces.remove(0),
            )
            .unwrap()
        };
        let (first, second) = (answer(0), answer(1));
        session.receive(MemberIndex(0), first).unwrap();
        let mut spoiled = session.clone();
        session.receive(MemberIndex(2), second.clone()).unwrap();
        spoiled.receive(MemberIndex(2), second.corrupted()).unwrap();

        assert_eq!(session.check(&members([0, 2])), Ok(()));
        assert_eq!(session.check(&members([0, 4])), Err(Error::Unanswered(MemberIndex(4))));
        assert_eq!(spoiled.check(&members([0])), Ok(()));
        assert_eq!(spoiled.check(&members([0, 2])), Err(Error::Liars(members([2]))));
    }
}

#[test]
fn a_repeated_unknown_or_missing_signer() {
    let too_few = Error::TooFewSigners { signers: 2, threshold: 3 };
    let cases = [
        (members([0, 2, 2]), Error::RepeatedSigner(MemberIndex(2))),
        (members([0, 2, 4, 0]), Error::RepeatedSigner(MemberIndex(0))),
        (members([0, 2, 5]), Error::UnknownMember(MemberIndex(5))),
        (members([0, 2]), too_few),
    ];
    for (list, error) in cases {
        assert_eq!(answer_to(&MESSAGES, |request| request["signers"] = json!(list)), Err(error.clone()));
        let Signers { key, mut rng, .. } = signers(0);
        let nonces = list.iter().map(|&member| (member, signing::nonces(2, &mut rng).1)).collect();
        assert_eq!(Session::start(&key, MESSAGES.to_vec(), nonces).unwrap_err(), error);
    }
}

#[test]
fn a_request_that_does_not_fit_the_signer() {
    let without_me = answer_to(&MESSAGES, |request| request["signers"] = json!([1, 2, 4]));
    assert_eq!(without_me, Err(Error::NotASigner(MemberIndex(0))));
    assert_eq!(answer_to(&MESSAGES, |request| request["nonces"] = json!([])), Err(Error::BadRequest));

    let (mut ours, theirs) = (signers(0), signers(1));
    let (session, mut nonces) = ours.start(&MESSAGES);
    let sign = |key, nonces| signing::sign(&ours.shares[0], key, session.request(), &MESSAGES, nonces);
    assert_eq!(sign(&theirs.key, nonces.remove(0)), Err(Error::WrongKey));
    assert_eq!(sign(&ours.key, Vec::new()), Err(Error::WrongCount(MemberIndex(0))));
}

#[test]
fn answers_that_are_stray_repeated_short_or_missing() {
    let (me, mut signers) = (MemberIndex(0), signers(0));
    let (mut session, mut nonces) = signers.start(&MESSAGES);
    let answer =
        signing::sign(&signers.shares[0], &signers.key, session.request(), &MESSAGES, nonces.remove(0));
    let answer = answer.unwrap();
    let short = tampered(&answer, |partials| *partials = json!([partials[0]])).unwrap();

    assert_eq!(session.receive(MemberIndex(1), answer.clone()), Err(Error::NotASigner(MemberIndex(1))));
    assert_eq!(session.receive(me, short), Err(Error::WrongCount(me)));
    assert_eq!(session.receive(me, answer.clone()), Ok(()));
    assert_eq!(session.receive(me, answer), Err(Error::RepeatedSigner(me)));
    assert_eq!(session.missing().collect::<Vec<_>>(), members([2, 4]));
    assert_eq!(session.finish(), Err(Error::Unanswered(MemberIndex(2))));
}

#[test]
fn too_few_nonces() {
    let Signers { key, mut rng, .. } = signers(0);
    let nonces = [(0, 2), (2, 1), (4, 2)]
        .map(|(index, count)| (MemberIndex(index), signing::nonces(count, &mut rng).1));
    let session = Session::start(&key, MESSAGES.to_vec(), nonces.into());
    assert_eq!(session.unwrap_err(), Error::WrongCount(MemberIndex(2)));
}

#[test]
fn infinity_and_other_things_that_are_no_points_or_scalars() {
    let nonce = signing::nonces(1, &mut ChaCha20Rng::seed_from_u64(0)).1[0];
    assert_eq!(tampered(&nonce, |_| ()), Some(nonce));
    for junk in ["00".repeat(64), "ff".repeat(64), "01".repeat(64), "00".into()] {
        assert_eq!(tampered(&nonce, |halves| halves[1] = json!(junk)), None);
    }
    let answer = answer_to(&MESSAGES, |_| ()).unwrap();
    assert_eq!(tampered(&answer, |partials| partials[0] = json!("ff".repeat(32))), None);
}

#[test]
fn a_nonce_that_cancels_the_others_to_infinity() {
    let Signers { key, shares, mut rng } = signers(0);
    let (secret, mut public): (Vec<_>, Vec<_>) = (0..3).map(|_| signing::nonces(1, &mut rng)).unzip();
    let cancelling = [0, 1].map(|half| {
        let point = |signer: usize| -> PublicKey {
            format!("04{}", json!(public[signer][0])[half].as_str().unwrap()).parse().unwrap()
        };
        hex::encode(&point(0).combine(&point(1)).unwrap().negate(SECP256K1).serialize_uncompressed()[1..])
    });
    public[2] = vec![serde_json::from_value::<PublicNonce>(json!(cancelling)).unwrap()];

    let nonces = members([0, 2, 4]).into_iter().zip(public).collect();
    let mut session = Session::start(&key, vec![MESSAGES[0]], nonces).unwrap();
    assert_eq!(json!(session.request())["nonces"], json!([[null, null]]));
    for (share, nonces) in shares.iter().zip(secret) {
        let answer = signing::sign(share, &key, session.request(), &MESSAGES[..1], nonces).unwrap();
        session.receive(share.member(), answer).unwrap();
    }
    assert_eq!(session.finish(), Err(Error::Liars(members([4]))));
}

#[test]
fn a_coordinator_cannot_get_another_message_signed() {
    let mut signers = signers(0);
    let (mut session, nonces) = signers.start(&[[0xbd; 32]]);
    for (share, nonces) in signers.shares.iter().zip(nonces) {
        let answer = signing::sign(share, &signers.key, session.request(), &MESSAGES[..1], nonces).unwrap();
        session.receive(share.member(), answer).unwrap();
    }
    assert!(session.finish().is_err());
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_mangled_request_never_panics_a_signer(index in prop_oneof![0..8usize, 0..270usize], byte: u8) {
        let mut signers = signers(0);
        let (session, mut nonces) = signers.start(&MESSAGES);
        let mut bytes = postcard::to_stdvec(session.request()).unwrap();
        bytes[index] = byte;
        if let Ok(request) = postcard::from_bytes::<Request>(&bytes) {
            let _ = signing::sign(&signers.shares[0], &signers.key, &request, &MESSAGES, nonces.remove(0));
        }
    }
}

/// A nonce at infinity takes 2 bytes to send and 130 to hold.
#[test]
fn a_short_request_cannot_unfold_into_a_huge_one() {
    let decodes = |count: usize| {
        let bytes = postcard::to_stdvec(&([0u8; 0].as_slice(), vec![[0u8; 2]; count], 0u8)).unwrap();
        postcard::from_bytes::<Request>(&bytes).is_ok()
    };
    assert_eq!([2_048, 2_049, 250_000].map(decodes), [true, false, false]);
}
