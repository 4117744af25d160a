//! Downloads from a replica's metrics port. Nothing that it says is trusted, and it is given only so much time and memory.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use federation::{
    Checkpoint, Digest, State,
    page::{self, Page},
};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use reqwest::Client;

use super::{Snapshot, Store, format};
use crate::{Federation, files::blocking};

/// A source that is silent for this long is left.
const SILENCE: Duration = Duration::from_secs(2);
/// So is one that is slower than this. It is low, since all that was fetched is then fetched again, or else the whole log.
const MIN_BYTES_PER_S: u64 = 64 << 10;
/// An honest source keeps four snapshots, and each name is about a hundred bytes.
const MAX_LIST_BYTES: u64 = 1 << 10;
/// How many pages are on their way at once.
const PAGES_AT_ONCE: usize = 4;

pub(super) struct Source {
    url: String,
    client: Client,
    /// The time that its pages have taken, and more for each that it failed to give.
    cost: Mutex<Duration>,
}

impl Source {
    pub fn new(url: &str) -> Self {
        let client = Client::builder().no_proxy().connect_timeout(SILENCE).read_timeout(SILENCE).build();
        let client = client.expect("a client without TLS needs nothing from the system");
        Self { url: url.into(), client, cost: Mutex::default() }
    }

    /// Those that a node's configuration lists.
    pub fn all_of(federation: &Federation) -> Vec<Self> {
        federation.recovery.iter().flat_map(|recovery| &recovery.sources).map(|url| Self::new(url)).collect()
    }

    /// The snapshots that it claims to have, newest first.
    pub async fn offers(&self) -> Vec<Checkpoint> {
        let list = self.download("snapshots", MAX_LIST_BYTES, 1).await.unwrap_or_default();
        let names = String::from_utf8_lossy(&list);
        names.lines().filter_map(|name| name.parse().ok()).collect()
    }

    /// The bytes that have this name.
    pub async fn snapshot(&self, checkpoint: Checkpoint) -> Option<Vec<u8>> {
        let bytes = self.download(&format!("snapshots/{checkpoint}"), checkpoint.bytes, 1).await?;
        let check = move || Ok(format::split(checkpoint, &bytes).is_some().then_some(bytes));
        let found = blocking(check).await.ok()?;
        if found.is_none() {
            tracing::warn!(source = self.url, %checkpoint, "a source sent other bytes than the checkpoint names");
        }
        found
    }

    async fn page(&self, name: Digest) -> Option<Page> {
        let started = Instant::now();
        let bytes = self.download(&format!("pages/{name}"), page::MAX_BYTES as u64, PAGES_AT_ONCE).await;
        // A copy has no room to spare.
        let page = bytes.map(|bytes| Page::new(&bytes[..])).filter(|page| page.name() == name);
        if page.is_none() {
            tracing::warn!(source = self.url, page = %name, "a source did not send a page, or sent other bytes");
        }
        *self.cost.lock() += started.elapsed() + if page.is_none() { SILENCE } else { Duration::ZERO };
        page
    }

    /// So many downloads may share the link.
    async fn download(&self, path: &str, max_bytes: u64, at_once: usize) -> Option<Vec<u8>> {
        let patience = SILENCE + Duration::from_secs(max_bytes / MIN_BYTES_PER_S * at_once as u64);
        let request = self.client.get(format!("{}/{path}", self.url)).timeout(patience);
        let mut response = request.send().await.ok()?.error_for_status().ok()?;
        let mut bytes = Vec::new();
        while let Some(chunk) = response.chunk().await.ok()? {
            bytes.extend_from_slice(&chunk);
            if bytes.len() as u64 > max_bytes {
                return None;
            }
        }
        Some(bytes)
    }
}

/// Gathers the pages of snapshots whose names are trusted, so what it holds is bounded by a true state.
pub(super) struct Gatherer<'a> {
    sources: &'a [Source],
    store: Option<&'a Store>,
    /// A second try needs most of the same pages.
    found: BTreeMap<Digest, Page>,
}

impl<'a> Gatherer<'a> {
    /// It shares the pages of `known`, which are most of a later state's.
    pub fn new(sources: &'a [Source], store: Option<&'a Store>, known: &State) -> Self {
        Self { sources, store, found: known.pages().map(|page| (page.name(), page.clone())).collect() }
    }

    /// The snapshot with these bytes, unless nobody has one of its pages.
    pub async fn complete(
        &mut self,
        checkpoint: Checkpoint,
        bytes: Vec<u8>,
        opening: &Arc<State>,
    ) -> Option<Snapshot> {
        let (names, sources, store) = (page::named_in(&bytes[..])?, self.sources, self.store);
        let lacking: Vec<_> = names.iter().copied().filter(|name| !self.found.contains_key(name)).collect();
        let mut pages =
            stream::iter(lacking).map(|name| find(sources, store, name)).buffer_unordered(PAGES_AT_ONCE);
        while let Some(page) = pages.next().await {
            self.found.insert(page.as_ref()?.name(), page?);
        }
        let (pages, opening) =
            (names.iter().map(|name| self.found[name].clone()).collect(), Arc::clone(opening));
        blocking(move || Ok(Snapshot::decode(checkpoint, &bytes, pages, &opening).ok())).await.ok()?
    }
}

/// Looks on the node's own disk, and then asks first the source that has cost least. So all get the same share of the
/// time, and one that lies or stalls is seldom asked.
pub(super) async fn find(sources: &[Source], store: Option<&Store>, name: Digest) -> Option<Page> {
    if let Some(pages) = store.map(|store| store.pages.clone())
        && let Ok(Some(page)) = blocking(move || pages.read(name)).await
    {
        return Some(page);
    }
    let mut sources: Vec<_> = sources.iter().collect();
    sources.sort_by_cached_key(|source| *source.cost.lock());
    for source in sources {
        if let Some(page) = source.page(name).await {
            return Some(page);
        }
    }
    None
}
