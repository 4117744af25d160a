//! An encrypted stream between two identities.
//!
//! Noise NN makes the session keys. Each side then signs the handshake's hash with its identity key, which shows
//! that nobody stands in between. The hash covers the federation's id, and the signature also covers who is meant
//! to be at the other end, and who dialled.

use std::{future::ready, io, sync::Arc};

use bitcoin::secp256k1::schnorr::Signature;
use federation::{Digest, Key};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use snow::{HandshakeState, StatelessTransportState};
use threshold::Secret;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    runtime::Handle,
};

use crate::Lane;

const PATTERN: &str = "Noise_NN_25519_AESGCM_SHA256";
const PROTOCOL: &str = "custody/link/v1";
const TAG_BYTES: usize = 16;
/// A message is cut into frames of this many bytes, and ends with the first shorter one.
const FRAME_BYTES: usize = u16::MAX as usize - TAG_BYTES;
/// Enough for a request with the most nonces that a call can order.
const MAX_MESSAGE_BYTES: usize = 512 << 10;
/// All that a stranger can make us read.
const MAX_GREETING_BYTES: usize = 256;

/// The first encrypted message in each direction.
#[derive(Serialize, Deserialize)]
struct Greeting {
    identity: Key,
    lane: Lane,
    signature: Signature,
}

/// An open link.
#[allow(missing_docs, reason = "the names say it")]
pub struct Stream {
    pub reader: Reader,
    pub writer: Writer,
    pub peer: Key,
    pub lane: Lane,
}

/// The half of a link that receives.
pub struct Reader {
    socket: BufReader<OwnedReadHalf>,
    noise: Arc<StatelessTransportState>,
    frames: u64,
}

/// The half of a link that sends.
pub struct Writer {
    socket: OwnedWriteHalf,
    noise: Arc<StatelessTransportState>,
    frames: u64,
}

/// Who we are, and in which federation.
#[allow(missing_docs, reason = "the names say it")]
pub struct Credentials {
    pub federation: Digest,
    pub identity: Arc<Secret>,
}

impl Credentials {
    /// Fails unless the other end is `peer`.
    pub async fn dial(&self, socket: TcpStream, peer: Key, lane: Lane) -> io::Result<Stream> {
        let (mut reader, mut writer, hash) = self.agree_on_keys(socket, true).await?;
        writer.write(&self.greeting(&hash, peer, lane, true)).await?;
        let greeting = self.read_greeting(&mut reader, &hash, false).await?;
        if (greeting.identity, greeting.lane) != (peer, lane) {
            return Err(invalid("another signer listens there"));
        }
        Ok(Stream { reader, writer, peer, lane })
    }

    /// Fails unless the other end proves an identity that `is_welcome`.
    pub async fn accept(&self, socket: TcpStream, is_welcome: impl Fn(&Key) -> bool) -> io::Result<Stream> {
        let (mut reader, mut writer, hash) = self.agree_on_keys(socket, false).await?;
        let Greeting { identity: peer, lane, .. } = self.read_greeting(&mut reader, &hash, true).await?;
        if !is_welcome(&peer) {
            return Err(invalid("it is in no committee that we know"));
        }
        writer.write(&self.greeting(&hash, peer, lane, false)).await?;
        Ok(Stream { reader, writer, peer, lane })
    }

    async fn agree_on_keys(&self, socket: TcpStream, dialled: bool) -> io::Result<(Reader, Writer, Vec<u8>)> {
        let (mut read_half, mut write_half) = split(socket);
        let mut noise = self.handshake(dialled).map_err(invalid)?;
        let mut buffer = [0; MAX_GREETING_BYTES];
        while !noise.is_handshake_finished() {
            if noise.is_my_turn() {
                let length = noise.write_message(&[], &mut buffer).map_err(invalid)?;
                write_half.write_all(&[&(length as u16).to_be_bytes(), &buffer[..length]].concat()).await?;
            } else {
                let length = read_length(&mut read_half, MAX_GREETING_BYTES).await?;
                let frame = read_frame(&mut read_half, length).await?;
                noise.read_message(&frame, &mut buffer).map_err(invalid)?;
            }
        }
        let hash = noise.get_handshake_hash().to_vec();
        let noise = Arc::new(noise.into_stateless_transport_mode().map_err(invalid)?);
        let reader = Reader { socket: read_half, noise: Arc::clone(&noise), frames: 0 };
        Ok((reader, Writer { socket: write_half, noise, frames: 0 }, hash))
    }

