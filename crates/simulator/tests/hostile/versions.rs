//! Only governance can tell a reader that the log has another version.

use commit::Message;
use commit::codec::encode;
use harbourline_simulator::stage::keys;
use mediator::Mediator;
use participant::Fault;
use seal::{Sealed, Unreadable};
use shell::version::{Mismatch, Version};
use stream::{Batch, Class, MemberId, Position};

use super::*;

const LATER: Version = Version(Version::CURRENT.0 + 1);

/// A roster of a later version for `readers`, in the form that never changes.
fn later_roster(signer: MemberId, readers: &[MemberId]) -> Submission {
    let roster = [&LATER.mark()[..], b"what a later build writes"].concat();
    let signature = keys(signer).sign("harbourline roster", &roster);
    let common = encode(&Message::Roster { roster: roster.into(), signature });
    assert_eq!(common[0], 4, "the variant keeps its place");
    let mut parts = Vec::from_iter(readers.iter().map(|reader| (*reader, Default::default())));
    parts.sort();
    let (class, expires_at) = (Class::Starts, Offset::MAX);
    Submission { class, expires_at, once: None, common: common.into(), parts }
}

#[test]
fn a_members_message_of_another_version_halts_nobody() {
    let mut scene = Scene::new();
    let everybody = Vec::from_iter(HONEST.map(member).into_iter().chain([MemberId::MEDIATOR]));
    // Not even with governance's own signature, which it may have seen on a trial of that version.
    for signer in [member("mallory"), MemberId::GOVERNANCE] {
        scene.send(later_roster(signer, &everybody));
    }
    let marked = LATER.mark().to_vec().into();
    scene.send(Submission { common: marked, ..later_roster(member("mallory"), &everybody) });
    scene.stage.send(MemberId::GOVERNANCE, later_roster(member("mallory"), &everybody)).unwrap();
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

#[test]
fn every_reader_stops_where_governance_begins_another_version() {
    let mismatch = Mismatch { what: "the log".into(), found: LATER };
    let (mut stage, governance) = (Stage::default(), MemberId::GOVERNANCE);
    let roster = later_roster(governance, &[governance, MemberId::MEDIATOR, member("a")]);
    stage.pause("mediator");
    let mut governor = stage.governor();
    let offset = stage.send(governance, roster.clone()).unwrap();
    assert_eq!(stage.halted("a"), Some(&Fault::Version(mismatch.clone())));
    stage.restart("a", stage.disk("a"));
    assert_eq!(stage.halted("a"), Some(&Fault::Version(mismatch.clone())), "it is never skipped");

    let batch = |reader| Batch {
        deliveries: Vec::from_iter(roster.delivery_to(reader, governance, offset)),
        through: Position { offset, ..Position::default() },
    };
    let mut mediator = Mediator::new(keys(MemberId::MEDIATOR), keys(governance).public());
    assert_eq!(mediator.on_batch(&batch(MemberId::MEDIATOR)), Err(mismatch.clone().into()));
    assert_eq!(governor.on_batch(&batch(governance)), Err(Unreadable::Version(mismatch)));
}

#[test]
fn a_trade_that_another_version_sealed_is_refused_by_name() {
    let parts = [(MemberId::MEDIATOR, "tree".into())].into();
    let ours = Sealed { edition: 0, directory_size: 0, parts }.encode();
    let code = |bytes: &[u8]| Sealed::decode(bytes).err().map(|problem| problem.code.as_str());
    assert_eq!(code(&ours), None);
    assert_eq!(code(&[&LATER.mark(), &ours[5..]].concat()), Some("VERSION_MISMATCH"));
    assert_eq!(code(b"\0\0\x01\x01\x04tree"), Some("VERSION_MISMATCH"), "from before versions");
    assert_eq!(code(b"\0\0\x01\x01\x04tree, and noise"), Some("INVALID_REQUEST"));
    assert_eq!(code(b"nonsense"), Some("INVALID_REQUEST"));
    assert_eq!(code(&ours[..ours.len() - 1]), Some("INVALID_REQUEST"));
}
