//! The signer's port. Anyone can knock, and each answer costs a key exchange or a signature. So handshakes and
//! checkups have a thread of their own, and only a member's finished link reaches the thread that pays.

use std::{io, sync::Arc, thread, time::Duration};

use federation::Key;
use service::Seats;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Builder,
    time::{sleep, timeout},
};

use super::{HANDSHAKE_TIMEOUT, Shared, meter::Payer, tuned};
use crate::{Input, checkup};

/// For strangers, and as many again for our peers' addresses, so that no crowd of strangers can end a peer's handshake.
/// None counts as in use, so a newcomer always gets in: the oldest from the busiest address gives way.
const MAX_HANDSHAKES: usize = if cfg!(test) { 64 } else { 512 };
/// What a new link takes from its peer's allowance. It wakes every duty, and makes us dial that peer at once.
const LINK_PRICE: f64 = 16.0;

/// Serves the port for as long as the duties run.
pub(super) fn open(listener: TcpListener, shared: Arc<Shared>) -> io::Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let (listener, _inside) = (listener.into_std()?, runtime.enter());
        TcpListener::from_std(listener)?
    };
    let serve = async move {
        service::lower_thread_priority();
        tokio::select! {
            () = listen(listener, &shared) => {}
            () = shared.inputs.closed() => {}
        }
    };
    thread::Builder::new().name("door".into()).spawn(move || runtime.block_on(serve)).map(drop)
}

async fn listen(listener: TcpListener, shared: &Arc<Shared>) {
    let [mut peers, mut strangers] = [(); 2].map(|()| Seats::new(MAX_HANDSHAKES));
    loop {
        let Ok((socket, from)) = listener.accept().await else {
            // Most likely there are no file descriptors left just now.
            sleep(Duration::from_millis(25)).await;
            continue;
        };
        let handshakes = if shared.table().is_a_peers(from.ip()) { &mut peers } else { &mut strangers };
        if handshakes.make_room(from.ip()).await {
            let greeting = greet(socket, Arc::clone(shared));
            handshakes.seat(from.ip(), |_| timeout(HANDSHAKE_TIMEOUT, greeting));
        }
    }
}

