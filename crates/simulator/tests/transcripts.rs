//! The protocol, told in the short transcripts of `transcripts/`, which run on the [`Stage`].
//!
//! Each line either does something or says what must be so, and after each, every node that is not
//! paused does all that it can. A trade is named `SUBMITTER/ID`. [`Play::line`] is the whole language.

use std::collections::BTreeMap;
use std::time::Duration;

use commit::codec::decode;
use commit::{Ballot, BlindTree, Decision, Message, Verdict};
use harbourline_simulator::stage::{Stage, key, keys, legs, member, party, trade};
use ledger::{
    Amount, InstructionState, InstructionStatus, Obstacle, Offset, Outcome, Problem, TradeState,
};
use seal::Change;
use sequencer::Sequenced;
use store::MemoryStore;
use stream::MemberId;

macro_rules! transcripts {
    ($($name:ident,)*) => {
        $(#[test]
        fn $name() {
            play(include_str!(concat!("transcripts/", stringify!($name), ".txt")));
        })*

        #[test]
        fn every_transcript_is_played() {
            let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/transcripts"));
            assert_eq!(files.unwrap().count(), [$(stringify!($name)),*].len());
        }
    };
}

transcripts! {
    commit,
    reject,
    timeout,
    verdict_at_the_deadline,
    verdict_after_the_deadline,
    late_verdict_in_the_log,
    no_timeout_by_the_local_clock,
    restart_repeats_its_votes,
    no_vote_before_catching_up,
    mediator_restarts,
    mandate_revoked_in_flight,
    mandate_revoked_as_it_is_granted,
    retry,
    conflict,
    instructed_trade,
    instructions_that_differ,
    allegement,
    mismatched_instructions,
    cancelled_before_it_is_read,
    cancelled_before_the_request,
    cancelled_after_the_request,
    cancelled_during_an_attempt,
    cancelled_as_it_is_released,
    settles_when_funds_arrive,
    a_chain_settles_link_by_link,
    a_deadline_costs_no_message,
    settles_when_a_node_returns,
    settles_across_wipes,
    settles_after_a_rotation,
    settle_by_passes,
    a_lot_named_twice_is_never_tried,
    funds_leave_after_the_release,
    halt_on_unapproved_commit,
    halt_on_missing_key,
    keys_rotate_in_flight,
    instruction_outlives_a_rotation,
    retired_keys_lapse,
    timeout_changes_in_flight,
    contested_lot,
    one_contract_pays_many_at_once,
    a_doomed_trade_takes_no_other_down,
    a_wait_is_bounded,
    a_wait_for_a_lot_is_bounded,
    a_credit_counts_once_committed,
}

fn play(transcript: &str) {
    let mut play = Play::default();
    for line in transcript.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        // Shown if the test fails, so that the last line printed is the one at fault.
        println!("{line}");
        play.line(line);
    }
}

#[derive(Default)]
struct Play {
    stage: Stage,
    /// The first request that the log holds for each trade.
    requests: BTreeMap<String, Sequenced>,
    disks: BTreeMap<String, MemoryStore>,
    /// To the last call.
    answer: String,
}

