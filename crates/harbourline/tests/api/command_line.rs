//! The client's commands, as a person and a script use them.

use std::io::{BufRead, BufReader};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::helpers::*;
use crate::support::{failure, harbourline, success};

/// `words` are split at spaces, and each of `legs` is one argument.
pub fn command(test: &TestCluster, words: &str, legs: &[&str]) -> Command {
    let mut command = harbourline();
    command.env("HARBOURLINE_DIR", test.dir()).args(words.split(' ')).args(legs);
    command
}

/// The cells of each row of the tables that a command prints, and its other lines whole.
fn text(mut command: Command) -> Vec<String> {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let words = |line: &str| {
        Vec::from_iter(line.split_whitespace().filter(|word| word.is_ascii())).join(" ")
    };
    String::from_utf8(output.stdout).unwrap().lines().map(words).collect()
}

#[track_caller]
fn assert_shows(lines: &[String], wanted: &str) {
    assert!(lines.iter().any(|line| line.contains(wanted)), "no `{wanted}` in {lines:#?}");
}

#[tokio::test]
async fn a_first_trade_by_hand_shows_in_the_tables() {
    let test = TestCluster::start().await;
    let run = |words, legs| text(command(&test, words, legs));
    run("mandate grant central-bank EUR --limit 1_000 --as bank-a", &[]);
    run("mandate grant registrar XS0001 --limit 1_000 --as bank-b", &[]);
    run("mandate grant bank-a EUR XS0001 --limit 900 --for 2h --as bank-b", &[]);
    run("issue 1_000 EUR --to bank-a --contracts 4 --as central-bank", &[]);
    run("issue 500 XS0001 --to bank-b --lot L1 --lot L2 --as registrar", &[]);

    let legs =
        ["600 EUR from bank-a to bank-b", "500 XS0001 from bank-b to bank-a lot L1 memo hi \x1b"];
    let settled = run("submit --id t1 --as bank-a", &legs);
    assert_shows(&settled, "Trade t1 of bank-a committed at offset");
    assert_shows(&settled, "transfer 500 XS0001 bank-b bank-a L1 hi");
    assert!(!settled.concat().contains('\x1b'));
    assert_eq!(run("trade t1 --as bank-a", &[]), settled);

    let balances = run("balances --as bank-a", &[]);
    assert_shows(&balances, "bank-a EUR 400 2 0 0");
    assert_shows(&balances, "bank-a XS0001 0 0 500 1");
    assert_shows(&run("contracts XS0001 --as bank-a", &[]), "bank-a XS0001 500 L1@1");
    assert_shows(&run("contracts --limit 1 --as bank-a", &[]), "There are more.");
    assert_shows(&run("updates --as bank-a", &[]), "Updates: 2,");
    assert_shows(&run("mandate list bank-a --as bank-b", &[]), "bank-a EUR XS0001 900 2");
    assert_shows(&run("registry --as bank-c", &[]), "pension-fund custodian");
    run("mandate grant central-bank EUR --rights redeem --total-limit 450 --as bank-a", &[]);
    assert_shows(&run("redeem 400 EUR --from bank-a --as central-bank", &[]), "redeem 400 EUR");
    assert_shows(&run("mandate list --as bank-a", &[]), "redeem 450 400 0");
}

#[tokio::test]
async fn a_back_office_sees_what_an_instruction_waits_for_and_cancels_it() {
    let test = TestCluster::start().await;
    let run = |words: &str, legs: &[&str]| text(command(&test, words, legs));
    let (id, payment) = ("t1 --coordinator registrar", ["50 EUR from bank-a to bank-b"]);
    let given = run(&format!("instruct --id {id} --settle-within 1h --as bank-a"), &payment);
    assert_shows(&given, "Instruction t1 of registrar is unmatched");
    assert_shows(&given, "It is waiting for bank-b to instruct; its own EUR.");
    let alleged = async || {
        let listed = success(&mut command(&test, "instructions list --as bank-b", &[]));
        Some(listed["instructions"].get(0)?.clone())
    };
    let alleged = eventually("bank-b is told", alleged).await;
    assert_eq!(alleged["state"], "alleged");
    assert_eq!(alleged["allegements"][0]["legs"][0]["amount"], 50);
    assert_shows(&run("updates --as bank-b", &[]), "bank-a has instructed t1 of registrar");
    assert_shows(&run(&format!("instructions show {id} --as bank-b"), &[]), "transfer 50 EUR");

    let show = |more| {
        success(&mut command(&test, &format!("instructions show {id} {more}--as bank-a"), &[]))
    };
    let later = show(String::new())["offset"].as_u64().unwrap() + 2_000_000;
    assert!(show(format!("--min-offset {later} "))["offset"].as_u64().unwrap() >= later);

    let cancel = format!("instructions cancel {id} --as");
    let not_its_own = failure(&mut command(&test, &format!("{cancel} bank-b"), &[]));
    assert_eq!(not_its_own.0, "UNKNOWN_INSTRUCTION");
    assert_shows(&run(&format!("{cancel} bank-a"), &[]), "is cancelled");
    assert_shows(&run("instructions list --as bank-a", &[]), "Instructions: 0,");
    assert_shows(&run("instructions list --all --as bank-a", &[]), "registrar t1 cancelled 0");
}

