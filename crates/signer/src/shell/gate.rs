//! Stops the sweep's threads while a payout is unsigned, as far as processors are scarce.
//!
//! Low priority alone lets those threads fill every run queue, and a payout needs a processor in every member of a quorum,
//! several times over. Members learn of it together, so their sweeps all stop together. A thread earns its stops by waiting
//! in the kernel's run queue. So it soon ceases to stop on a machine that has room (journal/149-one-rule-for-the-sweep.md).
//! A hypervisor that takes time away makes it wait too, and stopping would not give that back. So it earns nothing while the
//! machine is far from busy (journal/231-a-gate-on-an-idle-machine.md).
//!
//! Processors count as scarce until work has shown that they are not, since all members begin to sweep at the same moment:
//! a thread starts with large savings (journal/280-the-start-of-a-sweep.md), and further ones join it only then
//! (journal/190-scarce-until-shown-otherwise.md).

use std::{
    fs::File,
    os::unix::fs::FileExt,
    sync::{Condvar, Mutex},
    time::{Duration, Instant},
};

/// A thread waits for up to one part in this many of its work even beside a node's own threads. That earns nothing.
const USUAL_PARTS: u32 = 4;
/// It may stop for this many times as long as it has waited beyond that.
const STOPS_PER_WAIT: u32 = 4;
/// But for no more than this many times as long as it has worked, so no stream of payouts can starve it.
const STOPS_PER_WORK: u32 = 7;
/// It can save up this much, which is enough for a payout that needs a second session.
const MAX_SAVED: Duration = Duration::from_millis(300);
/// It begins with this much, since a sweep begins while every node is still busy with the activation.
const FIRST_SAVED: Duration = Duration::from_millis(1_500);
/// This much work in a row that has earned nothing shows that there is room for one more thread.
const EASE_PER_THREAD: Duration = Duration::from_millis(200);

/// The machine's work is counted in hundredths of a second, so it is measured over this long at least.
const MEASURED_OVER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Gate {
    is_shut: Mutex<bool>,
    opened: Condvar,
    /// The work that all threads have done since one was last kept waiting.
    ease: Mutex<Duration>,
    eased: Condvar,
}

impl Gate {
    pub fn set(&self, is_shut: bool) {
        if std::mem::replace(&mut *self.is_shut.lock().expect("a panic ends the process"), is_shut)
            && !is_shut
        {
            self.opened.notify_all();
        }
    }

    /// Spends what the thread has saved, for as long as the gate is shut. It forfeits the rest if the machine has room meanwhile.
    pub fn pass(&self, account: &mut Account) {
        // The next measure is then of this stop, and not of the quiet spell before the sweep.
        account.has_room();
        loop {
            let (began, is_shut) = (Instant::now(), self.is_shut.lock().expect("a panic ends the process"));
            let stop = account.saved.min(MEASURED_OVER);
            let waited = self.opened.wait_timeout_while(is_shut, stop, |is_shut| *is_shut);
            let is_shut = *waited.expect("a panic ends the process").0;
            account.saved = account.saved.saturating_sub(began.elapsed());
            if !is_shut || account.saved.is_zero() {
                return;
            }
            if account.has_room() {
                return account.saved = Duration::ZERO;
            }
        }
    }

    /// Waits until there is room for a thread beside this many others. The first never waits.
    pub fn await_room(&self, others: usize) {
        let ease = self.ease.lock().expect("a panic ends the process");
        drop(self.eased.wait_while(ease, |ease| *ease < EASE_PER_THREAD * others as u32));
    }

    /// Takes note of how the thread's last job went.
    pub fn settle(&self, account: &mut Account) {
        let (at_ease, mut ease) = (account.earn(), self.ease.lock().expect("a panic ends the process"));
        let rooms = |ease: Duration| ease.as_nanos() / EASE_PER_THREAD.as_nanos();
        let before = rooms(*ease);
        *ease = at_ease.map_or(Duration::ZERO, |ran| *ease + ran);
        if rooms(*ease) > before {
            self.eased.notify_all();
        }
    }
}

