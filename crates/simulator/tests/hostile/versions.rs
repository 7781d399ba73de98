//! Only governance can tell a reader that the log has another version.

use base::version::{Protocol, Version};
use harbourline_simulator::stage::keys;
use mediator::Mediator;
use participant::Fault;
use seal::{Sealed, Unreadable};
use stream::{Amendment, Approval, Batch, Class, MemberId, Position};

use super::*;

const LATER: Version = Version(Version::CURRENT.0 + 1);

/// A roster of a later version for `readers`, in the form that never changes.
fn later_roster(stage: &Stage, signer: MemberId, readers: &[MemberId]) -> Submission {
    let body = [&LATER.mark()[..], b"what a later build writes"].concat().into();
    let (previous, mut approval) =
        (stage.registry.roster.charter.last, Approval::until(Offset::MAX));
    let change = Amendment {
        previous,
        council: None,
        parts: Default::default(),
        body,
        approval: approval.clone(),
    };
    seal::sign(&mut approval, change.digest(), &keys(signer));
    let common = Amendment { approval, ..change }.submission(Vec::new(), Offset::MAX).common;
    assert_eq!(common[0], b'G', "the heading stays the same");
    let mut parts = Vec::from_iter(readers.iter().map(|reader| (*reader, Default::default())));
    parts.sort();
    let (class, expires_at) = (Class::NewWork, Offset::MAX);
    Submission { class, expires_at, once: None, common, parts }
}

#[test]
fn a_members_message_of_another_version_halts_nobody() {
    let mut scene = Scene::new();
    let everybody = Vec::from_iter(HONEST.map(member).into_iter().chain([MemberId::MEDIATOR]));
    // Not even with governance's own signature, which it may have seen on a trial of that version.
    for signer in [member("mallory"), MemberId::GOVERNANCE] {
        scene.send(later_roster(&scene.stage, signer, &everybody));
    }
    let marked = LATER.mark().to_vec().into();
    scene.send(Submission {
        common: marked,
        ..later_roster(&scene.stage, member("mallory"), &everybody)
    });
    scene
        .stage
        .send(MemberId::GOVERNANCE, later_roster(&scene.stage, member("mallory"), &everybody))
        .unwrap();
    assert_eq!(scene.shown(), NOTHING);
    scene.assert_unharmed();
}

#[test]
fn every_reader_stops_where_governance_begins_another_version() {
    let mismatch = LATER.check("the log").unwrap_err();
    let (mut stage, governance) = (Stage::default(), MemberId::GOVERNANCE);
    let roster = later_roster(&stage, governance, &[governance, MemberId::MEDIATOR, member("a")]);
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
    let founding = stage.log.iter().filter(|it| it.timestamp < offset);
    let deliveries = founding
        .filter_map(|it| it.submission.delivery_to(MemberId::MEDIATOR, it.sender, it.timestamp));
    mediator
        .on_batch(&Batch { deliveries: deliveries.collect(), through: Position::default() })
        .unwrap();
    assert_eq!(mediator.on_batch(&batch(MemberId::MEDIATOR)), Err(mismatch.clone().into()));
    assert_eq!(governor.on_batch(&batch(governance)), Err(Unreadable::Version(mismatch)));
}

#[test]
fn no_leader_orders_a_version_that_it_lacks_and_no_change_brings_an_earlier_one_back() {
    let mut charter = Stage::default().governor().registry().roster.charter.clone();
    let signed = |version: Version| {
        let (parts, body) = (Amendment::digest_of_parts(&[]), version.marked(&[]).into());
        let approval = Approval::until(Offset::MAX);
        let mut change = Amendment { previous: charter.last, council: None, parts, body, approval };
        let digest = change.digest();
        seal::sign(&mut change.approval, digest, &keys(MemberId::GOVERNANCE));
        change
    };
    let is_ordered = |version| {
        charter.admits_whole(&signed(version).submission(Vec::new(), Offset::MAX), Offset::ZERO)
    };
    assert_eq!([Version::CURRENT, LATER].map(is_ordered), [true, false]);

    let earlier = signed(Version::OLDEST);
    charter.follow(&earlier);
    assert_eq!(charter.protocol, Protocol::of(Version::CURRENT));
}

#[test]
fn a_trade_that_another_version_sealed_is_refused_by_name() {
    let parts = [(MemberId::MEDIATOR, "tree".into())].into();
    let ours = Sealed { parts, preamble: "header".into(), ..Sealed::default() }.encode();
    let code = |bytes: &[u8]| Sealed::decode(bytes).err().map(|problem| problem.code.as_str());
    assert_eq!(code(&ours), None);
    assert_eq!(code(&[&LATER.mark(), &ours[5..]].concat()), Some("VERSION_MISMATCH"));
    assert_eq!(code(&Version(3).marked(&ours[5..])), Some("VERSION_MISMATCH"));
    assert_eq!(code(&Version::CURRENT.marked(&ours[5..])), None);
    assert_eq!(code(b"\0\0\x01\x01\x04tree, and noise"), Some("INVALID_REQUEST"));
    assert_eq!(code(b"nonsense"), Some("INVALID_REQUEST"));
    assert_eq!(code(&ours[..ours.len() - 1]), Some("INVALID_REQUEST"));
}
