//! The wire format, written again from `docs/protocol.md`, so that tests can speak it badly.

use std::io;

use ed25519_dalek::{Signer, SigningKey};
use sha2::{Digest, Sha256};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub const HELLO: u8 = 0x01;
pub const APPEND: u8 = 0x02;
pub const ASK_HEAD: u8 = 0x03;
pub const FOLLOW: u8 = 0x04;
pub const ASK_NOTARIZED: u8 = 0x14;
pub const NOTARIZED: u8 = 0x94;
pub const RECORD: u8 = 0x81;
pub const HEAD: u8 = 0x82;
pub const FINAL: u8 = 0x83;
pub const REFUSED: u8 = 0x84;
pub const ERROR: u8 = 0x85;

/// Where a record's body starts, counting from its kind.
pub const BODY_AT: usize = 1 + 8 + 8 + 32 + 4;
/// Where a head's height starts.
pub const HEADER_AT: usize = 1 + 1 + 64;

pub fn framed(payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes(), payload].concat()
}

pub fn hello(namespace: &[u8; 32]) -> Vec<u8> {
    framed(&[&[HELLO, 1][..], namespace].concat())
}

pub fn append(tag: u64, entry: &[u8]) -> Vec<u8> {
    framed(&[&[APPEND][..], &tag.to_be_bytes(), &framed(entry)].concat())
}

pub fn u64_at(bytes: &[u8], at: usize) -> u64 {
    u64::from_be_bytes(bytes[at..at + 8].try_into().unwrap())
}

pub fn u32_at(bytes: &[u8], at: usize) -> usize {
    u32::from_be_bytes(bytes[at..at + 4].try_into().unwrap()) as usize
}

/// Where a record's certificate starts.
pub fn certificate_at(record: &[u8]) -> usize {
    BODY_AT + u32_at(record, BODY_AT - 4)
}

/// Signs a head, whatever it now says, as the replica with this secret key.
pub fn sign_head(head: &mut [u8], namespace: &[u8; 32], challenge: &[u8], key: &[u8; 32]) {
    let hash =
        |header| Sha256::new().chain_update(b"bulletin/block/v1").chain_update(header).finalize().to_vec();
    let hash = head.get(HEADER_AT..HEADER_AT + 80).map(hash).unwrap_or_default();
    let message = [b"\x31bulletin/v1/", &namespace[..], b"_HEAD", challenge, &head[1..2], &hash].concat();
    head[2..HEADER_AT].copy_from_slice(&SigningKey::from_bytes(key).sign(&message).to_bytes());
}

/// What the replica with this secret key answers if it has no notarized block. `asked` is the request without its kind.
pub fn nothing_notarized(namespace: &[u8; 32], asked: &[u8], key: &[u8; 32]) -> Vec<u8> {
    let message = [b"\x36bulletin/v1/", &namespace[..], b"_NOTARIZED", asked].concat();
    [&[NOTARIZED][..], &SigningKey::from_bytes(key).sign(&message).to_bytes()].concat()
}

/// An unsigned head, of a block with this height and timestamp that these four keys certify.
pub fn certified_head(height: u64, timestamp_ms: u64, namespace: &[u8; 32], keys: [[u8; 32]; 4]) -> Vec<u8> {
    let header = [&height.to_be_bytes()[..], &timestamp_ms.to_be_bytes(), &[0; 64]].concat();
    let hash = Sha256::new().chain_update(b"bulletin/block/v1").chain_update(&header).finalize();
    let proposal = [&[0, 2, 1][..], &hash].concat();
    [&[HEAD, 1][..], &[0; 64], &header, &signed_by_all(&proposal, b"_FINALIZE", namespace, keys)].concat()
}

fn signed_by_all(proposal: &[u8], vote: &[u8; 9], namespace: &[u8; 32], keys: [[u8; 32]; 4]) -> Vec<u8> {
    let message = [b"\x35bulletin/v1/", &namespace[..], vote, proposal].concat();
    let mut keys = keys.map(|key| SigningKey::from_bytes(&key));
    keys.sort_by_key(|key| key.verifying_key().to_bytes());
    let signatures = keys.map(|key| key.sign(&message).to_bytes()).concat();
    let signers = [&4u64.to_be_bytes()[..], &[0b1111, 4]].concat();
    [proposal, &signers, &signatures].concat()
}

pub async fn receive(input: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut payload = vec![0; input.read_u32().await? as usize];
    input.read_exact(&mut payload).await?;
    Ok(payload)
}

pub async fn send(output: &mut (impl AsyncWrite + Unpin), payload: &[u8]) -> io::Result<()> {
    output.write_all(&framed(payload)).await
}
