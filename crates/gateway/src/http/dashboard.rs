//! The dashboard: a few plain files inside the binary, which use the public API and nothing else.

use axum::{Router, http::header, routing::get};

use super::Shared;

/// A file's path, type and text.
macro_rules! asset {
    ($name:literal, $type:literal) => {
        (
            concat!("/dashboard/", $name),
            concat!($type, "; charset=utf-8"),
            include_str!(concat!("../../dashboard/", $name)),
        )
    };
}

const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../dashboard/index.html")),
    asset!("icon.svg", "image/svg+xml"),
    asset!("style.css", "text/css"),
    asset!("api.js", "text/javascript"),
    asset!("chart.js", "text/javascript"),
    asset!("dom.js", "text/javascript"),
    asset!("fees.js", "text/javascript"),
    asset!("funds.js", "text/javascript"),
    asset!("lookup.js", "text/javascript"),
    asset!("main.js", "text/javascript"),
    asset!("memory.js", "text/javascript"),
    asset!("nodes.js", "text/javascript"),
    asset!("results.js", "text/javascript"),
    asset!("rotation.js", "text/javascript"),
    asset!("verdict.js", "text/javascript"),
];
/// The page shows a deposit address, so nothing from elsewhere may run in it or frame it.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'";

pub(super) fn router() -> Router<Shared> {
    FILES.iter().fold(Router::new(), |router, &(path, content_type, text)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, text)))
    })
}
