//! What a process logs.

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    sync::mpsc,
    time::Duration,
};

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
        logger.arg("no_log_line").env("IS_THE_LOGGER", "").env(FORMAT, format).env_remove("CUSTODY_LOG");
        let said = String::from_utf8(logger.output().unwrap().stderr).unwrap();
        assert!(said.contains("cannot read bob:***@node") && !said.contains("hunter"), "{said}");
    }
}

/// Bug 801.
#[test]
fn a_log_that_nobody_reads_stops_no_work_and_says_what_it_has_lost() {
    const LINES: usize = 20_000;
    if std::env::var_os("IS_THE_LOGGER").is_some() {
        service::logging::init();
        (0..LINES).for_each(|_| tracing::info!("one of many"));
        println!("all is logged");
        return drop(std::io::stdin().lines().next());
    }
    let mut logger = Command::new(std::env::current_exe().unwrap());
    logger.args(["nobody_reads", "--nocapture"]).env("IS_THE_LOGGER", "").env("CUSTODY_LOG_FORMAT", "text");
    logger.env_remove("CUSTODY_LOG").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut logger = logger.spawn().unwrap();
    let (said, (tell, has_gone_on)) = (BufReader::new(logger.stdout.take().unwrap()), mpsc::channel());
    std::thread::spawn(move || {
        said.lines().map_while(Result::ok).filter(|it| it.contains("all is")).try_for_each(|it| tell.send(it))
    });
    has_gone_on.recv_timeout(Duration::from_secs(60)).expect("it has frozen");

    let log = BufReader::new(logger.stderr.take().unwrap()).lines().map(Result::unwrap);
    let (kept, notice) = log.enumerate().find(|(_, line)| !line.contains("one of many")).unwrap();
    assert!(notice.ends_with(&format!("did not keep up lines={}", LINES - kept)), "{kept}, and {notice}");
    assert!(logger.wait().unwrap().success());
}

/// Bug 801.
#[test]
fn a_process_ends_although_nobody_reads_its_last_words() {
    if let Ok(end) = std::env::var("ENDS_WITH") {
        service::exit_on_panic();
        let more_than_a_pipe_holds = "word ".repeat(1 << 18);
        assert!(end == "an error", "{more_than_a_pipe_holds}");
        service::logging::say_at_last(&more_than_a_pipe_holds);
        std::process::exit(1);
    }
    for (end, code) in [("an error", 1), ("a panic", 101)] {
        let mut process = Command::new(std::env::current_exe().unwrap());
        process.args(["last_words", "--nocapture"]).env("ENDS_WITH", end);
        let mut process = process.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let (_unread, (tell, has_ended)) = (process.stderr.take(), mpsc::channel());
        std::thread::spawn(move || tell.send(process.wait().unwrap().code()));
        assert_eq!(has_ended.recv_timeout(Duration::from_secs(60)), Ok(Some(code)), "{end}");
    }
}
