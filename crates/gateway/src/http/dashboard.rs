//! The dashboard: a few plain files inside the binary, which use the public API and nothing else.

use axum::{Router, http::header, routing::get};

use super::Shared;

const HTML: &str = "text/html; charset=utf-8";
const FILES: &[(&str, &str, &str)] = &[("/", HTML, include_str!("../../dashboard/index.html"))];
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