    fn handshake(&self, dialled: bool) -> Result<HandshakeState, snow::Error> {
        let prologue = [PROTOCOL.as_bytes(), &self.federation.0].concat();
        let builder = snow::Builder::new(PATTERN.parse()?).prologue(&prologue)?;
        if dialled { builder.build_initiator() } else { builder.build_responder() }
    }

    fn greeting(&self, hash: &[u8], peer: Key, lane: Lane, dialled: bool) -> Vec<u8> {
        let signature = self.identity.sign(&Digest::of(PROTOCOL, &(hash, peer, lane, dialled)).0);
        encode(&Greeting { identity: self.identity.public().into(), lane, signature })
    }

    async fn read_greeting(
        &self,
        reader: &mut Reader,
        hash: &[u8],
        they_dialled: bool,
    ) -> io::Result<Greeting> {
        let greeting: Greeting = reader.read_at_most(MAX_GREETING_BYTES, |_| ready(())).await?;
        let signed =
            Digest::of(PROTOCOL, &(hash, Key::from(self.identity.public()), greeting.lane, they_dialled));
        if greeting.identity.signed(&signed, &greeting.signature) {
            Ok(greeting)
        } else {
            Err(invalid("it did not prove its identity to us"))
        }
    }
}

impl Stream {
    /// Hands an accepted stream to another runtime. Its dialler has waited for our greeting, so nothing is unread.
    pub fn move_to(self, runtime: &Handle) -> io::Result<Self> {
        let Self { reader, writer, peer, lane } = self;
        let socket = reader.socket.into_inner().reunite(writer.socket).map_err(invalid)?.into_std()?;
        let _inside = runtime.enter();
        let (read_half, write_half) = split(TcpStream::from_std(socket)?);
        let (reader, writer) =
            (Reader { socket: read_half, ..reader }, Writer { socket: write_half, ..writer });
        Ok(Self { reader, writer, peer, lane })
    }
}

impl Reader {
    /// The next message.
    pub async fn read<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.read_after(|_| ready(())).await
    }

    /// The same, but it awaits `before_frame` with each frame's length before it reads that frame.
    pub async fn read_after<T: DeserializeOwned, F: Future>(
        &mut self,
        before_frame: impl FnMut(usize) -> F,
    ) -> io::Result<T> {
        self.read_at_most(MAX_MESSAGE_BYTES, before_frame).await
    }

    async fn read_at_most<T: DeserializeOwned, F: Future>(
        &mut self,
        limit: usize,
        mut before_frame: impl FnMut(usize) -> F,
    ) -> io::Result<T> {
        let mut message = Vec::new();
        loop {
            let start = message.len();
            let length = read_length(&mut self.socket, limit.saturating_sub(start)).await?;
            before_frame(length).await;
            let frame = read_frame(&mut self.socket, length).await?;
            message.resize(start + frame.len(), 0);
            let length =
                self.noise.read_message(self.frames, &frame, &mut message[start..]).map_err(invalid)?;
            message.truncate(start + length);
            self.frames += 1;
            if length < FRAME_BYTES {
                return postcard::from_bytes(&message).map_err(invalid);
            }
        }
    }
}

impl Writer {
    /// Sends what [`encode`] has made.
    pub async fn write(&mut self, message: &[u8]) -> io::Result<()> {
        self.write_together([message]).await
    }

    /// Sends several in one call to the system, so that they wake the other end once.
    pub async fn write_together(&mut self, messages: impl IntoIterator<Item = &[u8]>) -> io::Result<()> {
        let mut bytes = Vec::new();
        for message in messages {
            let whole = message.chunks_exact(FRAME_BYTES);
            for part in whole.clone().chain([whole.remainder()]) {
                let (start, length) = (bytes.len() + 2, part.len() + TAG_BYTES);
                bytes.extend((length as u16).to_be_bytes());
                bytes.resize(start + length, 0);
                self.noise.write_message(self.frames, part, &mut bytes[start..]).map_err(invalid)?;
                self.frames += 1;
            }
        }
        self.socket.write_all(&bytes).await
    }
}

