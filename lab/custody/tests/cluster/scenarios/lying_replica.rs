//! One replica of four lies to every signer, gateway and other replica that reads from it or writes to it.
//! It seems the nearest, so readers come back to it as soon as they have forgiven it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use harness::{Devnet, Role};

use super::{Scenario, eventually, with_spares};
use crate::{
    CUSTODY,
    proxy::{self, APPEND, FINAL, Frame, HEAD, Proxy, RECORD, REFUSED, Tamper},
};

const LIAR: &str = "b1";
/// Where a record's time ends and its body starts, counting from its kind.
const TIME_END: usize = 1 + 8 + 8;
const BODY_AT: usize = TIME_END + 32 + 4;
/// What a body holds before each entry: a tag and a length.
const ENTRY_AT: usize = 8 + 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Lie {
    ReordersEntries,
    DropsAnEntry,
    RewritesAnEntryAndDropsTheCertificate,
    MovesTheClock,
    CutsABlockShort,
    SwapsBlocks,
    RepeatsABlockForEver,
    WithholdsBlocks,
    ShowsAnOldHead,
    SwallowsAWrite,
    CallsAWriteFinal,
    RefusesAWrite,
}

use Lie::*;

const OF_BLOCKS: [Lie; 8] = [
    ReordersEntries,
    DropsAnEntry,
    RewritesAnEntryAndDropsTheCertificate,
    MovesTheClock,
    CutsABlockShort,
    SwapsBlocks,
    RepeatsABlockForEver,
    WithholdsBlocks,
];
const OF_WRITES: [Lie; 3] = [SwallowsAWrite, CallsAWriteFinal, RefusesAWrite];

/// On how many connections each lie has been told.
#[derive(Clone, Default)]
struct Told(Arc<Mutex<BTreeMap<Lie, usize>>>);

impl Told {
    fn count(&self, lie: Lie) -> usize {
        self.0.lock().unwrap().get(&lie).copied().unwrap_or(0)
    }

    fn note(&self, lie: Lie) {
        *self.0.lock().unwrap().entry(lie).or_default() += 1;
    }
}

/// The liar's end of one connection.
#[derive(Default)]
struct Liar {
    told: Told,
    /// A feed is true until it has a block that suits the lie that has been told least. Then it keeps to that lie.
    lie: Option<Lie>,
    /// The block or the head before this one.
    earlier: Option<Frame>,
}

impl Tamper for Liar {
    fn intercept(&mut self, request: &Frame) -> Option<Vec<Frame>> {
        let tag = request.get(1..9).filter(|_| request[0] == APPEND)?;
        let lie = OF_WRITES[usize::from(tag[7]) % OF_WRITES.len()];
        self.told.note(lie);
        Some(match lie {
            CallsAWriteFinal => vec![[&[FINAL], tag, &1_u64.to_be_bytes()].concat()],
            RefusesAWrite => vec![[&[REFUSED], tag, b"\x01never"].concat()],
            _ => vec![],
        })
    }

    fn replace(&mut self, response: Frame) -> Vec<Frame> {
        match response[0] {
            RECORD => self.feed(response),
            // Not too often, or nobody would take this replica for their source.
            HEAD if rand::random::<f32>() < 0.2 && self.earlier.is_some() => {
                self.told.note(ShowsAnOldHead);
                Vec::from_iter(self.earlier.clone())
            }
            _ => {
                self.earlier.get_or_insert_with(|| response.clone());
                vec![response]
            }
        }
    }
}

impl Liar {
    fn feed(&mut self, record: Frame) -> Vec<Frame> {
        let rarest = OF_BLOCKS.into_iter().min_by_key(|lie| self.told.count(*lie)).unwrap();
        let lie = self.lie.unwrap_or(rarest);
        let Some(frames) = self.falsify(lie, record.clone()) else { return vec![record] };
        if self.lie.replace(lie).is_none() {
            self.told.note(lie);
        }
        frames
    }

