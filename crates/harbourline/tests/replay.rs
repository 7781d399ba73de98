//! `replay` and `bench` on real processes, with traces whose outcomes are known.

mod support;

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use cluster::{Cluster, Consortium};
use ledger::Offset;
use serde_json::{Value, json};
use support::replay::{Results, replay, write_trace};
use support::trace::{deliver, holding, lot, pay, trade, with, world};
use support::{TestCluster, eventually, harbourline, scratch, trading};

const HUGE: u64 = i64::MAX as u64;

/// Each trade has an instrument to itself, so that none can get in another's way.
fn odd_trace() -> Vec<Value> {
    let mut lines = world(&[
        "DVP", "BLIND", "SELF", "OWN", "BACK", "BROKERED", "WIDE", "HUGE", "DUST", "SHORT",
        "CHAIN", "LOTS",
    ]);
    let paid_by_a = ["DVP", "BLIND", "SELF", "BACK", "BROKERED", "WIDE", "SHORT", "CHAIN"];
    lines.extend(paid_by_a.map(|instrument| holding("a", instrument, 1000, 3)));
    lines.extend([
        holding("mint", "OWN", 1000, 1),
        holding("a", "HUGE", HUGE, 2),
        holding("a", "DUST", 100_003, 100_001),
    ]);
    lines.extend(["L1", "L2", "L3", "L4"].map(|label| lot(label, "b", "LOTS")));

    let dvp = [pay("a", "b", "DVP", 400), deliver("b", "a", "L1")];
    let blind = [pay("a", "b", "BLIND", 10), deliver("b", "a", "L2")];
    let blind = |at_ms| with(trade(at_ms, "blind", "broker", &blind), "blind", true);
    let long_memo = |leg| format!("{leg:02}-{:032x}-", rand::random::<u128>()).repeat(114);
    let wide = (0..64).map(|leg| with(pay("a", "b", "WIDE", 2), "memo", &long_memo(leg)[..4096]));
    lines.extend([
        trade(0, "dvp", "a", &dvp),
        trade(0, "dvp", "a", &dvp),
        blind(0),
        trade(0, "to-oneself", "a", &[pay("a", "a", "SELF", 1000)]),
        trade(0, "issuer-pays", "b", &[pay("mint", "b", "OWN", 1)]),
        trade(0, "issuer-is-paid", "a", &[pay("a", "mint", "BACK", 1000)]),
        trade(0, "brokered", "broker", &[pay("a", "b", "BROKERED", 7)]),
        trade(0, &"w".repeat(64), "a", &wide.collect::<Vec<_>>()),
        trade(0, "huge", "b", &[pay("a", "b", "HUGE", HUGE - 1)]),
        trade(0, "dust", "a", &[pay("a", "b", "DUST", 5)]),
        trade(0, "short", "a", &[pay("a", "b", "SHORT", 1001)]),
        trade(0, "chain", "a", &[pay("a", "b", "CHAIN", 5), pay("b", "mint", "CHAIN", 5)]),
        trade(0, "not-its-lot", "a", &[deliver("a", "broker", "L3")]),
        trade(0, "bid-1", "b", &[deliver("b", "a", "L4")]),
        trade(500, "bid-2", "b", &[deliver("b", "broker", "L4")]),
        trade(500, "dvp", "a", &dvp),
        blind(500),
    ]);
    lines
}

