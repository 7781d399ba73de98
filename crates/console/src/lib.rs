//! The web console's files, as they are written in `web/`: there is no build step.
//!
//! The console is an ordinary client of the JSON API, so its files are public and hold no data. It
//! can see and do only what its user's token allows.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// A path below the console's root, and what it holds.
pub type File = (&'static str, &'static str);

/// Builds in the named files of the calling crate's `web` folder.
#[macro_export]
macro_rules! files {
    ($($path:literal),* $(,)?) => {
        &[$(($path, include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/web/", $path)))),*]
    };
}

const FILES: &[File] = files![
    "index.html",
    "base.css",
    "pages.css",
    "icon.svg",
    "start.js",
    "app.js",
    "accounts.js",
    "api.js",
    "charts.js",
    "days.js",
    "directory.js",
    "feed.js",
    "fields.js",
    "format.js",
    "guard.js",
    "parts.js",
    "retractions.js",
    "sending.js",
    "pages/accounts.js",
    "pages/cautions.js",
    "pages/duplicates.js",
    "pages/events.js",
    "pages/holdings.js",
    "pages/instruct.js",
    "pages/instructions.js",
    "pages/lookup.js",
    "pages/mandates.js",
    "pages/new-offer.js",
    "pages/offer.js",
    "pages/offers.js",
    "pages/overview.js",
    "pages/review.js",
    "pages/sign-in.js",
    "pages/trade.js",
    "pages/trades.js",
    "pages/tree.js",
    "pages/unconfirmed.js",
    "pages/warnings.js",
    "vendor/hooks.js",
    "vendor/htm.js",
    "vendor/preact.js",
];

/// Memos come from counterparties. Under this policy the browser refuses to turn any string into
/// markup or script, to talk to another origin, and to show the console inside another page.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
     connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
     require-trusted-types-for 'script'; trusted-types 'none'";

/// Serves the console at `/`. Each of `additions` takes the place of any file with its path.
pub fn routes(additions: &[File]) -> Router {
    let is_replaced = |path| additions.iter().any(|(added, _)| *added == path);
    let files = FILES.iter().filter(|(path, _)| !is_replaced(*path)).chain(additions);
    files.fold(Router::new(), |router, &(path, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type(path)),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        let route = if path == "index.html" { "/".to_owned() } else { format!("/console/{path}") };
        router.route(&route, get(async move || (headers, content)))
    })
}

fn content_type(path: &str) -> &'static str {
    match path.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    }
}
