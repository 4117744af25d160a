//! Numbers and names, as people read and write them.

use std::time::{Duration, UNIX_EPOCH};

use bitcoin::Amount;
use federation::{Key, Timestamp};
use serde::Serialize;

use crate::api::{AccountName, Reserves, Withdrawal};

/// Lists at most this many names in a sentence.
const MAX_NAMES: usize = 12;

/// `1,234,567 sat`.
pub fn sat(amount: impl Into<i128>) -> String {
    let amount = amount.into();
    let digits = amount.unsigned_abs().to_string();
    let groups: Vec<_> = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
    format!("{}{} sat", if amount < 0 { "-" } else { "" }, groups.join(","))
}

/// Whether the coins cover all that is owed, and what stands against that.
pub fn cover(reserves: &Reserves) -> String {
    let &Reserves { missing, frozen, frozen_held, unattended, shortfall, .. } = reserves;
    let answer = match shortfall {
        None => "UNKNOWN until the halt has ended".into(),
        Some(Amount::ZERO) if unattended > Amount::ZERO => "NOT NOW".into(),
        Some(Amount::ZERO) if frozen_held > Amount::ZERO => "NOT IN FULL, though every account is".into(),
        Some(Amount::ZERO) => "yes".into(),
        Some(shortfall) => format!("NO, short by {}", sat(shortfall.to_sat())),
    };
    let doubts = [
        (missing, "missing after a deep reorganisation"),
        (frozen, "can be spent only by a retired key"),
        (
            frozen_held,
            "of held deposits can be spent only by a retired key, or one that is not activated yet",
        ),
        (unattended, "cannot be spent until more signers are back"),
        (reserves.lost.amount, "paid to forfeited keys are lost, and not owed"),
    ];
    let doubts = doubts.into_iter().filter(|(amount, _)| *amount > Amount::ZERO);
    doubts.fold(answer, |text, (amount, what)| format!("{text}; {} {what}", sat(amount.to_sat())))
}

/// `2m 5s`.
pub fn span(ms: u64) -> String {
    humantime::format_duration(Duration::from_secs(ms / 1_000)).to_string()
}

/// `180 ms` or `2.8 s`.
pub fn delay(ms: u64) -> String {
    if ms < 1_000 { format!("{ms} ms") } else { format!("{:.1} s", ms as f64 / 1e3) }
}

/// `2027-01-04T10:00:00Z`.
pub fn date(time: Timestamp) -> String {
    /// The format ends with the year 9999, and a file can claim any time.
    const LAST_MS: u64 = 253_402_300_799_000;
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time.0.min(LAST_MS))).to_string()
}

/// `alice, bob and 30 more`.
pub fn names(names: &[String]) -> String {
    match names.split_at_checked(MAX_NAMES) {
        Some((first, rest)) if !rest.is_empty() => format!("{} and {} more", first.join(", "), rest.len()),
        _ if names.is_empty() => "nobody".into(),
        _ => names.join(", "),
    }
}

/// The word that the API uses for a plain enum.
pub fn word(value: &impl Serialize) -> String {
    toml::Value::try_from(value).ok().and_then(|value| value.as_str().map(Into::into)).unwrap_or_default()
}

/// The outputs that pay a withdrawal, once they are planned.
pub fn outputs(withdrawal: &Withdrawal) -> Option<String> {
    let (txid, vout) = withdrawal.txid.zip(withdrawal.vout)?;
    let earlier = withdrawal.parts.iter().filter(|part| part.txid != txid);
    let earlier: String = earlier.map(|part| format!("{}:{}, ", part.txid, part.vout)).collect();
    Some(format!("{earlier}{txid}:{vout}"))
}

/// An account that money is about to be paid to. Half of all typos in hex are also keys, so hex has to be asked for.
pub fn payee(text: &str) -> anyhow::Result<Key> {
    let text = text.trim();
    let account = match text.strip_prefix("hex:") {
        Some(hex) => hex.parse()?,
        None if text.parse::<Key>().is_ok() => anyhow::bail!(
            "hex has no checksum, so a typo could lose the money. Give the ll1… form, which `custody keys show` \
             prints, or write hex: before the digits"
        ),
        None => AccountName::checked(text)?.0,
    };
    anyhow::ensure!(
        Key::point(&account).is_some(),
        "the account is not a public key, so it could never withdraw"
    );
    Ok(account)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_are_grouped_and_no_date_is_too_late() {
        assert_eq!([sat(0), sat(999), sat(-1_234_567)], ["0 sat", "999 sat", "-1,234,567 sat"]);
        assert_eq!(date(Timestamp(u64::MAX)), "9999-12-31T23:59:59Z");
    }
}
