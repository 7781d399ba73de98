//! What one member can send another. The input is the plaintext, which `mallory` encrypts and tags.

use commit::codec::{decode, encode};
use commit::{
    Ballot, BlindTree, Decision, Message, Preamble, Root, SealedPart, TradeSecret, Verdict,
};
use envelope::SymmetricKey;
use ledger::{Account, Amount, Offset};
use seal::{Draft, Sealed};
use simulator::stage::{NODES, Stage, keys, member, trade};
use stream::{Class, Delivery, MemberId, Submission};

/// Spelt out again, as an attacker would. If one changes, its target's samples stop getting through.
const VIEW: &str = "harbourline compact view";
const OLD_VIEW: &str = "harbourline view";
const BATCH_VIEW: &str = "harbourline batch view";
const HEADER_KEY: &str = "harbourline header key";
const PARCEL: &str = "harbourline compact parcel";
const OLD_PARCEL: &str = "harbourline parcel";
const BLIND_TREE: &str = "harbourline blind tree";
const VOTE: &str = "harbourline vote";
const VOTE_BYTES: usize = 53;
const NOTICE: &str = "harbourline compact notice";
const OLD_NOTICE: &str = "harbourline notice";

const TRADES: [&str; 3] = [
    "a pays mallory 70 EUR, mallory pays a 1 JUNK as L1",
    "a pays a 5 BOND as L1, a pays a 1 EUR",
    "mallory issues a 9 JUNK, mallory issues a 2 JUNK as L2",
];

thread_local! {
    static STAGE: Stage = {
        let mut stage = Stage::default();
        ["60 EUR", "40 EUR", "5 BOND as L1"].into_iter().for_each(|what| stage.fund("a", what));
        stage.trust("a", "mallory", Amount::MAX);
        stage
    };
}

/// On it `a` has cash and a lot, and trusts `mallory`, so that a request can get all the way.
pub fn stage() -> Stage {
    STAGE.with(Stage::fork)
}

fn drafts() -> impl Iterator<Item = Draft> {
    let draft = |legs| stage().hostile().draft(&trade("mallory/t1", legs), Offset::MAX);
    TRADES.into_iter().map(draft)
}

fn send(stage: &mut Stage, common: Vec<u8>, parts: Vec<(MemberId, Vec<u8>)>) -> Option<Offset> {
    let mut parts = Vec::from_iter(parts.into_iter().map(|(to, part)| (to, part.into())));
    parts.sort();
    let (class, expires_at, common) = (Class::NewWork, Offset::MAX, common.into());
    stage.send(member("mallory"), Submission { class, expires_at, once: None, common, parts })
}

fn vouch(stage: &Stage, root: Root, to: MemberId, sealed: &[u8]) -> Vec<u8> {
    root.vouch(sealed, to, &stage.keyring(member("mallory"))).expect("it is a member").into()
}

fn seal_for(stage: &mut Stage, to: MemberId, purpose: &'static str, plaintext: &[u8]) -> Vec<u8> {
    let sealed = seal::Channels::default().seal(
        &stage.registry.roster.members[&to].keys,
        purpose,
        plaintext,
        &mut stage.rng,
    );
    sealed.expect("the key is sound")
}

fn encrypt_for(stage: &Stage, to: MemberId, purpose: &'static str, plaintext: &[u8]) -> Vec<u8> {
    stage.keyring(member("mallory")).encrypt_for(to, purpose, plaintext).expect("it is a member")
}

/// Whatever is in flight ends, and every honest node is still up, also after reading its disk again.
fn assert_survived(mut stage: Stage) {
    stage.restart("a", stage.disk("a"));
    stage.pass_to(stage.registry.roster.deadline(stage.now()));
    for node in NODES.into_iter().filter(|node| *node != "mallory") {
        assert_eq!(stage.halted(node), None, "{node}");
    }
    stage.updates("a", Offset::ZERO);
}

/// A view has a count of names, three bytes for each, and then the salt of its header.
fn header_key(view: &[u8]) -> SymmetricKey {
    let salt = view.first().and_then(|names| view.get(1 + 3 * usize::from(*names)..)?.get(..16));
    SymmetricKey::derive(HEADER_KEY, salt.unwrap_or_default())
}

