//! The loss of a provider across hosts. The benchmark cannot cut other machines off, so it says when, and watches that happen.

use std::{pin::pin, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, future::join_all, stream};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use super::{Fault, Plan};
use crate::{
    Devnet,
    devnet::{Node, Provider},
    eventually, patiently,
};

const KNOCK_EVERY: Duration = Duration::from_millis(10);
/// Longer than any round trip between providers.
const KNOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// Knocks go round the provider's machines, so no slow one makes a silence.
const SILENCE: Duration = Duration::from_millis(100);

pub(super) struct Outage<'a> {
    provider: Provider,
    nodes: Vec<&'a Node>,
}

async fn answers(node: &Node) -> bool {
    matches!(timeout(KNOCK_TIMEOUT, TcpStream::connect(node.address(node.metrics_port))).await, Ok(Ok(_)))
}

impl<'a> Outage<'a> {
    /// Asks for the loss that the plan has, if no relay can make it, and returns as soon as the provider is silent.
    pub async fn begin(devnet: &'a Devnet, plan: &Plan, say: &dyn Fn(String)) -> Result<Option<Self>> {
        if plan.shape.places.is_some() || !plan.fault.contains(&Fault::LoseProvider) {
            return Ok(None);
        }
        let provider = plan.lose.context("--lose must name the provider")?;
        let nodes = Vec::from_iter(devnet.at(provider));
        let knocks = stream::iter(nodes.iter().cycle()).then(async |node| {
            sleep(KNOCK_EVERY).await;
            node
        });
        let knocks = knocks.map(|node| answers(node));
        let silence = async {
            let mut heard = pin!(knocks.buffer_unordered(usize::MAX).filter(|it| std::future::ready(*it)));
            heard.next().await;
            say(format!("now cut off {provider}"));
            while timeout(SILENCE, heard.next()).await.is_ok() {}
            Ok(())
        };
        patiently(&format!("{provider} to be cut off"), silence).await?;
        say(format!("{provider} is silent"));
        Ok(Some(Self { provider, nodes }))
    }

    /// Fails unless the provider is still lost, and then asks for it back.
    pub async fn end(self, say: &dyn Fn(String)) -> Result<()> {
        let Self { provider, nodes } = self;
        let knock = async || join_all(nodes.iter().map(|node| answers(node))).await;
        ensure!(!knock().await.contains(&true), "{provider} was not cut off until the handover's end");
        say(format!("now bring back {provider}"));
        eventually(&format!("{provider} to be back"), async || {
            Ok((!knock().await.contains(&false)).then_some(()))
        })
        .await
    }
}
