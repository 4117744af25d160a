//! A block, as the engine's traits ask for it.

use commonware_codec::{Buf, EncodeSize, Read, Write};
use commonware_consensus::{BoundedBlock, Heightable, types::Height};
use commonware_cryptography::{Digested, Digestible, sha256::Digest};
use commonware_runtime::BufMut;

use crate::block::{BLOCK_OVERHEAD_BYTES, MAX_BODY_BYTES, RawBlock};

pub(super) fn digested(block: RawBlock) -> Digested<RawBlock> {
    let digest = block.digest();
    Digested::precomputed(block, digest)
}

impl Digestible for RawBlock {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        Digest(self.header().hash())
    }
}

impl Heightable for RawBlock {
    fn height(&self) -> Height {
        Height::new(self.height)
    }
}

impl commonware_consensus::Block for RawBlock {
    fn parent(&self) -> Digest {
        Digest(self.parent)
    }
}

impl BoundedBlock for RawBlock {
    fn max_encode_size((): &()) -> usize {
        BLOCK_OVERHEAD_BYTES + MAX_BODY_BYTES
    }
}

impl EncodeSize for RawBlock {
    fn encode_size(&self) -> usize {
        self.encoded_len()
    }
}

impl Write for RawBlock {
    fn write(&self, buf: &mut impl BufMut) {
        Self::write(self, buf);
    }
}

impl Read for RawBlock {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, (): &()) -> Result<Self, commonware_codec::Error> {
        Self::read(buf).map_err(|malformed| commonware_codec::Error::Invalid("block", malformed.0))
    }
}