/// The plaintexts of a header and of a view. In the form of format 4, the view has the header.
type Plaintexts = (Option<Vec<u8>>, Vec<u8>);

/// Returns what `mallory` has sealed for `a`.
fn plaintexts(stage: &Stage, Sealed { parts, preamble, .. }: &Sealed) -> Plaintexts {
    let reader = &stage.keyring(member("a"));
    let part = SealedPart { sender: member("mallory"), preamble, ciphertext: &parts[&reader.me()] };
    let view = part.decrypt(VIEW, reader).or(part.decrypt(OLD_VIEW, reader)).expect("it opens");
    let header = part.preamble(reader).map(|it| header_key(&view).decrypt(&[], it.header));
    (header.transpose().expect("it opens"), view)
}

fn encrypt(stage: &mut Stage, draft: &Draft) -> Sealed {
    let sealed = draft.encrypt(&stage.registry, &Default::default(), &mut stage.rng);
    sealed.expect("its views are for members")
}

/// Shows `a` the view under a good tag, and commits whatever it approves.
fn show(mut stage: Stage, (header, view): Plaintexts) -> bool {
    let (sender, victim) = (member("mallory"), member("a"));
    let (preamble, ciphertext) = &match header.map(|it| header_key(&view).encrypt(&[], &it)) {
        Some(ref header) => (
            encode(&Preamble { encapsulation: None, header }),
            encrypt_for(&stage, victim, VIEW, &view),
        ),
        None => (Vec::new(), seal_for(&mut stage, victim, OLD_VIEW, &view)),
    };
    let part = SealedPart { sender, preamble, ciphertext };
    let Ok(opened) = seal::open(part, &stage.keyring(victim), &stage.registry.directory) else {
        return false;
    };
    let part = vouch(&stage, opened.root, victim, ciphertext);
    let requested_at =
        send(&mut stage, Preamble::common(preamble).into(), vec![(victim, part)]).expect("taken");
    commit_if_approved(&mut stage, "a", requested_at, &opened.secret);
    assert_survived(stage);
    true
}

fn commit_if_approved(
    stage: &mut Stage,
    node: &str,
    requested_at: Offset,
    secret: &TradeSecret,
) -> bool {
    let [Ballot::Approve { root, .. }] = stage.ballots(node, requested_at)[..] else {
        return false;
    };
    let verdict = Verdict { requested_at, root, decision: Decision::Commit };
    let verdict = verdict.seal(Some(secret), &keys(MemberId::MEDIATOR));
    stage.send(MemberId::MEDIATOR, verdict.submission(&[member(node)], Offset::MAX));
    true
}

/// A submission's common part and one recipient's, as they are, for everybody.
pub mod messages {
    use super::*;

    pub fn run(input: &[u8]) -> bool {
        let Ok((common, part)) = decode::<(Vec<u8>, Vec<u8>)>(input) else { return false };
        let (mut stage, is_message) = (stage(), decode::<Message>(&common).is_ok());
        // Any one governor can send a change that lacks its quorum.
        let change = stream::Amendment::decode(&common);
        if let Some(change) = &change {
            stage.send(MemberId::GOVERNANCE, change.submission(Vec::new(), Offset::MAX));
        }
        let parts = stage.registry.roster.members.keys().map(|to| (*to, part.clone())).collect();
        send(&mut stage, common, parts);
        assert_survived(stage);
        is_message || change.is_some()
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let log = stage().log.into_iter().map(|it| it.submission).take(8);
        let part = |it: &Submission| it.parts.first().map(|(_, part)| part.clone());
        log.map(|it| encode(&(&it.common, part(&it).unwrap_or_default()))).collect()
    }
}

pub mod views {
    use super::*;

