//! Dealings, complaints and share proofs. Nothing may convict an honest dealer, or pass for another's proof.

use std::sync::LazyLock;

use bitcoin::secp256k1::schnorr::Signature;
use threshold::{
    MemberIndex, Secret,
    keygen::{Complaint, Context, Dealing, GroupKey, Share, misbehave},
};

use crate::fixtures::{decode, encode, rng, tagged};

const DEALER: MemberIndex = MemberIndex(0);
const MEMBER: MemberIndex = MemberIndex(1);

struct Ceremony {
    context: Context,
    secret: Secret,
    dealings: Vec<Dealing>,
    key: GroupKey,
}

static CEREMONY: LazyLock<Ceremony> = LazyLock::new(|| {
    let rng = &mut rng();
    let mut secrets: Vec<_> = (0..4).map(|_| Secret::generate(rng)).collect();
    let encryption_keys = secrets.iter().map(Secret::public).collect();
    let context = Context { federation: [7; 32], ceremony: 1, threshold: 3, encryption_keys, reshares: None };
    let dealings: Vec<_> = context
        .members()
        .zip(&secrets)
        .map(|(dealer, secret)| Dealing::deal(&context, dealer, secret, rng))
        .collect();
    let key = GroupKey::derive(&context, &Vec::from_iter(&dealings)).unwrap();
    Ceremony { context, secret: secrets.remove(MEMBER.into()), dealings, key }
});

pub fn seeds() -> Vec<Vec<u8>> {
    let (Ceremony { context, secret, dealings, key }, rng) = (&*CEREMONY, &mut rng());
    let cheat = misbehave::bad_shares(context, DEALER, &[MEMBER], rng);
    let cheated = Dealing::check(&cheat, context, DEALER).unwrap();
    let complaint = cheated.inspect(context, MEMBER, secret, rng).unwrap_err();
    let share = Share::derive(context, &Vec::from_iter(dealings), MEMBER, secret).unwrap();
    vec![
        tagged(0, dealings[0].to_bytes()),
        tagged(0, dealings[1].to_bytes()),
        tagged(0, cheat),
        tagged(1, encode(&complaint)),
        tagged(2, encode(&(MEMBER, share.prove(key, b"extra", rng)))),
    ]
}

pub fn run(input: &[u8]) {
    let _: Option<()> = match input {
        [0, bytes @ ..] => dealing(bytes),
        [1, bytes @ ..] => decode(bytes).map(complaint),
        [2, bytes @ ..] => decode(bytes).map(proof),
        _ => None,
    };
}

fn dealing(bytes: &[u8]) -> Option<()> {
    let Ceremony { context, secret, dealings, .. } = &*CEREMONY;
    let dealing = Dealing::check(bytes, context, DEALER).ok()?;
    assert_eq!(dealing.to_bytes(), bytes, "a dealing has one encoding");
    let counted = [&dealing, &dealings[1], &dealings[2]];
    match dealing.inspect(context, MEMBER, secret, &mut rng()) {
        Err(complaint) => assert!(complaint.is_true(context, MEMBER, &dealing)),
        Ok(()) => {
            let share = Share::derive(context, &counted, MEMBER, secret).unwrap();
            assert!(share.belongs_to(&GroupKey::derive(context, &counted).ok()?));
        }
    }
    None
}

fn complaint(complaint: Complaint) {
    let Ceremony { context, dealings, .. } = &*CEREMONY;
    assert!(!dealings.iter().any(|honest| complaint.is_true(context, MEMBER, honest)));
}

fn proof((member, proof): (MemberIndex, Signature)) {
    assert!(member == MEMBER || !CEREMONY.key.verify_share_proof(member, b"extra", &proof));
}
