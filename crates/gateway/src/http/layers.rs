//! What is done for every route of the API: unknown parameters are refused, and browsers may read.

use std::sync::Arc;

use axum::{
    extract::{MatchedPath, Request, State},
    http::{HeaderValue, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use utoipa::openapi::{OpenApi, RefOr, path::ParameterIn};

use super::Shared;
use crate::problem::Fault;

/// A filter that is misspelt must not pass for no filter. The schema says which parameters a route has.
pub(super) async fn refuse_unknown_parameters(
    State((gateway, schema)): State<(Shared, Arc<OpenApi>)>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let given: Vec<(String, String)> =
        serde_urlencoded::from_str(request.uri().query().unwrap_or_default()).unwrap_or_default();
    let known: Vec<_> = parameters(&schema, route.as_str(), request.method()).collect();
    let Some((unknown, _)) = given.iter().find(|(name, _)| !known.contains(&name.as_str())) else {
        return next.run(request).await;
    };
    let known = if known.is_empty() { "none".into() } else { known.join(", ") };
    let detail = format!("there is no parameter `{unknown}`; this call takes {known}");
    gateway.problem(Fault::Malformed(detail)).into_response()
}

fn parameters<'a>(
    schema: &'a OpenApi,
    route: &str,
    method: &Method,
) -> impl Iterator<Item = &'a str> + use<'a> {
    let path = schema.paths.paths.get(route);
    let operation =
        path.and_then(|path| if method == Method::POST { &path.post } else { &path.get }.as_ref());
    operation.into_iter().flat_map(|operation| operation.parameters.iter().flatten()).filter_map(
        |parameter| match parameter {
            RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(&*parameter.name),
            _ => None,
        },
    )
}

/// CORS. Any page may read, since all of it is on the public log and no call carries credentials.
pub(super) async fn let_browsers_read(request: Request, next: Next) -> Response {
    let preflight = [
        (header::ACCESS_CONTROL_ALLOW_METHODS, "GET"),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "*"),
        (header::ACCESS_CONTROL_MAX_AGE, "86400"),
    ];
    let asks_to_read =
        request.headers().get(header::ACCESS_CONTROL_REQUEST_METHOD).is_some_and(|it| it == "GET");
    let mut response = match *request.method() {
        Method::OPTIONS if asks_to_read => (StatusCode::NO_CONTENT, preflight).into_response(),
        Method::GET | Method::HEAD => next.run(request).await,
        _ => return next.run(request).await,
    };
    for name in [header::ACCESS_CONTROL_ALLOW_ORIGIN, header::ACCESS_CONTROL_EXPOSE_HEADERS] {
        response.headers_mut().insert(name, HeaderValue::from_static("*"));
    }
    response
}