#[test]
fn every_odd_trade_that_a_trace_may_hold_has_its_known_outcome() {
    let dir = scratch();
    let trace = write_trace(dir.path(), &odd_trace());
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    gzip.write_all(&fs::read(&trace).unwrap()).unwrap();
    let trace = trace.with_extension("jsonl.gz");
    fs::write(&trace, gzip.finish().unwrap()).unwrap();

    let results = Results::of(&mut replay(&trace, dir.path()), dir.path());

    let paid = ["dvp", "blind", "to-oneself", "issuer-pays", "issuer-is-paid", "brokered", "huge"];
    for id in paid.into_iter().chain(["dust", &"w".repeat(64)]) {
        assert_eq!(results.fate(id), "committed", "{id}");
    }
    assert_eq!(results.fate("short"), "aborted INSUFFICIENT_FUNDS");
    assert_eq!(results.fate("chain"), "aborted INSUFFICIENT_FUNDS");
    assert_eq!(results.fate("not-its-lot"), "aborted UNKNOWN_LOT");
    let winners = ["bid-1", "bid-2"].iter().filter(|id| results.fate(id) == "committed").count();
    assert_eq!(winners, 1);

    let brokered = results.outcomes["brokered"]["parties"].as_object().unwrap();
    assert_eq!(brokered.keys().collect::<Vec<_>>(), ["a", "b", "broker", "mint"]);
    for shown in brokered.values() {
        assert_eq!(shown["status"], "committed");
        assert_eq!(shown["offset"], brokered["a"]["offset"]);
        assert!(shown["seen_ms"].as_f64().unwrap() > 0.0);
    }
    for (owner, instrument, amount) in [
        ("a", "DVP", 600),
        ("b", "DVP", 400),
        ("b", "BLIND", 10),
        ("a", "SELF", 1000),
        ("mint", "OWN", 999),
        ("mint", "BACK", 1000),
        ("b", "WIDE", 128),
        ("a", "HUGE", 1),
        ("b", "HUGE", HUGE - 1),
        ("a", "DUST", 99_998),
        ("a", "SHORT", 1000),
    ] {
        let both = [(&*format!("p-{owner}"), amount), ("p-mint", amount)];
        assert_eq!(results.balance(owner, instrument), both, "{owner}'s {instrument}");
    }
    assert_eq!(results.balance("a", "LOTS"), []);
    assert_eq!(results.report["trades"]["offered"], 14);
    assert_eq!(results.report["trades"]["fundable"], 9);
    assert!(results.report["wait_ms"]["max"].is_number());
    assert!(dir.path().join("nodes/p-b-1/node.log").exists());
}

#[test]
fn a_trace_without_trades_leaves_its_opening_balances() {
    let dir = scratch();
    let lines = [world(&["EUR"]), vec![holding("a", "EUR", 10, 3)]].concat();
    let results =
        Results::of(&mut replay(&write_trace(dir.path(), &lines), dir.path()), dir.path());
    assert_eq!(results.balance("a", "EUR"), [("p-a", 10), ("p-mint", 10)]);
    assert_eq!(results.last_line, "goodput 0/s, p99 0.0 ms");
}

#[test]
fn a_paused_node_aborts_its_own_trade_and_no_other() {
    let dir = scratch();
    let mut lines = world(&["EUR", "USD", "GBP"]);
    lines.extend(["EUR", "USD", "GBP"].map(|instrument| holding("a", instrument, 10, 1)));
    lines.extend([
        json!({"type": "fault", "at_ms": 0, "do": "pause", "node": "p-b", "for_ms": 6000}),
        // So that `needs-it` is on its way before anybody can say that p-b is silent.
        json!({"type": "fault", "at_ms": 0, "do": "pause", "node": "sequencers", "for_ms": 1000}),
        trade(500, "needs-it", "a", &[pay("a", "b", "EUR", 1)]),
        trade(500, "does-not", "a", &[pay("a", "broker", "USD", 1)]),
        trade(500, "is-sent-to-it", "b", &[pay("a", "b", "GBP", 1)]),
    ]);
    let results =
        Results::of(&mut replay(&write_trace(dir.path(), &lines), dir.path()), dir.path());

    assert_eq!(results.fate("needs-it"), "aborted TIMED_OUT");
    assert_eq!(results.fate("does-not"), "committed");
    assert_eq!(results.fate("is-sent-to-it"), "committed");
    // The wait is counted from when the trade was due, not from when a node took it.
    assert!(results.report["committed_wait_ms"]["max"].as_f64().unwrap() >= 5500.0);
    assert!(results.report["wait_ms"]["p99"].is_null());
    assert!(results.last_line.ends_with("/s, p99 inf ms"), "{}", results.last_line);
    let fault = &results.report["faults"][0];
    assert_eq!((&fault["do"], &fault["node"]), (&json!("pause"), &json!("p-b")));
    assert_eq!(fault["nodes"], json!(["p-b", "p-b-1"]));
    assert!(fault["ready_after_ms"].is_number());
}

fn small_bench(seconds: &str) -> Command {
    let mut command = harbourline();
    command.args(["bench", "--participants", "4", "--contracts", "20000", "--rate", "50"]);
    command.args(["--seed", "1", "--seconds", seconds]);
    command
}

