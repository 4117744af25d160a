//! The releases that a test of upgrades goes through. `lab/upgrade/run` names them.

use federation::{RULES, Rules};

use crate::documents;
use crate::founders::Founders;
use crate::payer::Payer;

/// A binary, and the rules that it knows.
pub struct Release {
    pub rules: Rules,
    pub binary: String,
}

/// The one that founds the federation, and then each later one.
pub fn all() -> Vec<Release> {
    let named = |variable| std::env::var(variable).expect("lab/upgrade/run names the releases");
    let (first, later) = (named("CUSTODY_PRODUCTION"), named("CUSTODY_LATER_RELEASES"));
    let behind = if documents::released().is_some() { later.split(':').count() as u32 } else { 0 };
    let binaries = [first.as_str()].into_iter().chain(later.split(':'));
    let release = |(rules, binary): (u32, &str)| Release { rules: Rules(rules), binary: binary.into() };
    (RULES.0 - behind..).zip(binaries).map(release).collect()
}

impl Founders {
    pub async fn install(&mut self, release: &Release) {
        for operator in &mut self.operators {
            operator.hot.set("RELEASE", &release.binary).set("RULES", release.rules);
            operator.hot.step("install-release").await;
        }
    }

    pub async fn adopt(&mut self, release: &Release) {
        let machines = self.operators.iter_mut().flat_map(|it| [&mut it.hot, &mut it.cold]);
        for machine in machines.chain([&mut self.depositor]) {
            machine.set("RELEASE", &release.binary).step("adopt-release").await;
        }
    }

    /// Fetches trusted snapshots until each of these operators has one from which today's release can vote.
    pub async fn bookmark_under_new_rules(
        &mut self,
        payer: &Payer,
        operators: impl IntoIterator<Item = usize>,
    ) {
        let (source, key) = (self.operators[0].replica_url(), payer.active_key().await);
        let trial = "custody motion new amend --set withdrawal_fee=777 --out tried.motion; rm tried.motion";
        for operator in operators {
            let machine = self.operators[operator].hot.set("SOURCE", &source).set("GROUP_KEY", key);
            machine.retry_script(&format!("{}{trial}", documents::step("bookmark"))).await;
        }
    }
}
