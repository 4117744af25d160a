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
    time::Duration,
};

use tokio::{net::TcpStream, sync::watch, task::JoinSet, time::timeout};

const HEAD_START: Duration = Duration::from_millis(250);
/// Callers give up after about twice this, and then begin with the first address again.
const ALL_BEGIN_WITHIN: Duration = Duration::from_secs(1);

type Outcome = Option<Result<Vec<SocketAddr>, String>>;

/// Connects to `host:port`. Dropping the future leaves nothing that holds up any other work.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    connect_to_any(&look_up(address).await?).await
}

/// Takes the first that connects. An address that is silent only has a head start on the next.
async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    if let [] | [_] = addresses {
        return TcpStream::connect(addresses).await;
    }
    let head_start = HEAD_START.min(ALL_BEGIN_WITHIN / addresses.len() as u32);
    let (mut untried, mut tries) = (addresses.iter().copied(), JoinSet::new());
    loop {
        if let Some(address) = untried.next() {
            tries.spawn(TcpStream::connect(address));
        }
        if let Ok(Some(ended)) = timeout(head_start, tries.join_next()).await {
            let outcome = ended?;
            if outcome.is_ok() || tries.is_empty() && untried.len() == 0 {
                return outcome;
            }
        }
    }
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

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    /// Bug 521.
    #[tokio::test]
    async fn neither_a_silent_address_nor_one_that_refuses_hides_the_next() {
        let bound = || {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            (socket.local_addr().unwrap(), socket)
        };
        let ((refusing, _kept), (silent, socket)) = (bound(), bound());
        // A listener whose queue is full drops further calls.
        let (_full, mut queued) = (socket.listen(1).unwrap(), Vec::new());
        while let Ok(stream) = timeout(Duration::from_secs(1), TcpStream::connect(silent)).await {
            queued.push(stream.unwrap());
        }
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let sound = listener.local_addr().unwrap();
        let stream = timeout(Duration::from_secs(30), connect_to_any(&[silent, refusing, sound])).await;
        assert_eq!(stream.expect("it waits for the silent one").unwrap().peer_addr().unwrap(), sound);
        assert!(connect_to_any(&[refusing, refusing]).await.is_err() && connect_to_any(&[]).await.is_err());
    }
}
