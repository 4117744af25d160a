//! Shows whether the sponsor can act. It has a thread of its own, so that readiness lapses when the worker hangs.

use std::{
    io,
    sync::mpsc::{RecvTimeoutError, Sender, channel},
    thread,
    time::Duration,
};

use service::Probes;

use super::gauges;

/// After each round, send why the sponsor is not ready, if so. That holds for `lifetime`.
pub(super) fn start(probes: Probes, lifetime: Duration) -> io::Result<Sender<Option<String>>> {
    let (sender, rounds) = channel();
    thread::Builder::new().name("readiness".into()).spawn(move || {
        loop {
            match rounds.recv_timeout(lifetime) {
                Ok(why_not) => show(&probes, why_not),
                Err(RecvTimeoutError::Timeout) if probes.is_ready() => {
                    show(&probes, Some("it is waiting for the ledger node".into()))
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return show(&probes, Some("it has stopped".into())),
            }
        }
    })?;
    Ok(sender)
}

fn show(probes: &Probes, why_not: Option<String>) {
    let ready = why_not.is_none();
    if probes.is_ready() != ready {
        tracing::info!(ready, "readiness changed");
    }
    gauges::ready(ready);
    probes.explain(why_not.unwrap_or_default() + "\n");
    probes.set_ready_for(ready.then_some(Duration::MAX));
}
