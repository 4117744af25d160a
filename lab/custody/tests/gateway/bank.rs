//! What these tests share: a devnet with two gateways, and ways to ask them.

use std::time::Duration;

use anyhow::{Result, ensure};
use bitcoin::{Address, Network, WPubkeyHash, hashes::Hash};
use client::{
    Client,
    api::{Accepted, Problem, Recipient, SignedRequest},
};
use federation::{Amount, RequestId, Timestamp};
use harness::{Devnet, Options, PATIENCE, Recorder};

/// A gateway's last word on a request.
pub type Answer = Result<Accepted, Problem>;

pub struct Bank {
    pub recorder: Recorder,
    pub gateways: [Client; 2],
    pub devnet: Devnet,
}

impl Bank {
    pub async fn open(options: Options) -> Result<Self> {
        let devnet =
            Devnet::temporary(env!("CARGO_BIN_EXE_custody"), &Options { gateways: 2, ..options }).await?;
        Ok(Self {
            recorder: Recorder::start(&devnet).await?,
            gateways: [0, 1].map(|index| devnet.gateway(index)),
            devnet,
        })
    }

    /// A fresh request of this depositor, to a fresh address.
    pub fn request(&self, depositor: u64, sats: u64) -> SignedRequest {
        self.sign(depositor, id_at(service::now_ms()), &somebody(), sats)
    }

    pub fn sign(
        &self,
        depositor: u64,
        id: RequestId,
        to: &(impl Recipient + ?Sized),
        sats: u64,
    ) -> SignedRequest {
        let secret = self.devnet.depositors().expect("the devnet has depositors").secret(depositor);
        SignedRequest::with_id(
            &self.devnet.federation().genesis.id,
            &secret,
            id,
            to,
            Amount::from_sat(sats),
            None,
        )
    }

    /// Sends a request to one gateway for as long as that says 503.
    pub async fn ask(&self, gateway: usize, request: &SignedRequest) -> Answer {
        self.gateways[gateway].withdraw(request, PATIENCE).await.map_err(problem)
    }

    pub async fn ask_once(&self, gateway: usize, request: &SignedRequest) -> Answer {
        self.gateways[gateway].withdraw_at(0, request).await.map_err(problem)
    }

    /// Waits until the gateway has all that is on the log now.
    pub async fn level(&self, gateway: usize) -> Result<&Client> {
        let (position, client) = (self.recorder.catch_up().await?.position(), &self.gateways[gateway]);
        let level = async || client.status().await.ok().filter(|status| status.position >= position);
        eventually("a gateway to catch up", level).await.map(|_| client)
    }

    /// Checks all five promises, and that exactly this many withdrawals were ever accepted.
    pub async fn close(self, accepted: u64) -> Result<()> {
        let history = self.recorder.finish().await?;
        assert_eq!(harness::check(&history), []);
        ensure!(history.due.0 == accepted, "{} withdrawals were accepted, not {accepted}", history.due);
        Ok(())
    }
}

fn problem(error: client::Error) -> Problem {
    error.problem().cloned().unwrap_or_else(|| panic!("{error}"))
}

/// The status and the code, as in `422 dust`.
pub fn verdict(answer: &Answer) -> String {
    answer.as_ref().map_or_else(|problem| format!("{} {}", problem.status, problem.code), |_| "200".into())
}

pub fn id_at(time_ms: u64) -> RequestId {
    RequestId::new(Timestamp(time_ms), rand::random())
}

pub fn somebody() -> Address {
    let script = bitcoin::ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array(rand::random()));
    Address::from_script(&script, Network::Regtest).expect("it is a standard script")
}

pub async fn eventually<T>(what: &str, look: impl AsyncFn() -> Option<T>) -> Result<T> {
    harness::poll_every(Duration::from_millis(25), what, async || Ok(look().await)).await
}