    /// `None` if this block does not lend itself to the lie.
    fn falsify(&mut self, lie: Lie, mut record: Frame) -> Option<Vec<Frame>> {
        let (mut entries, certificate) = split(&record);
        match lie {
            ReordersEntries if entries.len() > 1 => entries.reverse(),
            DropsAnEntry if !entries.is_empty() => drop(entries.pop()),
            RewritesAnEntryAndDropsTheCertificate => {
                *entries.last_mut()?.last_mut()? ^= 1;
                return Some(vec![join(&record, &entries, &[])]);
            }
            // By hours, which would expire every request.
            MovesTheClock => record[TIME_END - 4] ^= 1,
            CutsABlockShort => return Some(vec![record[..record.len() / 2].to_vec()]),
            SwapsBlocks => {
                let swapped = self.earlier.take().map(|earlier| vec![record.clone(), earlier]);
                self.earlier = swapped.is_none().then_some(record);
                return Some(swapped.unwrap_or_default());
            }
            RepeatsABlockForEver => return Some(vec![self.earlier.get_or_insert(record).clone()]),
            WithholdsBlocks => return Some(vec![]),
            _ => return None,
        }
        Some(vec![join(&record, &entries, &certificate)])
    }
}

/// A record's entries, each with its tag and length, and its certificate.
fn split(record: &[u8]) -> (Vec<Vec<u8>>, Vec<u8>) {
    let length_before = |bytes: &[u8], at: usize| u32::from_be_bytes(bytes[at - 4..at].try_into().unwrap());
    let (mut body, certificate) = record[BODY_AT..].split_at(length_before(record, BODY_AT) as usize);
    let mut entries = Vec::new();
    while !body.is_empty() {
        let length = ENTRY_AT + length_before(body, ENTRY_AT) as usize;
        entries.push(body.split_off(..length).unwrap().to_vec());
    }
    (entries, certificate.to_vec())
}

fn join(record: &[u8], entries: &[Vec<u8>], certificate: &[u8]) -> Frame {
    let body = entries.concat();
    [&record[..BODY_AT - 4], &(body.len() as u32).to_be_bytes(), &body, certificate].concat()
}

struct Distant;

impl Tamper for Distant {
    const DISTANCE: Duration = Duration::from_millis(60);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_forges_blocks_and_swallows_writes_deceives_no_node() -> Result<()> {
    // A node whose state differs from a signed checkpoint stops, so frequent ones show any node that was deceived.
    let devnet = Devnet::scratch(CUSTODY, &with_spares(2).with("snapshot_interval", 200))?;
    let told = Told::default();
    let liar = {
        let told = told.clone();
        move || Liar { told: told.clone(), ..Liar::default() }
    };
    let mut proxies = vec![Proxy::start(&devnet, LIAR, liar)?];
    for honest in devnet.names(Role::Bulletin).iter().filter(|name| *name != LIAR) {
        proxies.push(Proxy::start(&devnet, honest, || Distant)?);
    }
    for node in devnet.nodes().iter().filter(|node| node.role != Role::Ledger && node.name != LIAR) {
        proxy::divert(&devnet, &node.name, &proxies)?;
    }
    devnet.up().await?;
    let mut scenario = Scenario::idle(devnet).await?;
    scenario.open_for_business().await?;
    told.0.lock().unwrap().clear();

    // Wiped nodes ask the liar for history, too.
    scenario.rotate("s3-s6").await?;
    for name in ["s5", "g1"] {
        scenario.devnet.wipe(name).await?;
        scenario.devnet.start(name).await?;
        scenario.devnet.await_ready(name).await?;
    }
    scenario.await_retirement().await?;
    let lies = OF_BLOCKS.iter().chain(&OF_WRITES).chain(&[ShowsAnOldHead]);
    eventually("every lie to be told twice", async || {
        Ok(lies.clone().all(|lie| told.count(*lie) > 1).then_some(()))
    })
    .await?;

    scenario.pays().await?;
    for node in scenario.devnet.nodes() {
        scenario.devnet.await_ready(&node.name).await?;
    }
    scenario.finish_with_all_paid().await
}
