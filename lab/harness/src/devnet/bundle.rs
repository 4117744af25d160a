//! What one host needs of a devnet.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};

use super::{Devnet, Manifest, Node, Usage, layout::BALANCES};

impl Devnet {
    /// Copies the public files, and the configs and keys of the nodes on `host`, into `out`. No other node's key,
    /// and no custodian's or depositor's, goes along. Returns the bundle's manifest, which lists those nodes alone.
    pub fn bundle(&self, host: &str, out: &Path) -> Result<Manifest> {
        let on_host = self.nodes().iter().filter(|node| node.host == host);
        let nodes: Vec<Node> = on_host.map(|node| Node { pid: None, ..node.clone() }).collect();
        if nodes.is_empty() {
            return Err(Usage(format!("no node of the devnet runs on {host}")).into());
        }
        ensure!(!Self::exists(out), "{} already holds a devnet", out.display());
        let mut files = vec![self.manifest.genesis.clone(), BALANCES.into()];
        for node in &nodes {
            fs::create_dir_all(out.join(&node.name))
                .with_context(|| format!("cannot write to {}", out.display()))?;
            for entry in fs::read_dir(self.dir.join(&node.name))? {
                let file = Path::new(&node.name).join(entry?.file_name());
                if file != node.data_dir && file != node.log_file() {
                    files.push(file);
                }
            }
        }
        for file in files {
            fs::copy(self.dir.join(&file), out.join(&file))
                .with_context(|| format!("cannot copy {}", file.display()))?;
        }
        let manifest = Manifest { nodes, ..self.manifest.clone() };
        manifest.save(out)?;
        Ok(manifest)
    }
}
