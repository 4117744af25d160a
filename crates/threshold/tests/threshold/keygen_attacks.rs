//! What corrupt members might try in a ceremony. Each attempt fails, and names its culprit.

use proptest::prelude::*;
use threshold::MemberIndex;
use threshold::keygen::{
    Complaint, Context, Dealing, DealingError, DeriveError, Flaw, GroupKey, Share, misbehave,
};

use crate::committee::{Ceremony, members, through_the_wire};

const VICTIM: MemberIndex = MemberIndex(1);
const LIAR: MemberIndex = MemberIndex(4);

/// A 3-of-5 ceremony in which the first three members have dealt.
fn under_way() -> (Ceremony, Vec<Dealing>) {
    let mut ceremony = Ceremony::new(3, 5, 0);
    let dealings = ceremony.deal(&members(0..3));
    (ceremony, dealings)
}

fn caught(flaw: Flaw) -> Result<Dealing, DealingError> {
    Err(DealingError { dealer: LIAR, flaw })
}

/// Chainflip lost this check in a refactor (#3248). A longer list would raise the threshold.
#[test]
fn commitments_too_long_too_short_or_empty() {
    let (mut ceremony, _) = under_way();
    for count in [0, 1, 2, 4, 5, 200] {
        let bytes = misbehave::wrong_degree(&ceremony.context, LIAR, count, &mut ceremony.rng);
        assert_eq!(ceremony.check(&bytes, LIAR), caught(Flaw::Length));
    }
    assert_eq!(ceremony.check(&[], LIAR), caught(Flaw::Length));
    let right_degree = misbehave::wrong_degree(&ceremony.context, LIAR, 3, &mut ceremony.rng);
    assert!(ceremony.check(&right_degree, LIAR).is_ok());
}

#[test]
fn a_rogue_key() {
    let (mut ceremony, honest) = under_way();
    let bytes = misbehave::rogue_key(&ceremony.context, LIAR, &Vec::from_iter(&honest), &mut ceremony.rng);
    let error = ceremony.check(&bytes, LIAR).unwrap_err();
    assert_eq!(error.to_string(), "the dealing of member 4 does not prove possession of its constant term");
}

/// From Serai's specification: the victim's complaint would open its share of the honest dealing.
#[test]
fn serai_a_copied_ephemeral_key_is_refused_before_anyone_complains() {
    let (mut ceremony, honest) = under_way();
    let mut bytes = misbehave::copied_ephemeral_key(&ceremony.context, LIAR, &honest[0], &mut ceremony.rng);
    assert_eq!(ceremony.check(&bytes, LIAR), caught(Flaw::EphemeralKeyProof));

    let proof = bytes.len() - 64..;
    bytes[proof.clone()].copy_from_slice(&honest[0].to_bytes()[proof]);
    assert_eq!(ceremony.check(&bytes, LIAR), caught(Flaw::EphemeralKeyProof), "with its proof copied too");
}

#[test]
fn a_dealing_replayed_from_another_ceremony() {
    let (mut ceremony, honest) = under_way();
    let changes: [fn(&mut Context); 3] = [
        |other| other.ceremony += 1,
        |other| other.federation[0] ^= 1,
        |other| other.encryption_keys.swap(0, 1),
    ];
    for change in changes {
        let mut other = ceremony.context.clone();
        change(&mut other);
        let old = Dealing::deal(&other, LIAR, &ceremony.secrets[usize::from(LIAR)], &mut ceremony.rng);
        assert_eq!(ceremony.check(&old.to_bytes(), LIAR), caught(Flaw::ConstantTermProof));
        let key = GroupKey::derive(&ceremony.context, &[&honest[0], &honest[1], &old]);
        assert_eq!(key, Err(DeriveError::OtherCeremony(LIAR)));
    }
}

#[test]
fn another_dealers_dealing() {
    let (ceremony, honest) = under_way();
    assert_eq!(ceremony.check(&honest[0].to_bytes(), LIAR), caught(Flaw::ConstantTermProof));
}

#[test]
fn the_point_at_infinity() {
    let (mut ceremony, _) = under_way();
    let bytes = ceremony.deal(&[LIAR])[0].to_bytes();
    // Three commitments, and the ephemeral key.
    for point in 0..4 {
        let mut bytes = bytes.clone();
        bytes[64 * point..][..64].fill(0);
        assert_eq!(ceremony.check(&bytes, LIAR), caught(Flaw::Point));
    }
}