/// For how long one thread may stop.
#[derive(Default)]
pub(super) struct Account {
    /// None where the system keeps no such figures. The sweep then has one thread, which gives way by its priority.
    figures: Option<File>,
    /// For how long it had run, and had waited for a processor, when we last looked.
    last: [Duration; 2],
    saved: Duration,
    machine: Option<Machine>,
}

/// How busy the whole machine is.
struct Machine {
    figures: File,
    /// How many of its processors we may use.
    processors: u32,
    /// When we last looked, and for how long all had worked by then.
    last: (Instant, Duration),
    /// Whether that had grown by less than two thirds of what ours could do.
    has_room: bool,
}

impl Machine {
    fn has_room(&mut self, now: Instant) -> bool {
        if now >= self.last.0 + MEASURED_OVER
            && let Some([user, nice, system, _idle, _disk, hard, soft]) = numbers(&self.figures)
        {
            let worked = Duration::from_millis(10 * (user + nice + system + hard + soft));
            self.has_room =
                3 * worked.saturating_sub(self.last.1) < 2 * self.processors * (now - self.last.0);
            self.last = (now, worked);
        }
        self.has_room
    }
}

/// The first numbers in a file of the kernel's.
fn numbers<const COUNT: usize>(file: &File) -> Option<[u64; COUNT]> {
    let mut text = [0; 128];
    let length = file.read_at(&mut text, 0).ok()?;
    let words = str::from_utf8(&text[..length]).ok()?.split_whitespace();
    Vec::from_iter(words.filter_map(|it| it.parse().ok()).take(COUNT)).try_into().ok()
}

impl Account {
    pub fn of_this_thread(processors: u32) -> Self {
        let last = (Instant::now(), Duration::ZERO);
        let machine = File::open("/proc/stat").ok().map(|figures| Machine {
            figures,
            processors,
            last,
            has_room: false,
        });
        let figures = File::open("/proc/thread-self/schedstat").ok();
        let mut account = Self { figures, machine, saved: FIRST_SAVED, ..Self::default() };
        account.last = account.read().unwrap_or_default();
        account
    }

    /// Adds what the thread has earned since the last call. If that is nothing, returns for how long it ran.
    fn earn(&mut self) -> Option<Duration> {
        let now = self.read()?;
        let [ran, waited] = [0, 1].map(|it| now[it].saturating_sub(self.last[it]));
        let earned = (STOPS_PER_WAIT * waited.saturating_sub(ran / USUAL_PARTS)).min(STOPS_PER_WORK * ran);
        if !self.has_room() {
            self.saved = MAX_SAVED.min(self.saved + earned).max(self.saved);
        }
        self.last = now;
        earned.is_zero().then_some(ran)
    }

    fn has_room(&mut self) -> bool {
        self.machine.as_mut().is_some_and(|machine| machine.has_room(Instant::now()))
    }

    fn read(&self) -> Option<[Duration; 2]> {
        Some(numbers(self.figures.as_ref()?)?.map(Duration::from_nanos))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3_600);

    fn account_after(ran_ms: u64, waited_ms: u64) -> Account {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(format!("{ran_ms}000000 {waited_ms}000000 1\n").as_bytes(), 0).unwrap();
        Account { figures: Some(file), ..Account::default() }
    }

    fn earned_ms(ran_ms: u64, waited_ms: u64) -> u128 {
        let mut account = account_after(ran_ms, waited_ms);
        assert_eq!(account.earn().is_none(), !account.saved.is_zero());
        assert_eq!(account.earn(), Some(Duration::ZERO), "the same wait counted twice");
        account.saved.as_millis()
    }

