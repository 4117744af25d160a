//! A depositor reaches a gateway through nginx, which is set up as docs/operating.md says.

use std::fs;
use std::net::SocketAddr;

use client::Authorities;

use crate::documents::step;
use crate::founders::Founders;
use crate::machine::{Machine, eventually};

const GUIDE: &str = include_str!("../../../../docs/operating.md");
const SITE: &str = include_str!("../../../../deploy/nginx/custody.conf");
/// Part of every password here, right or wrong.
const SECRET: &str = "sesame";

async fn start_nginx(machine: &mut Machine, listen: SocketAddr, gateway: SocketAddr) {
    let here = |text: &str| text.replace("/etc/nginx/", machine.file("").to_str().unwrap());
    let commands =
        GUIDE.lines().filter_map(|line| line.strip_prefix("    # ")).filter(|it| it.contains("openssl"));
    let script =
        here(&commands.collect::<Vec<_>>().join("\n")).replace("-apr1", &format!("-apr1 open/{SECRET}"));
    let site = here(SITE)
        .replace("listen 443", &format!("listen {listen}"))
        .replace("127.0.0.1:7001", &gateway.to_string());
    let folders = ["client_body", "proxy", "fastcgi", "scgi", "uwsgi"]
        .map(|it| format!("{it}_temp_path {it};"))
        .concat();
    let config = format!(
        "daemon off; master_process off; pid pid; events {{}} http {{ access_log off; {folders}\n{site}}}"
    );
    fs::write(machine.file("nginx.conf"), config).unwrap();
    machine.set("HOST", "localhost").set("CLIENT", "bridge");
    machine.run(&format!("{script}\nmv custody.crt other.crt\n{script}")).await;
    machine.start_by("nginx", r#"exec /usr/sbin/nginx -p "$PWD" -c nginx.conf"#);
    eventually("nginx", async || tokio::net::TcpStream::connect(listen).await.ok()).await;
}

/// Gives all that it has printed.
async fn assert_exit(machine: &Machine, script: &str, code: i32, words: &str) -> String {
    let output = machine.attempt(script).await;
    let said = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
    println!("$ {script}\n{said}");
    assert!(output.status.code() == Some(code) && said.contains(words) && !said.contains(SECRET), "{words}");
    said
}

#[tokio::test]
#[ignore = "it needs nginx and openssl; `.ci/run installation` runs it"]
async fn a_withdrawal_is_paid_once_through_tls_and_a_wrong_certificate_or_password_decides_nothing() {
    let (mut founders, ports) = (Founders::found().await, service::free_ports(1).unwrap());
    let (mut proxy, port) = (Machine::new(founders.root.path().join("proxy")), ports.base());
    start_nginx(&mut proxy, ports.address(0), founders.gateway).await;
    let url = format!("https://bridge:open%2F{SECRET}@localhost:{port}");
    let wrong = url.replace("open", "shut");
    ["custody.crt", "other.crt"].iter().for_each(|file| proxy.carry(file, &founders.depositor));
    founders.depositor.set("CUSTODY_GATEWAY", &url).set("CUSTODY_CA", "custody.crt");
    let (paid, depositor) = (founders.assert_pays().await, &founders.depositor);

    let withdraw = format!("{} --patience 1h", step("withdraw").lines().next().unwrap());
    let on_trust = withdraw.replace("--genesis genesis.toml", "");
    for (mistake, words) in [
        (format!("CUSTODY_GATEWAY={wrong}"), "password is wrong or missing"),
        (format!("CUSTODY_GATEWAY=https://localhost:{port}"), "password is wrong or missing"),
        (format!("CUSTODY_GATEWAY={}", url.replace("localhost", "127.0.0.1")), "not valid for name"),
        ("CUSTODY_CA=other.crt".into(), "no trusted authority"),
        ("unset CUSTODY_CA;".into(), "no trusted authority"),
    ] {
        for command in [&withdraw, &on_trust, "custody status", "custody watch", "custody may-leave alice"] {
            let said = assert_exit(depositor, &format!("{mistake} {command}"), 1, words).await;
            assert!(!said.contains("refused"), "{said}");
        }
    }
    assert_exit(depositor, "custody status --help", 0, "CUSTODY_GATEWAY").await;
    for bad in [
        url.replace("%2F", "/"),
        url.replace("%2F", ","),
        url.replace("https://", ""),
        format!("{url} {url}"),
    ] {
        assert_exit(depositor, &format!("custody status --gateway {bad}"), 2, "(a URL)").await;
    }
    assert_exit(depositor, &format!("CUSTODY_GATEWAY={wrong},{url} {withdraw}"), 0, "accepted for good")
        .await;
    assert_eq!(
        depositor.step("withdraw").await.lines().last(),
        paid.lines().last(),
        "the balance is the same"
    );
    assert_exit(depositor, &format!("grep -r {SECRET} . ../alice-hot/gateway.log ../proxy/nginx.log"), 1, "")
        .await;

    let client = client::Client::trusting(Some(Authorities::read(proxy.file("custody.crt")).unwrap()), [url]);
    assert!(client.events(federation::Position(0)).await.unwrap().next().await.unwrap().is_some());
    founders.operators[0].hot.kill("gateway").await;
    assert_exit(&founders.depositor, "custody status", 1, "502 Bad Gateway").await;
}
