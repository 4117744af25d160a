//! Keeps the newest stamps, and pairs them into stages. It reads no clock.

use std::{
    collections::{HashMap, VecDeque},
    ops::Range,
};

use metrics::Histogram;

use super::{Stamp, points::STAGES};

pub(super) const HISTOGRAM: &str = "process_stage_seconds";
/// They take 4 MB. A gateway that is sent 10,000 requests a second fills that in 4 s, and a signer under load in minutes.
const KEPT_STAMPS: usize = 1 << 17;
/// So that one answer is under 1 MB.
const PAGE_STAMPS: usize = 1 << 13;
/// Many stages never end, as when another leader proposes an entry. One is forgotten once this many later ones of its kind
/// are open, or up to twice as many. It fills a table of 16,384 places.
const OPEN_STAGES: usize = 14_000;
/// Stamps are paired in batches, since one alone finds every cache cold (journal/130-the-product-times-itself.md).
const BATCH: usize = 256;

#[derive(Default)]
pub(super) struct Book {
    stamps: VecDeque<Stamp>,
    made: u64,
    /// How many of the newest have not been paired.
    unpaired: usize,
    stages: [Stage; STAGES.len()],
}

#[derive(Default)]
struct Stage {
    /// When each subject began it: the newer ones, and the older.
    open: [HashMap<u64, u64, ahash::RandomState>; 2],
    /// It is made at the first end, so that a node shows only the stages that it sees.
    histogram: Option<Histogram>,
}

impl Stage {
    /// A repeat does not begin it anew.
    fn begin(&mut self, stamp: &Stamp) {
        if self.open[0].len() >= OPEN_STAGES {
            self.open.swap(0, 1);
            self.open[0].clear();
        }
        let time_us = self.open[1].remove(&stamp.subject).unwrap_or(stamp.time_us);
        self.open[0].entry(stamp.subject).or_insert(time_us);
    }

    /// The seconds that it took, if it was open.
    fn end(&mut self, stamp: &Stamp) -> Option<f64> {
        let began_us = self.open.iter_mut().find_map(|open| open.remove(&stamp.subject))?;
        Some(stamp.time_us.saturating_sub(began_us) as f64 / 1e6)
    }
}

impl Book {
    pub fn note(&mut self, stamp: Stamp) {
        if self.stamps.len() == KEPT_STAMPS {
            self.stamps.pop_front();
        }
        self.stamps.push_back(stamp);
        self.made += 1;
        self.unpaired += 1;
        if self.unpaired == BATCH {
            self.pair();
        }
    }

    /// Brings the histograms up to date.
    pub fn pair(&mut self) {
        for stamp in self.stamps.range(self.stamps.len() - std::mem::take(&mut self.unpaired)..) {
            for (stage, (name, from, to)) in self.stages.iter_mut().zip(&STAGES) {
                if stamp.point == *from {
                    stage.begin(stamp);
                } else if stamp.point == *to
                    && let Some(seconds) = stage.end(stamp)
                {
                    let histogram = || metrics::histogram!(HISTOGRAM, "stage" => *name);
                    stage.histogram.get_or_insert_with(histogram).record(seconds);
                }
            }
        }
    }

    /// The numbers of the stamps that it has from this number on, and the first page of them.
    pub fn page(&self, from: u64) -> (Range<u64>, Vec<Stamp>) {
        let oldest = self.made - self.stamps.len() as u64;
        let first = from.clamp(oldest, self.made);
        (
            first..self.made,
            self.stamps.range((first - oldest) as usize..).take(PAGE_STAMPS).copied().collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use metrics_exporter_prometheus::PrometheusBuilder;

    use super::{super::Point, *};

    fn stamp(time_ms: u64, point: Point, subject: u64) -> Stamp {
        Stamp { time_us: time_ms * 1_000, point, subject, detail: 0 }
    }

    #[test]
    fn a_stage_runs_from_its_first_beginning_to_its_first_end() {
        let (recorder, mut book) = (PrometheusBuilder::new().build_recorder(), Book::default());
        let stamps = [
            stamp(0, Point::Asked, 1),
            stamp(100, Point::Asked, 1),
            stamp(100, Point::AskedInBackground, 2),
            stamp(200, Point::Answered, 3),
            stamp(250, Point::Answered, 1),
            stamp(900, Point::Answered, 1),
            stamp(2_100, Point::Answered, 2),
        ];
        stamps.into_iter().for_each(|it| book.note(it));
        metrics::with_local_recorder(&recorder, || book.pair());
        let shown = recorder.handle().render();
        let mut totals: Vec<_> =
            shown.lines().filter_map(|it| it.strip_prefix("process_stage_seconds_")).collect();
        totals.sort_unstable();
        let expected = [
            r#"count{stage="background_turn"} 1"#,
            r#"count{stage="turn"} 1"#,
            r#"sum{stage="background_turn"} 2"#,
            r#"sum{stage="turn"} 0.25"#,
        ];
        assert_eq!(totals, expected);
    }

    #[test]
    fn a_flood_is_bounded_and_a_reader_can_tell_what_it_missed() {
        let (mut book, made) = (Book::default(), KEPT_STAMPS as u64 + 10);
        (0..made).for_each(|subject| book.note(stamp(subject, Point::Received, subject)));
        let open = book.stages.iter().flat_map(|stage| &stage.open).map(HashMap::len).sum();
        assert!((OPEN_STAGES..=2 * OPEN_STAGES).contains(&open), "{open}");

        let page = |from| {
            let (numbers, stamps) = book.page(from);
            (numbers, stamps.first().map(|it| it.subject), stamps.len())
        };
        assert_eq!(page(0), (10..made, Some(10), PAGE_STAMPS));
        assert_eq!(page(made - 2), (made - 2..made, Some(made - 2), 2));
        assert_eq!(page(u64::MAX), (made..made, None, 0));
    }
}