#[test]
fn a_share_out_of_range() {
    let (mut ceremony, _) = under_way();
    let mut bytes = ceremony.deal(&[LIAR])[0].to_bytes();
    bytes[64 * 4..][..32].fill(0xff);
    assert_eq!(ceremony.check(&bytes, LIAR), caught(Flaw::Scalar));
}

/// Its verification share would be the point at infinity, and no complaint could say why.
#[test]
fn a_last_dealer_that_makes_its_own_share_zero() {
    let (mut ceremony, mut dealings) = under_way();
    let (secret, others) = (&ceremony.secrets[usize::from(LIAR)], Vec::from_iter(&dealings));
    let bytes = misbehave::zero_share(&ceremony.context, LIAR, secret, &others, &mut ceremony.rng);
    dealings.push(ceremony.check(&bytes, LIAR).unwrap());
    ceremony.conclude(&dealings, &members(2..5)).assert_signs(&[[0; 32]]);
}

#[test]
fn a_bad_share_convicts_its_dealer_who_can_still_sign() {
    let (mut ceremony, honest) = under_way();
    let bytes = misbehave::bad_shares(&ceremony.context, LIAR, &[VICTIM], &mut ceremony.rng);
    let bad = ceremony.check(&bytes, LIAR).unwrap();
    assert_eq!(ceremony.inspect(&bad, MemberIndex(0)), Ok(()));

    let complaint = through_the_wire(&ceremony.inspect(&bad, VICTIM).unwrap_err());
    assert_eq!(complaint.dealer(), LIAR);
    assert!(complaint.is_true(&ceremony.context, VICTIM, &bad));
    let share =
        Share::derive(&ceremony.context, &[&honest[0], &honest[1], &bad], VICTIM, &ceremony.secrets[1]);
    assert_eq!(share.unwrap_err(), DeriveError::BadShare(LIAR));

    ceremony.conclude(&honest, &[MemberIndex(0), VICTIM, LIAR]).assert_signs(&[[0; 32]]);
}

#[test]
fn two_bad_shares_that_cancel() {
    let (mut ceremony, honest) = under_way();
    let liars = [MemberIndex(3), LIAR];
    let bytes = misbehave::cancelling_shares(&ceremony.context, liars, VICTIM, &mut ceremony.rng);
    let bad = [0, 1].map(|index| ceremony.check(&bytes[index], liars[index]).unwrap());

    let sum = Share::derive(&ceremony.context, &[&honest[0], &bad[0], &bad[1]], VICTIM, &ceremony.secrets[1]);
    assert!(sum.is_ok(), "a check of the sum alone would miss them");
    let all = [&honest[0], &bad[0], &honest[1], &bad[1]];
    let good = |me: MemberIndex| Dealing::good_dealers(&all, me, &ceremony.secrets[usize::from(me)]);
    assert_eq!(good(VICTIM), honest[..2].iter().map(Dealing::dealer).collect());
    assert_eq!(good(MemberIndex(0)).len(), all.len());
    for dealing in &bad {
        let complaint = ceremony.inspect(dealing, VICTIM).unwrap_err();
        assert!(complaint.is_true(&ceremony.context, VICTIM, dealing));
    }
}

#[test]
fn a_false_complaint() {
    let (mut ceremony, honest) = under_way();
    let secret = &ceremony.secrets[usize::from(LIAR)];
    let about_a_good_share = misbehave::false_complaint(&honest[0], LIAR, secret, &mut ceremony.rng);
    let with_a_wrong_point = misbehave::forged_complaint(&honest[0], LIAR, secret, &mut ceremony.rng);
    let for_someone_else = misbehave::false_complaint(&honest[0], VICTIM, secret, &mut ceremony.rng);
    for complaint in [about_a_good_share, with_a_wrong_point, for_someone_else] {
        for author in [LIAR, VICTIM, MemberIndex(u16::MAX)] {
            assert!(!complaint.is_true(&ceremony.context, author, &honest[0]));
        }
    }
}

#[test]
fn a_true_complaint_put_to_another_use() {
    let (mut ceremony, honest) = under_way();
    let bytes = misbehave::bad_shares(&ceremony.context, LIAR, &members(0..5), &mut ceremony.rng);
    let bad = ceremony.check(&bytes, LIAR).unwrap();
    let complaint = ceremony.inspect(&bad, VICTIM).unwrap_err();
    assert!(!complaint.is_true(&ceremony.context, MemberIndex(2), &bad));

    let mut bytes = postcard::to_stdvec(&complaint).unwrap();
    bytes[0] = 0;
    let redirected: Complaint = postcard::from_bytes(&bytes).unwrap();
    assert_eq!(redirected.dealer(), honest[0].dealer());
    assert!(!redirected.is_true(&ceremony.context, VICTIM, &honest[0]));
}

