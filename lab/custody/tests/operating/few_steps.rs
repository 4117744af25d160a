//! Seven operators use `init`, `join` and `vote` as the guide says, and every command of its blocks is counted.

use std::cell::Cell;
use std::fs;
use std::process::Stdio;

use bitcoin::bip32::{Xpriv, Xpub};
use bitcoin::{Address, Amount, NetworkKind, TxOut, secp256k1::Secp256k1};
use serde_json::json;
use service::Ports;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::documents::step;
use crate::founders::Founders;
use crate::machine::{Machine, eventually, labelled};
use crate::units::Units;

/// The founders, and then one who joins later.
const NAMES: [&str; 8] = ["alice", "bob", "carol", "dave", "erin", "frank", "grace", "heidi"];
const PROVIDERS: [&str; 8] = ["Acme Cloud", "acme_cloud", "ACME-cloud", "b", "b", "c", "d", "d"];
const FOUNDERS: usize = 7;
const SPONSORS: usize = 2;
const PORTS_EACH: usize = 7;

/// The number of commands so far.
#[derive(Default)]
struct Typed(Cell<usize>);

impl Typed {
    fn step(&self, name: &str) -> &'static str {
        let block = step(name).trim();
        assert!(!block.contains([';', '|', '&', '(', '`']), "a line of {name} hides a command");
        self.0.set(self.0.get() + block.replace("\\\n", "").lines().count());
        block
    }
}

fn device(operator: usize) -> Xpriv {
    Xpriv::new_master(NetworkKind::Test, &[operator as u8; 32]).unwrap()
}

fn xpub(operator: usize) -> Xpub {
    Xpub::from_priv(&Secp256k1::new(), &device(operator))
}

/// Runs a command once, and answers its message. Gives nothing if a check failed before the device was asked.
async fn with_device(machine: &Machine, operator: usize, script: &str) -> Option<String> {
    let mut command = machine.shell(script);
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut keyboard, mut lines) =
        (child.stdin.take().unwrap(), BufReader::new(child.stderr.take().unwrap()).lines());
    let (mut said, mut asked) = (String::new(), 0);
    let answer = async {
        while let Some(line) = lines.next_line().await.unwrap() {
            said += &format!("{line}\n");
            if line.starts_with("custody ") {
                asked += 1;
                let signature = crate::hardware::signature(&device(operator), &line) + "\n";
                keyboard.write_all(signature.as_bytes()).await.unwrap();
            }
        }
    };
    let ended = async { tokio::join!(child.wait_with_output(), answer).0.unwrap() };
    let output = tokio::time::timeout(harness::PATIENCE, ended).await.expect(script);
    let printed = String::from_utf8(output.stdout).unwrap();
    println!("[{}] $ {script}\n{said}{printed}", NAMES[operator]);
    let has_passed = !printed.contains("FAILED");
    assert_eq!((output.status.success(), asked), (has_passed, usize::from(has_passed)));
    has_passed.then_some(printed)
}

struct Seven {
    machines: Vec<Machine>,
    typed: Typed,
    units: Units,
    id: String,
    ports: Ports,
    /// Only its ledger and its depositor.
    world: Founders,
}

