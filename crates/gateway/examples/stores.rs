//! Times one block's write in each candidate store: `cargo run --release -p gateway --example stores`.
//! A block is 125 withdrawals, which is 5,000 a second, each with a decision, a sequence entry and an event.

use std::{error::Error, time::Instant};

use rand::Rng;

const BLOCKS: u64 = 4_000;
const PER_BLOCK: u64 = 125;
const TABLE: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("index");

type Block = Vec<(Vec<u8>, Vec<u8>)>;
type Outcome = Result<(), Box<dyn Error>>;

fn block(number: u64) -> Block {
    let random = |len| (0..len).map(|_| rand::thread_rng().r#gen()).collect::<Vec<u8>>();
    let records = |sequence: u64| {
        let (key, counted) =
            ([&[1][..], &random(48)].concat(), |table| [&[table][..], &sequence.to_be_bytes()].concat());
        [(key.clone(), random(90)), (counted(2), key), (counted(3), random(300))]
    };
    (number * PER_BLOCK..(number + 1) * PER_BLOCK).flat_map(records).collect()
}

fn time(name: &str, mut write: impl FnMut(u64, Block) -> Outcome) -> Outcome {
    let mut took = Vec::new();
    for number in 0..BLOCKS {
        let (block, start) = (block(number), Instant::now());
        write(number, block)?;
        took.push(start.elapsed());
    }
    took.sort();
    let [p50, p99, max] = [took.len() / 2, took.len() * 99 / 100, took.len() - 1].map(|rank| took[rank]);
    println!("{name:32} p50 {p50:.2?}  p99 {p99:.2?}  max {max:.2?}");
    Ok(())
}

fn fjall(name: &str, mode: fjall::PersistMode) -> Outcome {
    let folder = tempfile::tempdir()?;
    let database = fjall::Database::builder(&folder).worker_threads(2).open()?;
    let keyspace =
        database.keyspace("index", || fjall::KeyspaceCreateOptions::default().max_memtable_size(32 << 20))?;
    time(name, |_, block| {
        let mut batch = database.batch().durability(Some(mode));
        block.into_iter().for_each(|(key, value)| batch.insert(&keyspace, key, value));
        Ok(batch.commit()?)
    })
}

fn redb(name: &str, sync_every: u64) -> Outcome {
    let folder = tempfile::tempdir()?;
    let database = redb::Database::create(folder.path().join("index"))?;
    time(name, |number, block| {
        let mut transaction = database.begin_write()?;
        if number % sync_every != 0 {
            transaction.set_durability(redb::Durability::None)?;
        }
        let mut table = transaction.open_table(TABLE)?;
        for (key, value) in block {
            table.insert(&key[..], &value[..])?;
        }
        drop(table);
        Ok(transaction.commit()?)
    })
}

fn main() -> Outcome {
    fjall("fjall, never synced", fjall::PersistMode::Buffer)?;
    fjall("fjall, each block synced", fjall::PersistMode::SyncData)?;
    redb("redb, synced once a second", 40)?;
    redb("redb, each block synced", 1)
}
