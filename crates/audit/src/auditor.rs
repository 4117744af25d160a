//! The checks. Each keeps its own record, apart from the state machine's, so that a bug there shows here.

use std::{collections::BTreeMap, sync::Arc};

use bulletin::{Block, Hash};
use federation::{
    CeremonyId, Checkpoint, Entry, Epoch, Event, FeeRate, Key, Params, Position, State, Timestamp,
    page::Page, state::BadSnapshot, transaction::Payment,
};
use follower::snapshots::Snapshot;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use threshold::keygen::GroupKey;

use crate::{
    brake::Brake,
    charges::Charges,
    failure::{Check, Failure, require},
    policies::Policies,
    spending::Spending,
    testimony::Testimony,
};

/// What a log holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Well-signed entries.
    pub entries: u64,
    /// Other bytes, which a lying replica let in and which had no effect.
    pub junk_entries: u64,
    /// Deposits credited to an account.
    pub deposits: u64,
    /// Withdrawals accepted.
    pub withdrawals: u64,
    /// Transfers accepted.
    pub transfers: u64,
    /// Transactions planned.
    pub transactions: u64,
    /// Snapshots that the committee signed.
    pub checkpoints: u64,
}

/// The charges that were wrong. They fail an audit, but do not end it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mispriced {
    /// How many.
    pub count: u64,
    /// The first hundred.
    pub first: Vec<Failure>,
}

impl Mispriced {
    const LISTED: usize = 100;

    fn add(&mut self, failure: Failure) {
        self.count += 1;
        self.first.extend((self.first.len() < Self::LISTED).then_some(failure));
    }
}

/// The two audits in a progress file. Each is a progress file by itself, or empty.
#[derive(Default)]
pub(super) struct Saved {
    pub last: Vec<u8>,
    /// One whose end was seen to be confirmed, so that no cut drops it.
    pub fallback: Vec<u8>,
}

fn with_sum(bytes: &[u8]) -> Vec<u8> {
    [bytes, &Sha256::digest(bytes)[..]].concat()
}

/// Applies blocks, and checks what each caused.
pub struct Auditor {
    state: Arc<State>,
    hash: Hash,
    counts: Counts,
    spending: Spending,
    charges: Charges,
    /// Those that the committee may yet sign.
    snapshots: BTreeMap<Position, Checkpoint>,
    mispriced: Mispriced,
    testimony: Testimony,
}

impl Auditor {
    /// Starts from the state at position 0.
    pub fn new(opening: State) -> Self {
        Self {
            charges: Charges::new(&opening),
            testimony: Testimony::after(&opening),
            state: Arc::new(opening),
            hash: Hash::default(),
            counts: Counts::default(),
            spending: Spending::default(),
            snapshots: BTreeMap::new(),
            mispriced: Mispriced::default(),
        }
    }

    /// All that it knows, with a checksum. One release writes what the next reads, so the encoding may only grow at its end.
    /// It ends with the `fallback`, which is an earlier audit's progress or empty.
    pub(super) fn save(&self, testimony: &Testimony, fallback: &[u8]) -> Vec<u8> {
        let snapshot = Snapshot { state: Arc::clone(&self.state), hash: self.hash }.encode();
        let all = (snapshot, self.counts, &self.spending, &self.charges, &self.snapshots, &self.mispriced);
        let pages: Vec<_> = self.state.pages().map(Page::bytes).collect();
        with_sum(&postcard::to_stdvec(&(all, testimony, pages, fallback)).expect("it is plain data"))
    }

