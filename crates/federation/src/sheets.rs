//! What the members vouch for to depositors, who check it with a [`Proof`](crate::proof::Proof).
//!
//! Every few seconds the state closes a **sheet**: the requests that it has decided, those that have expired, the
//! deposits that it has credited, and the active key. A sheet names earlier ones by their hashes, so whoever believes the newest can check any other. Members
//! name a sheet in their reports, until a threshold has. So a sheet costs each member at most one more report,
//! however many depositors ask.
//!
//! Anyone who pays can make a sheet as long as it likes. So a sheet is cut into **pages**, and a proof holds only one.
//!
//! Sheets outlive releases, so their encoding must never change.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bitcoin::{Amount, OutPoint};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use crate::decided::Mark;
use crate::{
    AddressNumber, CeremonyId, Digest, Event, Key, Position, Request, Sequence, State, Timestamp,
    decided::mark, entry::Seal, reasons::Refusal, settlement::Report,
};

/// How long a sheet is open. A proof waits for that, and then for the members' next reports.
const SHEET_MS: u64 = 5_000;
/// The same while members report seldom. Clients take a proof of the address for two minutes.
const IDLE_SHEET_MS: u64 = 80_000;
/// A page is then under 100 kB, and each million marks add 53 kB to the [`Outline`].
const MARKS_PER_PAGE: usize = 1_024;
/// Gateways keep the page of each address's opening for ever, so this many on a sheet have one to themselves.
const MAX_LONE_MARKS: usize = 64;
/// A sheet links to the latest earlier one whose number is a multiple of each of these. Ten years are under 150 links.
const STRIDES: [u64; 6] = [1, 1 << 4, 1 << 8, 1 << 12, 1 << 16, 1 << 20];
/// A longer report does not count, or liars could swell every proof.
pub(crate) const MAX_REPORT_BYTES: usize = 8 << 10;

/// What a report names a sheet by: the start of its hash. The hash covers a block's, so nobody has time to find a collision.
pub type SheetName = [u8; 16];

/// A sheet, with only the hash of its contents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Counts from 0.
    pub number: u64,
    /// The block that closed it.
    pub position: Position,
    /// That block's hash.
    pub block: Digest,
    /// That block's time.
    pub time: Timestamp,
    /// The key in the deposit address then. There is none during a halt, when nobody should pay.
    pub active: Option<Key>,
    /// Who was in charge then.
    pub term: Tenure,
    /// The hash of its [`Outline`].
    pub contents: Digest,
    /// The hashes of earlier sheets, one for each stride.
    pub links: [Digest; STRIDES.len()],
}

/// Which committee is active, and which votes are past. It lets a depositor [stop trusting](crate::proof::Incumbent) all
/// others: an aborted committee's vote looks like any, and a threshold of one committee may be one of the next as well.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    /// The id of the motion that chose the active committee. For the founders, it is the federation's.
    pub motion: Digest,
    /// The newest ceremony that has ended, or 0. A motion from before it can choose no further committee.
    pub ceremony: CeremonyId,
}

impl Header {
    /// What later sheets link to.
    pub fn hash(&self) -> Digest {
        Digest::of("custody/sheet/v1", self)
    }

    pub(crate) fn name(&self) -> SheetName {
        *self.hash().0.first_chunk().expect("a name is shorter than a hash")
    }

    /// Whether the way back to sheet `target`, from any sheet to come, may lead through the sheet with this number.
    pub fn leads_to(number: u64, target: u64) -> bool {
        let passed_over = STRIDES.iter().find(|stride| !number.is_multiple_of(**stride));
        target <= number && passed_over.is_none_or(|stride| number - number % stride < target)
    }

    /// The number of the next sheet on the shortest way back to sheet `target`, unless this is it.
    pub fn toward(&self, target: u64) -> Option<u64> {
        let before = self.number.checked_sub(1)?;
        STRIDES.iter().map(|stride| before - before % stride).filter(|linked| *linked >= target).min()
    }
}

/// What became of requests while one sheet was open, for one range of marks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// Each decided request's mark, and the message that its account signed.
    decided: Vec<(Mark, Digest, Fate)>,
    /// Requests with these times in their ids have expired.
    pub expired: Range<Timestamp>,
    /// Those of them that had been accepted. No other ever will be. Refused ones are left out: they are free, so
    /// anyone could save up millions for one sheet.
    forgotten: Vec<Mark>,
}

/// What has become of a request, for good. The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// With its number, and the price that it paid.
    Accepted(Sequence, Amount),
    /// With the price, if that was the reason.
    Refused(Refusal, Option<Amount>),
    /// Its id was decided with other contents.
    Displaced,
    /// It expired without being accepted. An earlier sheet may say why.
    Expired,
}

