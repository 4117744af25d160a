//! JSON-RPC without the socket, for `lab/fuzz/`. A normal build has none of this.

use std::sync::Arc;

use super::{Node, methods::Caller, rpc};
use crate::Config;

/// A ledger that mines only when asked.
pub struct Rpc(Arc<Caller>);

impl Rpc {
    /// Opens the ledger in the configured folder.
    pub fn open(config: &Config) -> anyhow::Result<Self> {
        Ok(Self(Arc::new(Caller {
            node: Arc::new(Node::open(config)?),
            user: "fuzz".into(),
            worker: Default::default(),
            _shares: Vec::new(),
        })))
    }

    /// The body of the answer to a request with this body.
    pub async fn answer(&self, body: &[u8]) -> Vec<u8> {
        rpc::answer(&self.0, body).await.1.concat()
    }
}
