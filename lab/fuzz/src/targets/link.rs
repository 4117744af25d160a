//! A signer's socket: a stranger's handshake, a member's encrypted frames, and the answer to a checkup.

#[allow(dead_code)]
#[path = "../../../../crates/signer/src/shell/links/secure.rs"]
mod secure;

use std::{net, sync::Arc, sync::LazyLock, time::Duration};

use federation::{Card, Digest, Position};
use signer::{Call, Lane, Reply, checkup::Health};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
};

use self::secure::Credentials;
use crate::fixtures::{STAGES, encode, rng, tagged};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static LISTENER: LazyLock<TcpListener> = LazyLock::new(|| {
    let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    TcpListener::from_std(listener).unwrap()
});

pub fn seeds() -> Vec<Vec<u8>> {
    let card = &STAGES[0].members[0].card;
    let handshake = [&[0, 32][..], &[9; 32], &[0, 113], &[1; 113]].concat();
    let health = Health { encryption: vec![card.encryption], ..Health::default() };
    vec![
        tagged(0, &handshake),
        tagged(1, [&[0, 48][..], &[9; 48]].concat()),
        tagged(2, encode(&Call::Ping { position: Position(7), challenge: 1 })),
        tagged(2, encode(&Call::Signed { number: Default::default(), signatures: card.proofs.into() })),
        tagged(3, encode(&Reply::Nonces(threshold::signing::nonces(2, &mut rng()).1))),
        tagged(4, encode(&(health, card.proofs[0]))),
    ]
}

pub fn run(input: &[u8]) {
    let [tag @ 0..=4, bytes @ ..] = input else { return };
    let members = &STAGES[0].members;
    let credentials = |index: usize| Credentials {
        federation: Digest([7; 32]),
        identity: Arc::clone(&members[index].identity),
    };
    let (us, them, their_key) = (credentials(0), credentials(1), members[1].card.identity);
    RUNTIME.block_on(async {
        if *tag == 4 {
            return checkup(&members[1].card, bytes).await;
        }
        let ours = TcpStream::connect(LISTENER.local_addr().unwrap()).await.unwrap();
        let mut theirs = accept().await;
        if *tag < 2 {
            theirs.write_all(bytes).await.unwrap();
            theirs.shutdown().await.unwrap();
            let opened = match tag {
                0 => us.accept(ours, |_| true).await,
                _ => us.dial(ours, their_key, Lane::Urgent).await,
            };
            return assert!(opened.is_err(), "a stranger got in");
        }
        let opened = tokio::try_join!(us.dial(ours, their_key, Lane::Urgent), them.accept(theirs, |_| true));
        let (mut ours, mut theirs) = opened.unwrap();
        theirs.writer.write(bytes).await.unwrap();
        match tag {
            2 => drop(ours.reader.read::<Call>().await),
            _ => drop(ours.reader.read::<Reply>().await),
        }
    });
}

async fn checkup(card: &Card, bytes: &[u8]) {
    let card = Card { endpoint: LISTENER.local_addr().unwrap().to_string(), ..card.clone() };
    let answer = async {
        let mut socket = accept().await;
        socket.read_exact(&mut [0; 33]).await.unwrap();
        socket.write_all(bytes).await.unwrap();
        socket.shutdown().await.unwrap();
        socket
    };
    let (health, _socket) = tokio::join!(signer::checkup::call(&card), answer);
    assert!(health.is_err(), "an answer without the identity key was believed");
}

/// The socket closes with a reset, so that thousands a second leave no ports waiting behind.
async fn accept() -> TcpStream {
    let (socket, _) = LISTENER.accept().await.unwrap();
    #[allow(deprecated, reason = "only a linger above zero blocks")]
    socket.set_linger(Some(Duration::ZERO)).unwrap();
    socket.set_nodelay(true).unwrap();
    socket
}
