//! What a gateway parses: a withdrawal's body and address, path segments, queries and cursors.

use bitcoin::{Address, Network};
use client::api::{
    AddressQuery, Date, DepositQuery, SearchQuery, SignedRequest, StatementQuery, WithdrawalQuery,
};
use federation::{Entry, Key, RequestId};

use crate::{
    fixtures::{STAGES, tagged, with_terms},
    world::{recipient, sats},
};

pub fn request() -> SignedRequest {
    let (world, address) = (&STAGES[0], Address::from_script(&recipient(), Network::Regtest).unwrap());
    let id = RequestId::new(world.now, [3; 10]);
    SignedRequest::with_id(world.state.id(), &world.depositor, id, &address, sats(50_000), Some(sats(9_000)))
}

pub fn seeds() -> Vec<Vec<u8>> {
    let SignedRequest { account, id, .. } = request();
    let others = [STAGES[0].address(0), bitcoin::ScriptBuf::new().to_p2sh()];
    let others = others.map(|script| Address::from_script(&script, Network::Regtest).unwrap().to_string());
    let requests =
        others.map(|address| SignedRequest { address, ..request() }).into_iter().chain([request()]);
    let termed = with_terms().into_iter().map(|it| {
        let address = if it.control().is_some() { String::new() } else { request().address };
        SignedRequest::signed_by(&STAGES[0].depositor, STAGES[0].state.id(), it, address)
    });
    let requests = requests.chain(termed);
    let texts = [
        account.to_string(),
        id.to_string(),
        format!("account={account}&after={id}&newest_first=true&limit=5"),
        "after=7&status=held".into(),
        "from=2027-01-31&to=2027-02-01T09:30:00.005Z".into(),
        "2027-01-31T09:30:00Z".into(),
    ];
    let bodies = requests.map(|request| tagged(0, serde_json::to_vec(&request).unwrap()));
    bodies.chain(texts.map(|text| tagged(1, text))).collect()
}

pub fn run(input: &[u8]) {
    match input {
        [0, body @ ..] => drop(withdraw(body)),
        [1, text @ ..] => {
            let text = String::from_utf8_lossy(text);
            let _ = (text.parse::<Key>(), text.parse::<RequestId>(), text.parse::<Date>());
            let _ = serde_urlencoded::from_str::<WithdrawalQuery>(&text);
            let _ = serde_urlencoded::from_str::<DepositQuery>(&text);
            let _ = serde_urlencoded::from_str::<AddressQuery>(&text);
            let _ = serde_urlencoded::from_str::<SearchQuery>(&text);
            let _ = serde_urlencoded::from_str::<StatementQuery>(&text).map(|query| query.check());
        }
        _ => {}
    }
}

/// Whatever a gateway would pass on must come out of the log unchanged, and only the one that was signed may.
fn withdraw(body: &[u8]) -> Option<()> {
    let given: SignedRequest = serde_json::from_slice(body).ok()?;
    let asked = given.request(Network::Regtest).filter(|it| it.check_terms().is_ok())?;
    let entry =
        Entry::open(&asked.seal_with(&given.signature, &given.further()), STAGES[0].state.id()).ok()?;
    assert_eq!(*entry.body(), federation::Body::Request(asked.clone()));
    assert!(Some(&asked) == request().request(Network::Regtest).as_ref() || with_terms().contains(&asked));
    None
}
