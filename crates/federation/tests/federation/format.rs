//! Pins the bytes that `docs/protocol.md` describes. Other people's auditors depend on them.

use bitcoin::{
    BlockHash, OutPoint, Txid,
    hashes::Hash,
    secp256k1::{PublicKey, schnorr::Signature},
};
use federation::{
    Basis, Card, CeremonyId, Digest, FeeRate, Height, Key, KeyId, PlanNumber, Position, Request, RequestId,
    Rules, Statement, Timestamp,
    attestation::Attestation,
    genesis::Replica,
    governance::{Action, Motion},
    settlement::{Chunk, Memo, Observation, Output, Report, Stuck, Summary},
};

use crate::world::sats;

#[test]
fn statements_are_encoded_as_documented() {
    let run = |byte: &str, count| byte.repeat(count);
    let outpoint = OutPoint::new(Txid::from_byte_array([0xaa; 32]), 300);
    let observation = Observation { tip: Height(128), fee_rate: Some(FeeRate::per_kvb(2)) };
    let action = Action::Release(vec![(outpoint, Key([0xbb; 32]))]);
    let memo = Some(Memo::Account(Key([0xbb; 32])));
    let output = Output {
        outpoint,
        amount: sats(1_000),
        key: KeyId(1),
        memo,
        flaw: federation::settlement::Flaw::None,
    };
    let hash = BlockHash::from_byte_array([0xcc; 32]);
    let blocks = vec![Summary {
        height: Height(9),
        hash,
        parent: hash,
        time_s: 300,
        chunks: vec![Digest([0xdd; 32])],
    }];
    let report = Report {
        position: Position(5),
        observation,
        relayed: PlanNumber(6),
        watched: 1.into(),
        epochs: 7,
        blocks,
        lost: None,
        attestation: Attestation { rules: Rules(3), fingerprint: [0xbb; 4] },
        sheet: Some([0xee; 16]),
        unable: vec![federation::Epoch(7)],
        replacement: Some(hash),
        stuck: vec![Stuck { number: PlanNumber(4), missing: true }],
    };
    let proof = Signature::from_slice(&[0xee; 64]).unwrap();
    let (aa, bb, cc, dd, ee) = (run("aa", 32), run("bb", 32), run("cc", 32), run("dd", 32), run("ee", 64));
    let cases = [
        (
            Statement::Propose(Motion { ceremony: CeremonyId(1), expires: Timestamp(2), action }),
            format!("00 01 02 03 01 20{aa} ac02 {bb}"),
        ),
        (
            Statement::ShareProof { ceremony: CeremonyId(1), observation, proof },
            format!("04 01 8001 02 40{ee}"),
        ),
        (
            Statement::Report(report),
            format!(
                "06 05 8001 02 06 01 07 01 09 20{cc} 20{cc} ac02 01{dd} 00 03 bbbbbbbb 01 04 01 01{} 01 07 01 20{cc}",
                run("ee", 16)
            ),
        ),
        (Statement::Pause { position: Position(5), pause: true }, "0b 05 01".into()),
        (
            Statement::Remoteness { position: Position(5), ceremony: CeremonyId(2), ms: vec![105, 0, 300] },
            "0c 05 02 03 69 00 ac02".into(),
        ),
        (
            Statement::Signed {
                number: PlanNumber(4),
                signatures: vec![proof],
                timing: federation::planner::Timing {
                    total_ms: 120,
                    turn_ms: 45,
                    verdict_ms: 10,
                    list: 3,
                    taken_at: Timestamp(7),
                },
            },
            format!("0a 04 01 40{ee} 78 2d 0a 03 07"),
        ),
        (
            Statement::Chunk(Chunk { height: Height(9), outputs: vec![output] }),
            format!("07 09 01 20{aa} ac02 e807 01 01 01{bb} 00"),
        ),
    ];
    let author = threshold::Secret::from_bytes(&[1; 32]).unwrap();
    for (statement, expected) in cases {
        let entry = statement.seal_on(&Digest([0; 32]), &Basis(vec![0xba; 16]), &author);
        assert_eq!(hex::encode(&entry[97..]), expected.replace(' ', "") + &run("ba", 16));
    }
}

#[test]
fn a_request_is_encoded_as_documented() {
    let (federation, author) = (Digest([0; 32]), threshold::Secret::from_bytes(&[1; 32]).unwrap());
    let (account, id) = (author.public().into(), RequestId::new(Timestamp(2), [0xff; 10]));
    let request =
        Request { account, id, amount: sats(258), max_fee: None, script: vec![0x51].into(), terms: None };
    let signature = author.sign(&request.message(&federation).0);
    let y = |x: &[u8]| {
        PublicKey::from_slice(&[&[2], x].concat()).unwrap().serialize_uncompressed()[33..].to_vec()
    };
    let hints = hex::encode([y(&account.0), y(&signature.serialize()[..32])].concat());
    let expected =
        format!("00 {account} {signature} {hints} 0000000000027fffbfffffffffffffff 0000000000000102 51");
    assert_eq!(hex::encode(request.seal(&signature)), expected.replace(' ', ""));

    let bounded = Request { max_fee: Some(sats(3)), ..request };
    let body = "0000000000027fffbfffffffffffffff 0000000000000102 0000000000000003 51".replace(' ', "");
    let signed: [&[u8]; 3] = [&federation.0, &account.0, &hex::decode(&body).unwrap()];
    let mut entry = bounded.seal(&author.sign(&threshold::tagged_hash("ledgerline/withdrawal/v2", &signed)));
    assert_eq!((entry[0], hex::encode(&entry[161..])), (2, body));
    assert_eq!(
        federation::Entry::open(&entry, &federation).unwrap().body(),
        &federation::Body::Request(bounded)
    );
    entry[0] = 0;
    assert!(federation::Entry::open(&entry, &federation).is_err(), "the bound cannot be taken off");
}

#[test]
fn a_provider_follows_an_address_in_bytes_and_is_a_field_in_text() {
    let [identity, encryption, custodian] =
        [1, 2, 3].map(|it| threshold::Secret::from_bytes(&[it; 32]).unwrap());
    let [plain, hosted] =
        ["h:1", "h:1@acme"].map(|place| Card::new("a", place, &identity, &encryption, &custodian));
    assert_eq!((&*hosted.endpoint, &hosted.provider), ("h:1", &"acme".parse().ok()));
    for (card, start) in [(&plain, &b"\x01a\x03h:1"[..]), (&hosted, b"\x01a\x08h:1@acme")] {
        let (bytes, text) = (postcard::to_stdvec(card).unwrap(), toml::to_string(card).unwrap());
        assert!(bytes.starts_with(start) && bytes.len() == start.len() + 3 * 32 + 3 * 65);
        assert!(
            text.contains("endpoint = \"h:1\"") && text.contains("provider") == (card == &hosted),
            "{text}"
        );
        assert_eq!((&postcard::from_bytes(&bytes).unwrap(), &toml::from_str(&text).unwrap()), (card, card));
        card.check().unwrap();
    }
    assert!(Card { provider: None, ..hosted.clone() }.check().is_err(), "the signatures cover it");
    assert!(Card::new("a", "h:1@Acme", &identity, &encryption, &custodian).check().is_err());

    let (peer_address, client_address) = ("p:1".into(), "c:1".into());
    let replica =
        Replica { name: "b".into(), key: [0; 32], peer_address, client_address, provider: hosted.provider };
    let bytes = postcard::to_stdvec(&replica).unwrap();
    assert!(bytes.ends_with(b"\x08p:1@acme\x03c:1"));
    assert_eq!(postcard::from_bytes(&bytes), Ok(replica));
}