    #[test]
    fn processors_are_scarce_until_work_in_a_row_has_found_them_free() {
        assert_eq!(Account::of_this_thread(1).saved, FIRST_SAVED);
        let gate = Gate::default();
        let ease_after = |ran_ms, waited_ms| {
            gate.settle(&mut account_after(ran_ms, waited_ms));
            gate.ease.lock().unwrap().as_millis()
        };
        gate.await_room(0);
        std::thread::scope(|scope| {
            let second = scope.spawn(|| gate.await_room(1));
            assert_eq!([ease_after(150, 0), ease_after(8, 5), ease_after(150, 30)], [150, 0, 150]);
            assert!(!second.is_finished());
            assert_eq!(ease_after(50, 0), 200);
        });
    }

    #[test]
    fn only_a_thread_that_has_waited_stops_and_no_wait_starves_it() {
        assert_eq!([0, 2, 5, 60_000].map(|waited_ms| earned_ms(8, waited_ms)), [0, 0, 12, 56]);
        assert_eq!(earned_ms(60_000, 60_000), MAX_SAVED.as_millis());
    }

    #[test]
    fn waits_earn_no_stop_on_a_machine_that_is_idle_or_stolen_from() {
        let saved_ms = |ticks: &str| {
            let (figures, now) = (tempfile::tempfile().unwrap(), Instant::now());
            figures.write_all_at(format!("cpu  {ticks} 0 0\ncpu0 1 2 3").as_bytes(), 0).unwrap();
            let mut machine =
                Machine { figures, processors: 2, last: (now, Duration::ZERO), has_room: false };
            machine.has_room(now + HOUR);
            let mut account = Account { machine: Some(machine), ..account_after(8, 5) };
            account.earn();
            account.saved.as_millis()
        };
        // Of 720,000 ticks, the last figure was stolen.
        let machines =
            ["200000 20000 90000 100000 0 0 10000 300000", "300000 90000 90000 230000 0 0 10000 0"];
        assert_eq!(machines.map(saved_ms), [0, 12]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn linux_shows_that_a_thread_has_run() {
        let account = Account::of_this_thread(1);
        std::thread::sleep(Duration::from_millis(1));
        assert!(account.read().unwrap()[0] > account.last[0]);
    }

    #[test]
    fn a_payout_that_is_never_signed_holds_the_sweep_for_what_it_has_saved_and_no_longer() {
        let (gate, began) = (Gate::default(), Instant::now());
        let mut account = Account { saved: MAX_SAVED, ..Account::default() };
        gate.set(true);
        gate.pass(&mut account);
        assert!(began.elapsed() >= MAX_SAVED);
        assert_eq!(account.saved, Duration::ZERO);
    }

    #[test]
    fn the_first_savings_outlast_a_job_and_are_forfeit_once_the_machine_has_room() {
        let mut account = Account { saved: FIRST_SAVED, ..account_after(8, 5) };
        account.earn();
        assert_eq!(account.saved, FIRST_SAVED);

        let (gate, figures) = (Gate::default(), tempfile::tempfile().unwrap());
        figures.write_all_at(b"cpu  0 0 0 0 0 0 0 0", 0).unwrap();
        let idle =
            Machine { figures, processors: 2, last: (Instant::now(), Duration::ZERO), has_room: false };
        let mut account = Account { saved: HOUR / 20, machine: Some(idle), ..Account::default() };
        let began = Instant::now();
        gate.set(true);
        gate.pass(&mut account);
        assert!(began.elapsed() < HOUR / 20, "it has spent them all");
        assert_eq!(account.saved, Duration::ZERO);
    }

    #[test]
    fn every_thread_goes_on_when_the_payout_is_signed() {
        let gate = Gate::default();
        for _ in 0..100 {
            gate.set(true);
            std::thread::scope(|scope| {
                for _ in 0..2 {
                    scope.spawn(|| {
                        let mut account = Account { saved: HOUR / 20, ..Account::default() };
                        gate.pass(&mut account);
                        assert!(account.saved > Duration::ZERO);
                    });
                }
                scope.spawn(|| gate.set(false));
            });
        }
    }
}
