//! A ledger that listens, in this process.

use chain::Client;
use ledger::sim::Sim;
use ledger::{Config, ProviderNode, Server};

pub struct Served {
    pub config: Config,
    server: Option<Server>,
    _ports: service::Ports,
    _folder: tempfile::TempDir,
}

impl Served {
    /// Mines only on request.
    pub fn start() -> Self {
        Self::down(None).up()
    }

    /// The miner, or a provider's node, that is yet to start.
    pub fn down(provider: Option<ProviderNode>) -> Self {
        let (ports, folder) = (service::free_ports(1).unwrap(), tempfile::tempdir().unwrap());
        let config = Config {
            block_interval_ms: 0,
            provider,
            ..Config::new(ports.address(0), "password", folder.path())
        };
        Self { server: None, config, _ports: ports, _folder: folder }
    }

    pub fn up(mut self) -> Self {
        self.server = Some(Server::start(&self.config).unwrap());
        self
    }

    pub fn sim(&self) -> Sim {
        let client = Client::new(&self.config.url("test")).unwrap();
        Sim::new(client.with_timeout(std::time::Duration::from_secs(120)))
    }
}
