//! Copying a finished volume from a file, for when no replica that had it is left.

use std::{convert::Infallible, pin::pin, thread};

use futures::future::{Either, select};
use tokio::sync::mpsc;

use super::node::Node;
use crate::export::{Blocks, Part};

const QUEUED_RECORDS: usize = 16;

/// What the application has of a finished volume.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Local {
    /// Whether it has ended the volume without its replicas, so that nobody need vote until one of them holds the end.
    pub has_the_end: bool,
    /// An export from the first block on. It is not trusted.
    pub export: Option<Part>,
    /// Whether it wants no copy on the replica's disk, since it has the volume elsewhere.
    pub needs_no_copy: bool,
}

/// Copies from each export that comes after the one that was `tried`. The application has none until it knows the volume's end.
pub(super) async fn copy_later_ones(node: &Node, mut tried: Option<Part>) -> Result<Infallible, crate::Fork> {
    let mut volume = node.volume.subscribe();
    loop {
        tried = volume
            .wait_for(|it| it.local.export != tried)
            .await
            .expect("the sender is borrowed")
            .local
            .export
            .clone();
        copy(node).await?;
    }
}

/// Extends the log as far as the export does, or until the application withdraws that, as it does when the storage hangs.
/// It fails if the log is of another branch.
pub(super) async fn copy(node: &Node) -> Result<(), crate::Fork> {
    let is_whole = node.has_reached_the_end();
    let Some(part) = node.volume.borrow().local.export.clone().filter(|_| !is_whole) else { return Ok(()) };
    let (cluster, height) = (node.cluster.clone(), node.log.height());
    let (mut volume, offered) = (node.volume.subscribe(), Some(part.clone()));
    let mut withdrawn = pin!(async { drop(volume.wait_for(|it| it.local.export != offered).await) });
    let (sender, mut records) = mpsc::channel(QUEUED_RECORDS);
    thread::spawn(move || {
        let mut blocks = Blocks::new(&cluster, part.open().ok()?).ok()?;
        blocks.pass_over(height).ok()?;
        blocks.records().try_for_each(|record| sender.blocking_send(record).ok())
    });
    while let Either::Left((Some(record), _)) = select(pin!(records.recv()), &mut withdrawn).await {
        node.log.room().await;
        node.accept(&record)?;
    }
    Ok(())
}
