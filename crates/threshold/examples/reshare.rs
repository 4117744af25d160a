//! Times the resharing of a 67-of-100 key: `cargo run --release -p threshold --example reshare`.

use std::{
    error::Error,
    time::{Duration, Instant},
};

use rand::rngs::OsRng;
use threshold::{
    MemberIndex, Secret,
    keygen::{Combining, Context, Dealing, EncryptedShares, GroupKey, Share},
};

const ME: MemberIndex = MemberIndex(99);

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), work());
    println!("{what}: {:.1?}", start.elapsed());
    result
}

fn main() -> Result<(), Box<dyn Error>> {
    let secrets: Vec<_> = (0..100).map(|_| Secret::generate(&mut OsRng)).collect();
    let (encryption_keys, secret) = (secrets.iter().map(Secret::public).collect(), &secrets[usize::from(ME)]);
    let first = Context { federation: [0; 32], ceremony: 0, threshold: 67, encryption_keys, reshares: None };
    let holders = || first.members().zip(&secrets).take(67);
    let dealt: Vec<_> =
        holders().map(|(dealer, secret)| Dealing::deal(&first, dealer, secret, &mut OsRng)).collect();
    let dealt = Vec::from_iter(&dealt);
    let key = timed("every node derives a new key, for comparison", || GroupKey::derive(&first, &dealt))?;

    let context = Context { ceremony: 1, reshares: Some(key), ..first.clone() };
    let mut dealings = Vec::new();
    for (holder, secret) in holders() {
        dealings.push(Dealing::reshare(
            &context,
            &Share::derive(&first, &dealt, holder, secret)?,
            &mut OsRng,
        ));
    }
    let (dealings, bytes) = (Vec::from_iter(&dealings), dealings[0].to_bytes());
    timed("every node checks a dealing", || Dealing::check(&bytes, &context, MemberIndex(0)))?;
    let (mut combining, mut steps) =
        (timed("every node starts to combine", || Combining::new(&context, &dealings))?, Vec::new());
    let key = loop {
        let (start, key) = (Instant::now(), combining.step(&context, &dealings)?);
        steps.push(start.elapsed());
        if let Some(key) = key {
            break key;
        }
    };
    steps.sort();
    let total: Duration = steps.iter().sum();
    println!(
        "every node combines: {total:.1?} in {} steps, of which the median is {:.1?}",
        steps.len(),
        steps[steps.len() / 2]
    );
    let shares = timed("every node sums the ciphertexts", || EncryptedShares::new(&context, &dealings))?;
    timed("an heir checks its shares", || Dealing::good_dealers(&dealings, ME, secret));
    timed("an heir derives its share", || Share::derive(&context, &dealings, ME, secret))?;
    let (before, after) = (postcard::to_stdvec(&dealings)?, postcard::to_stdvec(&(shares, key, context))?);
    println!("{} bytes of dealings become {}, with both keys and the context", before.len(), after.len());
    Ok(())
}