#[test]
fn a_counterpartys_deliveries_and_a_waves_value_are_worked_out_from_the_file_alone() {
    let dir = scratch();
    let waiting = |at_ms, id, legs: &[Value]| {
        with(with(trade(at_ms, id, "broker", legs), "blind", true), "settle_by_ms", 15_000)
    };
    let in_wave = |id, amount, is_optimal: bool| {
        with(trade(0, id, "a", &[pay("a", "b", "WAVE", amount)]), "optimal", is_optimal)
    };
    let events = [
        holding("a", "BOND", 30, 1),
        holding("a", "WAVE", 80, 1),
        in_wave("payable", 80, true),
        in_wave("unpayable", 100, false),
        waiting(0, "delivery-1", &[pay("broker", "b", "BOND", 10)]),
        waiting(0, "delivery-2", &[pay("broker", "mint", "BOND", 20)]),
        waiting(600, "receipt", &[pay("a", "broker", "BOND", 30)]),
    ];
    let trace = write_trace(dir.path(), &[world(&["BOND", "WAVE"]), events.into()].concat());
    let Results { report, .. } = Results::of(&mut replay(&trace, dir.path()), dir.path());

    let (counterparty, wave) = (&report["counterparty"], &report["wave"]);
    assert_eq!(report["wait_ms"]["trades"], 2);
    assert_eq!(counterparty["party"], "broker");
    assert_eq!(counterparty["delivery_wait_ms"]["trades"], 2);
    assert!(counterparty["delivery_wait_ms"]["max"].as_f64() > Some(600.0), "{counterparty}");
    assert_eq!(counterparty["meets_target"], false);
    let values = ["offered_value", "best_value", "settled_value"].map(|it| wave[it].as_f64());
    assert_eq!(values, [180.0, 80.0, 80.0].map(Some));
}

#[test]
fn trades_by_offers_settle_and_are_told_apart_and_a_late_submitters_waits_count_from_its_call() {
    for options in [&["--offers"][..], &["--offers", "--apart-ms", "5000"], &["--apart-ms", "5000"]]
    {
        let (dir, mut bench) = (scratch(), small_bench("2"));
        bench.args(["--counterparty", "--counterparty-cash", "--settle-within-ms", "14000"]);
        let Results { report, outcomes, .. } =
            Results::of(bench.args(options).arg("--dir").arg(dir.path()), dir.path());
        for waits in [&report["wait_ms"], &report["counterparty"]["delivery_wait_ms"]] {
            assert!(waits["trades"].as_u64() > Some(20) && waits["max"].is_number(), "{waits}");
        }
        let first_seen_ms = outcomes["t1"]["parties"]["ccp"]["seen_ms"].as_f64().unwrap();
        if options.contains(&"--apart-ms") {
            assert!(first_seen_ms > 5000.0);
            assert!(report["wait_ms"]["p50"].as_f64().unwrap() < first_seen_ms, "{report}");
        }
    }
}

#[test]
fn a_member_that_is_down_throughout_settles_nothing_and_still_has_its_books_checked() {
    let dir = scratch();
    let mut lines = world(&["EUR"]);
    lines.iter_mut().find(|line| line["name"] == "p-b").unwrap()["down"] = true.into();
    let needs_it = with(trade(0, "needs-it", "a", &[pay("a", "b", "EUR", 1)]), "blind", true);
    lines.extend([
        holding("a", "EUR", 10, 1),
        holding("b", "EUR", 7, 1),
        with(needs_it, "settle_by_ms", 10_000),
        trade(0, "other", "a", &[pay("a", "broker", "EUR", 1)]),
    ]);
    let results =
        Results::of(&mut replay(&write_trace(dir.path(), &lines), dir.path()), dir.path());
    assert_eq!(results.fate("other"), "committed");
    assert_eq!(results.outcomes["needs-it"]["status"], "refused");
    assert_eq!(results.balance("b", "EUR"), [("p-b", 7), ("p-mint", 7)]);
    assert_eq!(results.report["down"]["others_wait_ms"]["trades"], 1);
}

