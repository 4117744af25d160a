//! What a depositor takes from a gateway: proofs of the deposit address, of the committee and of a request's fate.
//! Whatever passes must say what the true log says.
//!
//! An input is a proof's bytes, or a way to build one from the parts of true proofs. Liars then sign what it claims. They
//! are one short of a threshold in each committee, or else they also hold the founders' keys, and the depositor knows
//! of a later committee.

use std::sync::{Arc, LazyLock};

use arbitrary::{Arbitrary, Unstructured};
use federation::{
    Amendment, CeremonyId, Committee, Entry, Event, Genesis, Key, Params, Request, State, Statement,
    accounts::Accounts,
    governance::{Action, Motion, Vote},
    proof::{Incumbent, Proof},
    settlement::Report,
    sheets::{Contents, Fate, Header, Mark, Outline},
};
use rand::Rng;
use threshold::Secret;

use crate::{
    fixtures::{decode, encode, rng},
    world::{BTC, World, hash_at, sats},
};

const LIFETIME_MS: u64 = 30_000;
const MAX_EDITS: usize = 12;
/// The committees are 0..4, 4..8, 7..11, which is aborted, and 8..12. Each needs three.
const LIARS: [usize; 6] = [2, 3, 6, 7, 10, 11];
/// The other founders.
const STOLEN: [usize; 2] = [0, 1];

/// A corpus outlives a change of the rules, and holds true signatures on the history before it. So each history has a
/// federation of its own: a first play decides the opening balance.
static TRUTH: LazyLock<Truth> = LazyLock::new(|| {
    let [a, b, c, ..] = Truth::play(BTC).served.last().unwrap().newest.hash().0;
    Truth::play(BTC + 10 * u64::from_le_bytes([a, b, c, 0, 0, 0, 0, 0]))
});

/// A header, its pages, and the key and the committee that the state had then.
type Sheet = (Header, Vec<Contents>, Option<(Key, Incumbent)>);

struct Truth {
    world: World,
    genesis: Genesis,
    /// Every sheet, by its number.
    sheets: Vec<Sheet>,
    /// What a gateway served at several times.
    served: Vec<Proof>,
    /// Requests, each with all that is true of it by the log's events.
    requests: Vec<(Request, Vec<Fate>)>,
    /// The successor of the founders.
    successor: Incumbent,
}

#[derive(Arbitrary)]
struct Liars {
    /// One bit for each liar whose reports are added.
    signing: u8,
    /// How often each signs.
    twice: bool,
    /// Whether they first vote themselves in.
    usurp: bool,
    have_founders_keys: bool,
}

#[derive(Arbitrary)]
enum Edit {
    Votes {
        of: u8,
    },
    Reports {
        of: u8,
    },
    DropVote(u8),
    CopyReport(u8),
    Newest {
        sheet: u8,
    },
    PathTo {
        sheet: u8,
    },
    Detour {
        at: u8,
        sheet: u8,
    },
    Outline {
        sheet: u8,
    },
    Page {
        sheet: u8,
        page: u8,
    },
    Address(u8),
    /// Makes the last sheet name the page that the proof has now.
    Rehash,
    /// Counted from the end, where the page is.
    Byte {
        back: u16,
        value: u8,
    },
}

