//! Snapshots by a stranger who has no key of the federation, and claims to hold the active one.

use std::{fs, sync::Arc};

use bitcoin::{
    OutPoint, Txid, XOnlyPublicKey,
    hashes::Hash,
    secp256k1::{Parity, PublicKey, Secp256k1, SecretKey},
};
use federation::{
    Checkpoint, Digest, Key, MemberIndex, State,
    ceremony::{Ceremony, digest_of},
    endorsement::{Credentials, Endorsement},
};
use follower::{Error, Follower, snapshots::Snapshot};
use postcard::to_stdvec;
use sha2::{Digest as _, Sha256};
use threshold::{
    Secret,
    keygen::{Context, Dealing},
    tagged_hash,
};

use crate::{
    member::Member,
    site::{Site, patiently, unconfirmed},
    wiped::{sign, source},
};

fn xy(key: PublicKey) -> Vec<u8> {
    key.serialize_uncompressed()[1..].into()
}

fn even(key: XOnlyPublicKey) -> Vec<u8> {
    xy(key.public_key(Parity::Even))
}

/// A dealing of any shape, from its commitments and all its bytes after those.
fn dealing(context: &Context, dealer: u16, commitments: &[Vec<u8>], rest: &[u8]) -> Dealing {
    let (ephemeral, rest) = rest.split_at(64);
    let (shares, proofs) = rest.split_at(rest.len() - 128);
    let body = (context.hash(), dealer, commitments, ephemeral, Vec::from_iter(shares.chunks(32)));
    postcard::from_bytes(&to_stdvec(&(body, proofs.split_at(64))).unwrap()).unwrap()
}

/// Makes dealings for the forger's context, which it may change, so that they seem to give the true ceremony's key.
type Trick = fn(&Ceremony, &mut Context) -> Vec<Dealing>;

/// A flawless resharing of the forger's own secret, under a key whose record names the true output key.
fn reshared(truth: &Ceremony, context: &mut Context) -> Vec<Dealing> {
    let (rng, secret) = (&mut rand::thread_rng(), Secret::from_bytes(&[7; 32]).unwrap());
    let key_of = |own: &[u8]| {
        let output = (even(truth.key().unwrap().output_key()), false, vec![0_u8; 32]);
        postcard::from_bytes(&to_stdvec(&(1_u16, [0_u8; 32], own, output, vec![own])).unwrap()).unwrap()
    };
    context.reshares = Some(key_of(&even(secret.public())));
    let bytes = Dealing::deal(context, MemberIndex(0), &secret, rng).to_bytes();
    context.reshares = Some(key_of(&bytes[..64]));
    vec![Dealing::check(&bytes, context, MemberIndex(0)).unwrap()]
}

/// Dealer 0 has the true internal key. Each group of eight dealings takes 2^i·G away, or else passes for further shares of
/// the dealing before. The hash is the same either way, so the groups can be chosen to cancel it.
fn regrouped(truth: &Ceremony, context: &mut Context) -> Vec<Dealing> {
    let (curve, internal) = (Secp256k1::new(), even(truth.key().unwrap().internal_key()));
    let (rest, mut terms) = ([&internal[..], &[0; 128]].concat(), vec![vec![internal]]);
    for bit in 0..256 {
        let mut power = [0; 32];
        power[31 - bit / 8] = 1 << (bit % 8);
        terms.push(vec![xy(SecretKey::from_slice(&power).unwrap().negate().public_key(&curve))]);
        terms.extend(vec![Vec::new(); 7]);
    }
    let hashed =
        |dealer: usize| [&(dealer as u32).to_be_bytes()[..], &terms[dealer].concat(), &rest].concat();
    let transcript = Vec::from_iter((0..terms.len()).flat_map(hashed));
    let hash = tagged_hash("ledgerline/keygen/transcript/v1", &[&context.hash(), &transcript]);
    let offset = tagged_hash("ledgerline/keygen/offset/v1", &[&hash]);
    let mut cut = vec![(0, rest.clone())];
    for dealer in 1..terms.len() {
        let bit = (dealer - 1) / 8;
        match offset[31 - bit / 8] >> (bit % 8) & 1 {
            1 => cut.push((dealer, rest.clone())),
            _ => cut.last_mut().unwrap().1.extend(hashed(dealer)),
        }
    }
    cut.iter().map(|(dealer, rest)| dealing(context, *dealer as u16, &terms[*dealer], rest)).collect()
}

/// The true dealings under the forger's name.
fn copied(truth: &Ceremony, context: &mut Context) -> Vec<Dealing> {
    let bytes = truth.counted()[0].to_bytes();
    vec![dealing(context, 0, &[bytes[..64].into()], &bytes[64..])]
}

fn replace(bytes: &mut Vec<u8>, old: &[u8], new: Vec<u8>) {
    let at = bytes.windows(old.len()).position(|it| it == old).unwrap();
    bytes.splice(at..at + old.len(), new);
}

/// The true snapshot with the forger for its committee, in the ceremony and in the epoch.
fn forge(Snapshot { state, hash }: &Snapshot, forger: &Member, trick: Trick) -> Snapshot {
    let truth = state.newest_ceremony();
    let encryption_keys = vec![forger.committee.members[0].encryption.point().unwrap()];
    let mut context = Context { encryption_keys, ..Context::clone(&truth.context) };
    let (dealings, mut lie) = (trick(truth, &mut context), Ceremony::clone(truth));
    lie.dealing_digests = dealings.iter().map(|it| (it.dealer(), digest_of(&it.to_bytes()))).collect();
    lie.dealings = dealings.into_iter().map(|it| (it.dealer(), Arc::new(it))).collect();
    (lie.committee, lie.context) = (Arc::new(forger.committee.clone()), Arc::new(context));
    let mut bytes = state.snapshot();
    replace(&mut bytes, &to_stdvec(truth).unwrap(), to_stdvec(&lie).unwrap());
    replace(&mut bytes, &truth.context.hash(), lie.context.hash().into());
    replace(&mut bytes, &to_stdvec(&truth.committee).unwrap(), to_stdvec(&lie.committee).unwrap());
    Snapshot { state: Arc::new(state.restore(&bytes).unwrap()), hash: *hash }
}

