//! Follows `docs/protocol.md` with none of this crate's code. If this fails, a format has changed, and
//! with it every key that was ever derived.

use std::collections::BTreeSet;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::key::TapTweak;
use secp256k1::{Message, Parity, PublicKey, SECP256K1, Scalar, SecretKey, schnorr};
use threshold::MemberIndex;
use threshold::keygen::{Context, Escrow, misbehave};

use crate::committee::{Ceremony, members};

const T: usize = 3;
const N: usize = 4;
const BODY: usize = 64 * T + 64 + 32 * N;

fn hash(tag: &str, parts: &[&[u8]]) -> [u8; 32] {
    let tag = sha256::Hash::hash(tag.as_bytes()).to_byte_array();
    sha256::Hash::hash(&[&tag, &tag, parts.concat().as_slice()].concat()).to_byte_array()
}

fn keygen_hash(name: &str, parts: &[&[u8]]) -> [u8; 32] {
    hash(&format!("ledgerline/keygen/{name}/v1"), parts)
}

fn context_hash(context: &Context) -> [u8; 32] {
    let keys: Vec<_> = context.encryption_keys.iter().flat_map(|key| key.serialize()).collect();
    keygen_hash("context", &[&context.federation, &context.ceremony.to_be_bytes(), &index(T), &keys])
}

fn index(number: usize) -> [u8; 4] {
    (number as u32).to_be_bytes()
}

fn point(bytes: &[u8], position: usize) -> PublicKey {
    PublicKey::from_slice(&[&[4], &bytes[64 * position..][..64]].concat()).expect("a point")
}

fn times(point: PublicKey, scalar: &[u8]) -> PublicKey {
    let scalar = Scalar::from_be_bytes(scalar.try_into().expect("32 bytes")).expect("a scalar");
    point.mul_tweak(SECP256K1, &scalar).expect("not zero")
}

fn times_g(scalar: &[u8]) -> PublicKey {
    SecretKey::from_slice(scalar).expect("a scalar").public_key(SECP256K1)
}

fn sum(points: impl IntoIterator<Item = PublicKey>) -> PublicKey {
    points.into_iter().reduce(|a, b| a.combine(&b).expect("finite")).expect("a point")
}

/// The committed polynomial at `member + 1`.
fn image(dealing: &[u8], member: usize) -> PublicKey {
    let power = |degree: usize| [[0; 28].as_slice(), &index((member + 1).pow(degree as u32))].concat();
    sum((0..T).map(|degree| times(point(dealing, degree), &power(degree))))
}

fn is_signed(key: PublicKey, message: [u8; 32], signature: &[u8]) -> bool {
    let signature = schnorr::Signature::from_slice(signature).expect("64 bytes");
    signature.verify(&Message::from_digest(message), &key.x_only_public_key().0).is_ok()
}

#[test]
fn dealings_and_the_key_are_as_documented() {
    let mut ceremony = Ceremony::new(T as u16, N as u16, 0);
    let dealings = ceremony.deal(&members([0, 2, 3]));
    let ours = ceremony.conclude(&dealings, &members([1]));
    let context = context_hash(&ceremony.context);

    let (mut transcript, mut posted) = (context.to_vec(), Vec::new());
    for dealing in &dealings {
        let (dealer, bytes) = (index(dealing.dealer().into()), dealing.to_bytes());
        let signed = |name| keygen_hash(name, &[&context, &dealer, &bytes[..BODY]]);
        assert!(is_signed(point(&bytes, 0), signed("constant-term"), &bytes[BODY..][..64]));
        assert!(is_signed(point(&bytes, T), signed("ephemeral-key"), &bytes[BODY + 64..]));
        transcript.extend(dealer.iter().chain(&bytes));
        posted.push(bytes);
    }
    let transcript = keygen_hash("transcript", &[&transcript]);
    let offset = times_g(&keygen_hash("offset", &[&transcript]));
    let internal = sum(posted.iter().map(|bytes| point(bytes, 0)).chain([offset])).x_only_public_key().0;
    let share = |member| sum(posted.iter().map(|bytes| image(bytes, member)).chain([offset]));

    assert_eq!(ours.key.transcript_hash(), transcript);
    assert_eq!(ours.key.output_key(), internal.tap_tweak(SECP256K1, None).0.to_x_only_public_key());
    assert_eq!(ours.key.verification_shares(), (0..N).map(share).collect::<Vec<_>>());
    assert_eq!(ours.key.proving_message(), keygen_hash("group-proof", &[&transcript]));
    let proof = ours.shares[0].prove(&ours.key, b"extra", &mut ceremony.rng).serialize();
    assert!(is_signed(share(1), keygen_hash("share-proof", &[&transcript, &index(1), b"extra"]), &proof));
}