#[test]
fn sites_are_a_round_trip_apart_and_a_lost_site_takes_all_of_its_running_nodes() {
    let (dir, mut bench) = (scratch(), small_bench("3"));
    bench.args(["--sites", "3", "--round-trip-ms", "60", "--replicas", "2", "--down", "3"]);
    bench.args(["--fault", "2900:pause:site/leader:300"]).arg("--dir").arg(dir.path());
    let Results { report, .. } = Results::of(&mut bench, dir.path());
    assert!(report["committed_wait_ms"]["p50"].as_f64() > Some(60.0));
    let sites = [
        json!([["sequencer-0", "mediator-0", "p001", "p004"], ["p004"]]),
        json!([["sequencer-1", "mediator-1", "p001-1", "p002"], ["p002"]]),
        json!([["sequencer-2", "mediator-2", "p003"], ["p003"]]),
    ];
    let fault = &report["faults"][0];
    assert!(sites.contains(&json!([fault["nodes"], fault["lost_with_site"]])), "{fault}");
}

#[test]
fn trades_that_cannot_be_paid_gross_settle_with_net_funding_and_with_netting() {
    let dir = scratch();
    let mut lines = world(&["EUR"]);
    lines.insert(0, json!({"type": "participant", "name": "p-agent", "netting_agent": true}));
    lines.extend(["a", "b", "broker"].map(|owner| holding(owner, "EUR", 99, 1)));
    let back_to_back =
        |id| trade(0, id, "a", &[pay("a", "b", "EUR", 500), pay("b", "a", "EUR", 500)]);
    let net = |id| with(back_to_back(id), "net_funding", true);
    lines.extend([back_to_back("gross"), net("whole"), with(net("blind"), "blind", true)]);
    for (from, to) in [("a", "b"), ("b", "broker"), ("broker", "a")] {
        let payment = with(trade(0, from, from, &[pay(from, to, "EUR", 100)]), "blind", true);
        lines.push(with(with(payment, "settle_by_ms", 15_000), "netting", true));
    }
    let results =
        Results::of(&mut replay(&write_trace(dir.path(), &lines), dir.path()), dir.path());
    for id in ["whole", "blind", "a", "b", "broker"] {
        assert_eq!(results.fate(id), "committed", "{id}");
    }
    assert_ne!(results.fate("gross"), "committed");
}

#[test]
fn a_small_bench_measures_all_that_it_promises() {
    let dir = scratch();
    let Results { report, last_line, .. } =
        Results::of(small_bench("4").arg("--dir").arg(dir.path()), dir.path());

    let number = |path: &str| report.pointer(path).and_then(Value::as_f64).expect(path);
    for path in [
        "/committed_per_s",
        "/committed_wait_ms/p50",
        "/cpu_ms_per_trade",
        "/sequenced_bytes_per_trade",
        "/disk_left_bytes_per_trade",
        "/disk_left_bytes_per_trade_by_place/participants",
        "/driver/rss_mib_max",
        "/rss_mib_max/p001",
        "/rss_mib_max/sequencer-2",
        "/wait_ms_by_class/blind/trades",
        "/driver/reads_checked",
        "/driver/canaries_searched",
    ] {
        assert!(number(path) > 0.0, "{path}");
    }
    assert_eq!(number("/trades/unknown"), 0.0);
    // Three sequencers keep the log. A folder in memory takes no writes to a disk.
    let logged = 3.0 * number("/sequenced_bytes_per_trade");
    let is_on_disk = nix::sys::statfs::statfs(dir.path()).unwrap().filesystem_type()
        != nix::sys::statfs::TMPFS_MAGIC;
    assert_eq!(number("/disk_written_bytes_per_trade_by_role/sequencers") >= logged, is_on_disk);
    let p99 = report["wait_ms"]["p99"].as_f64().unwrap_or(f64::INFINITY);
    assert_eq!(last_line, format!("goodput {:.0}/s, p99 {p99:.1} ms", number("/goodput_per_s")));
}

#[tokio::test]
async fn an_interrupted_bench_leaves_neither_a_process_nor_a_file() {
    let temporary = scratch();
    let mut bench = small_bench("600");
    bench.args(["--fault", "0:pause:p002:600000"]).env("TMPDIR", temporary.path());
    let mut bench = bench.stderr(Stdio::null()).spawn().unwrap();

    let pids = eventually("the pause has begun", async || {
        let cluster = Cluster::load(&fs::read_dir(temporary.path()).ok()?.next()?.ok()?.path());
        let nodes = cluster::status(&cluster.ok()?).await.ok()?;
        let pids: Vec<_> = nodes.iter().map(|node| node.pid).collect::<Option<_>>()?;
        let stat = |pid| fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        pids.iter().any(|pid| stat(pid).contains(") T ")).then_some(pids)
    })
    .await;
    let pid = nix::unistd::Pid::from_raw(bench.id() as i32);
    nix::sys::signal::kill(pid, nix::sys::signal::SIGINT).unwrap();

    assert_eq!(bench.wait().unwrap().code(), Some(2));
    assert!(pids.iter().all(|pid| !fs::exists(format!("/proc/{pid}")).unwrap()));
    assert_eq!(fs::read_dir(temporary.path()).unwrap().count(), 0);
}

