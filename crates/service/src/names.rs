//! Looking up host names.
//!
//! Other parties choose their names, and so how long a lookup takes, and a lookup cannot be cancelled. So it never runs on
//! a runtime's threads, which have the node's own work to do, and all who ask for a name meanwhile share it.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Mutex, MutexGuard, PoisonError},
    thread,
};

use tokio::{net::TcpStream, sync::watch};

type Outcome = Option<Result<Vec<SocketAddr>, String>>;

/// Connects to `host:port`. Dropping the future leaves nothing that holds up any other work.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    TcpStream::connect(&*look_up(address).await?).await
}

/// What `host:port` stands for. No answer is kept once it has been given.
pub async fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let mut outcome = join_or_start(address)?;
    let outcome = outcome.wait_for(Option::is_some).await.map_err(io::Error::other)?;
    outcome.clone().expect("it was waited for").map_err(io::Error::other)
}

fn join_or_start(address: &str) -> io::Result<watch::Receiver<Outcome>> {
    let mut lookups = under_way();
    if let Some(lookup) = lookups.get(address) {
        return Ok(lookup.clone());
    }
    let ((sender, lookup), name) = (watch::channel(None), address.to_owned());
    thread::Builder::new().name("lookup".into()).spawn(move || {
        let found = name.to_socket_addrs().map(Iterator::collect).map_err(|error| error.to_string());
        under_way().remove(&name);
        sender.send_replace(Some(found));
    })?;
    lookups.insert(address.to_owned(), lookup.clone());
    Ok(lookup)
}

fn under_way() -> MutexGuard<'static, BTreeMap<String, watch::Receiver<Outcome>>> {
    static LOOKUPS: Mutex<BTreeMap<String, watch::Receiver<Outcome>>> = Mutex::new(BTreeMap::new());
    LOOKUPS.lock().unwrap_or_else(PoisonError::into_inner)
}