    pub fn run(input: &[u8]) -> bool {
        decode(input).is_ok_and(|plaintexts| show(stage(), plaintexts))
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let (stage, mut samples) = (&mut stage(), Vec::new());
        for draft in drafts() {
            let (seal::Registry { roster, directory }, rng) = (&stage.registry, &mut stage.rng);
            let old =
                seal::legacy::v4::encrypt(&draft, roster, directory, &Default::default(), rng);
            let both = [old.expect("its views are for members"), encrypt(stage, &draft)];
            samples.extend(both.map(|sealed| encode(&plaintexts(stage, &sealed))));
        }
        samples
    }
}

/// The parcel inside the view of an instructed trade, which `a` has instructed too.
pub mod parcels {
    use ledger::{Coordination, Instruction};
    use seal::Contribution;
    use simulator::stage::party;

    use super::*;

    const LEGS: &str = "mallory issues a 9 JUNK, mallory pays a 1 JUNK as L1";

    fn side(stage: &mut Stage) -> Contribution {
        let ledger::Trade { key, legs } = trade("mallory/t1", LEGS);
        let instruction = Instruction { party: party("mallory"), key, legs, sides: None };
        let (host, directory) = (stage.keyring(member("mallory")), &stage.registry.directory);
        let side =
            Contribution::new(&instruction, Offset::MAX, None, &host, directory, &mut stage.rng);
        Contribution { receives: 2, ..side.expect("the legs are valid") }
    }

    pub fn run(input: &[u8]) -> bool {
        let (mut stage, victim) = (stage(), member("a"));
        let (side, author) = (side(&mut stage), stage.keyring(member("mallory")));
        let compact = author.encrypt_bound(victim, PARCEL, &(&side.key, side.validity()), input);
        let old = encrypt_for(&stage, victim, OLD_PARCEL, input);
        show_parcel(stage.fork(), compact.expect("it is a member")) || show_parcel(stage, old)
    }

    fn show_parcel(mut stage: Stage, parcel: Vec<u8>) -> bool {
        let mut side = side(&mut stage);
        stage.instruct("a", trade("mallory/t1", LEGS)).expect("it is taken");
        side.parcels.insert(member("a"), parcel.into());
        let coordination = Coordination { key: side.key.clone(), sides: Default::default() };
        let directory = &stage.registry.directory;
        let draft = seal::assemble(&coordination, &[side], Offset::MAX, directory, &mut stage.rng);
        let sealed = encrypt(&mut stage, &draft.expect("the side is whole"));
        let plaintexts = plaintexts(&stage, &sealed);
        show(stage, plaintexts)
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let (mut stage, victim) = (stage(), member("a"));
        let (side, reader) = (side(&mut stage), stage.keyring(victim));
        let (bound_to, parcel) = ((&side.key, side.validity()), &side.parcels[&victim]);
        let compact = reader.decrypt_bound(member("mallory"), PARCEL, &bound_to, parcel);
        let legs = trade("mallory/t1", LEGS).legs.into_iter();
        let legs = Vec::from_iter(legs.map(|it| seal::Salted::new(it, &mut stage.rng)));
        vec![compact.expect("it opens"), encode(&(&side.party, bound_to, legs))]
    }
}

/// The mediator's part, with recipients and a tag to match.
pub mod trees {
    use super::*;

    pub fn run(input: &[u8]) -> bool {
        let mut stage = stage();
        let sealed = seal_for(&mut stage, MemberId::MEDIATOR, BLIND_TREE, input);
        let part = vouch(&stage, Root::default(), MemberId::MEDIATOR, &sealed);
        let request = Delivery {
            timestamp: stage.now(),
            sender: member("mallory"),
            common: encode(&Message::Request).into(),
            part: part.into(),
            recipients: Vec::new(),
        };
        let Ok(tree) = BlindTree::open(&request, &stage.keyring(MemberId::MEDIATOR)) else {
            return false;
        };
        let part = vouch(&stage, tree.root(), MemberId::MEDIATOR, &sealed);
        let confirmers = tree.confirmers().into_iter().map(|confirmer| (confirmer, Vec::new()));
        let parts = confirmers.chain([(MemberId::MEDIATOR, part)]).collect();
        send(&mut stage, encode(&Message::Request), parts);
        assert_survived(stage);
        true
    }