/// A client of rules 4 cannot decode a page with one of these reasons. So a page has `NotAvailable` in its place, which has no
/// price, and as the price the reason's number.
const LATER_REASONS: [Refusal; 6] = {
    use Refusal::*;
    [NotAllowed, OverDailyLimit, Frozen, Cancelled, NotAnnounced, OrderUsed]
};

impl Fate {
    fn written(reason: Refusal, price: Option<Amount>) -> Self {
        let disguised = Self::Refused(Refusal::NotAvailable, Some(Amount::from_sat(reason as u64)));
        if LATER_REASONS.contains(&reason) { disguised } else { Self::Refused(reason, price) }
    }

    fn read(self) -> Self {
        let later = LATER_REASONS.into_iter().find(|it| Self::written(*it, None) == self);
        later.map_or(self, |reason| Self::Refused(reason, None))
    }
}

/// What a deposit has added to an account's balance, for good. The order of the fields is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Credit {
    /// The deposit, as `txid:vout`.
    #[schema(value_type = String)]
    pub deposit: OutPoint,
    /// The account that got it.
    pub account: Key,
    /// The number of the address that was paid.
    pub number: AddressNumber,
    /// What the account got, which is the deposit less its fee.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// The block of the log that credited or released it.
    pub position: Position,
}

impl Credit {
    /// The credit that this event of the block at `position` makes, if any.
    pub fn of(event: &Event, position: Position) -> Option<Self> {
        let (deposit, account) = match event {
            Event::DepositCredited { deposit } => (deposit, deposit.account?),
            Event::DepositReleased { deposit, account } => (deposit, *account),
            _ => return None,
        };
        let amount = deposit.amount - deposit.fee;
        Some(Self { deposit: deposit.outpoint, account, number: deposit.number, amount, position })
    }

    /// It stands among the decisions, so that a page's encoding stays as it is.
    fn line(&self) -> (Mark, Digest, Fate) {
        let fate = Fate::Accepted(Sequence(0), Amount::ZERO);
        (Mark::of_deposit(&self.deposit), Digest::of("custody/credit/v1", self), fate)
    }
}

impl Page {
    pub(crate) fn hash(&self) -> Digest {
        Digest::of("custody/page/v1", self)
    }

    /// Cuts a sheet's contents into pages, and gives each with the least mark that belongs on it. The `lone` marks share theirs with none.
    fn cut(mut self, lone: &[Mark]) -> Vec<(Mark, Self)> {
        self.decided.sort_by_key(|(mark, ..)| *mark);
        self.forgotten.sort();
        let mut marks: Vec<_> =
            self.decided.iter().map(|(mark, ..)| mark).chain(&self.forgotten).copied().collect();
        marks.sort();
        marks.dedup();
        let mut pages = Vec::new();
        let around =
            lone.iter().flat_map(|mark| marks.binary_search(mark)).flat_map(|place| [place, place + 1]);
        let starts = BTreeSet::from_iter((0..marks.len()).step_by(MARKS_PER_PAGE).chain(around));
        for &first in starts.range(1..).rev().filter_map(|place| marks.get(*place)) {
            let decided = self.decided.split_off(self.decided.partition_point(|(mark, ..)| *mark < first));
            let forgotten = self.forgotten.split_off(self.forgotten.partition_point(|mark| *mark < first));
            pages.push((first, Self { decided, expired: self.expired.clone(), forgotten }));
        }
        pages.push((Mark::default(), self));
        pages.reverse();
        pages
    }

    fn fate(&self, federation: &Digest, request: &Request) -> Option<Fate> {
        let mark = mark(request);
        match self.decided.iter().find(|(decided, ..)| *decided == mark) {
            Some((_, message, fate)) if *message == request.message(federation) => Some(fate.read()),
            Some(_) => Some(Fate::Displaced),
            None => self.shows_lapsed(mark).then_some(Fate::Expired),
        }
    }

    fn shows_lapsed(&self, mark: Mark) -> bool {
        self.expired.contains(&mark.time()) && !self.forgotten.contains(&mark)
    }
}

/// A sheet's pages in their order: the least mark that belongs on each, and its hash.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outline(Vec<(Mark, Digest)>);

impl Outline {
    /// The outline of these pages, each of which comes with its least mark.
    pub fn of(pages: &[(Mark, Page)]) -> Self {
        Self(pages.iter().map(|(first, page)| (*first, page.hash())).collect())
    }

    /// What a header names it by.
    pub fn hash(&self) -> Digest {
        Digest::of("custody/outline/v1", self)
    }

    /// The number of the page on which this mark belongs.
    pub fn page_of(&self, mark: Mark) -> usize {
        self.0.iter().rposition(|(first, _)| *first <= mark).unwrap_or(0)
    }
}

/// What a proof shows of a sheet's contents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Contents {
    pub outline: Outline,
    pub page: Page,
}