impl Seven {
    async fn found(has_devices: bool) -> Self {
        let (world, ports) =
            (Founders::start_ledger().await, service::free_ports(NAMES.len() * PORTS_EACH).unwrap());
        let units = Units::install(world.root.path().join("installed")).await;
        let mut seven =
            Self { machines: Vec::new(), typed: Typed::default(), units, id: String::new(), ports, world };
        for _ in 0..FOUNDERS {
            seven.init(has_devices).await;
        }
        let gateway = seven.gateway(0);
        let Self { machines, typed, units, id, world, .. } = &mut seven;
        *id = labelled(&machines[0].run(typed.step("assemble")).await, "Federation id");
        let mut wallets = Vec::new();
        for operator in 0..FOUNDERS {
            machines[0].carry("genesis.toml", &machines[operator]);
            let joined = machines[operator].set("ID", &id).run(typed.step("join")).await;
            wallets.extend(joined.split_whitespace().filter_map(|word| word.parse::<Address<_>>().ok()));
        }
        for (operator, machine) in machines.iter_mut().enumerate() {
            if operator == FOUNDERS - 1 && !has_devices {
                // The last founder can also join while all other replicas wait for its own.
                let is_last =
                    async || machine.run(step("join")).await.contains("cannot reach grace").then_some(());
                eventually("the other replicas to start", is_last).await;
            }
            let roles = units.start(typed.step("start"), machine);
            assert_eq!(
                roles,
                ["bulletin", "signer", "gateway", "sponsor"][..3 + usize::from(operator < SPONSORS)]
            );
        }
        machines[0].await_json("status", "/caught_up", true).await;
        machines[0].run(typed.step("await-founding")).await;
        machines[0].await_json("status", "/keys/0/margin", 2).await;
        world.pay(&machines[0].run(typed.step("reserve")).await, 10_000_000).await;
        assert_eq!(wallets.len(), SPONSORS);
        for (wallet, machine) in wallets.into_iter().zip(&*machines) {
            let payment =
                TxOut { value: Amount::ONE_BTC, script_pubkey: wallet.assume_checked().script_pubkey() };
            let read = |file| fs::read_to_string(machine.file(file)).unwrap().parse::<toml::Table>().unwrap();
            assert_eq!(read("gateway.toml")["sponsors"]["ours"], read("sponsor.toml")["metrics"]);
            world.sim.pay(&[payment], true).await.unwrap();
            machine.await_json("sponsor statement --config sponsor.toml", "/received", 100_000_000).await;
        }
        machines[0].carry("genesis.toml", world.depositor.set("CUSTODY_GATEWAY", gateway));
        world.fund_account().await;
        for machine in &*machines {
            machine.await_json("status", "/caught_up", true).await;
        }
        seven
    }

    fn gateway(&self, operator: usize) -> String {
        format!("http://{}", self.ports.address(operator * PORTS_EACH + 5))
    }

    /// The next operator makes its cards, and sends them to Alice.
    async fn init(&mut self, has_device: bool) {
        let (operator, typed) = (self.machines.len(), &self.typed);
        let (name, port) = (NAMES[operator], self.ports.address(operator * PORTS_EACH).port());
        let [mut hot, mut cold] =
            ["hot", "cold"].map(|kind| Machine::new(self.world.root.path().join(format!("{name}-{kind}"))));
        hot.set("NAME", name).set("HOST", "127.0.0.1").set("CUSTODY_GATEWAY", self.gateway(operator));
        hot.set("PROVIDER", PROVIDERS[operator]);
        hot.set("LEDGER", format!("http://{name}:password@{}", self.world.ledger_address));
        hot.set("CUSTODY_PASSPHRASE", format!("what {name} has sealed"));
        let options = format!("--port {port} {}", if operator < SPONSORS { "--sponsor" } else { "" });
        if has_device {
            let script = format!("{} {options}", typed.step("init-with-a-device"));
            with_device(hot.set("CUSTODIAN", xpub(operator)), operator, &script).await.unwrap();
        } else {
            cold.set("NAME", name).set("CUSTODY_PASSPHRASE", format!("what {name} types"));
            hot.set("CUSTODIAN", cold.run(typed.step("cold-key")).await);
            hot.run(&format!("{} {options}", typed.step("init"))).await;
            hot.carry(&format!("{name}.draft"), &cold);
            cold.run(typed.step("sign-card")).await;
            cold.carry(&format!("{name}.card"), &hot);
        }
        self.machines.push(hot);
        for kind in ["card", "replica"] {
            self.machines[operator].carry(&format!("{name}.{kind}"), &self.machines[0]);
        }
    }
}

