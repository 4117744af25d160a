//! The federation's addresses, each derived by itself with libsecp256k1, so that none of the members' code is trusted.

use std::collections::HashMap;

use bitcoin::{Script, ScriptBuf};
use federation::{Epoch, Event, Key};
use secp256k1::{Parity, PublicKey, SECP256K1, SecretKey};

use super::History;

/// So many unopened numbers are derived too. No load pays a higher one.
const UNOPENED: usize = 64;

/// K + n·G, where n may be negative.
pub fn key_at(key: &Key, number: i64) -> Key {
    let Some(multiple) = times_generator(number.unsigned_abs()) else { return *key };
    let point = key.point().expect("a ceremony has made the key").public_key(Parity::Even);
    let multiple = if number < 0 { multiple.negate(SECP256K1) } else { multiple };
    point.combine(&multiple).expect("nobody knows the key").x_only_public_key().0.into()
}

fn times_generator(factor: u64) -> Option<PublicKey> {
    let secret = SecretKey::from_slice(&[&[0; 24][..], &factor.to_be_bytes()].concat()).ok()?;
    Some(secret.public_key(SECP256K1))
}

/// One address of an activated key.
#[derive(Clone, Copy)]
pub(crate) struct OurAddress {
    pub epoch: Epoch,
    pub group_key: Key,
    pub number: u32,
}

pub(crate) struct Addresses(HashMap<ScriptBuf, OurAddress>);

impl Addresses {
    pub(crate) fn of(history: &History) -> Self {
        let opened =
            history.events().filter(|(_, event)| matches!(event, Event::AddressOpened { .. })).count();
        let last = if opened == 0 { 0 } else { opened + UNOPENED } as u32;
        let mut all = HashMap::new();
        for (_, event) in history.events() {
            let &Event::Activated { epoch, group_key, .. } = event else { continue };
            all.insert(group_key.script(), OurAddress { epoch, group_key, number: 0 });
            for number in 1..=last {
                all.insert(
                    key_at(&group_key, number.into()).script(),
                    OurAddress { epoch, group_key, number },
                );
            }
        }
        Self(all)
    }

    pub(crate) fn get(&self, script: &Script) -> Option<OurAddress> {
        self.0.get(script).copied()
    }
}
