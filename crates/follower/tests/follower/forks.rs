//! P1 when the replicas fork the log around a change of volume. Every block of every branch plans a payout, and so do the
//! void blocks after a volume's end. The branches pay different amounts from the same coins.

use std::{collections::HashMap, fs, ops::RangeInclusive, sync::Arc};

use bitcoin::{Amount, BlockHash, OutPoint, ScriptBuf, Txid, WPubkeyHash, hashes::Hash};
use federation::{
    Entry, Event, Height, KeyId, Params, Position, Request, RequestId, State, Statement, Timestamp,
    ceremony::Ceremony,
    governance::{Action, Motion},
    settlement::{Chunk, Memo, Output, Report, Summary},
};
use follower::{Doubt, Error, Follower, Options, snapshots::Snapshot};
use tokio::task::JoinSet;

use crate::{
    dissent::report,
    forger::{self, Forgery},
    site::{Site, eventually, patiently},
};

/// Counted from the last block of the founding: where the first branch's volume ends, and where all branches do.
const SEAM: u64 = 4;
const TIP: u64 = 7;

#[derive(Clone)]
struct Branch {
    volumes: Vec<Forgery>,
    /// By position.
    snapshots: Vec<Snapshot>,
    /// The founding ceremony, in its last phase.
    ceremony: Option<Arc<Ceremony>>,
}

impl Branch {
    /// A federation with a key and settled coins.
    fn founded(site: &Site) -> Self {
        let start = Snapshot { state: Arc::new(site.federation.opening_state().unwrap()), hash: [0; 32] };
        let volumes = vec![Forgery::new(site.federation.genesis.id.0, &site.key.0)];
        let mut branch = Self { volumes, snapshots: vec![start], ceremony: None };
        branch.push(site, &[]);
        while let Some(ceremony) = branch.state().running_ceremony().cloned() {
            branch.say(site, site.founder.statements(&ceremony));
            branch.ceremony = Some(Arc::new(Ceremony::clone(&ceremony)));
        }
        let coin = |vout| Output {
            outpoint: OutPoint::new(Txid::all_zeros(), vout),
            amount: Amount::ONE_BTC / 100,
            key: KeyId(0),
            memo: Some(Memo::Reserve),
            flaw: federation::settlement::Flaw::None,
        };
        let chunk = Chunk { height: Height(1), outputs: (0..200).map(coin).collect() };
        let (hash, parent) = (BlockHash::from_byte_array([1; 32]), BlockHash::all_zeros());
        let blocks =
            vec![Summary { height: Height(1), hash, parent, time_s: 0, chunks: vec![chunk.digest()] }];
        branch.say(
            site,
            vec![Statement::Report(Report {
                blocks,
                watched: branch.state().watched(),
                ..report(branch.state())
            })],
        );
        branch.say(site, vec![Statement::Chunk(chunk)]);
        branch
    }

    fn state(&self) -> &Arc<State> {
        &self.snapshots.last().unwrap().state
    }

    fn say(&mut self, site: &Site, statements: Vec<Statement>) {
        let entries: Vec<_> =
            statements.iter().map(|it| it.seal(self.state(), &site.founder.identity)).collect();
        self.push(site, &entries);
    }

    fn time(&self) -> Timestamp {
        Timestamp(1_700_000_000_000 + 1_000 * self.snapshots.len() as u64)
    }

    fn push(&mut self, site: &Site, entries: &[Vec<u8>]) -> Vec<Event> {
        let (mut state, time) = (State::clone(self.state()), self.time());
        let hash = self.volumes.last_mut().unwrap().push(time.0, entries);
        let opened: Vec<_> = entries.iter().map(|it| Entry::open(it, state.id()).unwrap()).collect();
        let events = state.apply(&hash, time, 0, &opened);
        if state.volumes().count() > self.volumes.len() {
            let void = self.request(site, 77_777);
            self.volumes.last_mut().unwrap().push(time.0, &[void]);
            self.volumes.push(Forgery::new(state.volume().namespace.0, &site.key.0));
        }
        self.snapshots.push(Snapshot { state: Arc::new(state), hash });
        events
    }

    fn request(&self, site: &Site, amount: u64) -> Vec<u8> {
        let request = Request {
            account: site.depositor.public().into(),
            id: RequestId::new(self.time(), rand::random()),
            amount: Amount::from_sat(amount),
            max_fee: None,
            script: ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros()),
            terms: None,
        };
        request.seal(&site.depositor.sign(&request.message(self.state().id()).0))
    }

    /// The same branch with these blocks more, each of which pays `amount`. The one at `seam` ends the volume.
    fn paying(&self, site: &Site, blocks: RangeInclusive<u64>, amount: u64, seam: u64) -> Self {
        let mut branch = self.clone();
        for block in blocks {
            // Only two payouts may lack signatures at a time.
            let state = branch.state();
            let unsigned = state.vault().flights().filter(|flight| state.wants_signatures(flight));
            let signed =
                unsigned.map(|flight| site.founder.sign(self.ceremony.as_ref().unwrap(), &flight.planned));
            let mut entries: Vec<_> = signed.map(|it| it.seal(state, &site.founder.identity)).collect();
            entries.push(branch.request(site, amount));
            if block == seam {
                let (ceremony, expires) = (state.newest_ceremony().id, Timestamp(1_700_000_900_000));
                let motion = Motion { ceremony, expires, action: Action::Amend(state.amendment().into()) };
                entries.push(Statement::Propose(motion).seal(state, &site.founder.custodian));
            }
            let events = branch.push(site, &entries);
            assert!(events.iter().any(|event| matches!(event, Event::Planned { .. })), "{events:?}");
        }
        branch
    }

    fn at_seam(&self) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.state.volume().number == 1)
    }
}