impl Contents {
    /// Whether the page is one of this sheet's.
    pub(crate) fn are_of(&self, sheet: &Header) -> bool {
        let page = self.page.hash();
        self.outline.hash() == sheet.contents && self.outline.0.iter().any(|(_, listed)| *listed == page)
    }

    /// The fate of a request, if the page shows it.
    pub(crate) fn fate(&self, federation: &Digest, request: &Request) -> Option<Fate> {
        self.page_for(mark(request))?.fate(federation, request)
    }

    /// Whether the page shows this very credit.
    pub fn show(&self, credit: &Credit) -> bool {
        self.page.decided.contains(&credit.line())
    }

    /// Whether the page shows that the request with this mark has expired without being accepted.
    pub fn show_lapsed(&self, mark: Mark) -> bool {
        self.page_for(mark).is_some_and(|page| page.shows_lapsed(mark))
    }

    /// Any page but a request's own would show it as expired.
    fn page_for(&self, mark: Mark) -> Option<&Page> {
        let (_, due) = self.outline.0.get(self.outline.page_of(mark))?;
        (*due == self.page.hash()).then_some(&self.page)
    }
}

/// A closed sheet.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Sheet {
    pub header: Header,
    pub outline: Outline,
    pub pages: Vec<Page>,
}

/// A sheet, and the reports that name it, by their authors.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Vouched {
    pub(crate) header: Header,
    #[serde(deserialize_with = "crate::decode_map")]
    pub(crate) reports: OrdMap<Key, Arc<(Seal, Report)>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sheets {
    /// The open sheet's contents, in collections that are cheap to clone.
    decided: Vector<(Mark, Digest, Fate)>,
    expired: Range<Timestamp>,
    forgotten: Vector<Mark>,
    last: Option<Arc<Sheet>>,
    /// The sheet that members should name. It stays until a threshold has, however slow they are.
    wanted: Option<(SheetName, Vouched)>,
    /// The newest sheet that a threshold has named.
    pub(crate) vouched: Option<Vouched>,
    /// The marks of the open sheet's first openings.
    lone: Vec<Mark>,
}

impl Sheets {
    /// Gives up the wanted sheet, since the reports that name it might no longer confirm it.
    pub(crate) fn want_none(&mut self) {
        self.wanted = None;
    }

    /// Notes that every request from before `time` has expired, and which of them had been accepted.
    pub(crate) fn expire(&mut self, time: Timestamp, accepted: Vec<Mark>) {
        self.expired.end = self.expired.end.max(time);
        self.forgotten.extend(accepted);
    }
}

impl State {
    /// The sheet that the last block closed, if it closed one. The state keeps no older ones: gateways do.
    pub fn closed_sheet(&self) -> Option<&Sheet> {
        self.sheets.last.as_deref().filter(|sheet| sheet.header.position == self.position)
    }

    /// Whether the open sheet shows that the request with this mark has expired without being accepted.
    pub fn open_sheet_shows_lapsed(&self, mark: Mark) -> bool {
        self.sheets.expired.contains(&mark.time()) && !self.sheets.forgotten.contains(&mark)
    }

    /// Whether the request with this mark has been decided. That is forgotten once it has expired.
    pub fn is_mark_decided(&self, mark: Mark) -> bool {
        self.withdrawals.decided.has(mark)
    }

    /// The sheet that waits for the members to name it. The reports in a proof must confirm its sheet, so there is none
    /// while two committees confirm.
    pub fn wanted_sheet(&self) -> Option<SheetName> {
        self.sheets.wanted.as_ref().map(|(name, _)| *name)
    }

    /// The sheet that this member's next report should name. Any other committee's reports would pass for a proof too,
    /// and confirm nothing, so only the active one names a sheet.
    pub fn sheet_for(&self, identity: &Key) -> Option<SheetName> {
        self.active()?.committee.member(identity).and(self.wanted_sheet())
    }

    pub(crate) fn take_sheet_name(&mut self, seal: Seal, report: &Report) {
        let Some(committee) = self.active().map(|active| Arc::clone(&active.committee)) else { return };
        let named = self.sheets.wanted.as_mut().filter(|(name, _)| report.sheet == Some(*name));
        let Some((_, Vouched { reports, .. })) = named else { return };
        if committee.member(&seal.author).is_some() && crate::encode(report).len() <= MAX_REPORT_BYTES {
            reports.insert(seal.author, Arc::new((seal, report.clone())));
        }
        let vouching = committee.members.iter().filter(|card| reports.contains_key(&card.identity));
        if vouching.count() >= committee.threshold() {
            self.sheets.vouched = self.sheets.wanted.take().map(|(_, vouched)| vouched);
        }
    }

