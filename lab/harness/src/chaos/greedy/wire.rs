//! A replica's client port as an attacker uses it: by the frames of `docs/protocol.md`, and with none of a writer's manners.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use federation::State;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    sync::broadcast::{self, error::RecvError},
    time::{MissedTickBehavior, interval, sleep},
};

use super::party::{Party, Score};

const HELLO: u8 = 0x01;
pub(super) const APPEND: u8 = 0x02;
pub(super) const ASK_HEAD: u8 = 0x03;
pub(super) const FOLLOW: u8 = 0x04;
pub(super) const ENQUIRE: u8 = 0x05;
pub(super) const RECORD: u8 = 0x81;
const HEAD: u8 = 0x82;
pub(super) const FINAL: u8 = 0x83;
pub(super) const REFUSED: u8 = 0x84;
const ERROR: u8 = 0x85;
pub(super) const HELD: u8 = 0x86;
const VERSION: u8 = 1;
/// Where an append's tag ends and its entry starts, counting from its kind.
pub(super) const TAG_END: usize = 1 + 8;
pub(super) const ENTRY_AT: usize = TAG_END + 4;

/// Floods are sent in this many lots a second.
const LOTS_PER_S: u32 = 20;
pub(super) const REDIAL_AFTER: Duration = Duration::from_millis(200);

pub(super) fn frame(parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&(body.len() as u32).to_be_bytes()[..], &body].concat()
}

/// Under a new tag, so that a copy looks new.
pub(super) fn append(entry: &[u8]) -> Vec<u8> {
    frame(&[&[APPEND], &rand::random::<[u8; 8]>(), &frame(&[entry])])
}

pub(super) fn ask_head() -> Vec<u8> {
    frame(&[&[ASK_HEAD], &rand::random::<[u8; 16]>()])
}

/// The next frame, without its length.
pub(super) async fn receive(input: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; input.read_u32().await? as usize];
    input.read_exact(&mut frame).await?;
    if frame.is_empty() { Err(io::ErrorKind::InvalidData.into()) } else { Ok(frame) }
}

/// Notes a replica's answer. An error says nothing of the attack, since the replica may not have understood it.
pub(super) fn note(score: &Score, answer: &[u8]) -> io::Result<()> {
    match answer[0] {
        ERROR => return Err(io::ErrorKind::ConnectionRefused.into()),
        REFUSED => score.note(&format!("refused: {}", String::from_utf8_lossy(&answer[TAG_END + 1..]))),
        FINAL => score.note("final"),
        RECORD => score.note("record"),
        HEAD => score.note("head"),
        _ => score.note("other"),
    }
    Ok(())
}

impl Party {
    pub(super) async fn dial(&self, replica: SocketAddr) -> io::Result<TcpStream> {
        let mut socket = TcpStream::connect(replica).await?;
        socket.write_all(&frame(&[&[HELLO, VERSION], &self.cluster.namespace])).await?;
        Ok(socket)
    }

    /// Appends what `entry` makes, to each of the party's replicas, at this rate and whatever they answer.
    pub(super) fn pour(
        &self,
        attack: &str,
        bytes_per_s: usize,
        mut entry: impl FnMut(&State) -> Option<Vec<u8>> + Send + 'static,
    ) {
        let frame = move |state: &State| entry(state).map(|entry| append(&entry));
        self.attack(attack, |party, score| party.pour_frames(score, bytes_per_s, frame));
    }

    /// The same with any frames.
    pub(super) async fn pour_frames(
        self,
        score: Score,
        bytes_per_s: usize,
        mut frame: impl FnMut(&State) -> Option<Vec<u8>>,
    ) {
        let (lots, _) = broadcast::channel(LOTS_PER_S as usize);
        for replica in &self.replicas {
            tokio::spawn(self.clone().deliver(*replica, lots.subscribe(), score.clone()));
        }
        let (mut ticks, mut credit) = (interval(Duration::from_secs(1) / LOTS_PER_S), 0);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let (state, mut lot) = (self.state(), Vec::new());
            credit = credit.min(0) + bytes_per_s as isize / LOTS_PER_S as isize;
            while credit > 0
                && let Some(frame) = frame(&state)
            {
                credit -= frame.len() as isize;
                lot.extend(frame);
                score.sent(1);
            }
            let _nobody_listens = lots.send(Arc::new(lot));
        }
    }

    /// A replica that stops reading misses some lots.
    async fn deliver(self, replica: SocketAddr, mut lots: broadcast::Receiver<Arc<Vec<u8>>>, score: Score) {
        loop {
            if let Ok(mut socket) = self.dial(replica).await {
                let (answers, mut output) = socket.split();
                let send = async {
                    loop {
                        match lots.recv().await {
                            Ok(lot) => output.write_all(&lot).await?,
                            Err(RecvError::Lagged(_)) => {}
                            Err(RecvError::Closed) => return io::Result::Ok(()),
                        }
                    }
                };
                let _closed =
                    tokio::select! { closed = send => closed, closed = hear(answers, &score) => closed };
            }
            sleep(REDIAL_AFTER).await;
        }
    }
}

/// Notes every answer until the connection ends.
pub(super) async fn hear(answers: impl AsyncRead + Unpin, score: &Score) -> io::Result<()> {
    let mut answers = BufReader::new(answers);
    loop {
        note(score, &receive(&mut answers).await?)?;
    }
}
