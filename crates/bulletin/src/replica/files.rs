//! The engine's files. They are in memory, and the [`Journal`] has every change to them.
//!
//! The engine would make a file for each view, and stop for each of its syncs. Here a sync returns at once, and what the engine
//! then sends is [held](super::outbox::Outbox::held_by) instead.

use std::ops::RangeInclusive;

use bytes::Bytes;
use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions,
};

use super::{
    journal::{Item, Journal},
    runtime::{Host, Runtime},
};

pub(super) struct File {
    journal: Journal,
    name: Bytes,
}

impl File {
    fn length(&self) -> u64 {
        self.journal.files(|files| files.get(&self.name).map_or(0, Vec::len) as u64)
    }

    async fn change(&self, length: u64, offset: u64, bytes: Bytes) -> Result<(), Error> {
        self.journal.room().await;
        self.journal.write(&Item::Change { name: self.name.clone(), length, offset, bytes });
        Ok(())
    }
}

/// The engine has one partition.
impl<E: Host> Storage for Runtime<E> {
    type Blob = File;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(File, u64, BlobVersion), Error> {
        let file = File { journal: self.journal().clone(), name: Bytes::copy_from_slice(name) };
        let length = file.length();
        Ok((file, length, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let names = match name {
            Some(name) => vec![name.to_vec()],
            None => self.scan(partition).await?,
        };
        names.into_iter().for_each(|name| self.journal().write(&Item::Remove { name: name.into() }));
        Ok(())
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.journal().files(|files| files.keys().map(|name| name.to_vec()).collect()))
    }
}

impl Blob for File {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, len, options).await
    }

    async fn read_at(&self, offset: u64, len: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        let range = offset as usize..offset as usize + len;
        let bytes = self.journal.files(|files| Some(IoBufMut::from(files.get(&self.name)?.get(range)?)));
        bytes.map(Into::into).ok_or(Error::BlobInsufficientLength)
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        _: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = Bytes::from(bufs.into().coalesce());
        self.change(self.length().max(offset + bytes.len() as u64), offset, bytes).await
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.change(length, 0, Bytes::new()).await
    }

    async fn sync(&self) -> Result<(), Error> {
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(Ok(()))
    }
}
