//! A custodian's key, in a file or on a device that signs Bitcoin messages.

use std::io::stdin;

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use bitcoin::{
    bip32::Xpub,
    secp256k1::{PublicKey, XOnlyPublicKey, ecdsa, schnorr::Signature},
};
use federation::{Digest, Key, hardware::message_for};
use keys::CustodianKey;

/// What signs for a custodian.
pub enum Custodian {
    /// An unlocked key file.
    File(CustodianKey),
    /// A device with this key. The message is printed, and its signature is read from standard input.
    External(Key),
}

impl Custodian {
    /// The key on its card.
    pub fn key(&self) -> Key {
        match self {
            Self::File(secret) => secret.0.public().into(),
            Self::External(key) => *key,
        }
    }

    /// A signature that the federation takes.
    pub fn sign(&self, digest: &Digest) -> Result<Signature> {
        match self {
            Self::File(secret) => Ok(secret.0.sign(&digest.0)),
            Self::External(key) => {
                eprintln!(
                    "Sign this message with your device, as with `hwi signmessage`, and enter the signature:"
                );
                eprintln!("{}", message_for(digest));
                let mut line = String::new();
                stdin().read_line(&mut line)?;
                read_signature(&line, key, digest)
            }
        }
    }
}

/// Reads a public key as we or a wallet print it: in hex, with or without its first byte, or as an extended key.
pub fn read_key(text: &str) -> Result<Key> {
    let text = text.trim();
    let full = text.parse::<PublicKey>().ok().or(text.parse::<Xpub>().ok().map(|it| it.public_key));
    let key = full.map(XOnlyPublicKey::from).or(text.parse().ok());
    key.map(Key::from).context("expected a public key: 64 or 66 hex digits, or an xpub")
}

/// Reads and checks a signature in base 64, bare or in the JSON that `hwi` prints.
pub fn read_signature(text: &str, key: &Key, digest: &Digest) -> Result<Signature> {
    let text = text.trim_start_matches('\u{feff}').trim();
    ensure!(!text.is_empty(), "no signature was entered, so nothing was signed");
    let json: serde_json::Value = text.parse().unwrap_or_default();
    let bytes = BASE64_STANDARD.decode(json["signature"].as_str().unwrap_or(text)).unwrap_or_default();
    // The first byte only helps to recover a key, and we know it.
    let parsed = bytes.get(1..).and_then(|rest| ecdsa::Signature::from_compact(rest).ok());
    let mut parsed =
        parsed.context("that is no signature of a message, which has 88 characters of base 64")?;
    parsed.normalize_s();
    let signature = Signature::from_slice(&parsed.serialize_compact())?;
    ensure!(
        key.signed_as_custodian(digest, &signature),
        "that is the signature of another message, or of another key than {key}: check the derivation path"
    );
    Ok(signature)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use bitcoin::secp256k1::{Secp256k1, SecretKey};

    use super::*;

    const DIGEST: Digest = Digest([0xab; 32]);
    /// Made by `bitcoinjs-message` 2.2.0, each with the secret that repeats this byte.
    const SIGNED: [(u8, &str); 4] = [
        (2, "ICP8pfkRPYD3drAfqthtRIlerLso+prDzQLkP5b0B84nPZ1KfamRbo0zTv3ftRR6uwPhHVGemt9Ok4Iis6vTi7s="),
        (3, "IO4WDo5SryYM2/3c91KiP4+cf6a6Hz6+u980NiuCtkEAK81OvfpkFOVcn1aB6xuiZN1Quqo213Fa1KSo1cbEyYU="),
        (6, "H6z1sT8iQy6isEl/g5lO3jACXEULrK5ftVplk3kSnXP/RNDqdht1CG85Beuo77EfmafbD3soov8TjTNyYsmESfE="),
        (7, "IHXt9GleDRa1tgQ5S34F/NkuuvEpQ/VBpISs4r39p6K1dEOUckKFZ2V+dnYBTQyS3iz3FRcV43jkZ8yHrzTlNJY="),
    ];

    fn public(byte: u8) -> PublicKey {
        SecretKey::from_slice(&[byte; 32]).unwrap().public_key(&Secp256k1::new())
    }

    #[test]
    fn another_librarys_signatures_count_for_their_own_key_and_message_only() {
        let parities = BTreeSet::from(SIGNED.map(|(byte, _)| public(byte).serialize()[0]));
        assert_eq!(parities, [2, 3].into());
        for (byte, text) in SIGNED {
            let [key, other] = [byte, 9].map(|byte| read_key(&public(byte).to_string()).unwrap());
            assert_eq!(read_key(&key.to_string()).unwrap(), key);
            for form in [format!("\u{feff}{text}\r\n"), format!(r#"{{"signature": "{text}"}}"#)] {
                read_signature(&form, &key, &DIGEST).unwrap();
            }
            assert!(read_signature(text, &other, &DIGEST).is_err());
            assert!(read_signature(text, &key, &Digest([0xac; 32])).is_err());
            assert!(["", "AA==", &text[4..]].iter().all(|cut| read_signature(cut, &key, &DIGEST).is_err()));
        }
    }

    #[test]
    fn a_high_s_is_lowered_here_and_counts_nowhere_else() {
        let (byte, text) = SIGNED[0];
        let (key, mut bytes) =
            (read_key(&public(byte).to_string()).unwrap(), BASE64_STANDARD.decode(text).unwrap());
        let high = SecretKey::from_slice(&bytes[33..]).unwrap().negate();
        bytes[33..].copy_from_slice(&high.secret_bytes());
        assert!(!key.signed_as_custodian(&DIGEST, &Signature::from_slice(&bytes[1..]).unwrap()));
        let [lowered, low] =
            [&BASE64_STANDARD.encode(bytes), text].map(|it| read_signature(it, &key, &DIGEST).unwrap());
        assert_eq!(lowered, low);
    }
}
