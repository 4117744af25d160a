//! Who can sign for each key now, and why the others cannot. The verdict, the alarms, `status`, the dashboard and `may-leave` all
//! take that from here.
//!
//! The log says who has a share and what ails it, and the roll call who runs. A member is blamed only on evidence against it, and
//! another may leave only on evidence for it.

use std::collections::{BTreeMap, BTreeSet};

use client::api::{
    KeyMargin, NodeProblem,
    Severity::{Critical, Warning},
    Slow, Trouble,
};
use federation::{Card, Epoch, Key, State, epochs::EpochRecord};
use follower::roll_call::Roll;

use super::{problem, retired, why_slow};

/// Tips differ by a block or two merely because reports are not made at the same moment.
const TIP_SLACK_BLOCKS: u64 = 3;
/// The roll call finds a member behind only after this long.
const BEHIND_MS: u16 = 3_000;

/// Every key that has not retired, oldest first.
pub(crate) struct Signers {
    pub keys: Vec<Standing>,
    /// A sentence, if the members' ledger nodes disagree on the next block.
    split: Option<String>,
    roll: Roll,
}

/// One key.
pub(crate) struct Standing {
    pub summary: KeyMargin,
    seats: Vec<Seat>,
}

/// One member of it.
pub(crate) struct Seat {
    identity: Key,
    name: String,
    pub trouble: Option<Trouble>,
    /// Why it is slow, if it is that and has no trouble.
    pub slow: Option<Slow>,
    /// Whether it has just shown that it keeps up.
    is_running: bool,
    /// The seats that it says cannot ask it to sign, and those of them that have since shown that they run. The rest may have died.
    unlinked: Vec<usize>,
    cut: Vec<usize>,
}

impl Signers {
    pub fn new(state: &State, roll: Roll) -> Self {
        let keys = state.unretired_epochs().map(|record| Standing::new(state, record, &roll)).collect();
        Self { keys, split: split(state), roll }
    }

    pub fn margins(&self) -> Vec<KeyMargin> {
        self.keys.iter().map(|key| key.summary.clone()).collect()
    }

