//! A key goes from one committee to the next, and stays the same key.

use std::collections::BTreeSet;

use threshold::keygen::{Dealing, DeriveError, EncryptedShares, Escrow, Flaw, GroupKey, Share, misbehave};
use threshold::{MemberIndex, MemberSet};

use crate::committee::{Ceremony, Signers, members, through_the_wire};

fn holders(threshold: u16, size: u16, seed: u64) -> Signers {
    let (mut ceremony, all) = (Ceremony::new(threshold, size, seed), members(0..size));
    let dealings = ceremony.deal(&all);
    ceremony.conclude(&dealings, &all)
}

fn heirs_of(holders: &Signers, threshold: u16, size: u16, seed: u64) -> Ceremony {
    let mut heirs = Ceremony::new(threshold, size, 1_000 + seed);
    heirs.context.reshares = Some(holders.key.clone());
    heirs
}

fn reshare(heirs: &mut Ceremony, shares: &[Share]) -> Vec<Dealing> {
    let deal = |share: &Share| {
        let bytes = Dealing::reshare(&heirs.context, share, &mut heirs.rng).to_bytes();
        heirs.check(&bytes, share.member()).expect("an honest dealing")
    };
    shares.iter().map(deal).collect()
}

#[test]
fn keys_of_either_parity_pass_unchanged_through_committees_of_any_size() {
    let mut parities = BTreeSet::new();
    for seed in 0..16 {
        let mut holders = holders(3, 4, seed);
        let (internal, output) = (holders.key.internal_key(), holders.key.output_key());
        parities.insert(holders.key.verification_shares()[3].x_only_public_key().1);
        for (threshold, size) in [(5, 7), (1, 1), (2, 2), (11, 16), (3, 4)] {
            let mut heirs = heirs_of(&holders, threshold, size, seed);
            let spare = holders.shares.len() - usize::from(holders.key.threshold());
            let dealings = reshare(&mut heirs, &holders.shares[spare..]);
            holders = heirs.conclude(&dealings, &members(0..size));
            assert_eq!((holders.key.internal_key(), holders.key.output_key()), (internal, output));
            heirs.conclude(&dealings, &members(size - threshold..size)).assert_signs(&[[seed as u8; 32]]);
        }
    }
    assert_eq!(parities.len(), 2);
}

#[test]
fn a_constant_term_that_is_not_the_dealers_share_is_refused() {
    let holders = holders(3, 4, 1);
    let Ceremony { context, secrets, mut rng } = heirs_of(&holders, 5, 7, 1);
    for bytes in [
        Dealing::deal(&context, MemberIndex(0), &secrets[0], &mut rng).to_bytes(),
        misbehave::negated_reshare(&context, &holders.shares[0], &mut rng),
        Dealing::reshare(&context, &holders.shares[1], &mut rng).to_bytes(),
    ] {
        assert_eq!(Dealing::check(&bytes, &context, MemberIndex(0)).unwrap_err().flaw, Flaw::ConstantTerm);
    }
    let of_an_heir = Dealing::deal(&context, MemberIndex(5), &secrets[5], &mut rng).to_bytes();
    assert_eq!(Dealing::check(&of_an_heir, &context, MemberIndex(5)).unwrap_err().flaw, Flaw::Stranger);
}

#[test]
fn it_takes_the_holders_threshold_of_dealings_and_their_shares_do_not_fit_the_heirs() {
    let holders = holders(5, 7, 2);
    let mut heirs = heirs_of(&holders, 3, 4, 2);
    let dealings = reshare(&mut heirs, &holders.shares[..5]);
    let too_few = GroupKey::derive(&heirs.context, &Vec::from_iter(&dealings[..4]));
    assert_eq!(too_few, Err(DeriveError::TooFewDealings { counted: 4, threshold: 5 }));
    let key = heirs.conclude(&dealings, &[]).key;
    assert!(!holders.shares.iter().any(|share| share.belongs_to(&key)));
}

#[test]
fn a_false_dealer_is_convicted_and_its_escrow_still_gives_the_true_share() {
    let holders = holders(3, 4, 3);
    let (mut heirs, victim, victims) =
        (heirs_of(&holders, 5, 7, 3), MemberIndex(6), MemberSet::from_iter([MemberIndex(6)]));
    let mut dealings = reshare(&mut heirs, &holders.shares[..2]);
    let bytes = misbehave::bad_reshare(&heirs.context, &holders.shares[2], victims, &mut heirs.rng);
    dealings.push(heirs.check(&bytes, MemberIndex(2)).unwrap());
    assert!(heirs.inspect(&dealings[2], victim).unwrap_err().is_true(&heirs.context, victim, &dealings[2]));

    let Ceremony { context, secrets, mut rng } = heirs;
    let escrow = Escrow::of_reshared(&context, &dealings[2], victims, &holders.shares[2], &mut rng).unwrap();
    let counted = Vec::from_iter(&dealings);
    let derive = |escrow| Share::derive_with_escrows(&context, &counted, |_| escrow, victim, &secrets[6]);
    assert_eq!(derive(None).unwrap_err(), DeriveError::BadShare(MemberIndex(2)));
    assert!(escrow.is_valid(&context, &dealings[2]));
    assert!(derive(Some(&escrow)).unwrap().belongs_to(&GroupKey::derive(&context, &counted).unwrap()));
}

#[test]
fn the_sum_of_the_ciphertexts_gives_each_heir_its_share_and_nobody_else() {
    let holders = holders(3, 4, 4);
    let mut heirs = heirs_of(&holders, 5, 7, 4);
    let dealings = reshare(&mut heirs, &holders.shares[1..]);
    let (key, context) = (heirs.conclude(&dealings, &[]).key, &heirs.context);
    let shares = through_the_wire(&EncryptedShares::new(context, &Vec::from_iter(&dealings)).unwrap());
    for heir in context.members() {
        let opens = |secret| shares.open(context, &key, heir, secret).is_some();
        assert_eq!(Vec::from_iter((0..7).filter(|it| opens(&heirs.secrets[*it]))), [usize::from(heir)]);
    }
}
