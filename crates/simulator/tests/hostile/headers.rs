//! A submitter's node can read and write the header of a sealed trade, whose legs it may not see.

use commit::codec::encode;
use commit::{Preamble, Reason};
use envelope::SymmetricKey;
use harbourline_simulator::stage::key;
use seal::{Header, Sealed, View, compact};
use stream::Class;

use super::*;

/// The request that `mallory`'s node can make of what its client has sealed, with another id in the header.
fn under_the_id(name: &str, sealed: &Sealed, stage: &Stage) -> Submission {
    let (host, directory) = (&stage.keyring(member("mallory")), &stage.registry.directory);
    let own = sealed.own_part(host.me()).unwrap();
    let View { header, .. } = View::decrypt(own, host, directory).unwrap();
    let rewritten = compact::write(&Header { key: key(name), ..header.value }, directory);
    let header_key = SymmetricKey::derive("harbourline header key", &header.salt);
    let header = &header_key.encrypt(&[], &rewritten);
    let preamble = encode(&Preamble { header, ..own.preamble(host).unwrap() }).into();
    let forged = Sealed { preamble, ..sealed.clone() };

    // The node works the new root out from a view that it seals for itself.
    let mut view = View::decrypt(own, host, directory).unwrap();
    view.header.value.key = key(name);
    let (old_root, new_root) =
        (seal::open(own, host, directory).unwrap().root, root_of(view, stage));

    let parts = forged.parts.iter().map(|(&to, part)| {
        let root = if to == MemberId::MEDIATOR { old_root } else { new_root };
        (to, root.vouch(part, to, host).unwrap())
    });
    let (common, parts) = (forged.common(), parts.collect());
    Submission { class: Class::NewWork, expires_at: Offset::MAX, once: None, common, parts }
}

fn root_of(view: View, stage: &Stage) -> commit::Root {
    let (host, directory) = (&stage.keyring(member("mallory")), &stage.registry.directory);
    let tree = commit::BlindTree { leaves: Vec::new(), sides: Vec::new() };
    let draft =
        seal::Draft { tree, header: view.header.clone(), views: [(host.me(), view)].into() };
    let sealed = draft.encrypt_as_host(host, directory, &mut stage.rng.clone()).unwrap();
    seal::open(sealed.own_part(host.me()).unwrap(), host, directory).unwrap().root
}

/// Lead 2033. It grants the submitter a header that opens under a second salt, as whatever it likes.
#[test]
fn a_header_that_opens_under_another_salt_is_of_another_tree() {
    let mut scene = Scene::new();
    let issue = trade("mallory/t1", "mallory issues mallory 1 JUNK");
    let view = scene.stage.hostile().draft(&issue, Offset::MAX).views[&member("mallory")].clone();
    let root = root_of(view.clone(), &scene.stage);
    assert_eq!(root_of(view.clone(), &scene.stage), root);
    for name in ["mallory/t1", "mallory/t2"] {
        let mut other = view.clone();
        other.header.salt[0] ^= 1;
        other.header.value.key = key(name);
        assert_ne!(root_of(other, &scene.stage), root);
    }
}

/// Each new id would lock the hidden legs' funds again, and its verdict would tell whether they are there.
#[test]
fn a_submitters_node_cannot_have_hidden_legs_judged_again_under_another_id() {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.stage.trust("b", "mallory", Amount::MAX);
    let (stage, hidden) = (&mut scene.stage, trade("mallory/t1", "a pays b 101 EUR"));
    let (secret, channels) = (seal::SealingKey::random(&mut stage.rng), Default::default());
    let sealed =
        seal::seal(&hidden, Offset::MAX, &stage.registry, &secret, &channels, &mut stage.rng);

    let ballots = ["mallory/t1", "mallory/t2"].map(|name| {
        let at = scene.send(under_the_id(name, sealed.as_ref().unwrap(), &scene.stage));
        scene.ballot("a", at)
    });
    assert_eq!(ballots, [Reason::InsufficientFunds, Reason::Malformed].map(Ballot::Reject));
    assert!(scene.shown().iter().all(|it| it.contains("mallory/t1")));
    scene.assert_unharmed();
}