#[tokio::test]
async fn a_command_with_a_span_can_be_repeated_but_cannot_change_its_deadline() {
    let test = TestCluster::start().await;
    let payment = ["50 EUR from bank-a to bank-b"];
    let commands = [
        ("instruct --coordinator bank-a --id t1 --settle-within", &payment, &["1m", "2h"][..]),
        ("coordinate --id t1 --settle-within", &["bank-a"], &["1m", "2h"]),
        ("instruct --coordinator bank-a --id t2 --no-wait --expires-in", &payment, &["1m", "2h"]),
        ("coordinate --id t3 --no-wait --expires-in", &["bank-a"], &["1m"]),
    ];
    for (words, rest, other_spans) in commands {
        let within = |span| command(&test, &format!("{words} {span} --as bank-a"), rest);
        let first = success(&mut within("1h"));
        assert_eq!(success(&mut within("1h"))["settle_by"], first["settle_by"]);
        for span in other_spans {
            assert_eq!(failure(&mut within(span)).0, "ID_CONFLICT", "{words} {span}");
        }
    }
    let without_a_time = "instruct --coordinator bank-a --id t2 --no-wait --as bank-a";
    assert_eq!(success(&mut command(&test, without_a_time, &payment))["status"], "pending");
}

#[tokio::test]
async fn a_script_gets_json_and_exit_codes() {
    let test = market().await;
    let run = |words: &str, legs: &[&str]| success(&mut command(&test, words, legs));
    let file = test.dir().join("legs.json");
    let legs =
        json!([{ "sender": "bank-a", "receiver": "bank-b", "instrument": "EUR", "amount": 7 }]);
    std::fs::write(&file, legs.to_string()).unwrap();
    let settled = run("submit --id t1 --plain --as bank-a --file", &[file.to_str().unwrap()]);
    assert_eq!(settled["status"], "committed");
    let offset = settled["update"]["offset"].as_u64().unwrap();

    let seen = run(&format!("trade t1 --submitter bank-a --min-offset {offset} --as bank-b"), &[]);
    assert_eq!(seen["update"]["legs"], settled["update"]["legs"]);
    let earlier = run(&format!("balances EUR --at {} --as bank-a", offset - 1), &[]);
    assert_eq!(earlier["balances"][0]["amount"], 10_000);
    let issued =
        run(&format!("contracts --as-issuer --min-offset {offset} --as central-bank"), &[]);
    assert_eq!(issued["contracts"][1]["id"], format!("{offset}-1-0"));
    let profile = test.cluster().party_profile("bank-a");
    let updates =
        run(&format!("updates --after {} --profile", offset - 1), &[profile.to_str().unwrap()]);
    assert_eq!(updates["updates"], json!([settled["update"]]));

    let mut follower =
        command(&test, &format!("updates --after {offset} --follow --json --as bank-a"), &[]);
    let mut follower = follower.stdout(Stdio::piped()).spawn().unwrap();
    let followed = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        for side in ["bank-a", "bank-c"] {
            let words = format!("instruct --coordinator registrar --id t2 --no-wait --as {side}");
            assert_eq!(run(&words, &["5 EUR from bank-a to bank-c"])["status"], "pending");
        }
        assert_eq!(
            run("coordinate bank-a bank-c --id t2 --as registrar", &[])["status"],
            "committed"
        );
        BufReader::new(follower.stdout.take().unwrap()).lines().next().unwrap().unwrap()
    }));
    follower.kill().unwrap();
    follower.wait().unwrap();
    let followed: Value = serde_json::from_str(&followed.unwrap()).unwrap();
    assert_eq!(followed["updates"][0]["trade_id"], "t2");

    run("mandate revoke bank-a --as bank-b", &[]);
    test.nodes.kill("bank-c").unwrap();
    let pay = ["1 EUR from bank-a to bank-b"];
    let too_late =
        format!("submit --expires-at {} --as bank-a", run("balances --as bank-a", &[])["offset"]);
    for (words, legs, code) in [
        ("submit --id t3 --as bank-a", &pay[..], "NO_MANDATE"),
        ("trade t3 --as bank-a", &[], "NO_MANDATE"),
        ("submit --id t1 --as bank-a", &pay, "ID_CONFLICT"),
        (&too_late, &pay, "EXPIRED"),
        ("submit --expires-at 1799095836468 --as bank-a", &pay, "INVALID_TIME"),
        ("balances --at 1799095836468 --as bank-a", &[], "INVALID_TIME"),
        ("updates --after 1799095836468694000 --as bank-a", &[], "INVALID_TIME"),
        ("submit --expires-in 300years --as bank-a", &pay, "INVALID_TIME"),
        ("submit --as bank-a", &["0 EUR from bank-a to bank-b"], "INVALID_AMOUNT"),
        ("submit --as bank-a", &["1 USD from bank-a to bank-b"], "UNKNOWN_INSTRUMENT"),
        ("balances --as nobody", &[], "UNKNOWN_PARTY"),
        ("balances --profile", &[file.to_str().unwrap()], "INVALID_PROFILE"),
        ("balances --as bank-b --profile", &[profile.to_str().unwrap()], "PERMISSION_DENIED"),
        ("balances --as bank-c", &[], "UNAVAILABLE"),
    ] {
        assert_eq!(failure(&mut command(&test, words, legs)).0, code, "{words}");
    }
}

