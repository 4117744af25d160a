//! The stand-in ledger against Bitcoin Core's own validation engine, `libbitcoinkernel`.
//!
//! The engine judges blocks and has no mempool, so this covers the consensus rules and not the relay policy.
//! All money here comes from block rewards: the faucet's coins, by design, exist only in the stand-in.

mod chain;
mod engine;
mod spends;

/// The seed of the random choices. Set `SEED` to explore others.
fn rng() -> rand_chacha::ChaCha8Rng {
    let seed = std::env::var("SEED").map_or(0, |seed| seed.parse().expect("SEED is a number"));
    rand::SeedableRng::seed_from_u64(seed)
}
