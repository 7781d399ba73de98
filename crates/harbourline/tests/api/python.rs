//! The Python client's own tests, which are in `clients/python/tests`.

use std::num::NonZero;
use std::path::Path;

use cluster::Consortium;
use tokio::process::Command;

use crate::helpers::*;
use crate::support::{binary, instruments, participants};

#[tokio::test]
async fn the_python_client_keeps_its_promises() {
    let mut participants = participants();
    participants[0].replicas = 2;
    let local = Consortium::local(3, participants, instruments()).unwrap();
    let reconcile_interval_ms = NonZero::new(300).unwrap();
    let consortium = Consortium { decision_timeout_ms: 20_000, reconcile_interval_ms, ..local };
    let test = TestCluster::start_with(&consortium).await;
    let other_authority = test.dir().join("other.pem");
    std::fs::write(&other_authority, shell::Authority::generate().unwrap().certificate()).unwrap();

    let mut python = Command::new("python3");
    python
        .args(["-B", "-m", "unittest", "discover", "--verbose", "--start-directory", "tests"])
        .current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../clients/python"))
        .env("HARBOURLINE_DIR", test.dir())
        .env("HARBOURLINE_BINARY", binary())
        .env("FIRST_REPLICA_PID", test.nodes.pid("central-bank").unwrap().to_string())
        .env("OTHER_AUTHORITY", other_authority)
        .kill_on_drop(true);
    let output = in_time(python.output()).await.expect("scripts/setup has installed Python");
    let report = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !report.contains("Ran 0 tests"), "{report}");
}