    /// This member's seats, oldest first.
    pub fn seats_of<'a>(&'a self, identity: &'a Key) -> impl Iterator<Item = (&'a Standing, &'a Seat)> {
        self.keys.iter().filter_map(|key| Some((key, key.seats.iter().find(|it| it.identity == *identity)?)))
    }

    /// The names of those whose trouble passes this test, with any key.
    pub fn troubled(&self, test: impl Fn(Trouble) -> bool) -> BTreeSet<String> {
        let seats = self.keys.iter().flat_map(|key| &key.seats);
        seats.filter(|seat| seat.trouble.is_some_and(&test)).map(|seat| seat.name.clone()).collect()
    }

    /// The names of those that are slow, with any key, and why.
    pub fn slow(&self) -> impl Iterator<Item = (&String, &Slow)> {
        self.keys.iter().flat_map(|key| &key.seats).filter_map(|it| Some((&it.name, it.slow.as_ref()?)))
    }

    /// What is most wrong with a signer that is needed.
    pub fn problem(&self, state: &State, card: &Card) -> Option<NodeProblem> {
        let identity = &card.identity;
        let Some((key, seat)) = self.seats_of(identity).min_by_key(|(_, seat)| seat.is_able()) else {
            return problem(Critical, "absent", "")
                .filter(|_| self.roll.silent.contains(identity))
                .or_else(|| retired::problem(state, card));
        };
        let cut = Vec::from_iter(key.unlinked_from(seat).map(String::as_str)).join(", ");
        let lag = state.heard(identity).map_or(0, |it| state.tip().since(it.report.observation.tip));
        let cannot_sign = |why| problem(Critical, "CANNOT SIGN", why);
        match (seat.trouble, &seat.slow) {
            (Some(Trouble::Absent), _) => problem(Critical, "absent", ""),
            (Some(Trouble::StateDiffers), _) => problem(Critical, "STATE DIFFERS", ""),
            _ if seat.is_coming() && is_held_up(&key.seats, key.summary.threshold) => {
                problem(Warning, "waiting", "it runs, but posts nothing until enough signers do")
            }
            (Some(Trouble::Starting), _) => problem(Warning, "catching up", ""),
            (Some(Trouble::Unreported), _) => {
                problem(Warning, "no report", "it runs, but the log has not heard from it")
            }
            (Some(Trouble::Unproven), _) => problem(Warning, "share unproven", ""),
            (Some(Trouble::NoShare), _) => cannot_sign("it lacks its share"),
            (Some(Trouble::Unreached), _) => cannot_sign("its peers do not reach it"),
            (Some(Trouble::Ledger), _) => cannot_sign("its Bitcoin node is down, behind or on another chain"),
            (Some(Trouble::Other), _) => cannot_sign("its log says why"),
            (_, Some(why)) => problem(Warning, "slow", why.to_string()),
            _ if self.roll.overdue.contains(identity) => problem(Warning, "not answering", ""),
            _ if !cut.is_empty() => problem(Warning, "lacks links", format!("no link from {cut}")),
            _ => problem(Warning, &format!("{lag} blocks behind"), "").filter(|_| lag > TIP_SLACK_BLOCKS),
        }
    }

    /// What is wrong with this key, after the words `what`. None if nothing lowers its margin.
    pub fn explain(&self, key: &Standing, what: &str) -> Option<String> {
        let KeyMargin { epoch, missing, .. } = &key.summary;
        let mut lacks = missing.clone();
        lacks.extend(key.has_costly_cuts().then(|| "links between its members".into()));
        let mut text = (!lacks.is_empty()).then(|| format!("Epoch {epoch} {what} {}.", lacks.join(", ")))?;
        for (trouble, but) in [
            (Trouble::Starting, "have not caught up with the log"),
            (Trouble::Unreported, "have not reported on the log"),
            (Trouble::NoShare, "lack their shares"),
            (Trouble::Unreached, "most of the others do not reach them"),
            (Trouble::Ledger, "their Bitcoin nodes are down, behind or on another chain"),
        ] {
            if let Some(names) = key.names(|seat| seat.trouble == Some(trouble)) {
                text += &format!(" These run, but {but}: {names}.");
                text.extend(self.split.as_deref().filter(|_| trouble == Trouble::Ledger));
            }
        }
        text.extend(key.has_costly_cuts().then(|| key.cuts(|seat| &seat.cut)));
        Some(text)
    }

    /// What to do for those that run, if anything, and whether any other is missing.
    pub fn remedies(&self) -> (Vec<&'static str>, bool) {
        let has = |wanted| !self.troubled(|it| it == wanted).is_empty();
        let all = [
            (has(Trouble::Ledger), "Have the operators see to the Bitcoin nodes that are named."),
            (has(Trouble::NoShare), "Restore the newest backup of a key file that lacks its share."),
            (
                has(Trouble::Unreached),
                "Have the operator of a signer that is not reached see to it, and to its paths.",
            ),
            (self.keys.iter().any(Standing::has_costly_cuts), "Mend the paths between the signers."),
        ];
        let is_other = |it| !matches!(it, Trouble::Ledger | Trouble::NoShare | Trouble::Unreached);
        (all.iter().filter(|it| it.0).map(|it| it.1).collect(), !self.troubled(is_other).is_empty())
    }
}

impl Standing {
    fn new(state: &State, record: &EpochRecord, roll: &Roll) -> Self {
        let committee = &record.committee;
        let seats: Vec<_> =
            committee.members.iter().map(|card| Seat::new(state, record, card, roll)).collect();
        let missing: Vec<_> = seats.iter().filter(|it| !it.is_able()).map(|it| it.name.clone()).collect();
        // Those that start cannot catch up without a threshold, and then will.
        let is_held_up = is_held_up(&seats, committee.threshold);
        let counts = |seat: &Seat| seat.is_able() || is_held_up && seat.is_coming();
        let summary = KeyMargin {
            epoch: record.epoch,
            state: state.epoch_state(record),
            members: seats.len() as u16,
            threshold: committee.threshold,
            able: (seats.len() - missing.len()) as u16,
            margin: margin(&seats, committee.threshold, counts, |seat| &seat.cut),
            missing,
        };
        Self { summary, seats }
    }

    pub fn epoch(&self) -> Epoch {
        self.summary.epoch
    }

    /// Whether it can sign only with members that are slow.
    pub fn needs_the_slow(&self) -> bool {
        let slow = self.seats.iter().filter(|it| it.slow.is_some()).count();
        (0..slow as i32).contains(&self.summary.margin)
    }

    /// The margin that is sure to be left without this member.
    pub fn margin_without(&self, leaver: &Key) -> i32 {
        let counts = |it: &Seat| it.is_able() && it.is_running && it.identity != *leaver;
        margin(&self.seats, self.summary.threshold, counts, |seat| &seat.unlinked)
    }

    /// Why that may be less than the count of able members suggests. Each sentence begins with a space.
    pub fn doubts(&self) -> String {
        let unheard = self.names(|it| it.is_able() && !it.is_running);
        let unheard = unheard.map(|names| format!(" These have not just shown that they keep up: {names}."));
        unheard.unwrap_or_default() + &self.cuts(|seat| &seat.unlinked)
    }