async fn found(site: &Site) -> (Snapshot, Key) {
    let state = site.make_key(&site.founder).await;
    let hash = bulletin::block_at(site.federation.cluster(), state.position().0).await.unwrap().hash;
    let key = state.active().unwrap().group_key;
    (Snapshot { state, hash }, key)
}

/// Whether a snapshot becomes a bookmark once this member has signed it.
async fn is_taken(site: &Site, key: Key, signer: &Member, offer: (Checkpoint, Vec<u8>)) -> bool {
    sign(site, signer, offer.0).await;
    match patiently(site.federation.add_bookmark(&source(vec![offer], vec![]).await, key)).await {
        Err(Error::NoBookmark(_)) => false,
        saved => saved.map(|_| true).unwrap(),
    }
}

async fn assert_refused(trick: Trick) {
    let (site, forger) = (Site::new(), Member::new("forger"));
    let _replica = site.corrupt_replica("b1");
    let (truth, key) = found(&site).await;
    let forged = forge(&truth, &forger, trick);
    assert!(!is_taken(&site, key, &forger, forged.encode()).await, "a stranger's snapshot is trusted");
    // Decoding would refuse it too, but must not be reached.
    let claimed = Credentials::of(&forged.state).unwrap();
    assert!(Endorsement::new(*truth.state.id(), forged.encode().0, &claimed, key).is_none());
    assert!(is_taken(&site, key, &site.founder, truth.encode()).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ceremony_that_claims_to_reshare_the_key_proves_nothing() {
    assert_refused(reshared).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transcript_that_is_cut_into_other_dealings_proves_nothing() {
    assert_refused(regrouped).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_true_dealings_prove_nothing_for_another_committee() {
    assert_refused(copied).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_bit_of_a_keys_credentials_can_change() {
    let site = Site::new();
    let _replica = site.corrupt_replica("b1");
    let (truth, key) = found(&site).await;
    let (name, credentials) = (truth.encode().0, Credentials::of(&truth.state).unwrap());
    let proves = |federation, bytes: &[u8]| {
        Credentials::from_bytes(bytes)
            .is_some_and(|it| Endorsement::new(federation, name, &it, key).is_some())
    };
    let (id, bytes) = (*truth.state.id(), credentials.to_bytes());
    assert!(proves(id, &bytes) && !proves(Digest([1; 32]), &bytes));
    // The volume comes first, and only says where to look for signatures.
    for bit in 8 * to_stdvec(&credentials.volume).unwrap().len()..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!proves(id, &changed), "bit {bit} is not covered");
    }
}

/// The true snapshot with two held deposits of 2^63 sat each, put in where decoding adds them up and panics.
fn overflowing(truth: &Snapshot) -> (Checkpoint, Vec<u8>) {
    let held = |vout| {
        let outpoint = OutPoint::new(Txid::all_zeros(), vout);
        (outpoint, Some((outpoint, 1_u64 << 63, [0_u8; 10])))
    };
    let (held, (name, bytes)) = (to_stdvec(&vec![held(0), held(1)]).unwrap(), truth.encode());
    let with_them_at = |at: usize| {
        let bytes = [&bytes[..at], &held, &bytes[at + 1..]].concat();
        (
            Checkpoint { bytes: bytes.len() as u64, digest: Digest(Sha256::digest(&bytes).into()), ..name },
            bytes,
        )
    };
    let panics = |(name, bytes): &(Checkpoint, Vec<u8>)| {
        let decode = || Snapshot::decode(*name, bytes, truth.state.pages().cloned().collect(), &truth.state);
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(decode)).is_err()
    };
    (0..bytes.len()).filter(|at| bytes[*at] == 0).map(with_them_at).find(panics).expect("no sum overflows")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_state_is_not_decoded_until_the_holders_have_signed_it() {
    let site = Site::new();
    let _replica = site.corrupt_replica("b1");
    let (truth, key) = found(&site).await;
    assert!(!is_taken(&site, key, &Member::new("forger"), overflowing(&truth)).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_node_starts_from_a_forgery_that_was_trusted_before() {
    let site = Site::new();
    let _replica = site.corrupt_replica("b1");
    let (truth, _) = found(&site).await;
    let start = async |options| match patiently(Follower::start(&site.afresh(), options)).await {
        Err(Error::Snapshot(_, why)) if why.to_string().contains("forged") => None,
        started => Some(started.unwrap().state().position()),
    };
    for (node, trick) in [("first", reshared as Trick), ("second", regrouped)] {
        let forged = forge(&truth, &Member::new("forger"), trick);
        site.federation.save_bookmark(&forged).unwrap();
        assert_eq!(start(unconfirmed()).await, None, "it starts from a forged bookmark");
        fs::remove_dir_all(site.path("bookmarks")).unwrap();
        // A node that started there has snapshots of its own by now.
        let mut later = State::clone(&forged.state);
        later.apply(&[1; 32], later.now(), 0, []);
        Snapshot { state: Arc::new(later), hash: [1; 32] }.save(&site.path(node)).unwrap();
        assert_eq!(start(site.node(node)).await, None, "it goes on from a forged state");
    }
    site.federation.save_bookmark(&truth).unwrap();
    assert_eq!(start(unconfirmed()).await, Some(truth.state.position()));
}
