//! A custodian whose key is on a device, which only signs Bitcoin messages.

use base64::{Engine, prelude::BASE64_STANDARD};
use bitcoin::{
    NetworkKind,
    bip32::{Xpriv, Xpub},
    hashes::Hash,
    secp256k1::{Message, Secp256k1},
    sign_message::signed_msg_hash,
};

use crate::{
    documents::step,
    founders::Founders,
    machine::{Machine, labelled},
    replacement::bring_in_erin,
};

/// Runs a step once to see its message, and again with the device's signature.
async fn sign_with(device: &Xpriv, machine: &Machine, name: &str) {
    let script = step(name).trim();
    let asked = machine.attempt(&format!("{script} </dev/null")).await;
    assert!(!asked.status.success());
    let asked = String::from_utf8(asked.stderr).unwrap();
    let message =
        asked.lines().find(|line| line.starts_with("custody ")).unwrap_or_else(|| panic!("{asked}"));
    machine.run(&format!("echo {} | {script}", signature(device, message))).await;
}

/// What a device answers.
pub fn signature(device: &Xpriv, message: &str) -> String {
    let hash = Message::from_digest(signed_msg_hash(message).to_byte_array());
    let signature = Secp256k1::new().sign_ecdsa(&hash, &device.private_key).serialize_compact();
    BASE64_STANDARD.encode([&[31], &signature[..]].concat())
}

#[tokio::test]
async fn a_rotation_is_carried_by_both_kinds_of_key_and_depositors_can_prove_it() {
    let mut founders = Founders::found().await;
    let device = Xpriv::new_master(NetworkKind::Test, &[7; 32]).unwrap();
    let alice = &mut founders.operators[0].hot;
    alice.set("CUSTODIAN", Xpub::from_priv(&Secp256k1::new(), &device));
    alice.run("rm alice.draft alice.card").await;
    alice.run(step("draft-card").lines().nth(1).unwrap()).await;
    sign_with(&device, alice, "sign-card-on-a-device").await;
    alice
        .run("custody motion new rotate --remove alice bob carol --add alice.card bob.card carol.card")
        .await;
    founders.vote([1, 2, 3]).await;
    founders.operators[0].hot.set("EPOCH", 1).step("watch-rotation").await;

    bring_in_erin(&mut founders).await;
    founders.hand_out("new.motion", 0);
    let alice = &mut founders.operators[0].hot;
    let id = labelled(&alice.step("review").await, "Motion id");
    sign_with(&device, alice.set("MOTION", id), "approve-on-a-device").await;
    founders.approve(1).await;
    founders.approve(2).await;
    assert!(founders.alice().step("submit").await.contains("is carried"));
    founders.operators[0].hot.set("EPOCH", 2).step("watch-rotation").await;

    let status = founders.alice().json("status").await;
    let proven = founders.depositor.retry_script(step("deposit")).await;
    assert!(step("deposit").contains("--genesis"));
    assert!(proven.contains(status["deposit_address"].as_str().unwrap()), "{proven}");
}
