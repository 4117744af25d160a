//! Puts another machine's times on our clock, by an offset that is measured and has a bound.

/// Two sound quartz clocks part more slowly than this.
const DRIFT: f64 = 200e-6;

/// One question for a node's clock. All are in ms.
#[derive(Clone, Copy, Debug)]
pub(super) struct Probe {
    pub sent: f64,
    pub theirs: f64,
    pub back: f64,
}

impl Probe {
    /// The node read its clock somewhere within the round trip, and its middle is the best guess.
    fn offset(&self) -> f64 {
        self.sent.midpoint(self.back) - self.theirs
    }

    fn bound_at(&self, theirs: f64) -> f64 {
        (self.back - self.sent) / 2.0 + DRIFT * (theirs - self.theirs).abs()
    }
}

/// For each probe's time, the offset and the bound of whichever probe says most about that time.
pub(super) struct Clock(Vec<(f64, f64, f64)>);

impl Clock {
    /// That of a process on this machine.
    pub const OURS: Self = Self(Vec::new());

    /// `probes` are in order.
    pub fn measured(probes: &[Probe]) -> Self {
        let best = |at: &Probe| {
            let best =
                probes.iter().min_by(|a, b| a.bound_at(at.theirs).total_cmp(&b.bound_at(at.theirs)))?;
            Some((at.theirs, best.offset(), best.bound_at(at.theirs)))
        };
        Self(probes.iter().filter_map(best).collect())
    }

    pub fn to_ours(&self, theirs: f64) -> f64 {
        let place = self.0.partition_point(|(at, ..)| *at < theirs);
        theirs + self.0.get(place).or(self.0.last()).map_or(0.0, |(_, offset, _)| *offset)
    }

    /// The largest offset, and the most by which one can be wrong.
    pub fn worst(&self) -> (f64, f64) {
        self.0
            .iter()
            .fold((0.0, 0.0), |worst, (_, offset, bound)| (offset.abs().max(worst.0), bound.max(worst.1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quickest_round_trip_sets_the_offset_and_the_truth_is_within_its_bound() {
        // The other clock is 5 s ahead.
        let probe = |sent: f64, there: f64, back: f64| Probe {
            sent,
            theirs: sent + there + 5e3,
            back: sent + there + back,
        };
        let clock =
            Clock::measured(&[probe(0.0, 300.0, 10.0), probe(1e3, 12.0, 8.0), probe(2e3, 10.0, 90.0)]);
        assert_eq!([5e3, 9e3].map(|theirs| clock.to_ours(theirs)), [-2.0, 3_998.0]);
        let (offset, bound) = clock.worst();
        assert!(offset == 5_002.0 && (10.0..10.3).contains(&bound), "{offset} {bound}");
    }
}
