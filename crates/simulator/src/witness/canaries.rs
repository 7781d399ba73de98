//! Privacy: every memo and every sub-account's name is a canary, and is searched for in all that each node holds or can decrypt.
//!
//! A search that decrypted nothing would find nothing. So it must also find each committed memo
//! at the leg's stakeholders, both in what they were sent and in what they stored.

use std::collections::{BTreeMap, BTreeSet};

use commit::codec::decode;
use commit::{Keyring, Vouched};
use envelope::Purpose;
use ledger::AccountName;
use participant::{NettingAnswer, NettingNotice, Notice};
use seal::{BatchView, Contents, Contribution, Directory, View};
use stream::{Delivery, MemberId};
use workload::check::{Canaries, Findings, Owed, Place, Search};
use workload::spill::Scratch;
use workload::trace::{Trade, TradeIndex};

use crate::consortium::member_of;
use crate::environment::{Checked, Environment, require};
use crate::nodes::Nodes;
use crate::tally::Group;

/// Spelt out again, as a curious member would: the production code that opens a view gives back
/// only what the reader was meant to see.
const NOTICES: Purpose = "harbourline compact notice";
const IN_REQUESTS: [Purpose; 5] = [
    "harbourline batch view",
    "harbourline blind batch",
    "harbourline compact view",
    "harbourline view",
    "harbourline blind tree",
];
const PARCELS: [Purpose; 3] =
    ["harbourline compact parcel", "harbourline net parcel", "harbourline batch parcel"];
const OLD_PARCEL: Purpose = "harbourline parcel";

pub fn search_for_canaries(
    env: &mut Environment,
    nodes: &Nodes,
    trades: &[&Trade],
    is_committed: impl Fn(TradeIndex) -> bool + Sync,
) -> Checked {
    let consortium = env.consortium;
    let world = &consortium.world;
    let (trades, scratch) = (trades.to_vec(), Scratch::default());
    let canaries = Canaries::new(world, &trades, &scratch);
    let (stored, sent) = (Search::new(&canaries), Search::new(&canaries));
    let search = |search: &Search<()>, node: &str, name: &str, bytes: &[u8]| {
        search.examine(Place { kind: (), node, name }, bytes).expect("memory does not fail");
    };

    search(&sent, "sequencer", "the log", &in_the_clear(env));
    // A front also sees what never reaches the log.
    search(&sent, "sequencer", "the fronts' trunks", &env.witness.in_trunks);

    for (name, object) in nodes.backups.objects() {
        search(&stored, "the object store", &name, &object);
    }

    let directory = &env.registry().directory;
    for &member in consortium.registry.roster.members.keys() {
        let participant = world.participant_ids().find(|id| member_of(*id) == member);
        let name = participant.map_or("an outsider", |id| &world[id].name);
        let readable = readable_by(env, member, directory);
        search(&sent, name, &format!("what {member} can decrypt"), &readable);
    }
    for node in &nodes.participants {
        let name = &world[node.node.participant].name;
        search(&stored, name, &format!("the store of {name}"), &node.disk.all_written());
    }

    let (hosts, is_committed) = (&Vec::from_iter(world.participant_ids()), &is_committed);
    let finished =
        [stored, sent].map(|it| it.finish(Some(Owed { kind: (), hosts, is_committed })).0);
    let findings = Findings::from_iter(finished);
    scratch.check().expect("the candidates were kept");
    require!(findings.is_clean(), "{findings}");
    env.tally.add(Group::Checked, "canaries", canaries.searched() as u64);
    Ok(())
}

