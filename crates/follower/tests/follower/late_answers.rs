//! An amendment ends its volume, and the answer "final" is slow to reach its writer. The next volume refuses it sooner.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use federation::{
    Position, Statement,
    governance::{Action, Motion},
};
use follower::{LINGER, Refused};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::sleep,
};

use crate::site::{Site, patiently, unconfirmed};

/// Stands before a replica, and holds back its answers on the first connection that carries the entry.
struct Relay {
    replica: SocketAddr,
    entry: watch::Receiver<Vec<u8>>,
    has_passed: AtomicBool,
    delay: Duration,
}

impl Relay {
    async fn serve(self: Arc<Self>, port: TcpListener) {
        while let Ok((client, _)) = port.accept().await {
            tokio::spawn(self.clone().carry(client));
        }
    }

    async fn carry(self: Arc<Self>, mut client: TcpStream) -> io::Result<()> {
        let mut replica = TcpStream::connect(self.replica).await?;
        replica.set_nodelay(true)?;
        let (mut request, mut answer) = (vec![0; 1 << 16], vec![0; 1 << 16]);
        loop {
            tokio::select! {
                Ok(length @ 1..) = client.read(&mut request) => {
                    replica.write_all(&request[..length]).await?;
                    if request[..length].ends_with(&self.entry.borrow()) && !self.has_passed.swap(true, SeqCst) {
                        sleep(self.delay).await;
                    }
                }
                read = replica.read(&mut answer) => match read? {
                    0 => return Ok(()),
                    length => client.write_all(&answer[..length]).await?,
                },
            }
        }
    }
}

/// What the writer says of a carried amendment, and the position at which it was carried.
async fn amend_with_an_answer_that_takes(delay: Duration) -> (Result<u64, Refused>, Position) {
    let (site, ports) = (Site::new(), service::free_ports(3).unwrap());
    let public = site.federation.cluster().replicas[0].client_address.parse().unwrap();
    let (watched, entry) = watch::channel(b"no entry yet".to_vec());
    let relay = Relay { replica: ports.address(1), entry, has_passed: false.into(), delay };
    tokio::spawn(Arc::new(relay).serve(service::bind(public).unwrap()));
    site.run_replica("b1", &site.key, &ports, |_| ());
    let state = site.make_key(&site.founder).await;

    let mut follower = site.follow(unconfirmed()).await;
    let writer = follower.writer(LINGER);
    tokio::spawn(async move { while follower.next().await.is_ok() {} });
    let (ceremony, expires) = (state.newest_ceremony().id, state.now() + 600_000);
    let motion = Motion { ceremony, expires, action: Action::Amend(state.amendment().into()) };
    let entry = Statement::Propose(motion).seal(&state, &site.founder.custodian);
    watched.send_replace(entry.clone());
    let outcome = patiently(writer.append(entry.clone())).await;
    let next = Arc::clone(site.state_when(|state| state.volume().number == 1).await.volume());
    // A replica admits by a state that may lag, so the next volume may order the entry again. That answer is true too.
    if let Ok(position) = outcome
        && position > next.base.0
    {
        let block = bulletin::block_at(site.federation.cluster_of(&next), position - next.base.0);
        assert!(patiently(block).await.unwrap().entries.contains(&entry.into()), "it is not at {position}");
        return (Ok(next.base.0), next.base);
    }
    (outcome, next.base)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_carried_amendment_is_not_reported_as_refused() {
    let (outcome, carried_at) = amend_with_an_answer_that_takes(Duration::from_millis(1_500)).await;
    assert_eq!(outcome, Ok(carried_at.0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_never_hears_from_the_old_volume_says_that_the_entry_may_be_there() {
    let (outcome, carried_at) = amend_with_an_answer_that_takes(Duration::from_hours(1)).await;
    match outcome {
        // It may have given the silent connection up, and asked again on another.
        Ok(position) => assert_eq!(position, carried_at.0),
        Err(refused) => assert!(refused.reason.contains("it may be in volume 0"), "{refused}"),
    }
}