#[tokio::test]
#[ignore = "its 23 nodes would slow the other tests; `.ci/run installation` runs it"]
async fn seven_operators_with_key_files_found_a_federation_in_at_most_40_commands() {
    let mut seven = Seven::found(false).await;
    assert_eq!(seven.typed.0.get(), 39, "the guide gives this number");
    seven.world.assert_pays().await;

    let status = seven.machines[0].await_json("status", "/providers/1/outlasted", true).await;
    let acme = "NOT outlasted: epoch 0 would have 4, and needs 5; the log would have 4, and needs 5";
    assert_eq!(
        status["providers"][0],
        json!({ "provider": "acme-cloud", "outlasted": false, "reason": acme })
    );

    let alice = seven.machines[0].set("FEE", 2_000);
    let id = labelled(&alice.step("propose-parameters").await, "Motion id");
    let reviewed = alice.retry_script(step("vote")).await;
    for expected in
        ["withdrawal_fee: 1000 -> 2000", &format!("custody motion approve new.motion --id {id}"), acme]
    {
        assert!(reviewed.contains(expected), "{reviewed}");
    }
    // With Grace's signer gone, the two at `b` cannot be spared either.
    seven.machines[FOUNDERS - 1].kill("signer").await;
    seven.machines[0].await_json("status", "/providers/1/outlasted", false).await;
}

#[tokio::test]
#[ignore = "its 26 nodes would slow the other tests; `.ci/run installation` runs it"]
async fn with_devices_an_operator_and_its_replica_are_replaced_in_at_most_15_commands() {
    let (mut seven, old, new) = (Seven::found(true).await, FOUNDERS - 1, FOUNDERS);
    assert_eq!(seven.typed.0.take(), 25);
    seven.init(true).await;
    let Seven { machines, typed, units, id, world, .. } = &mut seven;
    machines[0].carry("genesis.toml", &machines[new]);
    machines[new].set("ID", id).assert_fails(step("join"), "lacks this card of heidi").await;
    machines[new].run(typed.step("join-later")).await;
    machines[0].set("OLD", NAMES[old]).set("NEW", NAMES[new]).step("propose-rotation").await;
    assert_eq!(
        with_device(&machines[0], 0, step("vote-with-a-device")).await,
        None,
        "Heidi's signer is down"
    );
    machines[0].discard(".motion");

    units.start(typed.step("start"), &mut machines[new]);
    let motion = labelled(&machines[0].retry_script(typed.step("propose-replacement")).await, "Motion id");
    for (voter, machine) in machines.iter().enumerate().take(5) {
        // The others have it from the log.
        let script = typed
            .step("vote-with-a-device")
            .replace("new.motion", if voter == 0 { "new.motion" } else { &motion });
        let voted = eventually("the checks", async || with_device(machine, voter, &script).await).await;
        let expected = if voter < 4 { format!("Approvals: {};", voter + 1) } else { "is carried".into() };
        assert!(voted.contains(&expected), "{voted}");
        assert!(voted.contains("I don't know, since some cards name no provider"), "{voted}");
        assert!(machine.retry_script(&script).await.contains(&expected), "a second run needs no device");
    }
    machines[0].set("EPOCH", 1).run(typed.step("watch-rotation")).await;
    assert!(machines[old].retry_script(typed.step("may-leave")).await.starts_with("Yes, for good"));
    units.stop(typed.step("stop"), &mut machines[old]).await;
    assert_eq!(typed.0.get(), 12, "the guide gives this number");

    // With two more signers gone, the key needs Heidi.
    for machine in &mut machines[old - 2..old] {
        machine.kill("signer").await;
    }
    world.assert_pays().await;
}

/// Alice alone, with no node and no ledger.
fn alone(folder: &tempfile::TempDir, ports: &Ports) -> (Machine, String) {
    let mut alice = Machine::new(folder.path().into());
    alice.set("NAME", "alice").set("HOST", "127.0.0.1").set("CUSTODIAN", xpub(0));
    alice.set("CUSTODY_PASSPHRASE", "what alice has sealed");
    (alice, format!("{} --port {}", step("init-with-a-device").trim(), ports.base()))
}