impl Play {
    fn line(&mut self, line: &str) {
        let (head, tail) = line.split_once(": ").unwrap_or((line, ""));
        let head = head.trim_start_matches("the ").replace(", ", ",");
        let stage = &mut self.stage;
        let since = stage.now();
        match Vec::from_iter(head.split(' '))[..] {
            [owner, "is", "issued", ref what @ ..] => stage.fund(owner, &what.join(" ")),
            [grantors, "trust" | "trusts", grantee] => {
                grantors.split(',').for_each(|grantor| stage.trust(grantor, grantee, Amount::MAX));
            }
            [grantor, "revokes", "all", "mandates", "of", grantee] => {
                stage.revoke(grantor, grantee)
            }
            [submitter, "submits", name] => {
                assert_eq!(key(name).submitter.as_str(), submitter);
                self.answer = describe(stage.submit(&trade(name, tail)));
                self.note_request(name, since);
            }
            [side, "instructs", name] => {
                self.answer = describe(stage.instruct(side, trade(name, tail)));
                self.note_request(name, since);
            }
            [_, "coordinates", name] => {
                self.answer = describe(stage.coordinate(name, &Vec::from_iter(tail.split(", "))));
                self.note_request(name, since);
            }
            [side, "instructs", name, "to", "settle", "within", within] => {
                let answer = stage.instruct_within(Some(span(within)), side, trade(name, tail));
                self.answer = describe(answer);
            }
            [_, "coordinates", name, "to", "settle", "within", within] => {
                let sides = Vec::from_iter(tail.split(", "));
                self.answer = describe(stage.coordinate_within(Some(span(within)), name, &sides));
            }
            [party, "cancels", name] => {
                self.answer = match stage.cancel(party, name) {
                    Ok(is_done) => if is_done { "cancelled" } else { "not yet" }.into(),
                    Err(problem) => problem.code.to_string(),
                };
            }

            [time, "pass" | "passes"] => stage.pass_to(since.plus(span(time))),
            [node, "pauses"] => stage.pause(node),
            [node, "wakes"] => stage.wake(node),
            [node, "reads", "only", "as", "far", "as", name] => {
                stage.read(node, self.requests[name].timestamp);
            }
            ["what", node, "sends", "is", "delayed"] => stage.delay(node),
            ["what", node, "sent", "arrives"] => stage.let_through(node),
            ["mediator", "restarts"] => {
                stage.restart_mediator();
                stage.pass_to(since);
            }
            [node, "restarts"] => stage.restart(node, stage.disk(node)),
            [node, "copies", "its", "disk"] => _ = self.disks.insert(node.into(), stage.disk(node)),
            [node, "restarts", "from", "the", "copy"] => {
                stage.restart(node, self.disks[node].clone())
            }
            [node, "restarts", "with", "an", "empty", "disk"] => {
                stage.restart(node, MemoryStore::default());
            }
            ["time", "stops", "just", "short", "of", "the", "deadline", "of", name] => {
                self.stage.pass_to(self.deadline(name).minus(Duration::from_micros(1)));
            }
            ["time", "stops", "just", "short", "of", "half", "the", "time", "of", name] => {
                self.stage.pass_to(self.halfway(name).minus(Duration::from_micros(1)));
            }
            ["half", "the", "time", "of", name, "passes"] => self.stage.pass_to(self.halfway(name)),
            ["time", "reaches", "the", "deadline", "of", name] => {
                self.stage.pass_to(self.deadline(name));
            }
            ["nodes'", "own", "clocks", "pass", "the", "deadline", "of", name] => {
                // A core that cheats would read the real clock, so real time has to go by.
                let timeout = self.deadline(name).0 - self.requests[name].timestamp.0;
                std::thread::sleep(Duration::from_micros(timeout + 1));
                self.stage.pass_to(since.plus(Duration::from_micros(1)));
            }
            ["mediator", "wrongly", "commits", name] => {
                self.commit_regardless(name, self.deadline(name));
            }
            ["mediator's", "first", "keys", "commit", name] => {
                assert!(self.commit_regardless(name, self.deadline(name)).is_some());
            }
            ["log", "wrongly", "takes", "a", "late", "commit", "of", name] => {
                assert!(self.commit_regardless(name, Offset::MAX) > Some(self.deadline(name)));
            }
            ["governance", "announces", "other", "keys", "for", node] => {
                let announced = stage.registry.roster.members.get_mut(&member(node));
                announced.expect("a member").keys = keys(MemberId(999)).public();
                stage.publish_registry();
            }

            ["governance", "rotates", "the", "keys", "of"] => {
                tail.split(", ").for_each(|node| stage.rotate_keys(node));
            }
            ["governance", "sets", "the", "timeout", "to", seconds, "s"] => {
                let timeout = Duration::from_secs(seconds.parse().expect("a number"));
                stage.govern(&Change::DecisionTimeout(timeout)).expect("it is allowed");
            }
            [seconds, "s", "pass"] => {
                stage.pass_to(since.plus(Duration::from_secs(seconds.parse().expect("a number"))));
            }
            ["retired", "keys", "lapse"] => {
                stage.pass_to(stage.registry.roster.retired.last().expect("some are").until);
            }

            ["call", "answers"] => assert_eq!(self.answer, tail),
            [parties, "show" | "shows", name] => {
                for party in parties.split(',') {
                    assert_eq!(describe(stage.state(party, name)), tail, "at {party}");
                }
            }
            [parties, "list" | "lists", name] => {
                for party in parties.split(',') {
                    assert_eq!(describe_life(stage.instruction(party, name)), tail, "at {party}");
                }
            }
            [parties, "tried", name] => {
                for party in parties.split(',') {
                    let attempts = stage.instruction(party, name).expect("it has one").attempts;
                    let outcomes = attempts.iter().filter_map(|it| match it.outcome?.0 {
                        Outcome::Committed => Some("committed"),
                        Outcome::Aborted(code) => Some(code.as_str()),
                    });
                    assert_eq!(Vec::from_iter(outcomes).join(", "), tail, "at {party}");
                }
            }
            [asker, "was", "told", "of", name] => {
                let changes = stage.changes(asker).into_iter().filter(|it| it.key == key(name));
                let told = changes.map(|it| describe_state(it.state, &it.waiting_for));
                assert_eq!(Vec::from_iter(told).join("; "), tail);
            }
            [name, "is", "told", "by", from] => {
                let (asker, from) = (party(name), party(from));
                let told =
                    stage.ask(&asker, |snapshot| snapshot.allegements(&asker, Offset::ZERO, since));
                let told = told.expect("it answers").0.into_iter().find(|it| it.from == from);
                match (told, tail) {
                    (None, "nothing") => {}
                    (Some(it), "it has cancelled") => assert!(it.is_withdrawn),
                    (Some(it), "it has instructed") => {
                        assert!(it.legs.is_empty() && !it.is_withdrawn)
                    }
                    (told, _) => assert_eq!(told.map(|it| it.legs), Some(legs(tail))),
                }
            }
            [parties, "date" | "dates", name, "at", "its", "deadline"] => {
                for party in parties.split(',') {
                    let Ok(TradeState::Decided(update)) = self.stage.state(party, name) else {
                        panic!("{party} shows no outcome");
                    };
                    assert_eq!(update.offset, self.deadline(name), "at {party}");
                }
            }
            [party, "sees", "of", name] => {
                let Ok(TradeState::Decided(update)) = stage.state(party, name) else {
                    panic!("{party} shows no outcome");
                };
                assert_eq!(update.legs, if tail == "nothing" { Vec::new() } else { legs(tail) });
            }
            [owner, "holds", amount, instrument] => {
                let listed = stage.registry.directory.issuer(&instrument.parse().expect("a name"));
                for witness in [owner, listed.expect("it is listed").as_str()] {
                    let balance = stage.balance(owner, instrument, witness);
                    assert_eq!(balance.to_string(), amount, "says {witness}");
                }
            }
            [node, "has", "voted", "on", name] => {
                let ballots = stage.ballots(node, self.requests[name].timestamp);
                assert!(ballots.windows(2).all(|pair| pair[0] == pair[1]), "{ballots:?}");
                let said = ballots.iter().map(|ballot| match ballot {
                    Ballot::Approve { .. } => "approve".into(),
                    Ballot::Reject(reason) => format!("reject {reason:?}"),
                });
                assert_eq!(Vec::from_iter(said).join(", "), tail.trim_start_matches("nothing"));
            }
            [node, "lists", "mandates", "for"] => {
                let grantor = party(node);
                let mandates = stage.ask(&grantor, |snapshot| snapshot.mandates(&grantor, None));
                let grantees =
                    mandates.expect("it answers").into_iter().map(|it| it.mandate.grantee);
                assert_eq!(Vec::from_iter(grantees.map(|it| it.to_string())).join(", "), tail);
            }
            ["log", "has", "no", "verdict", "on", name] => {
                let is_verdict = |it: &Sequenced| {
                    matches!(decode(&it.submission.common), Ok(Message::Verdict(verdict))
                        if verdict.requested_at == self.requests[name].timestamp)
                };
                assert!(!stage.log.iter().any(is_verdict));
            }
            ["log", "has", count, "request" | "requests", "from", node] => {
                let sent = stage.log.iter().filter(|it| it.sender == member(node));
                assert_eq!(sent.filter(|it| is_request(it)).count().to_string(), count);
            }
            ["log", "has", count, "notice" | "notices", "from", node, "to", to] => {
                let sent = stage.log.iter().filter(|it| it.sender == member(node));
                let notices = sent.filter(|it| {
                    matches!(decode(&it.submission.common), Ok(Message::Notice))
                        && it.submission.parts.iter().any(|(reader, _)| *reader == member(to))
                });
                assert_eq!(notices.count().to_string(), count);
            }
            [node, "has", "halted"] => {
                let fault = stage.halted(node).expect("it has halted").to_string();
                assert!(fault.contains(tail), "{fault}");
            }
            _ => panic!("this line means nothing"),
        }
    }

