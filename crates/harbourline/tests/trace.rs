//! `harbourline trace`, as a user runs it.

use std::process::{Command, Output};

use workload::trace::Trace;

fn peak(options: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_harbourline"))
        .args(["trace", "peak", "--scale", "0.02", "--seconds", "5"])
        .args(options)
        .output()
        .expect("the binary runs")
}

#[test]
fn the_seed_that_a_run_prints_gives_the_same_trace_again() {
    let first = peak(&["--fault", "1000:pause:p002:500"]);
    assert!(first.status.success());
    assert_eq!(Trace::read(&first.stdout[..]).unwrap().faults.len(), 1);
    let stderr = String::from_utf8(first.stderr).unwrap();
    let seed = stderr.trim().strip_prefix("seed ").unwrap();
    assert!(peak(&["--fault", "1000:pause:p002:500", "--seed", seed]).stdout == first.stdout);
}

#[test]
fn a_bad_option_exits_with_2_and_writes_no_trace() {
    let output = peak(&["--fault", "1000:pause:p999:500"]);
    assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0));
    assert!(String::from_utf8(output.stderr).unwrap().contains("TRACE_BAD_FAULT"));
}