fn could_not_run(command: &mut Command) -> Value {
    let output = command.arg("--json").output().expect("the binary runs");
    assert_eq!(output.status.code(), Some(2));
    serde_json::from_slice::<Value>(&output.stderr).expect("a JSON error")["error"].take()
}

#[test]
fn a_blind_trade_settles_even_if_its_sides_share_no_leg() {
    let dir = scratch();
    let legs = [pay("a", "b", "EUR", 30), pay("broker", "mint", "EUR", 5)];
    let events = [
        holding("a", "EUR", 100, 1),
        holding("broker", "EUR", 100, 1),
        with(trade(0, "t1", "a", &legs), "blind", true),
    ];
    let trace = write_trace(dir.path(), &[world(&["EUR"]), events.into()].concat());
    let results = Results::of(&mut replay(&trace, dir.path()), dir.path());
    assert_eq!(results.fate("t1"), "committed");
}

#[test]
fn a_trade_with_a_deadline_waits_for_its_funds_or_expires() {
    let dir = scratch();
    let waiting = |id, legs: &[Value], deadline_ms| {
        with(with(trade(0, id, "broker", legs), "blind", true), "settle_by_ms", deadline_ms)
    };
    let events = [
        holding("a", "EUR", 100, 1),
        waiting("second-link", &[pay("b", "broker", "EUR", 30)], 15_000),
        waiting("never", &[pay("b", "a", "EUR", 101)], 2_000),
        trade(1_000, "first-link", "a", &[pay("a", "b", "EUR", 30)]),
    ];
    let trace = write_trace(dir.path(), &[world(&["EUR"]), events.into()].concat());
    let results = Results::of(&mut replay(&trace, dir.path()), dir.path());
    assert_eq!(results.fate("second-link"), "committed");
    assert_eq!(results.fate("never"), "refused EXPIRED");
}

/// The issuer gets a twentieth of a processor, and no trade can do without it. The deadlines are long
/// enough that only a lasting overload outlasts them, however slow the machine.
#[test]
fn under_lasting_overload_instructions_are_turned_away_and_none_is_left_to_expire() {
    let dir = scratch();
    let mut lines = [world(&["EUR"]), vec![holding("a", "EUR", 1_000_000, 1)]].concat();
    let issuer = lines.iter().find(|it| it["name"] == "mint").unwrap()["participant"].clone();
    lines.push(json!({
        "type": "fault", "at_ms": 0, "do": "stutter", "node": issuer, "for_ms": 20_000, "runs_percent": 5
    }));
    lines.extend((0..15_000).map(|at_ms| {
        let line = trade(at_ms, &format!("t{at_ms}"), "broker", &[pay("a", "b", "EUR", 1)]);
        with(with(line, "blind", true), "settle_by_ms", at_ms + 5_000)
    }));
    let trace = write_trace(dir.path(), &lines);
    let Results { report, .. } = Results::of(&mut replay(&trace, dir.path()), dir.path());
    assert_eq!(report["fundable_expired"], 0, "{}", report["refusals_by_reason"]);
    assert!(report["trades"]["committed"].as_u64() > Some(0));
}

#[test]
fn a_broken_trace_names_its_line_and_starts_nothing() {
    let dir = scratch();
    let lines = [world(&["EUR"]), vec![trade(0, "t1", "a", &[pay("a", "nobody", "EUR", 1)])]];
    let (trace, out) = (write_trace(dir.path(), &lines.concat()), dir.path().join("out"));
    let error = could_not_run(&mut replay(&trace, &out));
    assert_eq!(error["code"], "TRACE_UNKNOWN_NAME");
    assert!(error["message"].as_str().unwrap().contains("line 10"));
    assert!(!out.exists());
}

async fn cluster_for(trace: &Path) -> TestCluster {
    let file = trace.with_extension("toml");
    let output = harbourline().arg("consortium").arg(trace).output().expect("the binary runs");
    fs::write(&file, output.stdout).expect("the file is written");
    TestCluster::start_with(&Consortium::load(&file).expect("`init` would take the file")).await
}

