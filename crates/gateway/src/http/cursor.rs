//! Cursors. Each list is in the order in which the log made its items, and each item has a key that is the same at every
//! gateway: its sequence, or the number of its event. A cursor is a point between two keys.
//!
//! One rule keeps a cursor from skipping: a gateway that does not have everything on the far side of that point says so.
//! And the `next` of a short page is as far as this gateway has looked, so a reader that keeps up is never left behind.

use std::ops::Range;

use client::api::{Page, Problem};
use federation::{Position, Sequence};

use crate::{
    index::{DepositRecord, Place, unseen_dust_places},
    problem::Fault,
    view::View,
};

/// The point before key 0. An empty `after` would be none, which means "wherever this gateway's history begins".
const BEFORE_ALL: &str = "-1";

/// One reader's place in one list.
pub(super) struct Cursor {
    /// The keys that this view has.
    known: Range<u64>,
    lacks_older: bool,
    /// The key that the reader has passed last.
    pub after: Option<u64>,
    backwards: bool,
    /// The key of the last release of dust that the index never saw. This reader has met that dust, or will.
    unseen_dust: Option<u64>,
    unmet: Option<Unmet>,
}

/// The counted dust that a reader has not met, because the gateway at which it began had only its total.
#[derive(Clone, Copy)]
struct Unmet {
    /// Where that gateway's index began.
    held_by: Position,
    /// The key of the last release of such dust that it did list, or 0.
    released_after: u64,
}

impl Cursor {
    /// In a list by sequence, of which the view has these.
    pub fn by_sequence(
        view: &View,
        known: Range<Sequence>,
        after: Option<&str>,
        backwards: bool,
    ) -> Result<Self, Problem> {
        Self::new(view, known.start.0..known.end.0, known.start.0 > 0, after, backwards)
    }

    /// In a list by the numbers of events.
    pub fn by_event(view: &View, after: Option<&str>, backwards: bool) -> Result<Self, Problem> {
        let (start, beyond) = (view.index.start().position, |block| Place::end_of(block).number() + 1);
        Self::new(view, beyond(start)..beyond(view.state.position()), start > Position(0), after, backwards)
    }

    /// In a statement or a search, for which old events may not be filed yet.
    pub fn in_books(view: &View, after: Option<&str>) -> Result<Self, Problem> {
        let (cursor, filed) = (Self::by_event(view, after, false)?, view.index.filed_after());
        if after.is_some() && filed > Position(0) && cursor.after < Some(Place::end_of(filed).number()) {
            return Err(Fault::Archived(filed).at(view.state.position()));
        }
        Ok(Self { after: cursor.after.max(Some(Place::end_of(filed).number())), ..cursor })
    }

    fn new(
        view: &View,
        known: Range<u64>,
        lacks_older: bool,
        text: Option<&str>,
        backwards: bool,
    ) -> Result<Self, Problem> {
        let after = text
            .filter(|text| backwards || *text != BEFORE_ALL)
            .map(|text| number(view, text))
            .transpose()?;
        let skips_older = after.map_or(text.is_some(), |after| after.saturating_add(1) < known.start);
        if lacks_older && skips_older {
            Err(view.archived())
        } else if backwards && after > Some(known.end) {
            Err(Fault::CatchingUp.at(view.state.position()))
        } else {
            // A pruned index has some older items, with gaps between them.
            let after = after.or(known.start.checked_sub(1).filter(|_| lacks_older && !backwards));
            Ok(Self { known, lacks_older, after, backwards, unseen_dust: None, unmet: None })
        }
    }

