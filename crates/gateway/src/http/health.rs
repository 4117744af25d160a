//! The two reads that give the verdict. Both can be had from a gateway that has not caught up since its start.

use std::{sync::Arc, time::Instant};

use axum::{Json, extract::State};
use client::api::{AlarmQuery, Alarms, Overview, Problem, Trouble};

use super::{Shared, extract::Query};
use crate::{
    answers::{alarms, doubt::Doubt, health::Evidence, overview::known, signers::Signers},
    problem::Fault,
    shared::Gateway,
    view::View,
};

/// What an operator should look at, the most urgent first, and one verdict on it all.
#[utoipa::path(get, path = "/v1/alarms", params(AlarmQuery), responses((status = 200, body = Alarms)))]
pub(super) async fn alarms(
    State(gateway): State<Shared>,
    Query(query): Query<AlarmQuery>,
) -> Result<Json<Alarms>, Problem> {
    let caught_up = gateway.present().await.is_ok();
    let (view, doubt) = (gateway.view(), gateway.doubt(caught_up));
    let state = if caught_up { Arc::clone(&view.state) } else { gateway.state_to_diagnose() };
    if !view.started && query.allow_old != Some(true) {
        return Err(gateway.problem(Fault::CatchingUp));
    }
    let read = move |view: &View| {
        let evidence = evidence(&gateway, view, &state, &gateway.signers(&state), doubt);
        Alarms {
            position: view.named(state.position()),
            caught_up,
            health: evidence.health(),
            items: evidence.alarms,
        }
    };
    Ok(Json(view.read(read).await))
}

/// All that the dashboard shows: the verdict, and the last confirmed state that this gateway has, however old.
#[utoipa::path(get, path = "/v1/overview", responses((status = 200, body = Overview)))]
pub(super) async fn overview(State(gateway): State<Shared>) -> Json<Overview> {
    let is_present = gateway.present().await.is_ok();
    // Calls that wait together share one answer, which is begun after they all came.
    let (came, shared) = (Instant::now(), Arc::clone(&gateway));
    let mut last = shared.overview.lock().await;
    if let Some((.., overview)) = last.as_ref().filter(|it| it.0 > came && it.1 == is_present) {
        return Json(overview.clone());
    }
    let (begun, view, doubt) = (Instant::now(), gateway.view(), gateway.doubt(is_present));
    let read = move |view: &View| {
        let (state, caught_up) = (&view.state, doubt.is_none());
        let newest =
            if doubt.unconfirmed_for.is_some() { gateway.state_to_diagnose() } else { Arc::clone(state) };
        let mut evidence = evidence(&gateway, view, state, &gateway.signers(&newest), doubt);
        if let Some(alarm) = evidence.alarms.iter_mut().find(|alarm| alarm.code == "unconfirmed") {
            alarm.message = evidence.doubt.who_fails_to_confirm(&newest).unwrap_or_default();
        }
        let health = evidence.health();
        let (Evidence { alarms, doubt, replicas, .. }, sponsors) = (evidence, gateway.sponsor_watch.seen());
        let known = (view.started || state.active().is_some() && view.is_confirmed()).then(|| {
            let waits = gateway.waits.lock().show(state, caught_up, Instant::now());
            known(view, &doubt, &gateway.signers(state), &replicas, waits)
        });
        let (federation_id, position) = (*state.id(), view.named(state.position()));
        Overview { federation_id, position, caught_up, health, alarms, replicas, sponsors, known }
    };
    Json(last.insert((begun, is_present, view.read(read).await)).2.clone())
}

fn evidence(
    gateway: &Gateway,
    view: &View,
    state: &federation::State,
    signers: &Signers,
    doubt: Doubt,
) -> Evidence {
    let (replicas, pace) = (gateway.replicas(), gateway.waits.lock().pace());
    Evidence {
        alarms: alarms::raised(state, signers, &replicas, &doubt, &pace, view.started),
        doubt,
        deferral: state.deferral(),
        shed: gateway.recent_shed(),
        keys: signers.margins(),
        unable: signers.troubled(|trouble| trouble != Trouble::Absent),
        replicas,
        slow: signers.slow().map(|(name, _)| name.clone()).collect(),
        pace,
        lacks_a_sponsor: gateway.sponsor_watch.lacks_one(),
    }
}
