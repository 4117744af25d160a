//! What a process logs.

use std::process::Command;

/// It runs itself, since a process has one logger.
#[test]
fn no_log_line_holds_a_password() {
    const FORMAT: &str = "CUSTODY_LOG_FORMAT";
    if std::env::var_os("IS_THE_LOGGER").is_some() {
        service::logging::init();
        return tracing::warn!(file = "http://alice:hunter@node", "cannot read bob:hunter@node");
    }
    for format in ["text", "json"] {
        let mut logger = Command::new(std::env::current_exe().unwrap());
        logger.env("IS_THE_LOGGER", "").env(FORMAT, format).env_remove("CUSTODY_LOG");
        let said = String::from_utf8(logger.output().unwrap().stderr).unwrap();
        assert!(said.contains("cannot read bob:***@node") && !said.contains("hunter"), "{said}");
    }
}
