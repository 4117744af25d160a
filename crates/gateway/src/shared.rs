//! What the HTTP handlers and the indexer share.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use client::api::{Overview, Problem, Replicas};
use federation::State;
use follower::{Progress, Writer, roll_call::RollCall};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    answers::{self, doubt::Doubt, signers::Signers},
    places::Places,
    present::Present,
    problem::Fault,
    replicas::ReplicaWatch,
    signatures::Signatures,
    sponsors::SponsorWatch,
    streams::Streams,
    view::View,
    waiters::Waiters,
    waits::WaitHistory,
};

/// For this long after it has turned a call away for lack of room, a gateway's verdict says so.
const SHED_IS_TOLD_FOR: Duration = Duration::from_secs(10);

/// One running gateway.
pub(crate) struct Gateway {
    /// The indexer publishes one for each confirmed block.
    pub views: watch::Sender<Arc<View>>,
    pub signatures: Signatures,
    pub waiters: Waiters,
    pub places: Places,
    pub writer: Writer,
    pub decision_timeout: Duration,
    pub streams: Streams,
    /// The last overview, with when it was begun and whether its caller had reached the present.
    pub overview: tokio::sync::Mutex<Option<(Instant, bool, Overview)>>,
    pub forecast: Mutex<crate::http::forecast::Kept>,
    pub progress: Progress,
    pub present: Present,
    pub roll_call: RollCall,
    pub replica_watch: ReplicaWatch,
    pub sponsor_watch: SponsorWatch,
    /// When a call was last turned away for lack of room, and why.
    pub last_shed: Mutex<Option<(Instant, String)>>,
    pub waits: Mutex<WaitHistory>,
    /// Where the [pruner](crate::pruner) wants the index to begin.
    pub wanted_start: Mutex<crate::index::Start>,
    pub disk_alarm: follower::bound::Alarm,
}

impl Gateway {
    /// The newest view.
    pub fn view(&self) -> Arc<View> {
        Arc::clone(&self.views.borrow())
    }

    /// Whether the newest view is recent. It stops being so by itself when the log or the members are out of reach.
    pub fn is_caught_up(&self) -> bool {
        self.views.borrow().started
            && self.progress.is_caught_up()
            && self.present.unconfirmed_for().is_none()
    }

    /// Whether a request is worth passing on. That takes no recent view, since only the log decides it.
    pub fn expects_decisions(&self) -> bool {
        self.views.borrow().started
            && self.progress.stalled_for().is_none()
            && self.present.unconfirmed_for().is_none()
    }

    /// What is wrong with our hold on the log, given whether the caller has reached the present.
    pub fn doubt(&self, is_present: bool) -> Doubt {
        let (stalled_for, unconfirmed_for) = (self.progress.stalled_for(), self.unconfirmed_for());
        // Polls can show the present while the log stands still, but then nothing is accepted.
        let lags = stalled_for.is_some() || unconfirmed_for.is_none() && !(is_present && self.is_caught_up());
        let mut unbounded = self.replica_watch.with_unbounded_disks();
        unbounded.extend(self.disk_alarm.is_raised().then(|| "this gateway".into()));
        let (roll, newest) = (self.roll_call.recent(), self.progress.newest());
        let cards = newest.confirmers().flat_map(|committee| &committee.members);
        let silent =
            cards.filter(|it| roll.silent.contains(&it.identity)).map(|it| it.name.clone()).collect();
        Doubt { lags, stalled_for, unconfirmed_for, silent, unbounded, cause: self.progress.doubt() }
    }

    /// For how long the members have confirmed nothing. If that began before our start, only the log's own time can tell.
    pub fn unconfirmed_for(&self) -> Option<Duration> {
        let (seen, view) = (self.present.unconfirmed_for()?, self.view());
        let is_last_confirmed = view.is_confirmed() && view.state.position() >= self.progress.confirmed();
        let logged = Duration::from_millis(self.progress.newest().uptime().since(view.state.uptime()));
        Some(if !view.started && is_last_confirmed { seen.max(logged) } else { seen })
    }

    /// Who can sign, by this state and the last polls.
    pub fn signers(&self, state: &State) -> Signers {
        Signers::new(state, self.roll_call.recent())
    }

    /// What alarms and members' health are read from. Once the members have stopped confirming, only the unconfirmed
    /// blocks can tell which of them are missing. Nothing about a request or a deposit may be read from it.
    pub fn state_to_diagnose(&self) -> Arc<State> {
        match self.present.unconfirmed_for() {
            Some(_) => self.progress.newest(),
            None => Arc::clone(&self.view().state),
        }
    }

    /// The replicas, as they are now.
    pub fn replicas(&self) -> Replicas {
        let view = self.view();
        let replicas = answers::replicas::replicas(&view.state, &self.replica_watch);
        Replicas { position: view.named(replicas.position), ..replicas }
    }

    /// A view that has all that any gateway had shown when this was called.
    pub async fn present(&self) -> Result<Arc<View>, Problem> {
        if self.view().started && self.present.is_reached(&self.progress, &self.views).await {
            Ok(self.view())
        } else {
            Err(self.problem(Fault::CatchingUp))
        }
    }

    /// The answer that `read` makes: at once if it is a final fact, and otherwise from the present.
    pub async fn final_or_present<T: Send + 'static>(
        &self,
        view: Arc<View>,
        read: impl Fn(&View) -> Result<T, Problem> + Copy + Send + 'static,
        is_final: fn(&T) -> bool,
    ) -> Result<T, Problem> {
        match view.look_up(read).await {
            Ok(fact) if is_final(&fact) => return Ok(fact),
            Err(problem) if problem.status != 404 => return Err(problem),
            _ => drop(view),
        }
        self.present().await?.look_up(read).await
    }

    /// The problem to answer with, at the newest position.
    pub fn problem(&self, fault: Fault) -> Problem {
        // What an old view would defer may be welcome by now.
        let is_old = matches!(fault, Fault::Deferred(_)) && !self.is_caught_up();
        let fault = if is_old { Fault::CatchingUp } else { fault };
        let is_unconfirmed = matches!(fault, Fault::CatchingUp) && self.present.unconfirmed_for().is_some();
        // Anyone can be slow to send.
        let is_ours = !matches!(fault, Fault::SlowBody);
        let (fault, view) = (if is_unconfirmed { Fault::Unconfirmed } else { fault }, self.view());
        let problem = fault.at(view.named(view.state.position()));
        if is_ours && problem.is_shed() || matches!(&*problem.code, "awaiting_signatures" | "limited") {
            // The detail speaks to one client, and the verdict to operators.
            let why = match &*problem.code {
                "limited" => "the outflow limit leaves some accounts too little for now",
                _ => &problem.detail,
            };
            *self.last_shed.lock() = Some((Instant::now(), why.into()));
        }
        problem
    }

    /// Why a call has just been turned away for lack of room, if one has.
    pub fn recent_shed(&self) -> Option<String> {
        self.last_shed.lock().clone().filter(|(at, _)| at.elapsed() < SHED_IS_TOLD_FOR).map(|(_, why)| why)
    }
}
