//! The JSON API behind a real nginx with its default settings.

use std::path::Path;
use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::UnixStream;
use tokio::process::Command;

use crate::helpers::*;

/// Its buffers are larger than usual, so that heartbeats cannot fill one while the test waits.
const SETTINGS: &str = "
    daemon off; master_process off; pid nginx.pid; events {}
    http {
        access_log off; client_body_temp_path t; proxy_temp_path t;
        fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
        proxy_buffer_size 1m; proxy_buffers 4 1m;
        server { listen unix:SOCKET; location / { proxy_pass https://NODE; proxy_ssl_protocols TLSv1.3; } }
    }";

#[tokio::test]
async fn a_quiet_stream_comes_through_nginx() {
    let (test, folder) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let (profile, socket) = (test.profile("bank-a"), folder.path().join("socket"));
    let settings =
        SETTINGS.replace("NODE", &profile.endpoints[0]).replace("SOCKET", socket.to_str().unwrap());
    std::fs::write(folder.path().join("nginx.conf"), settings).unwrap();
    // Debian keeps it off an ordinary user's PATH.
    let program = Some("/usr/sbin/nginx").filter(|it| Path::new(it).exists()).unwrap_or("nginx");
    let mut nginx = Command::new(program);
    nginx.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(folder.path());
    let _nginx = nginx.kill_on_drop(true).spawn().expect("scripts/setup has installed nginx");
    eventually("nginx listens", async || UnixStream::connect(&socket).await.ok()).await;

    let mut curl = Command::new("curl");
    curl.args(["--disable", "--silent", "--no-buffer", "--noproxy", "*", "--unix-socket"])
        .arg(&socket);
    curl.args([
        "--oauth2-bearer",
        &profile.token,
        "http://localhost/v1/updates/stream?party=bank-a",
    ]);
    let mut curl = curl.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(curl.stdout.take().unwrap()).lines();
    let line = in_time(lines.next_line()).await.unwrap().unwrap();
    assert!(line.contains(r#""updates":[]"#), "{line}");
}