/// Bug 871.
#[tokio::test]
async fn a_settle_by_time_in_another_zone_is_not_taken_for_utc() {
    let test = TestCluster::init(&crate::support::consortium(3));
    let exit_code = |time: &str| {
        let words = "coordinate bank-a bank-b --id t1 --as registrar --timeout 1ms --settle-by";
        command(&test, words, &[&format!("2127-03-01T{time}")]).output().unwrap().status.code()
    };
    for time in ["16:00:00Z+0200", "16:00:00", "16:00:00.000", "16:00+02:00[Europe/Berlin]"] {
        assert_eq!(exit_code(time), Some(2), "{time}");
    }
    // These are read, and then no node answers.
    for time in ["16:00:00Z", "16:00:00.000Z", "16:00:00.000+02:00", "16:00[Europe/Berlin]"] {
        assert_eq!(exit_code(time), Some(1), "{time}");
    }
}

/// Bug 872. A socket that is shut down for writing is a broken pipe, whoever else has inherited it.
#[tokio::test]
async fn a_reader_that_has_gone_changes_no_exit_code() {
    let test = market().await;
    let exit_code = |words, legs| {
        let (unread, _peer) = UnixStream::pair().unwrap();
        unread.shutdown(Shutdown::Write).unwrap();
        command(&test, words, legs).stdout(OwnedFd::from(unread)).output().unwrap().status.code()
    };
    assert_eq!(exit_code("balances --as bank-a", &[]), Some(0));
    assert_eq!(exit_code("updates --follow --as bank-a", &[]), Some(0));
    assert_eq!(exit_code("submit --as bank-a", &["10_001 EUR from bank-a to bank-b"]), Some(1));
    test.nodes.kill_all();
    assert_eq!(exit_code("status", &[]), Some(3));
}

/// Bug 873.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_command_that_has_made_up_its_id_invites_no_second_payment() {
    let test = market().await;
    let pay = || command(&test, "submit --as bank-a", &["1 EUR from bank-a to bank-b"]);
    let full_disk = || std::fs::File::options().write(true).open("/dev/full").unwrap();
    let updates = || success(&mut command(&test, "updates --as bank-a", &[]))["updates"].clone();
    // With --json the id is printed where the result is, so nothing is sent if that fails.
    let before = updates();
    assert_eq!(failure(pay().stdout(full_disk())).0, "OUTPUT_FAILED");
    assert_eq!(updates(), before);
    let said = String::from_utf8(pay().stdout(full_disk()).output().unwrap().stderr).unwrap();
    assert!(
        said.contains("[OUTPUT_FAILED]: Trade t-") && said.contains(" committed at "),
        "{said}"
    );
    assert_ne!(updates(), before);

    test.nodes.kill_all();
    let last_line = |command: &mut Command| {
        let said = command.args(["--timeout", "1s"]).output().unwrap().stderr;
        String::from_utf8(said).unwrap().lines().last().unwrap().to_owned()
    };
    let advice = last_line(&mut pay());
    assert!(advice.contains("but only with --id t-"), "{advice}");
    assert_eq!(last_line(pay().args(["--id", "t1"])), "Trying the same again can help.");
}

#[tokio::test]
async fn the_table_of_mandates_has_each_instruments_decimals() {
    let test = market().await;
    let run = |words| success(&mut command(&test, words, &[]));
    run("govern add-instrument EUR --kind cash --issuer central-bank --decimals 2");
    run("mandate grant bank-a EUR XS0001 --limit 123456 --as bank-c");
    let rows = text(command(&test, "mandate list --as bank-c", &[]));
    for row in ["bank-a EUR 1234.56 ", "bank-a XS0001 123456 "] {
        assert!(rows.iter().any(|it| it.starts_with(row)), "{rows:?}");
    }
}

