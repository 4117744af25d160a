//! A ledger that listens, in this process.

use chain::Client;
use ledger::sim::Sim;
use ledger::{Config, Server};

pub struct Served {
    pub config: Config,
    _server: Server,
    _ports: service::Ports,
    _folder: tempfile::TempDir,
}

impl Served {
    /// Mines only on request.
    pub fn start() -> Self {
        let (ports, folder) = (service::free_ports(1).unwrap(), tempfile::tempdir().unwrap());
        let config =
            Config { block_interval_ms: 0, ..Config::new(ports.address(0), "password", folder.path()) };
        Self { _server: Server::start(&config).unwrap(), config, _ports: ports, _folder: folder }
    }

    pub fn sim(&self) -> Sim {
        let client = Client::new(&self.config.url("test")).unwrap();
        Sim::new(client.with_timeout(std::time::Duration::from_secs(120)))
    }
}