/// The transactions that a signer could sign, by coin.
#[derive(Clone, Default)]
struct Spends(HashMap<OutPoint, Txid>);

impl Spends {
    /// Says whether each coin still has only one.
    fn add(&mut self, state: &State) -> bool {
        let flights = state.vault().flights().map(|flight| &flight.planned);
        let mut spends =
            flights.flat_map(|planned| planned.inputs.iter().map(|coin| (coin.outpoint, planned.txid)));
        spends.all(|(coin, txid)| *self.0.entry(coin).or_insert(txid) == txid)
    }
}

/// Runs the signer with this folder up to `tip`, and gives the last position at which it could sign.
async fn sign(
    site: &Site,
    folder: &str,
    volumes: Vec<Forgery>,
    tip: Position,
    spends: &mut Spends,
) -> Option<Position> {
    let (mut config, mut tasks) = (follower::Config::new("genesis.toml"), JoinSet::new());
    config.replicas.insert("b1".into(), forger::serve(volumes, &mut tasks).await.to_string());
    let (federation, mut signed) = (config.load(site.path("config.toml")).unwrap(), None);
    let run = async {
        let mut follower =
            Follower::start(&federation, Options { anchored: true, ..site.node(folder) }).await?;
        let progress = follower.progress();
        while follower.state().position() < tip {
            let update = tokio::select! {
                biased;
                update = follower.next() => update?,
                // It stays on its branch, which the replica no longer has.
                () = eventually(|| matches!(progress.doubt(), Some(Doubt::Forked(_)))) => break,
            };
            if update.synced.is_some() {
                assert!(spends.add(&update.state), "{folder}: a coin is spent twice");
                signed = Some(update.state.position());
            }
        }
        Ok(())
    };
    let outcome = patiently(run).await;
    assert!(matches!(outcome, Ok(()) | Err(Error::Fork(_))), "{folder}: {outcome:?}");
    signed
}

/// The signer follows the first branch for `seen` blocks, and is then shown each other branch, from each kind of start.
async fn meet_every_fork(site: Arc<Site>, prefixes: Vec<Branch>, seen: u64) {
    let (first, whole) = (&prefixes[seen as usize], &prefixes[TIP as usize]);
    let (own, mut spent) = (format!("saw-{seen}"), Spends::default());
    let signed = sign(&site, &own, first.volumes.clone(), first.state().position(), &mut spent).await;
    assert_eq!(signed, Some(first.state().position()));

    // The other branch differs from block `fork` on. Its volume ends sooner, in the same block, later or never.
    for (fork, seam) in
        (SEAM - 2..=SEAM + 2).flat_map(|fork| [SEAM - 1, SEAM, SEAM + 1, 0].map(|seam| (fork, seam)))
    {
        let other = prefixes[fork as usize - 1].paying(&site, fork..=TIP, 20_000, seam);
        let tip = other.state().position();
        assert_eq!(spent.clone().add(other.state()), seen < fork, "the branches conflict");
        let starts = [None, first.at_seam(), other.at_seam(), other.snapshots.iter().nth_back(1)];
        for (index, start) in starts.into_iter().enumerate().filter(|(index, it)| *index == 0 || it.is_some())
        {
            let folder = format!("saw-{seen}-fork-{fork}-seam-{seam}-start-{index}");
            fs::create_dir_all(site.path(&folder).join("snapshots")).unwrap();
            for volume in 0..2 {
                for segment in site.segments(&own, volume) {
                    let copy = site.path(&folder).join(segment.strip_prefix(site.path(&own)).unwrap());
                    fs::create_dir_all(copy.parent().unwrap()).unwrap();
                    fs::copy(segment, copy).unwrap();
                }
            }
            if let Some((checkpoint, bytes)) = start.map(Snapshot::encode) {
                fs::write(site.snapshot_path(&folder, checkpoint), bytes).unwrap();
            }
            let volumes = [whole.volumes.clone(), other.volumes.clone()].concat();
            let signed = sign(&site, &folder, volumes, tip, &mut spent.clone()).await;
            assert!(
                seen >= fork || signed == Some(tip),
                "{folder}: it stops although its anchor is on this branch"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_fork_around_a_change_of_volume_has_a_coin_spent_twice() {
    let site = Arc::new(Site::with(Params { batch_interval_ms: 0, pool_coins: 100, ..Params::default() }));
    let mut prefixes = vec![Branch::founded(&site)];
    for block in 1..=TIP {
        prefixes.push(prefixes.last().unwrap().paying(&site, block..=block, 10_000, SEAM));
    }
    let signers =
        (SEAM - 2..=SEAM + 2).map(|seen| meet_every_fork(Arc::clone(&site), prefixes.clone(), seen));
    signers.collect::<JoinSet<_>>().join_all().await;
}