#[tokio::test]
async fn init_goes_on_after_mistakes_and_never_replaces_a_key() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), service::free_ports(PORTS_EACH).unwrap());
    let (alice, init) = alone(&folder, &ports);
    alice.assert_fails(&format!("HOST=alice.example:7100; {init}"), "no port").await;
    alice.assert_fails(&format!("NAME=../alice; {init}"), "../alice").await;
    let refusal = alice.attempt(&format!("{init} --provider '<b>acme'")).await.stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("small letters, digits"));
    assert!(!alice.file("signer.key").exists());
    assert!(String::from_utf8_lossy(&alice.attempt(&init).await.stderr).contains("no signature was entered"));
    let files = || {
        ["signer.key", "replica.key", "alice.draft", "alice.replica"]
            .map(|it| fs::read(alice.file(it)).unwrap())
    };
    let first = files();

    alice
        .assert_fails(
            &format!("CUSTODY_PASSPHRASE='what alice has mistyped' {init} --sponsor"),
            "wrong passphrase",
        )
        .await;
    assert!(!alice.file("sponsor.key").exists());
    alice.assert_fails(&format!("HOST=localhost; {init}"), "alice.draft has another host").await;
    with_device(&alice, 0, &init).await.unwrap();
    assert!(alice.run(&format!("{init} --sponsor")).await.contains("signer.key, replica.key, sponsor.key"));
    assert_eq!(files(), first);
    alice.assert_fails(&format!("rm signer.key; {init}"), "without its signer.key").await;
    assert!(!alice.file("signer.key").exists());
}

/// Bug 1010.
#[tokio::test]
async fn init_adds_a_sponsor_after_the_signers_keys_were_renewed() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), service::free_ports(PORTS_EACH + 3).unwrap());
    let (mut alice, init) = alone(&folder, &ports);
    with_device(&alice, 0, &init).await.unwrap();
    let id = labelled(&alice.step("assemble").await, "Federation id");
    alice.set("ID", id).set("LEDGER", format!("http://alice:password@{}", ports.address(PORTS_EACH)));
    alice.assert_fails(step("join"), "signer.toml: ledger").await;
    alice.set("NEXT_ENDPOINT", ports.address(PORTS_EACH + 1));
    alice.set("CUSTODY_NEW_PASSPHRASE", "what alice has sealed");
    let renewed = alice.step("renew-keys").await;
    with_device(&alice, 0, "custody card sign signer-2/alice.draft --external $CUSTODIAN --out new.card")
        .await
        .unwrap();
    alice.step("replace-signer").await;

    let init = format!("{init} --sponsor");
    alice.assert_fails(&init, "put your new card there").await;
    assert!(!alice.file("sponsor.key").exists());
    let said = alice.run(&format!("mv new.card alice.card; {init}")).await;
    assert_eq!(said.lines().next(), renewed.lines().next());
    assert!(said.contains("signer.key, replica.key, sponsor.key"), "{said}");
    alice.assert_fails(step("join"), "ledger").await;
    let metrics = format!("metrics = \"{}\"", ports.address(6));
    assert!(alice.run("cat sponsor.toml").await.contains(&metrics));
}

#[tokio::test]
async fn join_refuses_another_genesis_file_and_changes_only_the_fields_that_it_is_given() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), service::free_ports(PORTS_EACH + 1).unwrap());
    let (mut alice, init) = alone(&folder, &ports);
    with_device(&alice, 0, &init).await.unwrap();
    let id = labelled(&alice.step("assemble").await, "Federation id");
    let ledger = |password| format!("http://alice:{password}@{}", ports.address(PORTS_EACH));
    alice.set("LEDGER", ledger("mistyped")).set("ID", "00".repeat(32));
    alice.assert_fails(step("join"), "is another genesis file").await;
    assert!(!alice.file("signer.toml").exists());

    alice.set("ID", id).assert_fails(step("join"), "signer.toml: ledger").await;
    let edited = alice.run("sed -i s/signer-data/elsewhere/ signer.toml; cat signer.toml").await;
    alice.set("LEDGER", ledger("right")).assert_fails(step("join"), "signer.toml: ledger").await;
    assert!(edited.contains(&ledger("mistyped")));
    assert_eq!(alice.run("cat signer.toml").await, edited.replace(&ledger("mistyped"), &ledger("right")));
    assert_eq!(alice.run("stat -c %a signer.toml").await, "600\n");

    alice.run(&format!("rm replica.key alice.replica; {init}")).await;
    alice.assert_fails(step("join"), "has another replica called alice").await;
}