/// A message's bytes.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("our messages always encode")
}

fn split(socket: TcpStream) -> (BufReader<OwnedReadHalf>, OwnedWriteHalf) {
    let (read_half, write_half) = socket.into_split();
    (BufReader::with_capacity(4 << 10, read_half), write_half)
}

async fn read_length(socket: &mut BufReader<OwnedReadHalf>, limit: usize) -> io::Result<usize> {
    let length = usize::from(socket.read_u16().await?);
    if length > limit { Err(invalid("its message is too long")) } else { Ok(length) }
}

async fn read_frame(socket: &mut BufReader<OwnedReadHalf>, length: usize) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; length];
    socket.read_exact(&mut frame).await?;
    metrics::counter!("process_received_bytes_total", "from" => "peers").increment(length as u64);
    Ok(frame)
}

fn invalid(problem: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.to_string())
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    fn member(federation: u8) -> Credentials {
        Credentials {
            federation: Digest([federation; 32]),
            identity: Arc::new(Secret::generate(&mut rand::thread_rng())),
        }
    }

    fn key(member: &Credentials) -> Key {
        member.identity.public().into()
    }

    async fn sockets() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        (
            TcpStream::connect(listener.local_addr().unwrap()).await.unwrap(),
            listener.accept().await.unwrap().0,
        )
    }

    async fn link(from: &Credentials, meant: Key, to: &Credentials, welcome: Key) -> [io::Result<Stream>; 2] {
        let (near, far) = sockets().await;
        tokio::join!(from.dial(near, meant, Lane::Background), to.accept(far, |peer| *peer == welcome)).into()
    }

    #[tokio::test]
    async fn messages_of_any_length_arrive_whole_up_to_the_limit() {
        let (a, b) = (member(1), member(1));
        let [mut near, mut far] = link(&a, key(&b), &b, key(&a)).await.map(Result::unwrap);
        assert_eq!((far.peer, far.lane), (key(&a), Lane::Background));
        // With its 3 bytes of length, the second fills a frame exactly.
        let messages =
            [0, FRAME_BYTES - 3, FRAME_BYTES, 400_000, MAX_MESSAGE_BYTES].map(|length| vec![7u8; length]);
        let sent = messages.clone();
        tokio::spawn(async move {
            for message in sent {
                drop(near.writer.write(&encode(&message)).await);
            }
        });
        for message in &messages[..4] {
            assert_eq!(&far.reader.read::<Vec<u8>>().await.unwrap(), message);
        }
        assert_eq!(far.reader.read::<Vec<u8>>().await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }

    #[tokio::test]
    async fn strangers_other_federations_and_wrong_addresses_get_no_link() {
        let (a, b, stranger) = (member(1), member(1), member(1));
        let abroad = Credentials { federation: Digest([2; 32]), identity: Arc::clone(&a.identity) };
        for (from, to) in [(&stranger, &b), (&abroad, &b), (&a, &stranger)] {
            assert!(link(from, key(&b), to, key(&a)).await.iter().all(Result::is_err));
        }
    }

    #[tokio::test]
    async fn a_greeting_is_worthless_on_another_connection() {
        let (a, b, thief) = (member(1), member(1), member(1));
        let ((from_a, to_thief), (from_thief, to_b)) = (sockets().await, sockets().await);
        let steal = async {
            let (mut reader, _writer, _) = thief.agree_on_keys(to_thief, false).await.unwrap();
            let greeting: Greeting = reader.read().await.unwrap();
            let (_, mut writer, _) = thief.agree_on_keys(from_thief, true).await.unwrap();
            writer.write(&encode(&greeting)).await.unwrap();
        };
        let (_, (), accepted) =
            tokio::join!(a.dial(from_a, key(&b), Lane::Urgent), steal, b.accept(to_b, |_| true));
        assert_eq!(accepted.err().unwrap().to_string(), "it did not prove its identity to us");
    }
}