fn replay_on(running: &TestCluster, trace: &Path, dir: &Path) -> Command {
    let mut command = replay(trace, dir);
    command.arg("--cluster").arg(running.dir().join("cluster.toml"));
    command
}

#[tokio::test]
async fn a_memo_on_an_outsiders_node_breaks_the_run() {
    let dir = scratch();
    let leg = pay("a", "b", "EUR", 1);
    let memo = leg["memo"].as_str().unwrap().to_owned();
    let lines =
        [world(&["EUR"]), vec![holding("a", "EUR", 1, 1), trade(0, "t1", "broker", &[leg])]];
    let trace = write_trace(dir.path(), &lines.concat());
    let running = cluster_for(&trace).await;
    fs::write(running.cluster().node_dir("p-broker").join("stray"), memo).unwrap();

    let output = replay_on(&running, &trace, dir.path()).arg("--json").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["violation_counts"], json!({"leaked_canary": 1}));
}

/// Starts a driver that waits for two others, and returns it with the address at which they join.
fn lead(command: &mut Command) -> (Child, String) {
    command.args(["--drivers", "3", "--listen", "127.0.0.1:0"]);
    let mut leader =
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().expect("it runs");
    let mut lines = BufReader::new(leader.stderr.take().expect("it is piped")).lines();
    let address = |line: String| Some(line.strip_prefix("waiting for 2 more at ")?.to_owned());
    let address = lines.by_ref().map_while(Result::ok).find_map(address).expect("it listens");
    std::thread::spawn(|| lines.map_while(Result::ok).for_each(|line| eprintln!("{line}")));
    (leader, address)
}

fn join(mut command: Command, address: &str, dir: &Path) -> Child {
    command.args(["--join", address, "--cluster"]).arg(dir.join("cluster.toml"));
    command.stdout(Stdio::null()).spawn().expect("it runs")
}

#[test]
fn three_drivers_share_a_bench_and_are_judged_as_one() {
    let dir = scratch();
    let bench = || {
        let mut bench = small_bench("6");
        bench.args([
            "--replicas",
            "2",
            "--fault",
            "1000:wipe:p001/1:500",
            "--fault",
            "2000:kill:p004:500",
        ]);
        bench
    };
    let (leader, address) = lead(bench().arg("--dir").arg(dir.path()));
    let assistants = [(); 2].map(|()| join(bench(), &address, dir.path()));
    let Results { report, outcomes, balances, .. } =
        Results::after(leader.wait_with_output().unwrap(), dir.path());
    assert!(assistants.map(|mut it| it.wait().unwrap().success()) == [true; 2]);

    assert_eq!(
        (&report["driver"]["processes"], &report["trades"]["unknown"]),
        (&json!(3), &json!(0))
    );
    // Each side of a blind trade is instructed by the process that has its node.
    assert!(report["wait_ms_by_class"]["blind"]["p50"].is_number());
    assert_eq!(report["members"].as_object().unwrap().len(), 4);
    assert!(report["driver"]["late_ms"]["trades"].as_u64().unwrap() >= outcomes.len() as u64);
    let nodes: BTreeSet<_> = balances.iter().map(|line| line["node"].as_str().unwrap()).collect();
    assert_eq!(Vec::from_iter(nodes), ["p001", "p002", "p003", "p004"]);
}

/// Only `broker` is shown the stray issue, and the leader takes `mint`, which is the busiest.
#[tokio::test]
async fn a_breach_that_only_an_assistant_saw_breaks_the_run() {
    let dir = scratch();
    let mut lines = world(&["EUR"]);
    lines.extend([
        json!({"type": "instrument", "name": "OWN", "kind": "fund", "issuer": "broker"}),
        holding("mint", "EUR", 10, 1),
        trade(8_000, "t1", "mint", &[pay("mint", "b", "EUR", 1)]),
    ]);
    let trace = write_trace(dir.path(), &lines);
    let running = cluster_for(&trace).await;
    let (leader, address) = lead(replay_on(&running, &trace, dir.path()).arg("--json"));
    let assistants = [(); 2].map(|()| join(replay(&trace, dir.path()), &address, running.dir()));
    eventually("the set-up has begun", async || {
        (trading::balance(running.cluster(), "mint", "EUR", Offset::ZERO).await > 0).then_some(())
    })
    .await;
    trading::issue_one(running.cluster(), "broker", "OWN", 1).await;

    let output = leader.wait_with_output().unwrap();
    assert_eq!(assistants.map(|mut it| it.wait().unwrap().code()), [Some(0); 2]);
    assert_eq!(output.status.code(), Some(1));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["violation_counts"]["never_sent"], 1);
    assert!(report["violation_counts"]["stale_read"].as_u64().unwrap() > 0);
}