async fn greet(socket: TcpStream, shared: Arc<Shared>) -> io::Result<()> {
    if checkup::is_call(&socket).await? {
        let health = shared.health.borrow().clone();
        return checkup::answer(socket, health, &shared.credentials.identity).await;
    }
    let is_welcome = |peer: &Key| shared.table().peers.contains_key(peer);
    let from = socket.peer_addr()?.ip();
    let stream = shared.credentials.accept(tuned(socket)?, is_welcome).await?;
    shared.table().note_address(&stream.peer, false, from);
    if shared.meter.try_pay(Payer { peer: stream.peer, lane: stream.lane, dialled: false }, LINK_PRICE) {
        let carrier = shared.carriers[stream.lane as usize].clone();
        let stream = stream.move_to(&carrier)?;
        carrier.spawn(async move { shared.carry(stream, false, Input::Call).await });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::SocketAddr,
    };

    use federation::Digest;
    use socket2::{Domain, Socket, Type};

    use threshold::Secret;
    use tokio::{
        runtime::Handle,
        sync::{mpsc, watch},
    };

    use super::{
        super::{Links, secure::Credentials},
        *,
    };
    use crate::{
        Lane, LinkId,
        duties::allowance::{Limits, Window},
    };

    /// A checkup's question.
    const QUESTION: [u8; 33] = [0xff; 33];

    fn open_port() -> (SocketAddr, (Links, impl Sized)) {
        let listener = service::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, (inputs, inbox)) = (listener.local_addr().unwrap(), mpsc::channel(1));
        let identity = Arc::new(Secret::generate(&mut rand::thread_rng()));
        let health = watch::channel(checkup::Health::default()).1;
        (
            address,
            (
                Links::start(listener, Digest::default(), identity, inputs, health, Handle::current())
                    .unwrap(),
                inbox,
            ),
        )
    }

    fn connect(from: [u8; 4], to: SocketAddr) -> Socket {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from((from, 0)).into()).unwrap();
        socket.connect(&to.into()).unwrap();
        socket.set_read_timeout(Some(HANDSHAKE_TIMEOUT)).unwrap();
        socket
    }

    fn is_answered(mut socket: Socket, question: &[u8]) -> bool {
        socket.write_all(question).and_then(|()| socket.read_exact(&mut [0])).is_ok()
    }

    /// This test never yields, so nothing runs on its thread, which stands for the one that pays.
    #[tokio::test]
    async fn strangers_are_served_without_the_duties_thread() {
        let (address, _port) = open_port();
        let first_noise_message = [&[0, 32][..], &[9; 32]].concat();
        assert!(is_answered(connect([127, 0, 0, 1], address), &QUESTION));
        assert!(is_answered(connect([127, 0, 0, 1], address), &first_noise_message));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_flood_from_one_address_ends_no_handshake_from_another() {
        let (address, _port) = open_port();
        let slow = connect([127, 0, 0, 1], address);
        let _flood: Vec<_> = (0..MAX_HANDSHAKES).map(|_| connect([127, 0, 0, 2], address)).collect();
        assert!(is_answered(connect([127, 0, 0, 2], address), &QUESTION));
        assert!(is_answered(slow, &QUESTION));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_flood_from_many_addresses_ends_no_handshake_from_a_peers() {
        let (address, (links, _inbox)) = open_port();
        let peer = service::bind(([127, 0, 0, 3], 0).into()).unwrap();
        links.connect([(Key([1; 32]), peer.local_addr().unwrap().to_string())].into());
        let (dialled, _) = peer.accept().await.unwrap();
        dialled.peek(&mut [0]).await.unwrap();

        let slow = connect([127, 0, 0, 3], address);
        let _flood: Vec<_> =
            (1..=MAX_HANDSHAKES as u8).map(|host| connect([127, 0, 1, host], address)).collect();
        assert!(is_answered(connect([127, 0, 0, 2], address), &QUESTION));
        assert!(is_answered(slow, &QUESTION));
    }

    /// A message that does not decode has been read and decrypted all the same, on the thread that pays.
    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn dialling_again_buys_no_more_reading_than_the_allowance_covers() {
        let [ours, theirs] = [(); 2].map(|()| Arc::new(Secret::generate(&mut rand::thread_rng())));
        let listener = service::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, (inputs, _inbox)) = (listener.local_addr().unwrap(), mpsc::channel(1_000));
        let health = watch::channel(checkup::Health::default()).1;
        let links =
            Links::start(listener, Digest::default(), Arc::clone(&ours), inputs, health, Handle::current())
                .unwrap();
        links.connect([(theirs.public().into(), "127.0.0.1:1".to_string())].into());
        // Enough for a link and about 220 kB.
        let each_peer = Window { floor: 0.0, ceiling: 256.0 };
        links.set_limits([Limits { each_peer, spare: Window::default() }; 2]);

        let (peer, junk) =
            (Credentials { federation: Digest::default(), identity: theirs }, vec![9; 500_000]);
        let payer = Payer { peer: peer.identity.public().into(), lane: Lane::Urgent, dialled: false };
        for _ in 0..5 {
            let socket = TcpStream::connect(address).await.unwrap();
            let mut stream = peer.dial(socket, ours.public().into(), Lane::Urgent).await.unwrap();
            let closed = async {
                stream.writer.write(&junk).await?;
                stream.reader.read::<u8>().await
            };
            let in_debt = async {
                while links.shared.meter.try_pay(payer, f64::EPSILON) {
                    sleep(Duration::from_millis(5)).await;
                }
            };
            tokio::select! { _ = closed => {}, () = in_debt => {} }
        }
        assert_eq!(links.shared.table().next_link.0 - LinkId::FIRST.0, 1, "links that were accepted");
    }
}
