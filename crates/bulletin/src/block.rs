//! Blocks, their encoding and their hash.

use bytes::{Buf, BufMut, Bytes};
use commonware_cryptography::{Hasher, Sha256};

pub(crate) use crate::codec::Malformed;
use crate::{
    Certified,
    codec::{Field, fields, take_array, take_sized},
};

/// A SHA-256 hash.
pub type Hash = [u8; 32];
/// Random bytes that an answer must be signed with, so that no old one can pass for it.
pub(crate) type Challenge = [u8; 16];
/// An Ed25519 or Schnorr signature.
pub(crate) type Signature = [u8; 64];

/// The largest entry.
pub const MAX_ENTRY_BYTES: usize = 128 << 10;
/// The largest block body.
pub(crate) const MAX_BODY_BYTES: usize = 1 << 20;
/// What a body holds beside each entry: its tag and its length.
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = 8 + 4;
/// What an encoded block holds beside its body.
pub(crate) const BLOCK_OVERHEAD_BYTES: usize = 8 + 8 + 32 + 4;

const HASH_DOMAIN: &[u8] = b"bulletin/block/v1";

/// A final block, verified against the replicas' keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    /// Counts from 1, without gaps.
    pub height: u64,
    /// Commits to this block and all before it.
    pub hash: Hash,
    /// The hash of the block before.
    pub parent: Hash,
    /// Unix time. It never goes back, and a quorum of replicas found it close to their own clocks.
    pub timestamp_ms: u64,
    /// The entries, in their final order. An empty block still carries the clock.
    pub entries: Vec<Bytes>,
}

/// One append. Once it is final, the writer's random tag tells a resend, which replicas drop, from a second append of
/// the same bytes, which they order again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Tagged {
    pub tag: u64,
    /// Readers skip an empty one.
    pub entry: Bytes,
}

impl Tagged {
    pub fn entry_hash(&self) -> Hash {
        Sha256::hash(&[&self.entry]).0
    }

    pub fn encoded_len(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.entry.len()
    }

    pub fn read(buf: &mut impl Buf) -> Result<Self, Malformed> {
        Ok(Self { tag: buf.try_get_u64()?, entry: take_sized(buf, MAX_ENTRY_BYTES)? })
    }

    pub fn write(&self, buf: &mut impl BufMut) {
        buf.put_u64(self.tag);
        buf.put_u32(self.entry.len() as u32);
        buf.put_slice(&self.entry);
    }
}

/// All that a block's hash covers: enough to check a certificate without the entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Header {
    pub height: u64,
    pub timestamp_ms: u64,
    pub parent: Hash,
    pub body_hash: Hash,
}

impl Header {
    pub fn hash(&self) -> Hash {
        let (height, timestamp) = (self.height.to_be_bytes(), self.timestamp_ms.to_be_bytes());
        Sha256::hash(&[HASH_DOMAIN, &height, &timestamp, &self.parent, &self.body_hash]).0
    }
}

fields!(Header { height, timestamp_ms, parent; body_hash });

/// A well-formed block as it travels, which may or may not be final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RawBlock {
    pub height: u64,
    pub timestamp_ms: u64,
    pub parent: Hash,
    /// A whole number of [`Tagged`] entries.
    body: Bytes,
}

impl RawBlock {
    /// Block 0, which everyone derives and no one sends.
    pub fn genesis(namespace: &Hash) -> Self {
        Self::new(0, 0, *namespace, &[])
    }

    /// The parent of block 1.
    pub fn genesis_hash(namespace: &Hash) -> Hash {
        Self::genesis(namespace).header().hash()
    }

    pub fn new(height: u64, timestamp_ms: u64, parent: Hash, appends: &[Tagged]) -> Self {
        let mut body = Vec::with_capacity(appends.iter().map(Tagged::encoded_len).sum());
        appends.iter().for_each(|append| append.write(&mut body));
        assert!(body.len() <= MAX_BODY_BYTES, "built an oversized block");
        Self { height, timestamp_ms, parent, body: body.into() }
    }

    pub fn appends(&self) -> impl Iterator<Item = Tagged> + use<> {
        let mut body = self.body.clone();
        std::iter::from_fn(move || Tagged::read(&mut body).ok())
    }

    pub fn is_empty(&self) -> bool {
        self.body.is_empty()
    }

    /// Hashes the body.
    pub fn header(&self) -> Header {
        let Self { height, timestamp_ms, parent, .. } = *self;
        Header { height, timestamp_ms, parent, body_hash: Sha256::hash(&[&self.body]).0 }
    }

    pub fn encoded_len(&self) -> usize {
        BLOCK_OVERHEAD_BYTES + self.body.len()
    }

    pub fn write(&self, buf: &mut impl BufMut) {
        buf.put_u64(self.height);
        buf.put_u64(self.timestamp_ms);
        buf.put_slice(&self.parent);
        buf.put_u32(self.body.len() as u32);
        buf.put_slice(&self.body);
    }

    pub fn read(buf: &mut impl Buf) -> Result<Self, Malformed> {
        let (height, timestamp_ms, parent) = (buf.try_get_u64()?, buf.try_get_u64()?, take_array(buf)?);
        let body = take_sized(buf, MAX_BODY_BYTES)?;
        let mut rest = body.clone();
        while !rest.is_empty() {
            Tagged::read(&mut rest)?;
        }
        Ok(Self { height, timestamp_ms, parent, body })
    }
}

/// A block with its certificate: the unit of the feed, of a replica's log file and of an export.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub(crate) block: RawBlock,
    /// Always computed from `block`, never taken on trust.
    pub(crate) header: Header,
    pub(crate) hash: Hash,
    /// Absent when the block became final only as the ancestor of another.
    pub(crate) certificate: Option<Bytes>,
}

/// These give their lengths even if they come last.
macro_rules! self_contained {
    ($($name:ty),*) => {$(
        impl Field for $name {
            fn write(&self, out: &mut Vec<u8>, _: bool) {
                self.write(out);
            }

            fn read(buf: &mut Bytes, _: bool) -> Result<Self, Malformed> {
                Self::read(buf)
            }
        }
    )*};
}

self_contained!(Tagged, RawBlock);

impl Field for Box<Record> {
    fn write(&self, out: &mut Vec<u8>, is_last: bool) {
        self.block.write(out);
        self.certificate.write(out, is_last);
    }

    fn read(buf: &mut Bytes, is_last: bool) -> Result<Self, Malformed> {
        Field::read(buf, is_last).map(|(block, certificate)| Record::new(block, certificate).into())
    }
}

impl Record {
    pub(crate) fn new(block: RawBlock, certificate: Option<Bytes>) -> Self {
        let header = block.header();
        Self { block, header, hash: header.hash(), certificate }
    }

    /// The block and its certificate, if it has one of its own.
    pub fn certified(&self) -> Option<Certified> {
        let certificate = self.certificate.clone()?;
        Some(Certified { height: self.height(), hash: self.hash, header: self.header, certificate })
    }

    /// The block's height in its own bulletin.
    pub fn height(&self) -> u64 {
        self.block.height
    }

    /// The block.
    pub fn to_block(&self) -> Block {
        let RawBlock { height, timestamp_ms, parent, .. } = self.block;
        let entries = self.block.appends().map(|append| append.entry).filter(|entry| !entry.is_empty());
        Block { height, hash: self.hash, parent, timestamp_ms, entries: entries.collect() }
    }
}