#[test]
fn drivers_with_different_traces_start_nothing() {
    let dir = scratch();
    let (leader, address) = lead(small_bench("4").arg("--dir").arg(dir.path()));
    let assistants = ["4", "5"].map(|seconds| join(small_bench(seconds), &address, dir.path()));
    assert_eq!(leader.wait_with_output().unwrap().status.code(), Some(2));
    assert_eq!(assistants.map(|mut it| it.wait().unwrap().code()), [Some(2); 2]);
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn a_running_cluster_takes_the_same_trace_twice_and_stays_up() {
    let dir = scratch();
    let mut lines = world(&["EUR", "LOTS"]);
    lines.extend([
        holding("a", "EUR", 100, 2),
        lot("L1", "b", "LOTS"),
        trade(0, "dvp", "a", &[pay("a", "b", "EUR", 30), deliver("b", "a", "L1")]),
        trade(0, "short", "b", &[pay("b", "a", "LOTS", 1)]),
    ]);
    let trace = write_trace(dir.path(), &lines);
    let running = cluster_for(&trace).await;
    let replay = |trace| replay_on(&running, trace, dir.path());

    for round in 1..=2 {
        let results = Results::of(&mut replay(&trace), dir.path());
        assert_eq!(results.fate("dvp"), "committed");
        assert_eq!(results.fate("short"), "aborted INSUFFICIENT_FUNDS");
        assert_eq!(results.balance("b", "EUR"), [("p-b", 30 * round), ("p-mint", 30 * round)]);
    }

    lines.push(json!({"type": "fault", "at_ms": 0, "do": "wipe", "node": "p-a", "for_ms": 1}));
    write_trace(dir.path(), &lines);
    assert_eq!(could_not_run(&mut replay(&trace))["code"], "FAULT_NEEDS_OWN_CLUSTER");
    write_trace(dir.path(), &world(&["USD"]));
    assert_eq!(could_not_run(&mut replay(&trace))["code"], "CLUSTER_DOES_NOT_FIT");
    running.nodes.check().unwrap();
}

/// Bugs 294 and 663. The broker has no part in the trades, so its old process spends next to nothing on them.
#[tokio::test]
async fn a_node_that_is_restarted_during_a_replay_is_metered_and_searched_as_it_is_now() {
    let dir = scratch();
    let mut lines = [world(&["EUR"]), vec![holding("a", "EUR", 1000, 1)]].concat();
    let payment = |n: u64| trade(40 * n, &format!("t{n}"), "a", &[pay("a", "b", "EUR", 1)]);
    lines.extend((0..100).map(payment));
    let trace = write_trace(dir.path(), &lines);
    let running = cluster_for(&trace).await;
    let mut command = replay_on(&running, &trace, dir.path());
    command.arg("--audit");
    let mut replay = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(replay.stderr.take().unwrap()).lines().map_while(Result::ok);
    assert!(said.any(|line| line.starts_with("the clock starts")));
    std::thread::spawn(|| said.for_each(|line| eprintln!("{line}")));

    // However slow the machine, the replay cannot end meanwhile.
    let driver = nix::unistd::Pid::from_raw(replay.id().cast_signed());
    nix::sys::signal::kill(driver, nix::sys::signal::SIGSTOP).unwrap();
    running.nodes.kill("p-broker").unwrap();
    running.bring_up("p-broker").await;
    let (broker, pid) = (running.client("broker").await, running.nodes.pid("p-broker").unwrap());
    while shell::Usage::of(pid).unwrap().cpu_ms < 200 {
        broker.offset().await.unwrap();
    }
    nix::sys::signal::kill(driver, nix::sys::signal::SIGCONT).unwrap();

    let Results { report, .. } = Results::after(replay.wait_with_output().unwrap(), dir.path());
    let charged_ms = 100.0 * report["nodes"]["p-broker"]["cpu_ms_per_trade"].as_f64().unwrap();
    assert!(charged_ms >= 199.0, "{charged_ms}");
}
