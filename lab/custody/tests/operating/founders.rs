//! Four operators found a federation as docs/operating.md says, and vote in it.

use std::net::SocketAddr;
use std::str::FromStr;

use bitcoin::{Address, Amount, OutPoint, ScriptBuf, TxOut};
use ledger::sim::Sim;
use serde_json::Value;
use service::Ports;
use tempfile::TempDir;

use crate::documents;
use crate::machine::{Machine, eventually, labelled};

/// The founders, and then one who joins later.
const NAMES: [&str; 5] = ["alice", "bob", "carol", "dave", "erin"];
const PORTS_EACH: usize = 5;
pub const RECIPIENT: &str = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";

/// What the first deposit of 1,000,000 sat leaves, once it has paid for its input, and a thousandth for its pieces.
pub const FIRST_BALANCE: u64 = 1_000_000 - deposit_fee(1_000_000);

/// The same in a federation that an earlier release has founded.
fn first_balance() -> u64 {
    match documents::released().map(|_| crate::releases::all()[0].rules.0) {
        Some(2) => 1_000_000 - 3 * (58 + 10 * 101) * 125 / 100,
        Some(3) => 1_000_000 - (58 * 50 + bid(10 * 101)) * 125 / 100,
        _ => FIRST_BALANCE,
    }
}

/// What payouts bid for this size in the calm, which is 3.25 sat/vB.
pub const fn bid(vbytes: u64) -> u64 {
    (vbytes * 13).div_ceil(4)
}

/// A deposit pays for its input at a tenth of `max_fee_rate`, and in so small a vault a thousandth for its pieces.
pub const fn deposit_fee(amount: u64) -> u64 {
    58 * 50 * 125 / 100 + amount / 1_000
}

pub struct Operator {
    pub name: &'static str,
    pub hot: Machine,
    pub cold: Machine,
    ports: [SocketAddr; PORTS_EACH],
}

impl Operator {
    async fn make_card(&mut self) {
        let Self { name, hot, cold, .. } = self;
        hot.set("CUSTODIAN", cold.step("cold-key").await).step("draft-card").await;
        hot.carry(&format!("{name}.draft"), cold);
        cold.step("sign-card").await;
        cold.carry(&format!("{name}.card"), hot);
    }

    /// Runs a block that writes a configuration and then checks it, and edits the addresses in between.
    async fn configure(&self, step: &str, file: &str, addresses: &[(&str, SocketAddr)]) {
        let (write, check) = documents::step(step).split_once('\n').unwrap();
        self.hot.run(write).await;
        self.hot.readdress(file, addresses);
        self.hot.run(check).await;
    }

    pub async fn configure_signer(&self) {
        let [listen, metrics, ..] = self.ports;
        self.configure("configure-signer", "signer.toml", &[("listen", listen), ("metrics", metrics)]).await;
    }

    pub async fn configure_replica(&self) {
        let [_, _, peer, client, metrics] = self.ports;
        let addresses = [("peer_listen", peer), ("client_listen", client), ("metrics", metrics)];
        self.configure("configure-replica", "bulletin.toml", &addresses).await;
    }

    pub fn replica_url(&self) -> String {
        format!("http://{}", self.ports[4])
    }

    pub async fn replica_is_ready(&self) -> bool {
        Self::is_ready(&self.replica_url()).await
    }

    pub async fn signer_is_ready(&self) -> bool {
        Self::is_ready(&format!("http://{}", self.ports[1])).await
    }

    async fn is_ready(url: &str) -> bool {
        Self::readiness(url).await.is_ok_and(|answer| answer.status() == 200)
    }

    /// The words of its `/readyz`.
    pub async fn replica_says(&self) -> Option<String> {
        Self::readiness(&self.replica_url()).await.ok()?.text().await.ok()
    }

    async fn readiness(url: &str) -> reqwest::Result<reqwest::Response> {
        reqwest::Client::builder().no_proxy().build().unwrap().get(format!("{url}/readyz")).send().await
    }
}

pub struct Founders {
    pub operators: Vec<Operator>,
    /// Has an account, with 1,000,000 satoshis in it.
    pub depositor: Machine,
    pub account: String,
    pub ledger: Machine,
    pub sim: Sim,
    pub gateway: SocketAddr,
    pub ledger_address: SocketAddr,
    ports: Ports,
    pub root: TempDir,
}

