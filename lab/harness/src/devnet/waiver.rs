//! What the replicas' operators do about nodes that will not be back.

use std::fs;

use anyhow::Result;

use super::Devnet;
use crate::eventually;

impl Devnet {
    /// Waits until each of these replicas says that it waits for just those nodes, as in `b4, signer s2`. Then it waives them there.
    pub async fn waive(&self, replicas: &[impl AsRef<str>], awaited: &str) -> Result<()> {
        for name in replicas.iter().map(AsRef::as_ref) {
            let replica = self.node(name)?;
            let says_so = async || Ok(replica.awaited().await.filter(|names| names == awaited));
            if let Err(error) = eventually(&format!("{name} to wait for {awaited}"), says_so).await {
                let log = fs::read_to_string(self.dir().join(name).join("log")).unwrap_or_default();
                return Err(error
                    .context(format!("it waits for {:?}, and has logged:\n{log}", replica.awaited().await)));
            }
        }
        for name in replicas {
            fs::write(self.data_dir(name.as_ref()).join("bulletin/vote-without-witnesses"), awaited)?;
        }
        Ok(())
    }
}
