//! A disk whose syncs take time, and which a power cut leaves with any part of what was not synced.

use std::{
    collections::BTreeMap,
    fmt::Display,
    ops::RangeInclusive,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufMut, IoBufs, IoBufsMut, Metrics, Name, ReadOptions, Storage,
    Supervisor, WriteOptions, deterministic,
    telemetry::metrics::{Metric, Registered},
};
use rand::Rng;

use super::clock::Processor;
use crate::{lock, replica::timer::Timer};

#[derive(Clone, Default)]
pub struct Content {
    synced: Vec<u8>,
    /// Each with its offset. An empty one sets the length.
    unsynced: Vec<(usize, Bytes)>,
}

fn apply(file: &mut Vec<u8>, (offset, bytes): (usize, Bytes)) {
    file.resize(if bytes.is_empty() { offset } else { file.len().max(offset + bytes.len()) }, 0);
    file[offset..][..bytes.len()].copy_from_slice(&bytes);
}

impl Content {
    fn current(&self) -> Vec<u8> {
        let mut file = self.synced.clone();
        self.unsynced.iter().for_each(|change| apply(&mut file, change.clone()));
        file
    }
}

#[derive(Clone, Default)]
pub struct Platter {
    pub files: BTreeMap<Vec<u8>, Content>,
    pub sync_time: Duration,
    pub syncs: u64,
}

impl Platter {
    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        for Content { synced, unsynced } in self.files.values_mut() {
            for (offset, bytes) in unsynced.drain(..) {
                let kept = [0, bytes.len(), rng.gen_range(0..=bytes.len())][rng.gen_range(0..3)];
                if kept > 0 {
                    apply(synced, (offset, bytes.slice(..kept)));
                }
            }
        }
    }
}

pub struct Disk {
    pub context: deterministic::Context,
    pub processor: Processor,
    pub platter: Arc<Mutex<Platter>>,
}

pub struct File {
    processor: Processor,
    platter: Arc<Mutex<Platter>>,
    name: Vec<u8>,
}

impl File {
    fn with<T>(&self, act: impl FnOnce(&mut Content) -> T) -> T {
        act(lock(&self.platter).files.entry(self.name.clone()).or_default())
    }
}

impl Storage for Disk {
    type Blob = File;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(File, u64, BlobVersion), Error> {
        let file =
            File { processor: self.processor.clone(), platter: self.platter.clone(), name: name.into() };
        let length = file.with(|it| it.current().len());
        Ok((file, length as u64, *versions.end()))
    }

    async fn remove(&self, _: &str, name: Option<&[u8]>) -> Result<(), Error> {
        lock(&self.platter).files.retain(|it, _| name.is_some_and(|name| it != name));
        Ok(())
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(lock(&self.platter).files.keys().cloned().collect())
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
        let read = |file: &[u8]| file.get(offset as usize..offset as usize + len).map(IoBufMut::from);
        let bytes =
            self.with(|it| if it.unsynced.is_empty() { read(&it.synced) } else { read(&it.current()) });
        bytes.map(Into::into).ok_or(Error::BlobInsufficientLength)
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = Bytes::from(bufs.into().coalesce());
        self.with(|it| it.unsynced.extend((!bytes.is_empty()).then_some((offset as usize, bytes))));
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.with(|it| it.unsynced.push((length as usize, Bytes::new())));
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        let time = lock(&self.platter).sync_time;
        self.processor.sleep(time).await;
        lock(&self.platter).syncs += 1;
        self.with(|Content { synced, unsynced }| unsynced.drain(..).for_each(|change| apply(synced, change)));
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}

impl Supervisor for Disk {
    fn name(&self) -> Name {
        self.context.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            context: self.context.child(label),
            processor: self.processor.clone(),
            platter: self.platter.clone(),
        }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { context: self.context.with_attribute(key, value), ..self }
    }
}

impl Metrics for Disk {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.context.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.context.encode()
    }
}