impl Founders {
    /// A 3-of-4 federation with four replicas and a funded reserve. Alice runs the gateway.
    pub async fn found() -> Self {
        Self::found_with("").await
    }

    /// The same, with further options for `genesis assemble`.
    pub async fn found_with(options: &str) -> Self {
        let founders = Self::start(options).await;
        founders.fund_reserve().await;
        founders.fund_account().await;
        founders
    }

    pub async fn found_without_money() -> Self {
        Self::start("").await
    }

    async fn start(options: &str) -> Self {
        let mut founders = Self::start_ledger().await;
        for _ in 0..4 {
            let operator = founders.add_operator().await;
            operator.hot.step("replica-card").await;
        }
        founders.agree_on_genesis(options).await;
        for operator in &founders.operators {
            operator.configure_signer().await;
            operator.configure_replica().await;
        }
        let alice = &mut founders.operators[0];
        alice.configure("configure-gateway", "gateway.toml", &[("listen", founders.gateway)]).await;
        // The worst order: each node is up before those that it needs.
        alice.hot.start("gateway");
        founders.operators.iter_mut().for_each(|operator| operator.hot.start("signer"));
        founders.operators.iter_mut().for_each(|operator| operator.hot.start("bulletin"));
        founders.alice().await_json("status", "/caught_up", true).await;
        founders.alice().step("await-founding").await;
        // The key activates with three proofs, and tests go on to ask who may leave.
        founders.alice().await_json("status", "/keys/0/margin", 1).await;
        founders
    }

    pub async fn start_ledger() -> Self {
        let (root, ports) =
            (tempfile::tempdir().unwrap(), service::free_ports(2 + NAMES.len() * PORTS_EACH).unwrap());
        let (ledger_address, gateway) = (ports.address(0), ports.address(1));
        let mut ledger = Machine::in_the_lab(root.path().join("ledger"));
        let example = include_str!("../../../ledger/ledger.toml");
        let config = example.replace("block_interval_ms = 1000", "block_interval_ms = 200");
        std::fs::write(ledger.file("ledger.toml"), config).unwrap();
        ledger.readdress("ledger.toml", &[("listen", ledger_address)]);
        ledger.start("ledger");
        let sim = Sim::new(chain::Client::new(&format!("http://test:password@{ledger_address}")).unwrap());
        eventually("the ledger", async || sim.client().get_blockchain_info().await.ok()).await;
        let mut depositor = Machine::new(root.path().join("depositor"));
        depositor
            .set("CUSTODY_GATEWAY", format!("http://{gateway}"))
            .set("CUSTODY_PASSPHRASE", "the depositor's");
        let account = depositor.step("new-account").await.trim().to_owned();
        depositor.set("ACCOUNT", &account).set("ADDRESS", RECIPIENT);
        Self { operators: Vec::new(), depositor, account, ledger, sim, gateway, ledger_address, ports, root }
    }

    /// The next operator makes its keys and its card.
    pub async fn add_operator(&mut self) -> &mut Operator {
        let (name, first_port) = (NAMES[self.operators.len()], 2 + self.operators.len() * PORTS_EACH);
        let ports = std::array::from_fn(|index| self.ports.address(first_port + index));
        let [mut hot, mut cold] =
            ["hot", "cold"].map(|kind| Machine::new(self.root.path().join(format!("{name}-{kind}"))));
        hot.set("NAME", name).set("ENDPOINT", ports[0]).set("PEER", ports[2]).set("CLIENT", ports[3]);
        hot.set("LEDGER", format!("http://{name}:password@{}", self.ledger_address));
        hot.set("CUSTODY_GATEWAY", format!("http://{}", self.gateway));
        hot.set("CUSTODY_PASSPHRASE", format!("what {name} has sealed"));
        cold.set("NAME", name).set("CUSTODY_PASSPHRASE", format!("what {name} types"));
        let operator = self.operators.push_mut(Operator { name, hot, cold, ports });
        operator.make_card().await;
        operator
    }