/// The first byte says what follows the four of [`Liars`].
pub fn seeds() -> Vec<Vec<u8>> {
    let (truth, rng) = (&*TRUTH, &mut rng());
    let fates = (0..truth.sheets.len()).filter_map(|sheet| truth.prove(truth.served.last()?, sheet));
    let proofs: Vec<Proof> = truth.served.iter().cloned().chain(fates).collect();
    // Or a verifier that refused everything would pass.
    assert!(proofs.iter().all(|proof| proof.incumbent(&truth.genesis).is_ok()));
    let is_proven = |request| proofs.iter().any(|proof| proof.fate(&truth.genesis, request).is_ok());
    assert!(truth.requests[..5].iter().all(|(request, _)| is_proven(request)));

    let bytes = proofs.iter().map(|proof| [vec![0; 5], proof.to_bytes()].concat());
    let edits = (0..64).map(|_| [1].into_iter().chain((0..30).map(|_| rng.r#gen())).collect());
    bytes.filter(|seed| seed.len() < 16_384).chain(edits).collect()
}

pub fn run(input: &[u8]) {
    let Some(([form, liars @ ..], rest)) = input.split_first_chunk::<5>() else { return };
    let (truth, liars) = (&*TRUTH, Liars::arbitrary(&mut Unstructured::new(liars)).unwrap());
    let proof = if form % 2 == 0 { Proof::from_bytes(rest).ok() } else { truth.build(rest) };
    let Some(Ok(proof)) = proof.map(|it| Proof::from_bytes(&truth.sign(it, &liars).to_bytes())) else {
        return;
    };
    let passes_successor = proof.check_against(&truth.genesis.id, &truth.successor).is_ok();
    if passes_successor || !liars.have_founders_keys {
        truth.judge(&proof);
    }
}

fn pick<T>(choices: &[T], index: u8) -> &T {
    &choices[usize::from(index) % choices.len()]
}

impl Truth {
    fn play(coin: u64) -> Self {
        let params = Params { request_lifetime_s: LIFETIME_MS / 1_000, ..Params::default() };
        let (mut world, mut served) = (World::funded(params, &[coin; 4]), Vec::new());
        let mut vouch = |world: &mut World| {
            for _ in 0..2 {
                world.step_by(5_000);
                world.report();
            }
            served.push(world.state.proof().unwrap());
        };
        let (_, payee) = world.stranger();
        let [paid, dust, withheld] = [10_000, 1, 10_000].map(|amount| world.request(amount));
        let displaced = Request { amount: sats(10_001), ..paid.clone() };
        let mut requests = vec![paid, dust, displaced, world.transfer(payee, 100_000)];
        requests.iter().for_each(|request| drop(world.ask(request)));
        requests.push(withheld);
        vouch(&mut world);
        // Enough for two pages. A request is missing from the other one, as it would be if it had expired.
        let mut many: Vec<_> = (0..1_100).map(|_| world.transfer(payee, 1)).collect();
        many.iter().for_each(|request| world.post(request));
        requests.extend(many.drain(..4));
        world.rotate(4..8);
        vouch(&mut world);
        let successor = world.state.proof().unwrap().incumbent(&Genesis::parse(&world.genesis).unwrap());
        world.vote(world.rotation(7..11));
        vouch(&mut world);
        world.vote(Action::Abort);
        let committee = world.rotation(8..12).committee().cloned();
        world.vote(Action::Amend(Arc::new(Amendment { committee, ..world.state.amendment() })));
        world.finish_ceremony();
        // Past sixteen sheets, links skip.
        (0..6).for_each(|_| vouch(&mut world));
        requests.push(world.request(10_000));
        vouch(&mut world);

        let genesis = Genesis::parse(&world.genesis).unwrap();
        let requests = requests.into_iter().map(|it| (it.clone(), fates(&world, &it))).collect();
        let sheets = sheets(&world, &genesis);
        assert!(sheets.iter().any(|(_, pages, _)| pages.len() > 1));
        Self { sheets, requests, successor: successor.unwrap(), served, genesis, world }
    }

    fn judge(&self, proof: &Proof) {
        let genesis = &self.genesis;
        let Ok(sheet) = proof.sheet(genesis) else {
            assert!(proof.incumbent(genesis).is_err(), "an unsigned proof names a committee");
            assert!(proof.fate(genesis, &self.requests[0].0).is_err(), "an unsigned proof shows a fate");
            return;
        };
        let known = self.sheets.iter().find(|(header, ..)| header == sheet);
        let (key, incumbent) = known.and_then(|it| it.2.as_ref()).expect("a false sheet has passed");
        assert_eq!(sheet.active, Some(*key), "a false address is proven");
        assert!(
            proof.incumbent(genesis).ok().is_none_or(|it| it == *incumbent),
            "a false committee is proven"
        );
        for (request, fates) in &self.requests {
            if let Ok(fate) = proof.fate(genesis, request) {
                assert!(fates.contains(&fate), "{fate:?} is proven, and the log says {fates:?}");
            }
        }
    }

    /// The way from a proof's newest sheet to the first page of an older one.
    fn prove(&self, proof: &Proof, sheet: usize) -> Option<Proof> {
        let contents = Some(self.sheets[sheet].1[0].clone());
        let mut proof = Proof { path: Vec::new(), contents, ..proof.clone() };
        while let Some(next) = proof.path.last().unwrap_or(&proof.newest).toward(sheet as u64) {
            proof.path.push(self.sheets.get(usize::try_from(next).ok()?)?.0.clone());
        }
        (proof.newest.number >= sheet as u64).then_some(proof)
    }

    fn build(&self, input: &[u8]) -> Option<Proof> {
        let mut input = Unstructured::new(input);
        let (start, sheet): (u8, u8) = input.arbitrary().ok()?;
        let mut proof = pick(&self.served, start).clone();
        self.edit(&mut proof, Edit::PathTo { sheet });
        for _ in 0..MAX_EDITS {
            let Some(edit) = (!input.is_empty()).then(|| input.arbitrary().ok()).flatten() else { break };
            self.edit(&mut proof, edit);
        }
        Some(proof)
    }

    /// An edit that does not apply changes nothing.
    fn edit(&self, proof: &mut Proof, edit: Edit) -> Option<()> {
        let place = |index: u8, length: usize| usize::from(index).checked_rem(length);
        match edit {
            Edit::Votes { of } => proof.votes = pick(&self.served, of).votes.clone(),
            Edit::Reports { of } => proof.reports = pick(&self.served, of).reports.clone(),
            Edit::DropVote(index) => drop(proof.votes.remove(place(index, proof.votes.len())?)),
            Edit::CopyReport(index) => {
                proof.reports.push(Arc::clone(&proof.reports[place(index, proof.reports.len())?]));
            }
            Edit::Newest { sheet } => proof.newest = pick(&self.sheets, sheet).0.clone(),
            Edit::PathTo { sheet } => *proof = self.prove(proof, place(sheet, self.sheets.len())?)?,
            Edit::Detour { at, sheet } => {
                proof.path.truncate(at.into());
                proof.path.push(pick(&self.sheets, sheet).0.clone());
            }
            Edit::Outline { sheet } => {
                proof.contents.as_mut()?.outline = pick(&self.sheets, sheet).1[0].outline.clone();
            }
            Edit::Page { sheet, page } => {
                proof.contents.as_mut()?.page = pick(&pick(&self.sheets, sheet).1, page).page.clone();
            }
            Edit::Address(byte) => proof.newest.active = Some(Key([byte; 32])),
            Edit::Rehash => {
                let contents = proof.contents.as_mut()?;
                contents.outline = Outline::of(&[(Mark::default(), contents.page.clone())]);
                proof.path.last_mut().unwrap_or(&mut proof.newest).contents = contents.outline.hash();
            }
            Edit::Byte { back, value } => {
                let mut bytes = proof.to_bytes();
                let at = bytes.len() - 1 - usize::from(back) % bytes.len();
                bytes[at] = value;
                *proof = Proof::from_bytes(&bytes).ok()?;
            }
        }
        None
    }

    /// The liars vouch for the newest sheet, whatever it says.
    fn sign(&self, mut proof: Proof, liars: &Liars) -> Proof {
        let stolen = STOLEN.iter().filter(|_| liars.have_founders_keys);
        let chosen = LIARS.iter().enumerate().filter(|(bit, _)| liars.signing >> bit & 1 == 1);
        let signing = chosen.map(|(_, liar)| liar).chain(stolen).map(|liar| &self.world.members[*liar]);
        let signing: Vec<_> = signing.flat_map(|it| vec![it; 1 + usize::from(liars.twice)]).collect();
        if liars.usurp {
            let action = self.world.rotation([2, 3, 6, 7]);
            let motion = Motion { ceremony: CeremonyId(100), ..self.world.motion(action) };
            let statement = Statement::Propose(motion.clone());
            let approvals =
                signing.iter().flat_map(|it| [vec![0], self.seal(&statement, &it.custodian)].concat());
            let vote = [encode(&motion), encode(&signing.len()), approvals.collect()].concat();
            proof.votes.push(Arc::new(decode::<Vote>(&vote).unwrap()));
        }
        let model = &self.served[0].reports[0].1;
        let report = Report { sheet: proof.newest.hash().0.first_chunk().copied(), ..model.clone() };
        for liar in signing {
            let seal = decode(&self.seal(&Statement::Report(report.clone()), &liar.identity)).unwrap();
            proof.reports.push(Arc::new((seal, report.clone())));
        }
        proof
    }

    /// The encoding of a seal with no basis.
    fn seal(&self, statement: &Statement, secret: &Secret) -> Vec<u8> {
        let entry = statement.seal_on(&self.genesis.id, &Default::default(), secret);
        [&entry[1..33], &[64], &entry[33..97], &[0]].concat()
    }
}

/// Replays the log, as a gateway does.
fn sheets(world: &World, genesis: &Genesis) -> Vec<Sheet> {
    let opening = Accounts::opening(genesis.charter.balances.as_ref().unwrap(), &world.balances[..]);
    let (mut state, mut sheets) = (State::new(genesis, opening.unwrap()), Vec::new());
    for (time, entries) in &world.log {
        let entries: Vec<_> = entries.iter().map(|bytes| Entry::open(bytes, &genesis.id).unwrap()).collect();
        state.apply(&hash_at(*time), *time, 0, &entries);
        let Some(sheet) = state.closed_sheet() else { continue };
        let pages =
            sheet.pages.iter().map(|it| Contents { outline: sheet.outline.clone(), page: it.clone() });
        let active = state.active().map(|active| {
            let committee = Committee::clone(&active.committee);
            (active.group_key, Incumbent { term: sheet.header.term, committee })
        });
        sheets.push((sheet.header.clone(), pages.collect(), active));
    }
    sheets
}

/// All that is true of a request, going by the events and not by the sheets.
fn fates(world: &World, request: &Request) -> Vec<Fate> {
    let decided = world.events.iter().filter_map(|event| {
        let decided = event.decided().filter(|it| (it.account, it.id) == (request.account, request.id))?;
        Some(match event {
            _ if decided != request => Fate::Displaced,
            Event::Accepted { sequence, fee, .. } | Event::Transferred { sequence, fee, .. } => {
                Fate::Accepted(*sequence, *fee)
            }
            Event::Refused { reason, price, .. } => Fate::Refused(*reason, *price),
            _ => unreachable!("no other event decides"),
        })
    });
    let mut fates: Vec<Fate> = decided.collect();
    let is_accepted = fates.iter().any(|fate| matches!(fate, Fate::Accepted(..)));
    if !is_accepted && world.now.since(request.id.time()) > LIFETIME_MS {
        fates.push(Fate::Expired);
    }
    fates
}