    pub fn samples() -> Vec<Vec<u8>> {
        drafts().map(|draft| encode(&draft.tree)).collect()
    }
}

/// The mediator's part of a batch and an issuer's, from `mallory` as the netting agent.
pub mod batches {
    use commit::BlindBatch;
    use ledger::{Instruction, Trade};
    use seal::{BatchDraft, BatchView, Change, compact};
    use simulator::stage::party;

    use super::*;

    fn sound_batch() -> (Stage, BatchDraft) {
        let mut stage = stage();
        stage.govern(&Change::SetNettingAgent { name: "mallory".into() }).expect("a participant");
        stage.brief_the_hostile();
        let trades = ["mallory/t1", "mallory/t2"].map(|name| {
            let Trade { key, legs } =
                trade(name, "mallory pays mallory 5 EUR, mallory issues mallory 1 JUNK");
            let side = Instruction { party: party("mallory"), key, legs, sides: None };
            stage.hostile().own_batch_trade(&side, Offset::MAX)
        });
        let draft = stage.hostile().batch_draft(&trades);
        (stage, draft)
    }

    pub fn run(input: &[u8]) -> bool {
        let Ok((blind, view)) = decode::<(Vec<u8>, Vec<u8>)>(input) else { return false };
        let ((mut stage, draft), sender, victim) =
            (sound_batch(), member("mallory"), member("mint"));
        let (reader, directory) = (&stage.keyring(victim), &stage.registry.directory);
        let sealed = draft.encrypt(&stage.keyring(sender), directory).expect("all are members");
        let ciphertext = &encrypt_for(&stage, victim, BATCH_VIEW, &view);
        let part = SealedPart { sender, preamble: &sealed.preamble, ciphertext };
        let opened =
            BatchView::decrypt(part, reader, directory).and_then(|it| it.open(reader, directory));
        let Ok(opened) = opened else { return false };
        let blind = encrypt_for(&stage, MemberId::MEDIATOR, BlindBatch::PURPOSE, &blind);
        let parts = [(victim, ciphertext), (MemberId::MEDIATOR, &blind)]
            .map(|(to, part)| (to, vouch(&stage, opened.root, to, part)));
        let parts = parts.into_iter().chain([(sender, Vec::new())]).collect();
        let requested_at = send(&mut stage, sealed.common().into(), parts).expect("it is taken");
        let is_approved = commit_if_approved(&mut stage, "mint", requested_at, &opened.secret);
        assert_survived(stage);
        is_approved
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let (stage, draft) = sound_batch();
        let view = compact::write(&draft.views[&member("mint")], &stage.registry.directory);
        vec![encode(&(encode(&draft.blind), view))]
    }
}

/// An envelope of votes, with the last that a request is waiting for.
pub mod votes {
    use commit::codec::pad_into;
    use commit::{Reason, Vote};

    use super::*;

    fn waiting() -> (Stage, Vote) {
        let mut stage = stage();
        stage.pause("mallory");
        stage.delay("mediator");
        let draft = drafts().next().expect("there are some");
        let request = stage.fork().hostile().request(&draft);
        let requested_at = stage.send(member("mallory"), request).expect("it is taken");
        let leaves = draft.tree.leaves_of(member("mallory"));
        (stage, Vote { requested_at, ballot: Ballot::Approve { root: draft.tree.root(), leaves } })
    }

    pub fn run(input: &[u8]) -> bool {
        if decode::<Vote>(input).is_err() {
            return false;
        }
        let (mut stage, vote) = waiting();
        let part = encrypt_for(&stage, MemberId::MEDIATOR, VOTE, input);
        send(&mut stage, encode(&Message::Vote), vec![(MemberId::MEDIATOR, part)]);
        stage.let_through("mediator");
        let is_counted = !stage.ballots("mallory", vote.requested_at).is_empty();
        assert_survived(stage);
        is_counted
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let (_, vote) = waiting();
        let rejection = Vote { ballot: Ballot::Reject(Reason::Duplicate), ..vote };
        let mut several = Vec::new();
        for vote in [Vote { requested_at: Offset::ZERO, ..vote }, vote, rejection] {
            pad_into(&mut several, &vote, VOTE_BYTES);
        }
        vec![encode(&vote), encode(&rejection), several]
    }
}

