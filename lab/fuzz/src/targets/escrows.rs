//! Escrows of a dealing with bad shares. A valid one must open, and none may open to a wrong share.

use std::sync::LazyLock;

use threshold::{
    MemberIndex, Secret,
    keygen::{Context, Dealing, Escrow, GroupKey, Share, misbehave},
};

use crate::fixtures::{decode, encode, rng, tagged};

const LIAR: MemberIndex = MemberIndex(0);
const VICTIMS: [MemberIndex; 2] = [MemberIndex(2), MemberIndex(3)];

struct Ceremony {
    context: Context,
    secrets: Vec<Secret>,
    /// The liar's, and an honest one.
    dealings: [Dealing; 2],
}

static CEREMONY: LazyLock<Ceremony> = LazyLock::new(|| {
    let rng = &mut rng();
    let secrets: Vec<_> = (0..4).map(|_| Secret::generate(rng)).collect();
    let encryption_keys = secrets.iter().map(Secret::public).collect();
    let context = Context { federation: [7; 32], ceremony: 1, threshold: 2, encryption_keys, reshares: None };
    let bad =
        misbehave::bad_shares_with_escrow(&context, LIAR, &secrets[0], VICTIMS.into_iter().collect(), rng);
    let dealings = [
        Dealing::check(&bad, &context, LIAR).unwrap(),
        Dealing::deal(&context, MemberIndex(1), &secrets[1], rng),
    ];
    Ceremony { context, secrets, dealings }
});

pub fn seeds() -> Vec<Vec<u8>> {
    let (Ceremony { context, secrets, dealings: [dealing, _] }, rng) = (&*CEREMONY, &mut rng());
    let mut escrows = Vec::new();
    for members in [&VICTIMS[..1], &VICTIMS].map(|members| members.iter().copied().collect()) {
        for spoilt in [0, 1, 1, 1, 1, 1, 2, usize::MAX] {
            escrows.extend(misbehave::spoilt_escrow(context, dealing, members, &secrets[0], spoilt, rng));
        }
        escrows.extend(misbehave::escrow_of_wrong_shares(context, dealing, members, rng));
    }
    escrows.iter().flat_map(|escrow| [tagged(0, escrow.to_bytes()), tagged(1, encode(escrow))]).collect()
}

pub fn run(input: &[u8]) {
    let escrow = match input {
        [0, bytes @ ..] => Escrow::from_bytes(bytes)
            .inspect(|it| assert_eq!(it.to_bytes(), bytes, "an escrow has one encoding")),
        // As in a damaged snapshot, where lengths need not agree.
        [1, bytes @ ..] => decode(bytes),
        _ => None,
    };
    let Some(escrow) = escrow else { return };
    let Ceremony { context, secrets, dealings } = &*CEREMONY;
    let (is_valid, counted) = (escrow.is_valid(context, &dealings[0]), Vec::from_iter(dealings));
    for victim in VICTIMS {
        match Share::derive_with_escrows(
            context,
            &counted,
            |_| Some(&escrow),
            victim,
            &secrets[usize::from(victim)],
        ) {
            Ok(share) => assert!(share.belongs_to(&GroupKey::derive(context, &counted).unwrap())),
            Err(_) => assert!(!is_valid || !escrow.members().contains(victim), "a valid escrow did not open"),
        }
    }
}
