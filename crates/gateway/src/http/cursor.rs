//! Cursors. Each list is in the order in which the log made its items, and each item has a key that is the same at every
//! gateway: its sequence, or the number of its event. A cursor is a point between two keys.
//!
//! One rule keeps a cursor from skipping: a gateway that does not have everything on the far side of that point says so.
//! And the `next` of a short page is as far as this gateway has looked, so a reader that keeps up is never left behind.

use std::ops::Range;

use client::api::{Page, Problem};
use federation::{Position, Sequence};

use crate::{
    index::{Place, unseen_dust_places},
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
            Ok(Self { known, lacks_older, after, backwards, unseen_dust: None })
        }
    }

    /// In a list of deposits. Those that were held where the index begins come first. Their keys mean something only with
    /// that beginning, so a cursor among them is `BEGINNING.KEY`.
    ///
    /// Dust that the index never saw joins those when it is released, which it last was at the key `unseen_dust`. A reader
    /// that was beyond them by then may have met it at another gateway, or not at all. So only one that has passed them
    /// since can cross that key, and its cursor says so: `UNSEEN_DUST-0.KEY`. Among the deposits that pruning has kept,
    /// which come after that dust, it is `BEGINNING-UNSEEN_DUST.KEY`.
    pub fn of_deposits(view: &View, after: Option<&str>, unseen_dust: Option<u64>) -> Result<Self, Problem> {
        let cursor = match after.and_then(|text| text.split_once('.')) {
            None => Self::by_event(view, after, false)?,
            Some((theirs, key)) if unseen_dust.is_some_and(|it| theirs == having_met(it)) => {
                Self::by_event(view, Some(key), false)?
            }
            Some((theirs, key)) => {
                theirs.splitn(3, '-').try_for_each(|position| number(view, position).map(drop))?;
                let key = number(view, key)?;
                let after = Some(
                    (theirs == beginning(view, key, unseen_dust))
                        .then_some(key)
                        .ok_or_else(|| view.archived())?,
                );
                Self { after, ..Self::by_event(view, None, false)? }
            }
        };
        if after.is_some_and(|text| !text.contains('.')) && cursor.after < unseen_dust {
            return Err(view.archived());
        }
        Ok(Self { after: after.and(cursor.after), unseen_dust, ..cursor })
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
            Some(key) => match self.unseen_dust.filter(|release| key < release) {
                Some(release) => format!("{}.{key}", having_met(release)),
                None => key.to_string(),
            },
            None if self.backwards => self.known.start.to_string(),
            None => {
                self.known.end.checked_sub(1).max(self.after).map_or(BEFORE_ALL.into(), |key| key.to_string())
            }
        };
        Ok(view.page(items, next))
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

/// Other gateways, and earlier releases, take this for a beginning that is not theirs.
fn having_met(release: u64) -> String {
    format!("{release}-0")
}

fn number(view: &View, text: &str) -> Result<u64, Problem> {
    let malformed = || Fault::Malformed("`after` is not the `next` of a page of this list".into());
    text.parse().map_err(|_| malformed().at(view.state.position()))
}
