//! The cost of checking a signature alone and in batches: `cargo run --release -p threshold --example batch`.

use std::time::Instant;

use secp256k1::XOnlyPublicKey;
use threshold::{Claim, Hints, Secret, tagged_hash, verify, verify_each};

/// As in the benchmark's load, eight accounts send three requests in ten.
fn claim(index: u32) -> Claim {
    let owner = if index % 10 < 3 { index / 10 % 8 } else { 8 + index };
    let secret = Secret::from_bytes(&tagged_hash("key", &[&owner.to_be_bytes()])).expect("a hash is a key");
    let message = tagged_hash("message", &[&index.to_be_bytes()]);
    let (key, signature) = (secret.public().serialize(), secret.sign(&message));
    Claim { key, message, signature, hints: Hints::of(&key, &signature) }
}

fn alone(Claim { key, message, signature, .. }: &Claim) -> bool {
    XOnlyPublicKey::from_slice(key).is_ok_and(|key| verify(&key, message, signature))
}

fn main() {
    let claims: Vec<_> = (0..2_048).map(claim).collect();
    for size in [1, 2, 8, 16, 32, 64, 128, 256, 512, 1_024, 2_048] {
        let time = |_| {
            let started = Instant::now();
            assert!(if size == 1 {
                claims.iter().all(alone)
            } else {
                claims.chunks(size).flat_map(verify_each).all(|it| it)
            });
            started.elapsed()
        };
        let best = (0..5).map(time).min().unwrap_or_default();
        println!("{size:>5} at once: {:.1} µs each", best.as_secs_f64() * 1e6 / claims.len() as f64);
    }
}
