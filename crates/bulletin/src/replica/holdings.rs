//! What a replica [offers](crate::resupply): the volumes that do not list it. In the others it is a witness and a source.

use std::sync::Arc;

use super::{node::Node, shelf::Shelf};
use crate::{Holder, Holding, Record};

impl Holder for Shelf {
    /// A starting replica votes only beyond what it is shown. So an end that may be a dead branch's is left out once a later volume
    /// has blocks, and so is one that a cut has made, since that log may go on with dropped blocks.
    fn holdings(&self) -> Vec<Holding> {
        let nodes = self.nodes.borrow().clone();
        let first_unconfirmed = self.admission.first_volume_without_a_confirmed_end();
        let last_begun = nodes.iter().rfind(|node| node.log.height() > 0).map(|node| node.number);
        let holding = |node: &Arc<Node>| {
            let may_be_dead = node.number >= first_unconfirmed || !node.proven.is_cancelled();
            let volume = node.volume.borrow();
            if node.me.is_some() || volume.local.has_the_end || may_be_dead && Some(node.number) != last_begun
            {
                return None;
            }
            let newest = node.log.certified()?.certified()?;
            Some(Holding { volume: node.number, cluster: volume.cluster.clone(), newest, may_be_dead })
        };
        nodes.iter().filter_map(holding).collect()
    }

    fn records(&self, volume: u64, from: u64) -> impl Iterator<Item = Record> {
        let log =
            self.nodes.borrow().iter().find(|node| node.number == volume).map(|node| Arc::clone(&node.log));
        log.into_iter()
            .flat_map(move |log| (from..=log.durable_height()).map_while(move |it| log.record(it).ok()))
    }

    fn is_live(&self) -> bool {
        self.status.keeps_up()
    }
}