#[test]
fn too_few_dealers_or_one_counted_twice() {
    let (ceremony, honest) = under_way();
    let derive = |picks: &[usize]| {
        GroupKey::derive(&ceremony.context, &picks.iter().map(|&pick| &honest[pick]).collect::<Vec<_>>())
    };
    assert_eq!(derive(&[]), Err(DeriveError::TooFewDealings { counted: 0, threshold: 3 }));
    assert_eq!(derive(&[0, 1]), Err(DeriveError::TooFewDealings { counted: 2, threshold: 3 }));
    assert_eq!(derive(&[0, 1, 1]), Err(DeriveError::OutOfOrder(MemberIndex(1))));
    assert_eq!(derive(&[2, 0, 1]), Err(DeriveError::OutOfOrder(MemberIndex(0))));
}

#[test]
fn a_stranger_or_an_impossible_committee() {
    let (ceremony, honest) = under_way();
    assert_eq!(ceremony.check(&honest[0].to_bytes(), MemberIndex(5)).unwrap_err().flaw, Flaw::Stranger);
    let share = Share::derive(&ceremony.context, &Vec::from_iter(&honest), VICTIM, &ceremony.secrets[0]);
    assert_eq!(share.unwrap_err(), DeriveError::WrongKey(VICTIM));
    for (threshold, size) in [(0, 5), (6, 5), (2, 129)] {
        let bytes = vec![0; usize::from(64 * threshold + 32 * size + 192)];
        assert_eq!(Ceremony::new(threshold, size, 0).check(&bytes, LIAR), caught(Flaw::Stranger));
    }
}

#[test]
fn a_change_to_any_byte_of_a_dealing() {
    let (mut ceremony, _) = under_way();
    let bytes = ceremony.deal(&[LIAR])[0].to_bytes();
    for index in 0..bytes.len() {
        let mut bytes = bytes.clone();
        bytes[index] ^= 1 << (index % 8);
        assert_eq!(ceremony.check(&bytes, LIAR).unwrap_err().dealer, LIAR);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_mangled_complaint_never_convicts_an_honest_dealer(index in 0..131usize, byte: u8) {
        let (mut ceremony, honest) = under_way();
        let complaint = misbehave::false_complaint(&honest[0], LIAR, &ceremony.secrets[4], &mut ceremony.rng);
        let mut bytes = postcard::to_stdvec(&complaint).unwrap();
        bytes[index] = byte;
        if let Ok(complaint) = postcard::from_bytes::<Complaint>(&bytes) {
            prop_assert!(!complaint.is_true(&ceremony.context, LIAR, &honest[0]));
        }
    }
}

/// A dealing's serde form: its context's hash, dealer, commitments, ephemeral key, shares and proofs.
type Stored = ([u8; 32], u16, Vec<Vec<u8>>, Vec<u8>, Vec<Vec<u8>>, [Vec<u8>; 2]);

/// The transcript joins dealings with no lengths, so other shapes would give one hash to several sums.
#[test]
fn no_key_is_derived_from_a_dealing_of_another_shape() {
    let (ceremony, dealings) = under_way();
    let derive_with = |change: fn(&mut Stored)| {
        let mut stored = postcard::from_bytes(&postcard::to_stdvec(&dealings[2]).unwrap()).unwrap();
        change(&mut stored);
        let changed = postcard::from_bytes(&postcard::to_stdvec(&stored).unwrap()).unwrap();
        GroupKey::derive(&ceremony.context, &[&dealings[0], &dealings[1], &changed]).map(drop)
    };
    let misshapen = |dealer| Err(DeriveError::Misshapen(MemberIndex(dealer)));
    assert_eq!(derive_with(|_| ()), Ok(()));
    assert_eq!(derive_with(|it| it.1 = 5), misshapen(5));
    assert_eq!(derive_with(|it| it.2.clear()), misshapen(2));
    assert_eq!(derive_with(|it| it.4.push(vec![0; 32])), misshapen(2));
    let with_the_same_bytes = |(_, _, commitments, ephemeral, shares, _): &mut Stored| {
        shares.splice(..0, ephemeral.chunks(32).map(Vec::from));
        *ephemeral = commitments.pop().unwrap();
    };
    assert_eq!(derive_with(with_the_same_bytes), misshapen(2));
}
