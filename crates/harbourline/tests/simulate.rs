//! `harbourline simulate`, as its own process.

use std::process::Command;

use serde_json::Value;

fn simulate(arguments: &[&str]) -> (Value, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbourline"));
    let output = command.args(["--json", "simulate"]).args(arguments).output().expect("it runs");
    let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(output.status.success(), "{stderr}");
    (serde_json::from_slice(&output.stdout).expect("one line of JSON"), stderr)
}

/// Each process seeds its hash maps, and the jitter inside `raft`, afresh.
#[test]
fn seeds_replay_exactly_in_another_process_and_on_other_threads() {
    let (first, _) = simulate(&["--first-seed", "7", "--seeds", "24", "--threads", "4"]);
    let (again, story) = simulate(&["--first-seed", "7", "--seeds", "24", "--narrate"]);
    let (other, _) = simulate(&["--first-seed", "8", "--seeds", "24"]);
    assert_eq!(first["passed"], 24);
    assert_eq!((&first["digest"], &first["exercised"]), (&again["digest"], &again["exercised"]));
    assert_ne!(first["digest"], other["digest"]);
    assert!(story.contains("the faults are over"), "{story}");
}

#[test]
fn without_a_first_seed_it_runs_every_kind_of_run() {
    let exercised = &simulate(&["--seeds", "54"]).0["exercised"];
    for (group, name) in [
        ("calls", "keys rotated"),
        ("calls", "governors replaced"),
        ("calls", "releases of the archive"),
        ("instructions", "settled"),
        ("attacks", "commits that a thief approved"),
        ("recovery", "disasters after which trades commit"),
        ("checked", "accounts reconciled"),
    ] {
        assert!(exercised[group][name].as_u64() > Some(0), "no run exercised: {name}");
    }
}
