//! A cut, by the commands that operators and custodians would run, with all their keys at hand.

use std::{fs, process::Output};

use anyhow::{Context, Result, ensure};
use federation::cut::Cut;
use rayon::prelude::*;
use serde_json::Value;

use super::{
    Devnet, Role, Usage,
    layout::{CONFIG, CUSTODIANS, PASSPHRASE},
};

impl Devnet {
    /// Stops every signer that has records and is not `left_out`, and goes on with these replicas. Any refusal to stop is an
    /// error. Running nodes take the cut by themselves. It blocks, and needs no running node.
    pub fn cut(&self, replicas: &[String], left_out: &[String]) -> Result<Cut> {
        let work = tempfile::Builder::new().prefix("cutting-").tempdir_in(&self.dir)?;
        let file = |name: &str, kind: &str| work.path().join(format!("{name}.{kind}")).display().to_string();
        let config = |name: &str| format!("--config={name}/{CONFIG}");
        let cards = self.replica_cards()?;
        for name in replicas {
            let card = cards.iter().find(|card| card.name == *name);
            let card = card.ok_or_else(|| Usage(format!("the devnet has no replica {name}")))?;
            fs::write(file(name, "replica"), toml::to_string(card)?)?;
        }
        let least = self.federation.genesis.charter.replicas.len().min(federation::volume::MIN_REPLICAS);
        ensure!(replicas.len() >= least, Usage(format!("there must be at least {least} replicas")));

        let mut signers = self.names(Role::Signer);
        signers.retain(|name| !left_out.contains(name) && self.data_dir(name).join("records").exists());
        let stop = |name: String| {
            let words = ["stop", "--yes", "--not-restored", &config(&name), "--out", &file(&name, "stop")];
            self.cut_step(&words, []).map(|stop| (name, stop))
        };
        let stopped: Vec<_> = signers.into_par_iter().map(stop).collect::<Result<_>>()?;
        let (signers, stops): (Vec<String>, Vec<Value>) = stopped.into_iter().unzip();
        let highest =
            signers.iter().zip(&stops).max_by_key(|(_, it)| (it["term"].as_u64(), it["position"].as_u64()));
        let gatherer = config(highest.context("no signer has any records")?.0);

        let [plain, draft, finished] = ["plain", "draft", "final"].map(|name| file(name, "cut"));
        let stops = || signers.iter().map(|name| file(name, "stop"));
        // A draft that changes nothing tells who today's replicas and custodians are.
        let today = self.cut_step(&["new", &gatherer, "--out", &plain], stops())?;
        let old: Cut = serde_json::from_value(today["cut"].clone())?;
        let leaving = old.replicas.iter().map(|card| format!("--remove-replica={}", card.name));
        let joining = replicas.iter().map(|name| format!("--add-replica={}", file(name, "replica")));
        self.cut_step(&["new", &gatherer, "--out", &draft], stops().chain(leaving).chain(joining))?;
        let mut checked = self.cut_step(&["check", &draft, &gatherer], [])?;
        // A signer that is far behind cannot check it, and the next is asked.
        for name in &signers {
            if !checked["last_lacking"].is_null() {
                checked = self.cut_step(&["check", &draft, &config(name)], []).unwrap_or(checked);
            }
        }

        let id = checked["id"].as_str().context("the cut has no id")?;
        let mut custodians: Vec<String> = serde_json::from_value(today["custodians"].clone())?;
        custodians.retain(|name| self.custodian_file(name).exists());
        custodians.par_iter().try_for_each(|name| {
            let secrets = [
                format!("--key={CUSTODIANS}/{name}.key"),
                format!("--passphrase-file={CUSTODIANS}/{PASSPHRASE}"),
            ];
            self.cut_step(&["approve", &draft, "--id", id, "--out", &file(name, "approval")], secrets)
                .map(drop)
        })?;
        let approvals = custodians.iter().map(|name| file(name, "approval"));
        self.cut_step(&["finish", &gatherer, "--out", &finished, &draft], approvals)?;
        self.cut_step(&["install", &finished, &gatherer], [])?;
        Ok(serde_json::from_value(checked["cut"].clone())?)
    }

    fn cut_step(&self, arguments: &[&str], more: impl IntoIterator<Item = String>) -> Result<Value> {
        let Output { status, stdout, stderr } =
            self.custody(&["cut", "--json"]).args(arguments).args(more).output()?;
        ensure!(
            status.success(),
            "`custody cut {}` failed: {}",
            arguments[0],
            String::from_utf8_lossy(&stderr).trim()
        );
        Ok(serde_json::from_slice(&stdout)?)
    }
}