    fn note_request(&mut self, name: &str, since: Offset) {
        let request = self.stage.log.iter().find(|it| it.timestamp > since && is_request(it));
        if let Some(request) = request {
            self.requests.entry(name.into()).or_insert_with(|| request.clone());
        }
    }

    fn deadline(&self, name: &str) -> Offset {
        self.stage.registry.roster.deadline(self.requests[name].timestamp)
    }

    fn halfway(&self, name: &str) -> Offset {
        Offset(self.requests[name].timestamp.0.midpoint(self.deadline(name).0))
    }

    /// What a mediator with a bug, or a thief with its keys, could do.
    fn commit_regardless(&mut self, name: &str, expires_at: Offset) -> Option<Offset> {
        let (request, mediator) = (&self.requests[name], keys(MemberId::MEDIATOR));
        let reader = self.stage.keyring(MemberId::MEDIATOR);
        let part = request.submission.delivery_to(reader.me(), request.sender, request.timestamp);
        let tree = BlindTree::open(&part.expect("it has a part"), &reader).expect("it opens");
        let verdict = Verdict {
            requested_at: request.timestamp,
            root: tree.root(),
            decision: Decision::Commit,
        };
        let recipients = Vec::from_iter(tree.confirmers());
        let sealed = verdict.seal(Some(&tree.secret()), &mediator);
        self.stage.send(MemberId::MEDIATOR, sealed.submission(&recipients, expires_at))
    }
}

