//! A replica that admits everything, for this crate's process tests and benchmark.
//!
//! `open-replica FILE` runs the replica that the JSON file describes, until its standard input closes.

use std::{
    error::Error,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::{Duration, Instant},
};

use bulletin::{
    Admission, AdmitAll, Admitted, Class, Cluster, Committee, Config, Confirmers, Refusal, Replica,
    ReplicaKey,
};

#[derive(serde::Deserialize)]
struct Setup {
    config: Config,
    cluster: Cluster,
    key: [u8; 32],
    clock_skew_ms: i64,
    #[serde(default)]
    committees: Vec<Committee>,
}

static CLOCK_SKEW_MS: AtomicI64 = AtomicI64::new(0);

/// Takes as long as a signature check, and goes by how an entry starts.
struct ByPrefix(Vec<Committee>);

impl Admission for ByPrefix {
    fn admit(&self, entry: &[u8]) -> Result<Admitted, Refusal> {
        let started = Instant::now();
        while started.elapsed() < Duration::from_micros(40) {}
        let admitted = AdmitAll.admit(entry)?;
        match entry {
            [b'n', b'e', b'v', b'e', b'r', b':', ..] => Err(Refusal::permanent("not welcome")),
            [b'c', b't', b'r', b'l', b':', ..] => Ok(Admitted { class: Class::Control, ..admitted }),
            [b'i', b'd', b'l', b'e', b':', ..] => Ok(Admitted { class: Class::Background, ..admitted }),
            _ => Ok(admitted),
        }
    }

    fn is_from_member(&self, _key: &[u8; 32], _message: &[u8], _signature: &[u8; 64]) -> bool {
        true
    }

    fn confirmers(&self, _volume: u64) -> Option<Confirmers> {
        Some(Confirmers { base: 0, position: u64::MAX, committees: self.0.clone() })
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    service::logging::init();
    service::exit_on_panic();
    let file = std::env::args_os().nth(1).ok_or("usage: open-replica FILE")?;
    let Setup { mut config, cluster, key, clock_skew_ms, committees } =
        serde_json::from_slice(&std::fs::read(file)?)?;
    CLOCK_SKEW_MS.store(clock_skew_ms, Ordering::Relaxed);
    config.clock = || service::now_ms().saturating_add_signed(CLOCK_SKEW_MS.load(Ordering::Relaxed));
    // Whatever happens to the test that started it, this process does not outlive it.
    std::thread::spawn(|| {
        let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        std::process::exit(0);
    });
    Ok(Replica::start(config, cluster, ReplicaKey::from_bytes(key), Arc::new(ByPrefix(committees)))?
        .wait()?)
}