    /// In a list of deposits. Those that were held where the index begins come first. Their keys mean something only with
    /// that beginning, so a cursor among them is `BEGINNING.KEY`.
    ///
    /// Counted dust that the index never saw joins those when it is released, which it last was at the key `unseen_dust`,
    /// or 0. That is `None` for a list by status, which has no old place for it. A reader that has passed them meets later
    /// releases in their own place, at any gateway, since all its cursors say what it lacks: `RELEASED_AFTER-0-HELD_BY.KEY`.
    /// Among the deposits that pruning has kept, which come after that dust, a cursor is `BEGINNING-UNSEEN_DUST.KEY`.
    pub fn of_deposits(view: &View, after: Option<&str>, unseen_dust: Option<u64>) -> Result<Self, Problem> {
        let origin = view.index.origin().unwrap_or(view.index.start().position);
        let lacks_dust = |last: &u64| origin > Position(0) && (*last > 0 || view.state.has_counted_dust());
        let own =
            unseen_dust.filter(lacks_dust).map(|released_after| Unmet { held_by: origin, released_after });
        let unseen_dust = unseen_dust.filter(|last| *last > 0);
        let at_the_beginning =
            |after| Ok(Self { after, unseen_dust, unmet: own, ..Self::by_event(view, None, false)? });
        let Some(text) = after else { return at_the_beginning(None) };
        let (unmet, key) = match text.split_once('.') {
            None => (None, text),
            Some((theirs, key)) => {
                let parts =
                    theirs.splitn(3, '-').map(|part| number(view, part)).collect::<Result<Vec<_>, _>>()?;
                match (&parts[..], number(view, key)?) {
                    (&[released_after, 0, held_by], _) => {
                        (Some(Unmet { held_by: Position(held_by), released_after }), key)
                    }
                    // Rules 4 wrote no `HELD_BY`.
                    (&[release, 0], _) if Some(release) == unseen_dust => (own, key),
                    (_, key) if theirs == beginning(view, key, unseen_dust) => {
                        return at_the_beginning(Some(key));
                    }
                    _ => return Err(view.archived()),
                }
            }
        };
        let cursor = Self { unseen_dust, unmet, ..Self::by_event(view, Some(key), false)? };
        // A reader from a gateway that knew more may have met our unseen dust or not. And one that knew less has
        // listed its own for other accounts than we do.
        let may_have_met = cursor.after < unseen_dust && unmet.is_none_or(|it| it.held_by < origin);
        let may_repeat =
            unmet.is_some_and(|it| it.held_by != origin && cursor.after < Some(it.released_after));
        if may_have_met || may_repeat { Err(view.archived()) } else { Ok(cursor) }
    }

    /// Whether this is the release of dust that the reader has not met in its old place.
    pub fn is_unmet(&self, key: u64, record: &DepositRecord) -> bool {
        self.unmet.zip(record.counted_in).is_some_and(|(unmet, counted_in)| {
            record.release.is_some_and(|it| !it.is_old_place)
                && counted_in <= unmet.held_by
                && key > unmet.released_after
        })
    }

    /// The page with the first `size` of these items, each of which comes with its key.
    pub fn page<T>(
        &self,
        view: &View,
        size: usize,
        items: impl Iterator<Item = (u64, T)>,
    ) -> Result<Page<T>, Problem> {
        let items = items.take_while(|(key, _)| !self.backwards || *key >= self.known.start);
        let (keys, items): (Vec<_>, Vec<_>) = items.take(size).unzip();
        // An empty page would say that the list ends here.
        if self.backwards && self.lacks_older && self.after.is_some() && items.is_empty() {
            return Err(view.archived());
        }
        let next = match keys.get(size - 1) {
            Some(key) if *key < self.known.start => {
                format!("{}.{key}", beginning(view, *key, self.unseen_dust))
            }
            Some(key) => self.marked(*key),
            None if self.backwards => self.known.start.to_string(),
            None => self
                .known
                .end
                .checked_sub(1)
                .max(self.after)
                .map_or(BEFORE_ALL.into(), |key| self.marked(key)),
        };
        Ok(view.page(items, next))
    }

    /// Earlier releases take the mark for a beginning that is not theirs.
    fn marked(&self, key: u64) -> String {
        self.unmet.map_or(key.to_string(), |it| format!("{}-0-{}.{key}", it.released_after, it.held_by))
    }
}

/// Where the index begins, after where it once did. A leading 0 names the order by age, in a way that earlier releases
/// take for another beginning.
fn beginning(view: &View, key: u64, unseen_dust: Option<u64>) -> String {
    let (start, order) = (view.index.start().position, if view.index.began_by_age() { "0" } else { "" });
    let passed = unseen_dust.filter(|_| key >= unseen_dust_places().end);
    let met = passed.map(|release| format!("-{release}")).unwrap_or_default();
    view.index.origin().map_or(format!("{order}{start}"), |origin| format!("{order}{origin}-{start}{met}"))
}

fn number(view: &View, text: &str) -> Result<u64, Problem> {
    let malformed = || Fault::Malformed("`after` is not the `next` of a page of this list".into());
    text.parse().map_err(|_| malformed().at(view.state.position()))
}
