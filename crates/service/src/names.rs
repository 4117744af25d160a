//! Looking up host names.
//!
//! Other parties choose their names, and so how long a lookup takes, and a lookup cannot be cancelled. So it never runs on
//! a runtime's threads, which have the node's own work to do, and all who ask for a name meanwhile share it. While name servers
//! are slow, the last answer serves, since a caller's limit on connecting may be shorter than any lookup.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::{net::TcpStream, sync::watch, task::JoinSet, time::timeout};

const HEAD_START: Duration = Duration::from_millis(250);
/// Callers give up after about twice this, and then begin with the first address again.
const ALL_BEGIN_WITHIN: Duration = Duration::from_secs(1);
/// After this long, a lookup goes on aside if the name has had an answer before.
const FRESH_WITHIN: Duration = Duration::from_millis(200);
const MAX_REMEMBERED: usize = 4_096;

type Outcome = Option<Result<Vec<SocketAddr>, String>>;
type Resolver = fn(&str) -> io::Result<Vec<SocketAddr>>;

struct Lookups {
    under_way: BTreeMap<String, watch::Receiver<Outcome>>,
    last_answers: BTreeMap<String, Vec<SocketAddr>>,
}

/// Has an HTTP client [look up](look_up) its hosts.
pub struct Names;

impl Names {
    /// Waits for this host's first lookup, which a request's own limits should not include. The request reports a failure.
    pub async fn learn(url: &reqwest::Url) {
        let Some(address) = url.domain().map(|host| format!("{host}:0")) else { return };
        if !lookups().last_answers.contains_key(&address) {
            let _may_fail = look_up(&address).await;
        }
    }
}

impl Resolve for Names {
    fn resolve(&self, name: Name) -> Resolving {
        let address = format!("{}:0", name.as_str());
        Box::pin(async move { Ok(Box::new(look_up(&address).await?.into_iter()) as Addrs) })
    }
}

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

/// What `host:port` stands for, or last stood for if a lookup is slow.
pub async fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    look_up_by(|name| name.to_socket_addrs().map(Iterator::collect), address).await
}

async fn look_up_by(resolver: Resolver, address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let mut outcome = join_or_start(resolver, address)?;
    if timeout(FRESH_WITHIN, outcome.wait_for(Option::is_some)).await.is_err()
        && let Some(last) = lookups().last_answers.get(address)
    {
        return Ok(last.clone());
    }
    let outcome = outcome.wait_for(Option::is_some).await.map_err(io::Error::other)?;
    outcome.clone().expect("it was waited for").map_err(io::Error::other)
}

fn join_or_start(resolver: Resolver, address: &str) -> io::Result<watch::Receiver<Outcome>> {
    let mut all = lookups();
    if let Some(lookup) = all.under_way.get(address) {
        return Ok(lookup.clone());
    }
    let ((sender, lookup), name) = (watch::channel(None), address.to_owned());
    thread::Builder::new().name("lookup".into()).spawn(move || {
        let (found, mut all) = (resolver(&name).map_err(|error| error.to_string()), lookups());
        all.under_way.remove(&name);
        if let Ok(addresses) = &found {
            if all.last_answers.len() >= MAX_REMEMBERED {
                all.last_answers.pop_first();
            }
            all.last_answers.insert(name, addresses.clone());
        }
        sender.send_replace(Some(found));
    })?;
    all.under_way.insert(address.to_owned(), lookup.clone());
    Ok(lookup)
}

fn lookups() -> MutexGuard<'static, Lookups> {
    static LOOKUPS: Mutex<Lookups> =
        Mutex::new(Lookups { under_way: BTreeMap::new(), last_answers: BTreeMap::new() });
    LOOKUPS.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    /// Bug 802.
    #[tokio::test]
    async fn the_last_answer_serves_while_a_lookup_hangs_and_no_longer() {
        static PORT: Mutex<u16> = Mutex::new(1);
        let resolver: Resolver = |_| Ok(vec![([127, 0, 0, 1], *PORT.lock().unwrap()).into()]);
        let port = async || {
            timeout(Duration::from_secs(30), look_up_by(resolver, "slow:0")).await.expect("it waits").unwrap()
                [0]
            .port()
        };
        assert_eq!(port().await, 1);
        let (release, released) = std::sync::mpsc::channel::<()>();
        let (hold, is_held) = tokio::sync::oneshot::channel();
        thread::spawn(move || {
            let mut port = PORT.lock().unwrap();
            (*port, _, _) = (2, hold.send(()), released.recv());
        });
        is_held.await.unwrap();
        assert_eq!(port().await, 1);
        drop(release);
        timeout(Duration::from_secs(30), async { while port().await != 2 {} }).await.unwrap();
    }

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
