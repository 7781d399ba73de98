use super::*;

const ID: ProposalId = (Offset(1), 0);
const DEADLINE: Offset = Offset(10);

/// Each party is one letter, and has a node of its own.
fn member(party: char) -> MemberId {
    MemberId(party as u16)
}

/// The node of `z` is silent.
fn host_of(party: &Party) -> Option<MemberId> {
    party.as_str().chars().next().filter(|it| *it != 'z').map(member)
}

/// Each word has a trade's sides, of which the first coordinates.
fn trades(words: &str) -> Vec<Prospect> {
    let trade = |word: &str| Coordination {
        key: TradeKey { submitter: word[..1].parse().unwrap(), id: "t".parse().unwrap() },
        sides: word.chars().map(|it| it.to_string().parse().unwrap()).collect(),
    };
    let prospect = |coordination| Prospect { coordination, confirmers: Confirmers::new() };
    words.split_whitespace().map(trade).map(prospect).collect()
}

fn suggested(sponsor: char, words: &str) -> Agent {
    let mut agent = Agent::default();
    agent.on_suggestion(ID, member(sponsor), trades(words), &host_of);
    agent
}

fn accept(agent: &mut Agent, host: char, words: &str) {
    agent.on_answer(ID, member(host), Answer::Accepted(trades(words)), &host_of);
}

/// Returns the party of each case that is asked about, in capitals if it is asked for a release.
fn asked(agent: &mut Agent) -> String {
    let mut parties = String::new();
    for (host, questions) in agent.take_questions(DEADLINE, &[]) {
        for Question { cases, wants_releases, .. } in questions {
            for (party, _) in cases {
                assert_eq!(host_of(&party), Some(host));
                let name = party.to_string();
                parties += &if wants_releases { name.to_uppercase() } else { name };
            }
        }
    }
    parties
}

#[test]
fn each_host_is_asked_about_its_own_trades_and_for_releases_only_once_all_have_accepted() {
    let mut agent = suggested('a', "ab da");
    assert_eq!(asked(&mut agent), "bd");
    accept(&mut agent, 'b', "ab bc");
    assert_eq!(asked(&mut agent), "");
    accept(&mut agent, 'd', "da cd");
    assert_eq!(asked(&mut agent), "cc");
    accept(&mut agent, 'c', "bc cd");
    assert_eq!(asked(&mut agent), "AABBCCDD");
}

#[test]
fn a_member_can_neither_ask_after_nor_spoil_a_trade_in_which_it_has_no_party() {
    assert_eq!(asked(&mut suggested('m', "ma ab")), "");

    let mut agent = suggested('m', "am");
    assert_eq!(asked(&mut agent), "a");
    accept(&mut agent, 'a', "ab");
    assert_eq!(asked(&mut agent), "");

    let mut agent = suggested('a', "ab ba");
    asked(&mut agent);
    agent.on_answer(ID, member('m'), Answer::Declined, &host_of);
    accept(&mut agent, 'b', "ab ba");
    assert_eq!(asked(&mut agent), "AABB");
}

#[test]
fn no_proposal_outlives_a_silent_host_or_one_that_stalls() {
    assert!(suggested('a', "ab za").proposals.is_empty());
    let [mut stalled, mut unanswered] = [(); 2].map(|()| suggested('a', "ab ba"));
    asked(&mut stalled);
    accept(&mut stalled, 'b', "");
    asked(&mut unanswered);
    accept(&mut unanswered, 'b', "ab ba");
    asked(&mut unanswered);
    unanswered.give_up_overdue(Offset(DEADLINE.0 + 1));
    for agent in [stalled, unanswered] {
        assert!(
            agent.proposals.is_empty() && agent.deadlines.is_empty() && agent.claimed.is_empty()
        );
    }
}

#[test]
fn floods_of_suggestions_leave_every_member_its_share() {
    let mut agent = Agent::default();
    for (at, sponsor) in (2..).zip('c'..='y') {
        for index in 0..1000 {
            let flood = trades(&format!("{sponsor}b"));
            agent.on_suggestion((Offset(at), index), member(sponsor), flood, &host_of);
        }
    }
    agent.on_suggestion(ID, member('a'), trades("ab ba"), &host_of);
    assert!(agent.proposals.contains_key(&ID));
    assert!(agent.proposals.len() <= MAX_PROPOSALS + 24 * MIN_PROPOSALS_PER_MEMBER);
}