/// Sent to every node, while `c` waits for `mallory`'s side to assemble a trade.
pub mod notices {
    use participant::{Digest, Notice, Reconciler, Statement};
    use seal::compact;
    use store::Store;

    use super::*;

    const LEGS: &str = "a pays mallory 70 EUR, mallory issues a 1 JUNK";

    pub fn run(input: &[u8]) -> bool {
        let compact = STAGE.with(|it| compact::read(input, &it.registry.directory));
        let is_compact = compact.is_ok();
        let Ok(notices) = compact.or_else(|_| decode::<Vec<Notice>>(input)) else { return false };
        // The input lacks the checksum of its names, which few mutations would leave true.
        let (purpose, input) = &match is_compact {
            true => {
                (NOTICE, STAGE.with(|it| compact::write_checked(&notices, &it.registry.directory)))
            }
            false => (OLD_NOTICE, input.to_vec()),
        };
        let mut stage = stage();
        if notices.iter().any(|it| matches!(it, Notice::Mandates { .. })) {
            let to_all =
                NODES.iter().flat_map(|to| notices.iter().map(|it| (member(to), it.clone())));
            let (once, mallory) = (stream::DedupKey([0; 16]), stage.keyring(member("mallory")));
            let change = Notice::submission(to_all, once, Offset::MAX, &mallory).expect("members");
            stage.send(mallory.me(), change.with_copies_for(mallory.me()));
        }
        if let Some(Notice::Statement(statement)) = notices.into_iter().next() {
            let (disk, context) = (stage.disk("a"), stage.context("a"));
            let mut reconciler = Reconciler::new(0);
            reconciler.on_statement(member("mint"), statement);
            while reconciler.step(&*disk.snapshot(), &context, 1).expect("it is sound").is_some() {}
        }
        stage.instruct("a", trade("c/t1", LEGS)).expect("it is taken");
        stage.coordinate("c/t1", &["a", "mallory"]).expect("it is taken");
        let parts = NODES.map(|to| (member(to), encrypt_for(&stage, member(to), purpose, input)));
        let (at, victim) = (stage.log.len(), member("a"));
        let sent = send(&mut stage, encode(&Message::Notice), parts.into()).expect("it is taken");
        let delivery = stage.log[at].submission.delivery_to(victim, member("mallory"), sent);
        let opens = delivery.is_some_and(|it| {
            Notice::open(&it, &stage.keyring(victim), &stage.registry.directory).is_ok()
        });
        assert_survived(stage);
        opens
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let mut stage = stage();
        let before = stage.log.len();
        stage.trust("mallory", "a", Amount::MAX);
        stage.revoke("mallory", "a");
        stage.instruct("mallory", trade("c/t1", LEGS)).expect("it is taken");
        let within = Some(std::time::Duration::from_secs(60));
        stage.instruct_within(within, "mallory", trade("mallory/t2", LEGS)).expect("it is taken");
        stage.coordinate_within(within, "mallory/t2", &["a", "mallory"]).expect("it is taken");
        stage.cancel("mallory", "mallory/t2").expect("it is taken");
        let opened = stage.log[before..].iter().flat_map(|it| {
            NODES.map(member).map(|to| {
                let delivery = it.submission.delivery_to(to, it.sender, it.timestamp)?;
                Notice::open(&delivery, &stage.keyring(to), &stage.registry.directory).ok()
            })
        });
        let account = Account::new("a".parse().expect("a name"), "EUR".parse().expect("a name"));
        let statement = Statement::new(
            0,
            Offset(1_000_010),
            &[(account, Digest::default())].into(),
            Default::default(),
        );
        let notices = opened.flatten().chain([vec![Notice::Statement(statement)]]);
        notices
            .flat_map(|it| [encode(&it), compact::write(&it, &stage.registry.directory)])
            .collect()
    }
}