    /// Goes on from what [`Self::save`] gave, if that was for the federation of `opening`.
    pub(super) fn resume(saved: &[u8], opening: &State) -> Result<(Self, Saved), BadSnapshot> {
        let sound =
            saved.split_last_chunk::<32>().filter(|(bytes, sum)| Sha256::digest(bytes)[..] == sum[..]);
        let (((checkpoint, snapshot), counts, spending, charges, snapshots, mispriced), rest) =
            sound.and_then(|(bytes, _)| postcard::take_from_bytes(bytes).ok()).ok_or(BadSnapshot::Damaged)?;
        let (mut testimony, rest) =
            postcard::take_from_bytes::<Testimony>(rest).or(Err(BadSnapshot::Damaged))?;
        // Under version 2 of the rules it ended here.
        let (pages, rest) = postcard::take_from_bytes::<Vec<&[u8]>>(rest).unwrap_or_default();
        let pages = pages.into_iter().map(Page::new);
        let saved = Saved {
            last: with_sum(&saved[..saved.len() - 32 - rest.len()]),
            fallback: postcard::from_bytes(rest).unwrap_or_default(),
        };
        let Snapshot { state, hash } = Snapshot::decode(checkpoint, snapshot, pages.collect(), opening)?;
        testimony.trim_to(&state);
        Ok((Self { state, hash, counts, spending, charges, snapshots, mispriced, testimony }, saved))
    }

    /// The hash of the last block.
    pub(super) fn hash(&self) -> Hash {
        self.hash
    }

    /// The state after the last block.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// What has been seen so far.
    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// The wrong charges so far.
    pub fn mispriced(&self) -> &Mispriced {
        &self.mispriced
    }

    /// What the members have said of the ledger's blocks.
    pub fn testimony(&self) -> &Testimony {
        &self.testimony
    }

    /// Applies the next block, whose well-signed entries these are. A wrong charge is noted, and fails only [`Self::finish`].
    pub fn apply(&mut self, block: &Block, entries: &[Entry]) -> Result<(), Failure> {
        self.apply_with(block, entries, |state| {
            Ok(state.apply(
                &block.hash,
                Timestamp(block.timestamp_ms),
                federation::volume::size_of(&block.entries),
                entries,
            ))
        })
    }

    /// The same for a block that may be a cut, which `apply` knows.
    pub fn apply_with(
        &mut self,
        block: &Block,
        entries: &[Entry],
        apply: impl FnOnce(&mut State) -> Result<Vec<Event>, follower::Error>,
    ) -> Result<(), Failure> {
        let position = self.state.position().0 + 1;
        if block.height != position {
            return Err(Failure::at(position, "this block is missing"));
        }
        self.hash = block.hash;
        self.counts.entries += entries.len() as u64;
        self.counts.junk_entries += (block.entries.len() - entries.len()) as u64;
        let (params, rate) =
            (self.state.params().clone(), self.state.price_rate().min(self.state.payout_fee_rate()));
        let (brake, settled) = (Brake::of(&self.state), self.state.settled_height());
        let policies = Policies::of(&self.state);
        let events = apply(Arc::make_mut(&mut self.state)).map_err(|error| Failure::at(position, error))?;
        self.testimony.take(settled, &events, &self.state);
        if self.state.is_snapshot_due() {
            let (checkpoint, _) = Snapshot { state: Arc::clone(&self.state), hash: block.hash }.encode();
            self.snapshots.insert(checkpoint.position, checkpoint);
        }
        self.check(&events, &params, rate)
            .and(brake.check(&params, &events, &self.state))
            .and(policies.check(&events, &self.state))
            .map_err(|reason| Failure::at(position, reason))
    }

    /// The verdict on all that has been applied.
    pub fn finish(&self) -> Result<(), Failure> {
        self.check_end().and(self.mispriced.first.first().cloned().map_or(Ok(()), Err))
    }

    /// A dispute that has passed does no harm, but one that stands at the end of the log leaves the result unconfirmed.
    pub(super) fn check_end(&self) -> Result<(), Failure> {
        require(!self.state.is_disputed(), || self.dispute())
            .map_err(|reason| Failure::at(self.state.position().0, reason))?;
        self.recount()
    }

    /// Adds up every account and coin afresh, which is too slow to do at each block.
    pub(super) fn recount(&self) -> Result<(), Failure> {
        let sound = self.state.recount() && self.state.books().is_balanced();
        require(sound, || "the books differ from a recount of accounts and coins".into())
            .map_err(|reason| Failure::at(self.state.position().0, reason))
    }

    fn dispute(&self) -> String {
        let names: Vec<_> = self.state.dissenters().map(|card| card.name.as_str()).collect();
        format!(
            "{} attest another state than this replay gives, so their build or this one does not follow version {} of \
             the rules; do not rely on these books",
            names.join(", "),
            self.state.rules()
        )
    }

