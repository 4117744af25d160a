//! The forecast of the handover under way. For millions of coins it takes seconds, so it is kept, and made only if asked for.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::{Json, extract::State};
use client::api::List;
use federation::{Epoch, Params, settlement::Forecast};

use super::{Shared, extract::Newest};

/// A forecast without an end is made anew after this long, since its obstacle may have passed.
const RETRY_AFTER: Duration = Duration::from_secs(60);

/// A forecast, with the active epoch and the parameters that it is for, and when it was finished.
pub(crate) type Kept = Option<((Epoch, Params), Arc<OnceLock<(Forecast, Instant)>>)>;

/// The forecast of the handover under way, as of the first call after its activation or an amendment. The list is empty until that is ready.
#[utoipa::path(get, path = "/v1/forecast", responses((status = 200, body = List<Forecast>)))]
pub(super) async fn forecast(
    State(gateway): State<Shared>,
    Newest { view, caught_up }: Newest,
) -> Json<List<Forecast>> {
    let state = Arc::clone(&view.state);
    let active = state.unretired_epochs().skip(1).last().filter(|_| caught_up && !state.is_halted());
    let Some(subject) = active.map(|it| (it.epoch, state.params().clone())) else {
        return Json(view.list(caught_up, []));
    };
    let mut kept = gateway.forecast.lock();
    let is_due =
        |(forecast, at): &(Forecast, Instant)| forecast.retired.is_none() && at.elapsed() > RETRY_AFTER;
    kept.take_if(|(old, made)| *old != subject || made.get().is_some_and(is_due));
    let (_, forecast) = kept.get_or_insert_with(|| {
        let forecast = Arc::<OnceLock<_>>::default();
        let place = Arc::clone(&forecast);
        std::thread::spawn(move || {
            service::lower_thread_priority();
            state.forecast().map(|made| place.set((made, Instant::now())))
        });
        (subject, forecast)
    });
    Json(view.list(caught_up, forecast.get().map(|(made, _)| made.clone())))
}