fn is_request(sequenced: &Sequenced) -> bool {
    matches!(decode(&sequenced.submission.common), Ok(Message::Request))
}

/// As in `2s`, `10m` or `1h`.
fn span(text: &str) -> Duration {
    let (count, unit) = text.split_at(text.len() - 1);
    let unit = 60u64.pow("smh".find(unit).expect("a unit of time") as u32);
    Duration::from_secs(unit * count.parse::<u64>().expect("a number"))
}

fn describe_life(answer: Result<InstructionStatus, Problem>) -> String {
    answer.map_or("nothing".into(), |it| describe_state(it.state, &it.waiting_for))
}

fn describe_state(state: InstructionState, waiting_for: &[Obstacle]) -> String {
    let obstacles = Vec::from_iter(waiting_for.iter().map(ToString::to_string));
    match obstacles.is_empty() {
        true => state.as_str().into(),
        false => format!("{}, waiting for {}", state.as_str(), obstacles.join(" and ")),
    }
}

fn describe(answer: Result<TradeState, Problem>) -> String {
    match answer {
        Err(problem) => problem.code.to_string(),
        Ok(TradeState::Unknown) => "unknown".into(),
        Ok(TradeState::Pending) => "pending".into(),
        Ok(TradeState::Refused | TradeState::Overloaded) => "refused".into(),
        Ok(TradeState::Decided(update)) => match update.outcome {
            Outcome::Committed => "committed".into(),
            Outcome::Aborted(code) => format!("aborted, {code}"),
        },
    }
}
