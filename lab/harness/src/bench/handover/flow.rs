//! Whether withdrawals kept flowing.

use std::ops::{Range, RangeInclusive};

/// The longest time within `times` in which some request was `waiting`, and none was accepted.
pub(super) fn longest_gap_us(
    waiting: impl Iterator<Item = Range<u64>>,
    accepted_us: &[u64],
    times: &RangeInclusive<u64>,
) -> u64 {
    let mut waiting: Vec<_> = waiting.filter(|wait| times.contains(&wait.start)).collect();
    waiting.sort_by_key(|wait| wait.start);
    // Waits that overlap make one spell, which only an acceptance interrupts.
    let mut spells: Vec<Range<u64>> = Vec::new();
    for wait in waiting {
        match spells.last_mut().filter(|spell| wait.start <= spell.end) {
            Some(spell) => spell.end = spell.end.max(wait.end),
            None => spells.push(wait),
        }
    }
    let longest = |spell: &Range<u64>| {
        let later = &accepted_us[accepted_us.partition_point(|time_us| *time_us <= spell.start)..];
        let ends = later.iter().copied().take_while(|time_us| *time_us < spell.end).chain([spell.end]);
        ends.scan(spell.start, |from_us, to_us| Some(to_us.saturating_sub(std::mem::replace(from_us, to_us))))
            .max()
    };
    spells.iter().filter_map(longest).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_is_a_time_with_waiting_and_without_acceptance() {
        let gap = |waiting: &[(u64, u64)], accepted_us: &[u64]| {
            longest_gap_us(waiting.iter().map(|(from, to)| *from..*to), accepted_us, &(0..=1_000))
        };
        assert_eq!(gap(&[(0, 10), (900, 920)], &[10, 920]), 20, "nobody waited in between");
        assert_eq!(gap(&[(0, 500)], &[100, 200, 450, 500]), 250, "others were accepted meanwhile");
        assert_eq!(gap(&[(0, 300), (200, 700)], &[]), 700, "two that were refused in the end");
        assert_eq!(gap(&[(990, 5_000), (2_000, 9_000)], &[5_000, 9_000]), 4_010, "one began within the span");
    }
}
