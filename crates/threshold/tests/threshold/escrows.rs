//! A valid escrow always opens to the committed share, and nothing that a cheat posts passes for one.

#![allow(clippy::unwrap_used, reason = "a test's helpers may panic too")]

use threshold::keygen::{Dealing, DeriveError, Escrow, GroupKey, Share, misbehave};
use threshold::{MemberIndex, MemberSet};

use crate::committee::{Ceremony, members};

const LIAR: MemberIndex = MemberIndex(2);
const VICTIM: MemberIndex = MemberIndex(4);

/// Three dealings for five members. The liar's gives bad shares to the two that are `away`.
struct Cheated {
    ceremony: Ceremony,
    dealings: Vec<Dealing>,
    away: MemberSet,
}

impl Cheated {
    fn new() -> Self {
        let (mut ceremony, away) = (Ceremony::new(3, 5, 0), members([3, 4]).into_iter().collect());
        let mut dealings = ceremony.deal(&members([0, 1]));
        let Ceremony { context, secrets, rng } = &mut ceremony;
        let bad = misbehave::bad_shares_with_escrow(context, LIAR, &secrets[2], away, rng);
        dealings.push(ceremony.check(&bad, LIAR).unwrap());
        Self { ceremony, dealings, away }
    }

    fn escrow(&mut self, spoilt: usize) -> Escrow {
        let Ceremony { context, secrets, rng } = &mut self.ceremony;
        misbehave::spoilt_escrow(context, &self.dealings[2], self.away, &secrets[2], spoilt, rng).unwrap()
    }

    fn is_valid(&self, escrow: &Escrow) -> bool {
        escrow.is_valid(&self.ceremony.context, &self.dealings[2])
    }

    /// Whether the member gets a share of the key.
    fn derive(&self, me: MemberIndex, escrow: Option<&Escrow>) -> Result<bool, DeriveError> {
        let (context, dealings) = (&self.ceremony.context, Vec::from_iter(&self.dealings));
        let secret = &self.ceremony.secrets[usize::from(me)];
        let share = Share::derive_with_escrows(context, &dealings, |_| escrow, me, secret)?;
        Ok(share.belongs_to(&GroupKey::derive(context, &dealings)?))
    }
}

#[test]
fn each_victim_of_a_bad_share_opens_a_good_one() {
    let mut cheated = Cheated::new();
    let Ceremony { context, secrets, rng } = &mut cheated.ceremony;
    let bytes =
        Escrow::new(context, &cheated.dealings[2], cheated.away, &secrets[2], rng).unwrap().to_bytes();
    let escrow = Escrow::from_bytes(&bytes).unwrap();
    assert!(cheated.is_valid(&escrow));
    for victim in cheated.away.iter() {
        assert_eq!(cheated.derive(victim, None), Err(DeriveError::BadShare(LIAR)));
        assert_eq!(cheated.derive(victim, Some(&escrow)), Ok(true));
    }
}

#[test]
fn an_escrow_that_would_not_open_is_invalid() {
    let mut cheated = Cheated::new();
    let Ceremony { context, rng, .. } = &mut cheated.ceremony;
    let wrong = misbehave::escrow_of_wrong_shares(context, &cheated.dealings[2], cheated.away, rng).unwrap();
    for escrow in [wrong, cheated.escrow(usize::MAX)] {
        assert!(!cheated.is_valid(&escrow));
        assert_eq!(cheated.derive(VICTIM, Some(&escrow)), Err(DeriveError::BadShare(LIAR)));
    }
}

/// About one such escrow in five seals the spoilt round, which is then the first that its victim tries.
#[test]
fn a_cheat_that_is_lucky_in_one_round_gains_nothing() {
    let mut cheated = Cheated::new();
    let escrows: Vec<_> = (0..24).map(|_| cheated.escrow(1)).collect();
    let passed: Vec<_> = escrows.iter().filter(|escrow| cheated.is_valid(escrow)).collect();
    assert!((1..12).contains(&passed.len()), "{} passed", passed.len());
    assert!(passed.iter().all(|escrow| cheated.derive(VICTIM, Some(escrow)) == Ok(true)));
}

#[test]
fn no_part_of_an_escrow_can_be_changed() {
    let mut cheated = Cheated::new();
    let bytes = cheated.escrow(0).to_bytes();
    let (members, challenge, seed, end) = (15, 16, 48, bytes.len());
    for (place, mask) in
        [(members, 0b1001), (challenge, 1), (seed, 1), (end - 96, 1), (end - 33, 1), (end - 1, 1)]
    {
        let mut changed = bytes.clone();
        changed[place] ^= mask;
        assert!(!cheated.is_valid(&Escrow::from_bytes(&changed).unwrap()), "byte {place}");
    }
    assert_eq!(Escrow::from_bytes(&bytes[..end - 1]), None);
    assert_eq!(Escrow::from_bytes(&[&bytes[..], &[0]].concat()), None);
    assert_eq!(Escrow::from_bytes(&[&bytes[..end - 32], &[0xff; 32]].concat()), None);
}

#[test]
fn an_escrow_holds_for_one_dealing_in_one_ceremony() {
    let mut cheated = Cheated::new();
    let escrow = cheated.escrow(0);
    assert!(!escrow.is_valid(&cheated.ceremony.context, &cheated.dealings[1]));
    cheated.ceremony.context.ceremony += 1;
    assert!(!cheated.is_valid(&escrow));
}

/// P5: a forged snapshot could otherwise have a dealer encrypt its shares to a thief's key.
#[test]
fn a_dealer_escrows_only_its_own_dealing_and_only_to_the_keys_that_it_dealt_to() {
    let Cheated { ceremony: Ceremony { mut context, secrets, mut rng }, dealings, away } = Cheated::new();
    assert_eq!(Escrow::new(&context, &dealings[0], away, &secrets[1], &mut rng), None);
    context.encryption_keys[4] = secrets[1].public();
    assert_eq!(Escrow::new(&context, &dealings[0], away, &secrets[0], &mut rng), None);
}

/// Whoever knew the ephemeral key could decrypt every share.
#[test]
fn a_dealings_ephemeral_key_does_not_follow_from_the_generator_alone() {
    let Ceremony { context, secrets, rng } = Ceremony::new(3, 5, 0);
    let deal = |secret| Dealing::deal(&context, LIAR, secret, &mut rng.clone()).to_bytes();
    assert_ne!(deal(&secrets[2])[3 * 64..][..64], deal(&secrets[3])[3 * 64..][..64]);
}

#[test]
fn checks_that_share_their_tables_find_what_separate_ones_do() {
    let (mut cheated, tables) = (Cheated::new(), threshold::keygen::Tables::default());
    for spoilt in [0, 0, 192, 0, 40] {
        let escrow = cheated.escrow(spoilt);
        assert_eq!(escrow.is_valid_by(&tables, &cheated.ceremony.context, &cheated.dealings[2]), spoilt == 0);
    }
}