    /// The able members that cannot ask this one to sign.
    pub fn unlinked_from<'a>(&'a self, seat: &'a Seat) -> impl Iterator<Item = &'a String> {
        self.able_among(&seat.cut)
    }

    fn able_among<'a>(&'a self, places: &'a [usize]) -> impl Iterator<Item = &'a String> {
        places.iter().map(|at| &self.seats[*at]).filter(|it| it.is_able()).map(|it| &it.name)
    }

    fn cuts(&self, of: fn(&Seat) -> &[usize]) -> String {
        let sentence = |seat: &Seat| {
            let from: Vec<_> = self.able_among(of(seat)).map(String::as_str).collect();
            (!from.is_empty())
                .then(|| format!(" {} says that it has no link from {}.", seat.name, from.join(", ")))
        };
        self.seats.iter().filter(|it| it.is_able()).filter_map(sentence).collect()
    }

    fn has_costly_cuts(&self) -> bool {
        self.summary.margin < i32::from(self.summary.able) - i32::from(self.summary.threshold)
    }

    fn names(&self, test: impl Fn(&Seat) -> bool) -> Option<String> {
        let names: Vec<_> = self.seats.iter().filter(|it| test(it)).map(|it| &*it.name).collect();
        (!names.is_empty()).then(|| names.join(", "))
    }
}

impl Seat {
    fn new(state: &State, record: &EpochRecord, card: &Card, roll: &Roll) -> Self {
        let (identity, members) = (card.identity, &record.committee.members);
        let report = state.heard(&identity).map(|heard| &heard.report);
        let said = report.map(|report| report.troubles(record.epoch)).unwrap_or_default();
        let unlinked: Vec<_> =
            said.unlinked.iter().map(|seat| usize::from(seat.0)).filter(|at| *at < members.len()).collect();
        let mut lasting = said.unlinked.clone();
        for reports in &roll.earlier {
            let earlier = reports.get(&identity).map(|it| it.troubles(record.epoch)).unwrap_or_default();
            lasting.retain(|seat| earlier.unlinked.contains(seat));
        }
        let lasting = lasting.iter().map(|seat| usize::from(seat.0));
        let cut: Vec<_> =
            lasting.filter(|at| members.get(*at).is_some_and(|it| roll.answers(&it.identity))).collect();
        // It counted every peer that the log calls present, and so those that have just died.
        let is_unreached = || {
            let runs = |card: &&Card| roll.running.contains(&card.identity) || card.identity == identity;
            let cut_off = unlinked.iter().map(|at| &members[*at]).filter(runs).count();
            2 * cut_off >= members.iter().filter(runs).count()
        };
        // Then the fault is its own, or it lies, and to list the others would blame them.
        let others =
            members.iter().filter(|it| it.identity != identity && roll.answers(&it.identity)).count();
        let lacks_most = cut.len() > 1 && 3 * cut.len() > 2 * others;
        let trouble = match () {
            () if roll.silent.contains(&identity) => Some(Trouble::Absent),
            () if state.differs(&identity) => Some(Trouble::StateDiffers),
            () if roll.starting.contains(&identity) => Some(Trouble::Starting),
            () if !state.is_present(&identity) && roll.answers(&identity) => Some(Trouble::Unreported),
            () if !state.is_present(&identity) => Some(Trouble::Absent),
            () if !has_proven(state, record, &identity) => Some(Trouble::Unproven),
            () if report.is_some_and(|report| !report.cannot_sign(record.epoch)) => {
                lacks_most.then_some(Trouble::Unreached)
            }
            () if said.lacks_share => Some(Trouble::NoShare),
            () if said.has_ledger_fault => Some(Trouble::Ledger),
            () if unlinked.is_empty() => Some(Trouble::Other),
            () => is_unreached().then_some(Trouble::Unreached),
        };
        let [ledger_ms, disk_ms] = report.map(|it| it.delays()).unwrap_or_default();
        let lag_ms = BEHIND_MS * u16::from(roll.behind.contains(&identity));
        let parts = [
            ("its Bitcoin node is slow", ledger_ms),
            ("its disk is slow", disk_ms),
            ("it is seconds behind the log", lag_ms),
        ];
        let slow = why_slow(roll.slow.get(&identity).copied(), &parts);
        let is_running = roll.running.contains(&identity) && slow.is_none();
        let slow = slow.filter(|_| trouble.is_none());
        Self { identity, name: card.name.clone(), trouble, slow, is_running, unlinked, cut }
    }

    pub fn is_able(&self) -> bool {
        self.trouble.is_none()
    }

    /// Whether it runs, and lacks only the log.
    fn is_coming(&self) -> bool {
        matches!(self.trouble, Some(Trouble::Starting | Trouble::Unreported))
    }
}

