//! A lone replica that certifies whatever blocks a test makes up, by the formats of `docs/protocol.md`.

use std::{collections::HashMap, io, net::SocketAddr, sync::Arc};

use bulletin::Hash;
use ed25519_dalek::{Signer, SigningKey};
use sha2::{Digest, Sha256};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
};

/// The blocks of one volume.
#[derive(Clone)]
pub struct Forgery {
    pub namespace: Hash,
    key: SigningKey,
    last_hash: Hash,
    /// Each block as the fields of a record, and of a head.
    blocks: Vec<(Vec<u8>, Vec<u8>)>,
}

fn header(height: u64, time_ms: u64, parent: &Hash, body: &[u8]) -> Vec<u8> {
    [&height.to_be_bytes()[..], &time_ms.to_be_bytes(), parent, &Sha256::digest(body)].concat()
}

fn hash_of(header: &[u8]) -> Hash {
    Sha256::new().chain_update("bulletin/block/v1").chain_update(header).finalize().into()
}

fn sized(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

impl Forgery {
    pub fn new(namespace: Hash, secret: &[u8; 32]) -> Self {
        let last_hash = hash_of(&header(0, 0, &namespace, &[]));
        Self { namespace, key: SigningKey::from_bytes(secret), last_hash, blocks: Vec::new() }
    }

    /// The blocks as a feed sends them.
    pub fn frames(&self) -> Vec<u8> {
        self.blocks.iter().flat_map(|(record, _)| sized(&[&[0x81], &record[..]].concat())).collect()
    }

    /// Adds a final block, and gives its hash.
    pub fn push(&mut self, time_ms: u64, entries: &[Vec<u8>]) -> Hash {
        let body: Vec<u8> = entries.iter().flat_map(|entry| [vec![0; 8], sized(entry)].concat()).collect();
        let header = header(self.blocks.len() as u64 + 1, time_ms, &self.last_hash, &body);
        self.last_hash = hash_of(&header);
        let proposal = [&[0, 1, 0][..], &self.last_hash].concat();
        let signature =
            self.key.sign(&[b"\x35bulletin/v1/", &self.namespace[..], b"_FINALIZE", &proposal].concat());
        let certificate = [&proposal[..], &1u64.to_be_bytes(), &[1, 1], &signature.to_bytes()].concat();
        self.blocks
            .push(([&header[..48], &sized(&body), &certificate].concat(), [header, certificate].concat()));
        self.last_hash
    }
}

/// Serves these volumes until `tasks` is dropped. Of two with one namespace, it serves the later.
pub async fn serve(volumes: Vec<Forgery>, tasks: &mut JoinSet<()>) -> SocketAddr {
    let volumes: Arc<HashMap<_, _>> = Arc::new(volumes.into_iter().map(|it| (it.namespace, it)).collect());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tasks.spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(answer(socket, Arc::clone(&volumes)));
        }
    });
    address
}

async fn answer(mut socket: TcpStream, volumes: Arc<HashMap<Hash, Forgery>>) -> io::Result<()> {
    let mut blocks = &[][..];
    loop {
        let mut request = vec![0; socket.read_u32().await? as usize];
        socket.read_exact(&mut request).await?;
        let answers = match &request[..] {
            [0x01, 1, namespace @ ..] => {
                blocks = volumes.get(namespace).map_or(&[], |volume| &volume.blocks);
                continue;
            }
            // The head is unsigned, so it proves its block and no more.
            [0x03, ..] => vec![[&[0x82][..], &[0; 65], blocks.last().map_or(&[], |(_, head)| head)].concat()],
            [0x04, from @ ..] => {
                let from = u64::from_be_bytes(from.try_into().unwrap()) as usize;
                blocks.iter().skip(from - 1).map(|(record, _)| [&[0x81], &record[..]].concat()).collect()
            }
            _ => return Ok(()),
        };
        socket.write_all(&answers.iter().flat_map(|answer| sized(answer)).collect::<Vec<_>>()).await?;
    }
}