#[test]
fn complaints_are_as_documented() {
    let (dealer, author, mut ceremony) = (2, 1, Ceremony::new(T as u16, N as u16, 0));
    let dealing = ceremony.deal(&members([2])).remove(0);
    let complaint =
        misbehave::false_complaint(&dealing, MemberIndex(1), &ceremony.secrets[author], &mut ceremony.rng);
    let (context, dealing) = (context_hash(&ceremony.context), dealing.to_bytes());
    let complaint = postcard::to_stdvec(&complaint).unwrap();
    assert_eq!([complaint[0], complaint[1], complaint[66]], [2, 64, 64]);
    let (shared, (e, s)) = (&complaint[2..66], complaint[67..].split_at(32));

    let g = times_g(&Scalar::ONE.to_be_bytes());
    let a = ceremony.context.encryption_keys[author].public_key(Parity::Even);
    let (b, c) = (point(&dealing, T), point(shared, 0));
    let [r1, r2] =
        [(g, a), (b, c)].map(|(base, image)| sum([times(base, s), times(image, e).negate(SECP256K1)]));
    let points = [a, b, c, g, r1, r2].map(|point| point.serialize());
    let message = keygen_hash("complaint", &[&context, &index(dealer), &index(author)]);
    assert_eq!(hash("BIP0374/challenge", &[points.as_flattened(), &message]), e);

    let pad =
        keygen_hash("pad", &[&context, &index(dealer), &index(author), &dealing[64 * T..][..64], shared]);
    let encrypted = &dealing[64 * (T + 1) + 32 * author..][..32];
    assert_eq!(times_g(encrypted), sum([image(&dealing, author), times_g(&pad)]));
}

#[test]
fn escrows_are_as_documented() {
    let (dealer, absent, mut ceremony) = (2, [0, 3], Ceremony::new(T as u16, N as u16, 0));
    let dealing = ceremony.deal(&members([2])).remove(0);
    let Ceremony { context, secrets, rng } = &mut ceremony;
    let escrow = Escrow::new(context, &dealing, members([0, 3]).into_iter().collect(), &secrets[dealer], rng);
    let (escrow, dealing) = (escrow.unwrap().to_bytes(), dealing.to_bytes());
    assert_eq!((&escrow[..16], escrow.len()), (&0b1001u128.to_be_bytes()[..], 3_696 + 1_152 * absent.len()));

    let challenge = &escrow[16..48];
    let mut sealed = BTreeSet::new();
    for byte in (0..8).flat_map(|counter| keygen_hash("escrow-choice", &[challenge, &index(counter)])) {
        if byte < 192 && sealed.len() < 36 {
            sealed.insert(usize::from(byte));
        }
    }
    let subject = keygen_hash("escrow", &[&context_hash(context), &index(dealer), &dealing, &escrow[..16]]);
    let (mut seeds, mut words) = (escrow[48..2_544].chunks(16), escrow[2_544..].chunks(32));
    let mut committed = subject.to_vec();
    for round in 0..192 {
        let pads = if sealed.contains(&round) {
            committed.extend(words.next().unwrap());
            absent.map(|member| {
                sum([times_g(words.next().unwrap()), image(&dealing, member).negate(SECP256K1)])
            })
        } else {
            let e = keygen_hash("escrow-key", &[&subject, &index(round), seeds.next().unwrap()]);
            let round_key = &times_g(&e).serialize()[1..];
            committed.extend(round_key);
            absent.map(|member| {
                let shared = times(context.encryption_keys[member].public_key(Parity::Even), &e).serialize();
                times_g(&keygen_hash(
                    "escrow-pad",
                    &[&subject, &index(round), &index(member), round_key, &shared[1..]],
                ))
            })
        };
        pads.iter().for_each(|pad| committed.extend(&pad.serialize_uncompressed()[1..]));
    }
    assert_eq!(keygen_hash("escrow-challenge", &[&committed]), challenge);
}

/// A machine's memory image is restored, and its dealer escrows again, now that another verdict has come in.
#[test]
fn a_random_generator_that_repeats_reveals_no_share() {
    let mut ceremony = Ceremony::new(T as u16, N as u16, 0);
    let dealing = ceremony.deal(&members([2])).remove(0);
    let Ceremony { context, secrets, rng } = &ceremony;
    let [first, second] = [members([0]), members([0, 3])].map(|absent| {
        let absent = absent.into_iter().collect();
        Escrow::new(context, &dealing, absent, &secrets[2], &mut rng.clone()).unwrap().to_bytes()
    });
    let dealing = dealing.to_bytes();
    let subject = keygen_hash("escrow", &[&context_hash(context), &index(2), &dealing, &first[..16]]);
    for (round, seed) in (0..192).flat_map(|round| second[48..2_544].chunks(16).map(move |it| (round, it))) {
        let e = keygen_hash("escrow-key", &[&subject, &index(round), seed]);
        let round_key = &times_g(&e).serialize()[1..];
        let Some(sealed) = first[2_544..].chunks(64).find(|sealed| sealed[..32] == *round_key) else {
            continue;
        };
        let shared = times(context.encryption_keys[0].public_key(Parity::Even), &e).serialize();
        let pad = keygen_hash("escrow-pad", &[&subject, &index(round), &index(0), round_key, &shared[1..]]);
        let share = sum([times_g(&sealed[32..]), times_g(&pad).negate(SECP256K1)]);
        assert_ne!(share, image(&dealing, 0), "anyone can compute member 0's share from round {round}");
    }
}