/// Whether too few of these run to confirm the log.
fn is_held_up(seats: &[Seat], threshold: u16) -> bool {
    seats.iter().filter(|seat| seat.trouble != Some(Trouble::Absent)).count() < threshold.into()
}

pub(super) fn has_proven(state: &State, record: &EpochRecord, identity: &Key) -> bool {
    let seat = record.committee.member(identity).zip(state.ceremony(record.ceremony));
    seat.is_some_and(|(member, ceremony)| ceremony.ready.contains_key(&member))
}

/// How many of the seats that `count` may fail. A signature needs one member with links to a threshold, itself included. That is
/// so after any k failures if more than k members each have k links to spare. A liar can deny only the links to itself.
fn margin(
    seats: &[Seat],
    threshold: u16,
    counts: impl Fn(&Seat) -> bool,
    cuts: fn(&Seat) -> &[usize],
) -> i32 {
    let counted = || seats.iter().filter(|seat| counts(seat));
    let plain = counted().count() as i32 - i32::from(threshold);
    let mut spare: Vec<_> = seats.iter().map(|seat| counts(seat).then_some(plain)).collect();
    for at in counted().flat_map(cuts) {
        spare[*at] = spare[*at].map(|links| links - 1);
    }
    let mut spare: Vec<i32> = spare.into_iter().flatten().collect();
    spare.sort_unstable_by(|a, b| b.cmp(a));
    // With too few members, their number says more than their links.
    let best = (0..).zip(spare).map(|(others, links)| links.min(others)).max();
    best.filter(|_| plain >= 0).unwrap_or(plain)
}

fn split(state: &State) -> Option<String> {
    let (next, mut camps) = (state.agreed_height() + 1, BTreeMap::<_, Vec<&str>>::new());
    for card in state.active()?.committee.members.iter().filter(|card| state.is_present(&card.identity)) {
        let blocks = &state.heard(&card.identity)?.report.blocks;
        if let Some(block) = blocks.iter().find(|block| block.height == next) {
            camps.entry(block.hash).or_default().push(&card.name);
        }
    }
    let camps: BTreeSet<_> = camps.values().map(|names| names.join(", ")).collect();
    (camps.len() > 1)
        .then(|| format!(" They disagree on block {next}: {}.", Vec::from_iter(camps).join(" against ")))
}

#[cfg(test)]
mod tests {
    use federation::{
        Statement,
        settlement::{Report, Troubles},
    };
    use threshold::MemberIndex;

    use super::*;
    use crate::world::World;

    /// Bug 965.
    #[test]
    fn a_member_that_denies_its_links_gets_no_other_named() {
        for denied in 1..=3 {
            let mut world = World::small();
            world.step();
            let troubles =
                Troubles { unlinked: (1..=denied).map(MemberIndex).collect(), ..Troubles::default() };
            world.say(
                0,
                Statement::Report(Report { unable: troubles.notes(Epoch(0)), ..world.honest_report() }),
            );
            world.step();
            let cards = &world.state.active().unwrap().committee.members;
            let roll = Roll { running: cards.iter().map(|it| it.identity).collect(), ..Roll::default() };
            let signers = Signers::new(&world.state, roll);
            let said = signers.explain(&signers.keys[0], "lacks").unwrap_or_default();
            let named = Vec::from_iter(cards.iter().map(|it| said.contains(&it.name)));
            assert_eq!(named, [denied == 3, false, false, false], "{said}");
        }
    }

    /// Of a key of 5-of-7, whose seats are numbered from 1.
    fn margin_with(down: &[usize], cuts: &[(usize, usize)]) -> i32 {
        let ends = || cuts.iter().flat_map(|&(a, b)| [(a, b), (b, a)]);
        let seat = |number| Seat {
            identity: Key([number as u8; 32]),
            name: String::new(),
            trouble: down.contains(&number).then_some(Trouble::Absent),
            slow: None,
            is_running: true,
            cut: Vec::new(),
            unlinked: ends().filter(|(own, _)| *own == number).map(|(_, other)| other - 1).collect(),
        };
        margin(&Vec::from_iter((1..=7).map(seat)), 5, Seat::is_able, |seat| &seat.unlinked)
    }

    #[test]
    fn a_margin_leaves_one_member_with_links_to_a_threshold() {
        assert_eq!([&[][..], &[7], &[6, 7], &[5, 6, 7]].map(|down| margin_with(down, &[])), [2, 1, 0, -1]);
        assert_eq!(margin_with(&[], &[(1, 2)]), 2);
        let cuts = [(1, 2), (3, 4), (4, 5)];
        assert_eq!((margin_with(&[7], &cuts), margin_with(&[6, 7], &cuts)), (0, -1));
    }
}