#[tokio::test]
async fn a_running_stream_of_updates_takes_up_new_decimals() {
    use tokio::io::AsyncBufReadExt;

    let test = market().await;
    let mut follow =
        tokio::process::Command::from(command(&test, "updates --follow --as bank-a", &[]));
    let mut running =
        follow.stdout(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = tokio::io::BufReader::new(running.stdout.take().unwrap()).lines();
    let mut line_with = async |text: &str| loop {
        let line = in_time(lines.next_line()).await.unwrap().unwrap();
        if line.contains("EUR") && line.contains(text) {
            return line;
        }
    };
    line_with("10000").await;
    let decimals = "govern add-instrument EUR --kind cash --issuer central-bank --decimals 2";
    success(&mut command(&test, decimals, &[]));
    commit(test.cluster(), trade("bank-a", "t1", vec![leg("bank-a", "bank-b", "EUR", 1234)])).await;
    let line = line_with("bank-b").await;
    assert!(line.contains("12.34"), "{line}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_command_names_the_id_that_it_has_made_up() {
    use api::v1::{self, exchange_request::Call, exchange_response::Answer};
    use nix::sys::signal::{Signal, kill};
    use prost::Message;

    use crate::stand_in::{exchanged, save_endpoint, stand_in};

    let signals = [Signal::SIGINT, Signal::SIGTERM, Signal::SIGKILL];
    for (signal, is_json) in signals.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let test = TestCluster::init(&crate::support::consortium(3));
        let (tell, ids) = std::sync::mpsc::channel();
        let undecided = stand_in(&test, move |_, request| {
            let call = v1::ExchangeRequest::decode(request.clone()).unwrap_or_default().call;
            let Some(Call::Submit(trade)) = call else { return Vec::new() };
            let _ = tell.send(trade.trade_id);
            let pending =
                v1::TradeStatus { status: v1::Status::Pending.into(), ..Default::default() };
            exchanged(request, Answer::Status(pending))
        });
        save_endpoint(&test, &undecided);
        let mut pay =
            command(&test, "submit --plain --as bank-a", &["1 EUR from bank-a to bank-b"]);
        let pay = pay.args(is_json.then_some("--json")).stdout(std::process::Stdio::piped());
        let paying = pay.stderr(std::process::Stdio::piped()).spawn().unwrap();
        let id = ids.recv_timeout(PATIENCE).unwrap();
        kill(nix::unistd::Pid::from_raw(paying.id() as i32), signal).unwrap();
        let ended = paying.wait_with_output().unwrap();
        let [result, said] = [ended.stdout, ended.stderr].map(|it| String::from_utf8(it).unwrap());
        let is_killed = signal == Signal::SIGKILL;
        assert!(is_killed || said.contains(&format!("--id {id} --expires-at")), "{said}");
        match is_json {
            true => {
                let end = if is_killed { "" } else { "}\n" };
                assert_eq!(result, format!(r#"{{"trade_id":"{id}"{end}"#));
            }
            false => assert!(said.contains(&format!("--id {id}")), "{said}"),
        }
    }
}

#[tokio::test]
async fn a_refusal_at_the_end_of_a_span_closes_the_id() {
    let test = TestCluster::start().await;
    let coordinate = |options| {
        command(&test, &format!("coordinate --id t1 {options} --as bank-a"), &["bank-a", "bank-b"])
    };
    for options in ["--expires-in 0s", "--expires-in 1h --no-wait"] {
        let code = failure(&mut coordinate(options)).0;
        assert!(["EXPIRED", "OVERLOADED_UNTIL_DEADLINE"].contains(&code.as_str()), "{code}");
    }
}

#[tokio::test]
async fn a_token_that_may_only_act_is_told_that_its_instruction_was_taken() {
    use api::token::{Claims, Parties};

    let test = TestCluster::start().await;
    let hour = std::time::Duration::from_secs(3600);
    let claims = Claims::new(Parties::Only([].into()), Parties::All, hour);
    let token = cluster::issue_token(&test.cluster().node_file("bank-a"), &claims).unwrap();
    let profile = client::Profile { token, ..test.profile("bank-a") };
    std::fs::write(test.dir().join("clients/bank-a.toml"), profile.to_toml().unwrap()).unwrap();
    for (words, rest) in [
        ("instruct --coordinator bank-a", &["50 EUR from bank-a to bank-b"][..]),
        ("coordinate", &["bank-a", "bank-b"]),
    ] {
        let words = format!("{words} --id t1 --settle-within 1h --as bank-a");
        assert_eq!(success(&mut command(&test, &words, rest))["status"], "pending");
    }
}
