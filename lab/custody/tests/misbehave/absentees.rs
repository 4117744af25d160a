//! 43-of-64 with 21 liars, who deal bad shares to the 15 honest members that are cut off from the ceremony.

use std::{ops::Range, sync::Arc};

use anyhow::Result;
use federation::{
    MemberIndex, MemberSet, State,
    ceremony::{AbortReason, Ceremony, Phase},
};
use harness::{
    Devnet, Recorder, Role, Rotation,
    devnet::{Carried, Metrics},
    evidence,
    load::{Load, Profile},
};

use crate::liars::{LIARS, with_liars};

/// As many as the rotation's `min_ready` can spare.
const ABSENT: Range<usize> = 49..64;

struct Siege {
    load: Load,
    recorder: Recorder,
    signers: Vec<String>,
    devnet: Devnet,
}

impl Siege {
    async fn start(lies: &[&[&str]]) -> Result<Self> {
        let devnet = with_liars(200, lies).await?;
        let recorder = Recorder::start(&devnet).await?;
        let load = recorder.load(Profile { seed: 1, rate: 10.0, ..Profile::default() }).await?;
        Ok(Self { load, recorder, signers: devnet.names(Role::Signer), devnet })
    }

    async fn cut_off_and_rotate(&self) -> Result<Carried> {
        self.signers[ABSENT].iter().try_for_each(|name| self.devnet.pause(name))?;
        self.devnet
            .rotate(&Rotation { min_ready: Some(ABSENT.start as u16), ..Rotation::to("s1-s64")? })
            .await
    }

    fn reconnect(&self) -> Result<()> {
        self.signers[ABSENT].iter().try_for_each(|name| self.devnet.resume(name))
    }

    async fn await_catching_up(&self) -> Result<()> {
        let end = self.recorder.state().position().0 as f64;
        for name in &self.signers[ABSENT] {
            let position =
                async || Metrics::of(self.devnet.node(name).ok()?).await.ok()?.value("follower_position");
            harness::eventually("a member to catch up", async || {
                Ok(position().await.filter(|at| *at >= end))
            })
            .await?;
        }
        Ok(())
    }

    async fn await_ceremony(&self, what: &str, test: impl Fn(&Ceremony) -> bool) -> Result<Arc<Ceremony>> {
        let state = self.recorder.wait_for(what, |state| test(state.newest_ceremony())).await?;
        Ok(Arc::clone(state.newest_ceremony()))
    }

    /// Sees more withdrawals accepted, and then every one of them paid and every promise kept.
    async fn finish(self) -> Result<()> {
        let more = self.recorder.state().next_sequence() + 20;
        self.recorder.wait_for("more withdrawals", |state: &State| state.next_sequence() >= more).await?;
        self.load.stop().await;
        let history = evidence::complete(self.recorder.finish().await?, &self.devnet)?;
        assert_eq!(harness::check(&history), []);
        let longest_ms = harness::bench::handover::overall(&history).wait_max_ms;
        assert!(
            longest_ms <= harness::history::MAX_WAIT_MS as f64,
            "a request was refused, or waited {longest_ms} ms"
        );
        Ok(())
    }
}

fn seats(range: impl Iterator<Item = usize>) -> MemberSet {
    range.map(|seat| MemberIndex(seat as u16)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn payouts_go_on_when_21_liars_cheat_15_absent_members_and_then_fall_silent() -> Result<()> {
    let siege = Siege::start(&[&["cheat_the_absent", "false_findings"]]).await?;
    let rotation = siege.cut_off_and_rotate().await?;
    siege.recorder.await_activation(&rotation).await?;
    siege.reconnect()?;
    siege.devnet.kill_together(&siege.signers[..LIARS])?;

    // The 43 that are left are all needed, and with the old key gone they can pay only with the new one.
    siege.recorder.await_handover(&rotation).await?;
    let ceremony = siege.await_ceremony("every share proof", |it| it.ready.len() >= 64).await?;
    let counted_liars: Vec<_> =
        seats(0..LIARS).iter().filter(|it| ceremony.dealings.contains_key(it)).collect();
    assert!(counted_liars.len() >= 15, "28 honest dealers were present, and it takes 43");
    assert!(ceremony.cheats.iter().eq(&counted_liars));
    siege.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn liars_that_leave_too_few_dealers_are_named_and_gain_nothing_by_answering_first() -> Result<()> {
    let lies: [&[&str]; 2] =
        [&["cheat_the_absent", "invalid_escrow", "false_findings"], &["cheat_the_absent", "withheld_escrow"]];
    let siege = Siege::start(&lies).await?;
    siege.cut_off_and_rotate().await?;
    let ended = siege.await_ceremony("the abort", |it| it.epoch.0 == 1 && !it.is_running()).await?;
    let Phase::Aborted { reason, failed } = &ended.phase else { panic!("28 good dealers are too few") };
    assert_eq!(*reason, AbortReason::TooFewDealers);
    assert_eq!(MemberSet::from_iter(failed.iter().copied()), seats((0..LIARS).chain(ABSENT)));

    siege.reconnect()?;
    siege.await_catching_up().await?;

    // This time the 15 are only slow. They are back once the dealing phase has ended without them.
    let rotation = siege.cut_off_and_rotate().await?;
    let has_gone_on =
        |it: &Ceremony| it.id == rotation.ceremony && !matches!(it.phase, Phase::Dealing { .. });
    siege.await_ceremony("the dealing phase to end", has_gone_on).await?;
    siege.reconnect()?;
    siege.recorder.await_activation(&rotation).await?;
    let honest = seats(LIARS..64);
    let all_ready = |it: &Ceremony| honest.iter().all(|member| it.ready.contains_key(&member));
    let ceremony = siege.await_ceremony("every honest member's share proof", all_ready).await?;
    assert_eq!(ceremony.dealings.keys().copied().collect::<MemberSet>(), honest);
    siege.finish().await
}
