//! Many keys from one. The key at **offset** n from K is K + n·G, with K's y even: an x-only tweak by a small number.
//! Whoever can sign for K can sign for all of them, and anyone can tell them among other keys.

use secp256k1::PublicKey;

use crate::curve::Point;
use crate::multiscalar::{SMALL, distances};

/// The keys at these offsets from `key`. `None` if that is no public key, or if a sum is the point at infinity.
pub fn keys_at(key: &[u8; 32], offsets: &[u32]) -> Option<Vec<[u8; 32]>> {
    let sums = SMALL.add_each(lift(key)?, offsets);
    sums.into_iter().map(|sum| sum.map(Point::x)).collect()
}

/// For each of `sought`, the index of the key from which it lies at an offset of 1 to `max`, and that offset.
///
/// The time grows with `keys` times `sought`, and hardly with `max`. But the process keeps a table of about 7 bytes for
/// each offset, which a call with a greater `max` than any before must extend first.
pub fn find_offsets(keys: &[[u8; 32]], max: u32, sought: &[[u8; 32]]) -> Vec<Option<(usize, u32)>> {
    let mut found = vec![None; sought.len()];
    if max == 0 {
        return found;
    }
    let (places, points): (Vec<_>, Vec<_>) =
        sought.iter().enumerate().filter_map(|(place, x)| Some((place, lift(x)?))).unzip();
    // A point and its negation share their x. So a search outward from the middle needs only half the table.
    let middle = max.div_ceil(2);
    for (index, key) in keys.iter().enumerate().filter_map(|(index, key)| Some((index, lift(key)?))) {
        let Some(centre) = SMALL.add_each(key, &[middle])[0] else { continue };
        let (candidates, offsets): (Vec<_>, Vec<_>) = distances(centre, &points, middle)
            .into_iter()
            .flat_map(|(point, by)| [middle - by, middle.saturating_add(by)].map(|it| (places[point], it)))
            .filter(|(_, offset)| (1..=max).contains(offset))
            .unzip();
        // P3: the table only suggests. An output is ours once we have derived its key, as signing will.
        for ((place, offset), derived) in
            candidates.into_iter().zip(&offsets).zip(SMALL.add_each(key, &offsets))
        {
            if derived.is_some_and(|derived| derived.x() == sought[place]) {
                found[place].get_or_insert((index, *offset));
            }
        }
    }
    found
}

/// BIP 340's `lift_x`.
fn lift(x: &[u8; 32]) -> Option<Point> {
    let mut compressed = [2; 33];
    compressed[1..].copy_from_slice(x);
    PublicKey::from_slice(&compressed).ok().map(Point::from_key)
}