/// Each name is only with the members that it is `owed` to. One that was `opened` must be found with its owner's.
pub fn search_for_names(
    env: &mut Environment,
    nodes: &Nodes,
    owed: &BTreeMap<AccountName, BTreeSet<MemberId>>,
    opened: &BTreeSet<&AccountName>,
) -> Checked {
    let directory = &env.registry().directory;
    let mut places = vec![(None, "the log", in_the_clear(env))];
    places.extend(nodes.backups.objects().into_iter().map(|it| (None, "a backup", it.1.to_vec())));
    for &member in env.consortium.registry.roster.members.keys() {
        places.push((Some(member), "what it can decrypt", readable_by(env, member, directory)));
    }
    for node in &nodes.participants {
        places.push((Some(member_of(node.node.participant)), "its store", node.disk.all_written()));
    }
    for (member, place, bytes) in places {
        let text = String::from_utf8_lossy(&bytes);
        for (account, members) in owed {
            let is_found = account.sub_account.iter().any(|it| text.contains(it.as_str()));
            let is_owed = member.is_some_and(|it| members.contains(&it));
            require!(is_owed || !is_found, "{member:?} has the name {account} in {place}");
            let is_owner = member == directory.host(&account.party).ok() && place != "its store";
            require!(
                is_found || !is_owner || !opened.contains(account),
                "the search has missed {account}"
            );
            env.tally.add(
                Group::Accounts,
                "names kept from a member",
                (member.is_some() && !is_owed).into(),
            );
        }
    }
    Ok(())
}

/// The disks and the archive hold nothing that was not first in one of the log's submissions.
fn in_the_clear(env: &Environment) -> Vec<u8> {
    let mut bytes = Vec::new();
    for submission in env.witness.log.submissions.iter().map(|it| &it.submission) {
        bytes.extend_from_slice(&submission.common);
        submission.parts.iter().for_each(|(_, part)| bytes.extend_from_slice(part));
    }
    bytes
}

fn readable_by(env: &Environment, member: MemberId, directory: &Directory) -> Vec<u8> {
    let (keyring, mut readable) = (env.keyring(member), Vec::new());
    for it in &env.witness.log.submissions {
        let delivery = it.submission.delivery_to(member, it.sender, it.timestamp);
        delivery.inspect(|delivery| decrypt(delivery, &keyring, directory, &mut readable));
    }
    readable
}

/// Adds all the plaintext that `reader` can get out of a delivery.
fn decrypt(delivery: &Delivery, reader: &Keyring, directory: &Directory, readable: &mut Vec<u8>) {
    let mut parcels = Vec::new();
    if let Ok(notices) = Notice::open(delivery, reader, directory) {
        readable.extend(commit::codec::encode(&notices));
        for notice in notices {
            for side in contributions_in(notice) {
                let bound_to = (side.key.clone(), side.validity());
                parcels.extend(
                    side.parcels.into_values().map(|it| (delivery.sender, bound_to.clone(), it)),
                );
            }
        }
    } else if let Ok(notices) = reader.decrypt_from(delivery.sender, NOTICES, &delivery.part) {
        // They are from before a resumption, and no core would read them.
        readable.extend(notices);
    } else if let Ok(commit::Message::Request) = decode(&delivery.common)
        && let Ok(Vouched { sealed, .. }) = Vouched::of(delivery)
    {
        readable.extend(
            IN_REQUESTS
                .into_iter()
                .find_map(|it| sealed.decrypt(it, reader).ok())
                .unwrap_or_default(),
        );
        let batched =
            BatchView::decrypt(sealed, reader, directory).into_iter().flat_map(|it| it.trades);
        for view in batched.map(|it| it.view).chain(View::decrypt(sealed, reader, directory)) {
            let View { header, contents: Contents::Parcels { parcels: placed, .. }, .. } = view
            else {
                continue;
            };
            parcels.extend(
                placed
                    .into_iter()
                    .map(|it| (it.author, (header.value.key.clone(), it.validity), it.ciphertext)),
            );
        }
    }
    for (author, bound_to, parcel) in parcels {
        let opened =
            PARCELS.iter().find_map(|it| reader.decrypt_bound(author, it, &bound_to, &parcel).ok());
        let opened = opened.or_else(|| reader.decrypt_from(author, OLD_PARCEL, &parcel).ok());
        readable.extend(opened.unwrap_or_default());
    }
}

fn contributions_in(notice: Notice) -> Vec<Contribution> {
    let released = |(_, answer)| match answer {
        NettingAnswer::Released(releases, _) => releases,
        NettingAnswer::Declined | NettingAnswer::Accepted(_) => Vec::new(),
    };
    match notice {
        Notice::Contribution(side) => vec![side],
        Notice::Netting(NettingNotice::Answers(answers)) => {
            answers.into_iter().flat_map(released).map(|it| it.contribution).collect()
        }
        _ => Vec::new(),
    }
}