    /// `params` and the `rate` in prices are those before the block.
    fn check(&mut self, events: &[Event], params: &Params, rate: FeeRate) -> Check {
        // The rate can only be bounded from below. The block's reports leave theirs in the state, but an activation's can be
        // replaced within the block, and an amendment clamps it afresh.
        let hides_a_rate = |event: &Event| {
            matches!(event, Event::Activated { .. } | Event::VolumeOpened { by_size: false, .. })
        };
        let later =
            if events.iter().any(hides_a_rate) { params.min_fee_rate } else { self.state.payout_fee_rate() };
        require(!self.state.is_outvoted(), || self.dispute())?;
        for (index, event) in events.iter().enumerate() {
            if let Err(reason) = self.charges.take(event, params, rate.min(later))? {
                self.mispriced.add(Failure::at(self.state.position().0, reason));
            }
            match event {
                Event::Activated { epoch, group_key, .. } => self.check_key(*epoch, group_key)?,
                Event::ProvingOpened { ceremony, .. } => self.check_escrows(*ceremony)?,
                Event::Inherited { epoch, .. } => self.check_escrows(self.state.sharing(*epoch).id)?,
                Event::DepositCredited { .. } => self.counts.deposits += 1,
                Event::Accepted { request, sequence, fee, .. } => {
                    let (amount, script) = (request.paid(*fee), request.script.clone());
                    self.spending.accept(Payment { sequence: *sequence, amount, script })?;
                    self.counts.withdrawals += 1;
                }
                Event::Disbursed { amount, .. } => {
                    let is_voted = matches!(events[..index].last(), Some(Event::MotionCarried { .. }));
                    require(is_voted, || format!("{amount} leave the reserve without a vote"))?;
                }
                Event::Transferred { .. } => self.counts.transfers += 1,
                Event::Planned { transaction } => {
                    self.spending.plan(transaction)?;
                    self.counts.transactions += 1;
                }
                Event::CheckpointSigned { checkpoint } => {
                    let own = self.snapshots.get(&checkpoint.position);
                    require(own == Some(checkpoint), || {
                        format!("the committee signed a false snapshot, {checkpoint}")
                    })?;
                    self.snapshots = self.snapshots.split_off(&checkpoint.position);
                    self.counts.checkpoints += 1;
                }
                _ => {}
            }
        }
        require(self.state.accounts().total() == self.charges.balances, || {
            "the balances do not follow from the events".into()
        })?;
        // Money never moves without an event.
        require(events.is_empty() || self.state.books().is_balanced(), || "the books do not balance".into())
    }

    /// The state machine takes members' word for the escrows, which holds only while at most n − t of them lie.
    fn check_escrows(&self, id: CeremonyId) -> Check {
        let Some(ceremony) = self.state.ceremony(id) else { return Ok(()) };
        ceremony.dealings.keys().try_for_each(|&dealer| {
            let unconfirmed = ceremony.unconfirmed(dealer);
            let holds_all =
                ceremony.escrows.get(&dealer).is_some_and(|it| it.members().includes(unconfirmed));
            require(unconfirmed.is_empty() || holds_all && ceremony.is_escrow_valid(dealer), || {
                format!("ceremony {id} counts {} without a valid escrow", ceremony.dealer_name(dealer))
            })
        })
    }

    /// P2: the key follows from a threshold of dealings, and a threshold of members has proven its share.
    fn check_key(&self, epoch: Epoch, group_key: &Key) -> Check {
        let ceremony = self.state.epoch(epoch).and_then(|record| self.state.ceremony(record.ceremony));
        let sound = ceremony.is_some_and(|ceremony| {
            let derived = GroupKey::derive(&ceremony.context, &ceremony.counted());
            derived.is_ok_and(|key| Key::from(key.output_key()) == *group_key)
                && ceremony.dealings.len().min(ceremony.ready.len()) >= ceremony.committee.threshold()
        });
        require(sound, || format!("the key of epoch {epoch} does not follow from its transcript"))
    }
}
