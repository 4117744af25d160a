//! A Bitcoin address as people paste it, and the true reason why some text is none.

use bitcoin::{Address, Network, address::NetworkUnchecked};

use super::AccountName;

const SCHEME: &str = "bitcoin:";

/// Why some text is no address to pay.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadAddress {
    #[error("the address is empty")]
    Empty,
    #[error("that is a payment URI: give only its address, which lies between `bitcoin:` and any `?`")]
    Uri,
    #[error("the address has the character {0:?}, and may have only letters and digits")]
    Stray(char),
    #[error("that is an account, which a transfer pays, and not a Bitcoin address")]
    Account,
    #[error("the address mixes capital and small letters")]
    MixedCase,
    #[error("the address is mistyped or cut short, or is not Bitcoin's: its checksum or form is wrong")]
    Mistyped,
    #[error("the address is not one of the {0} network")]
    Network(Network),
}

impl BadAddress {
    /// Why `text`, which has been refused, is no address of `network`.
    pub fn of(text: &str, network: Network) -> Self {
        exact_address(text).err().unwrap_or(Self::Network(network))
    }
}

/// Reads an address, also between spaces, or as a payment URI that says nothing else.
pub fn pasted_address(text: &str) -> Result<Address<NetworkUnchecked>, BadAddress> {
    let text = text.trim();
    exact_address(after_scheme(text).filter(|rest| !rest.contains('?')).unwrap_or(text))
}

fn after_scheme(text: &str) -> Option<&str> {
    let (scheme, rest) = text.split_at_checked(SCHEME.len())?;
    scheme.eq_ignore_ascii_case(SCHEME).then_some(rest)
}

fn exact_address(text: &str) -> Result<Address<NetworkUnchecked>, BadAddress> {
    text.parse().map_err(|_| match text.chars().find(|it| !it.is_ascii_alphanumeric()) {
        _ if text.is_empty() => BadAddress::Empty,
        _ if after_scheme(text).is_some() => BadAddress::Uri,
        Some(stray) => BadAddress::Stray(stray),
        None if text.parse::<AccountName>().is_ok() => BadAddress::Account,
        None if text.to_lowercase().parse::<Address<NetworkUnchecked>>().is_ok() => BadAddress::MixedCase,
        None => BadAddress::Mistyped,
    })
}

#[cfg(test)]
mod tests {
    use bitcoin::ScriptBuf;

    use super::*;

    #[test]
    fn each_mistake_is_forgiven_or_named() {
        let good = Address::p2wsh(&ScriptBuf::new(), Network::Regtest).to_string();
        for pasted in
            [format!(" {good}\r\n"), format!("bitcoin:{good}"), format!("bitcoin:{good}").to_uppercase()]
        {
            assert_eq!(pasted_address(&pasted).unwrap().assume_checked().to_string(), good);
        }
        for (text, why) in [
            (String::new(), BadAddress::Empty),
            (format!("bitcoin:{good}?amount=1"), BadAddress::Uri),
            (good.replace("bcrt1", "bcrt1\u{200b}"), BadAddress::Stray('\u{200b}')),
            (AccountName(federation::Key([2; 32])).to_string(), BadAddress::Account),
            (good.replace("bcrt", "Bcrt"), BadAddress::MixedCase),
            (good[..good.len() - 1].into(), BadAddress::Mistyped),
        ] {
            assert_eq!(pasted_address(&text), Err(why));
        }
        assert_eq!(BadAddress::of(&format!("{good} "), Network::Regtest), BadAddress::Stray(' '));
        assert_eq!(BadAddress::of(&good, Network::Bitcoin), BadAddress::Network(Network::Bitcoin));
    }
}