    /// Alice and Dave each assemble it, and everyone checks Alice's file against Dave's id.
    async fn agree_on_genesis(&mut self, options: &str) {
        for Operator { name, hot, .. } in &self.operators {
            for assembler in [0, 3].map(|index| &self.operators[index].hot) {
                hot.carry(&format!("{name}.card"), assembler);
                hot.carry(&format!("{name}.replica"), assembler);
            }
        }
        let assemble = format!("{} {options}", documents::step("assemble").trim_end());
        self.alice().run(&assemble).await;
        let id = labelled(&self.operators[3].hot.run(&assemble).await, "Federation id");
        self.hand_out("genesis.toml", 0);
        self.alice().carry("genesis.toml", &self.depositor);
        for Operator { hot, cold, .. } in &mut self.operators {
            hot.set("ID", &id).step("check-genesis").await;
            hot.carry("genesis.toml", cold);
        }
    }

    async fn fund_reserve(&self) {
        self.pay(&self.alice().step("reserve").await, 10_000_000).await;
    }

    pub async fn fund_account(&self) {
        self.pay(&self.depositor.step("deposit").await, 1_000_000).await;
        self.await_balance(first_balance()).await;
    }

    pub fn alice(&self) -> &Machine {
        &self.operators[0].hot
    }

    /// Copies one operator's file to every signer machine.
    pub fn hand_out(&self, file: &str, from: usize) {
        self.operators.iter().for_each(|to| self.operators[from].hot.carry(file, &to.hot));
    }

    /// Waits until Alice's review of the motion has a failed line with these words.
    pub async fn await_failed_check(&self, words: &str) {
        eventually(words, async || {
            let review = self.alice().run(&format!("{} || true", documents::step("review").trim())).await;
            review.lines().any(|line| line.contains("FAILED") && line.contains(words)).then_some(())
        })
        .await;
    }

    /// Does what the printed instructions for a deposit say.
    pub async fn pay(&self, instructions: &str, amount: u64) -> OutPoint {
        let address = instructions.split_whitespace().find(|word| word.starts_with("bcrt1")).unwrap();
        let script_pubkey = Address::from_str(address).unwrap().assume_checked().script_pubkey();
        let push = labelled(instructions, "  2. OP_RETURN");
        let memo = ScriptBuf::from_hex(&format!("6a{:02x}{push}", push.len() / 2)).unwrap();
        let outputs = [
            TxOut { value: Amount::from_sat(amount), script_pubkey },
            TxOut { value: Amount::ZERO, script_pubkey: memo },
        ];
        OutPoint::new(self.sim.pay(&outputs, true).await.unwrap().compute_txid(), 0)
    }

    pub async fn await_balance(&self, balance: u64) -> Value {
        self.depositor.await_json(&format!("account balance {}", self.account), "/balance", balance).await
    }

    /// One custodian reviews the motion on their signer machine, approves it on their cold one, and sends the
    /// approval to Alice.
    pub async fn approve(&mut self, voter: usize) {
        self.approve_after(documents::step("review"), voter).await;
    }

    pub async fn approve_after(&mut self, review: &str, voter: usize) {
        let Operator { name, hot, cold, .. } = &mut self.operators[voter];
        let id = labelled(&hot.run(review).await, "Motion id");
        hot.carry("new.motion", cold);
        cold.set("MOTION", id).step("approve").await;
        let approval = format!("{name}.approval");
        self.operators[voter].cold.carry(&approval, self.alice());
    }

    /// Carries Alice's `new.motion` with these custodians' votes, and clears the folders for the next.
    pub async fn vote(&mut self, voters: [usize; 3]) {
        self.vote_after(documents::step("review"), voters).await;
    }

    /// The same, by custodians who do not ask `motion check`.
    pub async fn vote_unchecked(&mut self, voters: [usize; 3]) {
        self.vote_after("custody motion show new.motion", voters).await;
    }

    pub async fn vote_after(&mut self, review: &str, voters: [usize; 3]) {
        self.hand_out("new.motion", 0);
        for voter in voters {
            self.approve_after(review, voter).await;
        }
        assert!(self.alice().step("submit").await.contains("is carried"));
        self.clear_vote();
    }

    pub fn clear_vote(&self) {
        for machine in self.operators.iter().flat_map(|operator| [&operator.hot, &operator.cold]) {
            machine.discard(".motion");
            machine.discard(".approval");
        }
    }

    /// A new withdrawal of 150,000 satoshis is paid and settles.
    pub async fn assert_pays(&self) -> String {
        self.depositor.discard(".request");
        let followed = self.depositor.step("withdraw").await;
        assert!(followed.contains("is settled"), "{followed}");
        followed
    }
}