    /// Writes a block's decisions on the open sheet, and closes that if it is due.
    pub(crate) fn write_sheet(&mut self, block: &[u8; 32], events: &[Event]) {
        for event in events {
            let of = |request: &Request, fate| (mark(request), request.message(&self.id), fate);
            let line = match (event, event.accepted(), Credit::of(event, self.position)) {
                (_, Some((request, sequence, fee)), _) => of(request, Fate::Accepted(sequence, fee)),
                (Event::Refused { request, reason, price }, ..) => {
                    of(request, Fate::written(*reason, *price))
                }
                (.., Some(credit)) => credit.line(),
                _ => continue,
            };
            if matches!(event, Event::AddressOpened { .. }) && self.sheets.lone.len() < MAX_LONE_MARKS {
                self.sheets.lone.push(line.0);
            }
            self.sheets.decided.push_back(line);
        }
        let open_ms = if self.reports_seldom() { IDLE_SHEET_MS } else { SHEET_MS };
        if self.sheets.last.as_ref().is_none_or(|last| self.now.since(last.header.time) >= open_ms) {
            self.close_sheet(Digest(*block));
        }
        if self.sheets.wanted.is_some() && self.confirmers().nth(1).is_some() {
            self.sheets.want_none();
        }
    }

    fn tenure(&self) -> Tenure {
        let mut motions = self.motions.rotations.iter().rev().map(|vote| &vote.motion);
        let chosen = self.active().and_then(|active| motions.find(|it| it.ceremony + 1 == active.ceremony));
        let running = u64::from(self.running_ceremony().is_some());
        Tenure {
            motion: chosen.map_or(self.id, |motion| motion.id()),
            ceremony: CeremonyId(self.newest_ceremony().id.0.saturating_sub(running)),
        }
    }

    fn close_sheet(&mut self, block: Digest) {
        let term = self.tenure();
        let (position, time, is_founded) = (self.position, self.now, self.active().is_some());
        let active = self.active().filter(|_| !self.is_halted()).map(|it| it.group_key);
        let Sheets { decided, expired, forgotten, last, wanted, lone, .. } = &mut self.sheets;
        let whole = Page {
            decided: std::mem::take(decided).into_iter().collect(),
            expired: std::mem::replace(expired, expired.end..expired.end),
            forgotten: std::mem::take(forgotten).into_iter().collect(),
        };
        let pages = whole.cut(&std::mem::take(lone));
        let (outline, pages) = (Outline::of(&pages), pages.into_iter().map(|(_, page)| page).collect());
        let (mut number, mut links) = (0, [self.id; STRIDES.len()]);
        if let Some(Sheet { header: last, .. }) = last.as_deref() {
            let link = |i: usize| if last.number % STRIDES[i] == 0 { last.hash() } else { last.links[i] };
            (number, links) = (last.number + 1, std::array::from_fn(link));
        }
        let header = Header { number, position, block, time, active, term, contents: outline.hash(), links };
        if wanted.is_none() && is_founded {
            *wanted = Some((header.name(), Vouched { header: header.clone(), reports: OrdMap::new() }));
        }
        *last = Some(Arc::new(Sheet { header, outline, pages }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RequestId;

    #[test]
    fn no_way_back_leads_through_a_sheet_that_a_gateway_may_drop() {
        let toward = |number: u64, target| {
            STRIDES.iter().map(|it| (number - 1) / it * it).filter(|it| *it >= target).min()
        };
        for target in (0..70_000).step_by(997).chain([16, 256, 4_096, 1 << 20]) {
            for newest in [target + 1, target + 300, 3 << 20, (3 << 20) + 4_321] {
                let mut number = newest;
                while number > target {
                    number = toward(number, target).unwrap();
                    assert!(Header::leads_to(number, target), "{number} {target}");
                }
            }
        }
    }

    #[test]
    fn each_mark_is_on_the_page_that_the_outline_gives_and_no_page_is_long() {
        let marks: Vec<_> = (0..5_000u64)
            .map(|it| Mark::new(&Key(Digest::of("", &it).0), RequestId::new(Timestamp(it % 3), [0; 10])))
            .collect();
        let decided = marks[..3_000].iter().map(|mark| (*mark, Digest([0; 32]), Fate::Displaced)).collect();
        let pages = Page { decided, forgotten: marks[2_000..].into(), ..Page::default() }.cut(&marks[..9]);
        let outline = Outline::of(&pages);
        for (index, mark) in marks.iter().enumerate() {
            let (_, page) = &pages[outline.page_of(*mark)];
            assert_eq!(page.decided.iter().any(|it| it.0 == *mark), index < 3_000);
            assert_eq!(page.forgotten.contains(mark), index >= 2_000);
            assert!(page.decided.len().max(page.forgotten.len()) <= MARKS_PER_PAGE);
        }
    }
}
