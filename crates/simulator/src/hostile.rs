//! A member that cheats. It has its own keys and nobody else's, and can send whatever the sequencer
//! takes: an [`Attack`] turns those keys, and what it has seen, into submissions.
//!
//! It approves every request that it can, its own above all, so that an attack fails only if an
//! honest node stops it.

mod agent;
mod coordinator;
mod counterparty;
mod forgeries;
mod requests;

use std::collections::VecDeque;

use bytes::Bytes;
use commit::codec::decode;
use commit::{Ballot, Keyring, LeafSet, MAX_LEAVES, Message, Root, TradeSecret, Vote, Vouched};
use envelope::{SecretKeys, Seed};
use ledger::Trade;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use seal::{Authority, Draft, Number, Registry, Sealed, Section};
use stream::{Class, Delivery, MemberId, Submission, Timestamp};

pub use self::agent::{Tampering, approval_of, hide_trade};
pub use self::coordinator::Cover;
pub use self::counterparty::Target;

/// How many of the requests that it has met it keeps.
const MEMORY: usize = 8;

macro_rules! attacks {
    ($($variant:ident $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Attack {
            $(#[doc = $name] $variant,)*
        }

        impl Attack {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }
        }
    };
}

attacks! {
    AsItIs "a sound request, whoever agreed to it",
    TwoTrees "two trees, the victim's vouched for",
    TwoTreesMediatorsSigned "two trees, the mediator's vouched for",
    TwoTreesBothVouched "two trees, each vouched for",
    TagForged "a forged tag for the victim",
    TagWithheld "no tag for the victim",
    TagsReflected "the victim's tags sent back to it",
    ViewWithheld "a view withheld",
    ViewGarbled "a view garbled",
    ViewMisdirected "another's view for the victim",
    ViewCopiedToOutsider "a view copied to an outsider",
    LegHidden "a leg hidden from its stakeholder",
    StakeholderLeftOff "a stakeholder left off its leaves",
    TreeWithheld "the mediator left out",
    TreeGarbled "the mediator's tree garbled",
    ForgedSubmitter "a request in the victim's name",
    ForgedParcels "instructed legs that nobody instructed",
    Replay "requests replayed",
    ForgedVotes "forged votes",
    ForgedVerdicts "forged verdicts",
    ForgedMandates "forged mandates",
    ForgedInstructions "forged instructions",
    ForgedRegistry "a forged roster and directory",
    Garbage "garbage",
}

/// What an attack is for.
#[derive(Clone)]
pub struct Aim {
    /// What the attacker wants to settle. Its submitter is one of the attacker's own parties.
    pub trade: Trade,
    /// The host of a stakeholder of that trade.
    pub victim: MemberId,
    pub expires_at: Timestamp,
}

/// A request in the log, and as much of it as the attacker could read.
#[derive(Clone)]
struct Known {
    requested_at: Timestamp,
    submission: Submission,
    tree: Option<(Root, TradeSecret)>,
}

/// What the mediator wants to hear on a request of the attacker's own that is on its way.
struct Approval {
    /// The request is known by any of these, as an attack may yet tamper with the others.
    parts: Vec<(MemberId, Bytes)>,
    ballot: Ballot,
    secret: TradeSecret,
}

pub struct Hostile {
    keyring: Keyring,
    registry: Registry,
    rng: ChaCha8Rng,
    approvals: Vec<Approval>,
    known: VecDeque<Known>,
}

impl Hostile {
    pub fn new(me: MemberId, keys: SecretKeys, registry: Registry, seed: u64) -> Self {
        let keyring = Keyring::new(me, keys);
        let keyring = keyring.with_roster(registry.roster.clone()).expect("it is a member");
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { keyring, registry, rng, approvals: Vec::new(), known: VecDeque::new() }
    }

    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// Takes the protocol and the names' numbers from the log's registry. It goes on knowing only its own names.
    pub fn follow(&mut self, Registry { roster, directory }: &Registry) {
        self.registry.roster.charter.protocol = roster.protocol();
        self.keyring =
            self.keyring.with_roster(self.registry.roster.clone()).expect("it is a member");
        let own = &mut self.registry.directory;
        own.parties = renumbered(&own.parties, &directory.parties);
        own.instruments = renumbered(&own.instruments, &directory.instruments);
    }

    pub fn attack(&mut self, attack: Attack, aim: &Aim) -> Vec<Submission> {
        match attack {
            Attack::AsItIs => vec![self.as_it_is(aim)],
            Attack::TwoTrees => vec![self.two_trees(aim, true)],
            Attack::TwoTreesMediatorsSigned => vec![self.two_trees(aim, false)],
            Attack::TwoTreesBothVouched => vec![self.two_trees_both_vouched(aim)],
            Attack::TagForged => vec![self.with_forged_tag(aim)],
            Attack::TagWithheld => vec![self.without_tag(aim)],
            Attack::TagsReflected => vec![self.with_reflected_tags(aim)],
            Attack::ViewWithheld => vec![self.without_part(aim, aim.victim)],
            Attack::ViewGarbled => vec![self.with_garbled_part(aim, aim.victim)],
            Attack::ViewMisdirected => vec![self.with_misdirected_view(aim)],
            Attack::ViewCopiedToOutsider => vec![self.with_view_for_outsiders(aim)],
            Attack::LegHidden => vec![self.with_hidden_leg(aim)],
            Attack::StakeholderLeftOff => vec![self.without_stakeholder(aim)],
            Attack::TreeWithheld => vec![self.without_part(aim, MemberId::MEDIATOR)],
            Attack::TreeGarbled => vec![self.with_garbled_part(aim, MemberId::MEDIATOR)],
            Attack::ForgedSubmitter => vec![self.in_victims_name(aim)],
            Attack::ForgedParcels => vec![self.with_forged_parcels(aim)],
            Attack::Replay => self.replays(aim),
            Attack::ForgedVotes => self.forged_votes(aim),
            Attack::ForgedVerdicts => self.forged_verdicts(aim),
            Attack::ForgedMandates => self.forged_mandates(aim),
            Attack::ForgedInstructions => self.forged_instructions(aim),
            Attack::ForgedRegistry => self.forged_registry(),
            Attack::Garbage => self.garbage(aim),
        }
    }

    /// Shows it a submission in the log, with every recipient's ciphertext, as if a curious
    /// sequencer were in league with it. Returns its approval, if this is a request to it.
    pub fn see(
        &mut self,
        requested_at: Timestamp,
        sender: MemberId,
        submission: &Submission,
    ) -> Option<Submission> {
        let Ok(Message::Request) = decode(&submission.common) else { return None };
        let delivery = submission.delivery_to(self.keyring.me(), sender, requested_at);
        let is_this = |it: &Approval| it.parts.iter().any(|part| submission.parts.contains(part));
        let own = self.approvals.iter().position(is_this).map(|it| self.approvals.remove(it));
        let approval = own.map(|it| (it.ballot, it.secret)).or_else(|| self.open(&delivery?));
        let tree = match approval {
            Some((Ballot::Approve { root, .. }, secret)) => Some((root, secret)),
            _ => None,
        };
        if self.known.len() == MEMORY {
            self.known.pop_front();
        }
        self.known.push_back(Known { requested_at, submission: submission.clone(), tree });
        approval.map(|(ballot, _)| self.vote(requested_at, ballot))
    }

    fn open(&self, request: &Delivery) -> Option<(Ballot, TradeSecret)> {
        let sealed = Vouched::of(request).ok()?.sealed;
        if sealed.is_of_batch(&self.keyring) {
            return self.open_batch(sealed);
        }
        let view = seal::open(sealed, &self.keyring, &self.registry.directory).ok()?;
        let legs = view.legs.iter().map(|(index, _)| usize::from(*index));
        let hosts_sides = view.sides.is_some_and(|sides| sides.seed.is_some());
        let leaves = LeafSet::from_iter(legs.chain([0])).with_own_sides(hosts_sides);
        Some((Ballot::Approve { root: view.root, leaves }, view.secret))
    }

    pub fn vote(&self, requested_at: Timestamp, ballot: Ballot) -> Submission {
        let vote = Vote { requested_at, ballot };
        let envelopes = Vote::seal_all([(vote, Timestamp::MAX)], &self.keyring);
        envelopes.expect("the roster has a mediator").remove(0)
    }

    /// The honest way to split the trade, for the caller to tamper with.
    pub fn draft(&mut self, trade: &Trade, expires_at: Timestamp) -> Draft {
        let (directory, key) = (&self.registry.directory, Seed::random(&mut self.rng));
        let draft = Draft::of_trade(trade, expires_at, directory, &key, &mut self.rng);
        draft.expect("an aim is a valid trade")
    }

    /// Vouches for the root of the draft's tree, whatever its views say.
    pub fn request(&mut self, draft: &Draft) -> Submission {
        let root = draft.tree.root();
        self.request_vouching(draft, |_| root)
    }

    /// It has no dedup key and no expiry, so the sequencer stops nothing on the honest nodes' behalf.
    fn request_vouching(&mut self, draft: &Draft, root: impl Fn(MemberId) -> Root) -> Submission {
        let sealed = self.encrypt(draft);
        // No vote can name the leaves of a tree that is too large.
        let fits = draft.tree.leaves.len() <= MAX_LEAVES;
        let leaves =
            if fits { draft.tree.leaves_of(self.keyring.me()) } else { LeafSet::default() };
        let ballot = Ballot::Approve { root: draft.tree.root(), leaves };
        self.vouched(sealed, root, ballot, draft.tree.secret())
    }

    /// It will cast this `ballot` once it sees the request in the log.
    fn vouched(
        &mut self,
        sealed: Sealed,
        root: impl Fn(MemberId) -> Root,
        ballot: Ballot,
        secret: TradeSecret,
    ) -> Submission {
        let (common, parts) = (sealed.common(), sealed.parts.into_iter());
        let parts = Vec::from_iter(parts.map(|(to, part)| {
            (to, root(to).vouch(&part, to, &self.keyring).expect("it is a member"))
        }));
        self.approvals.push(Approval { parts: parts.clone(), ballot, secret });
        Submission { class: Class::NewWork, expires_at: Timestamp::MAX, once: None, common, parts }
    }

    /// It takes any of the three forms that a node reads. Only that of format 4 can give the views different headers.
    fn encrypt(&mut self, draft: &Draft) -> Sealed {
        let Self { registry, keyring, rng, .. } = self;
        let (Registry { roster, directory }, channels) = (&*registry, keyring.channels());
        let has_one_header = draft.views.values().all(|it| it.header == draft.header);
        // That form has no place for the validity to which a compact parcel is bound, nor for net funding.
        let is_net =
            draft.views.values().any(|it| matches!(it.contents, seal::Contents::NetLegs(_)));
        let forms =
            if draft.header.value.authority == Authority::Mandates && !is_net { 3 } else { 2 };
        let sealed = match draft.header.salt[0] % forms {
            0 if has_one_header => draft.encrypt(registry, channels, rng),
            1 if has_one_header => draft.encrypt_as_host(keyring, directory, rng),
            _ => seal::legacy::v4::encrypt(draft, roster, directory, channels, rng),
        };
        sealed.expect("its views are for members")
    }

    /// Its own keys under another member's name.
    fn posing_as(&self, member: MemberId) -> Keyring {
        let mut roster = self.registry.roster.clone();
        let posed = roster.members.get_mut(&member).expect("it poses as a member");
        posed.keys = self.keyring.secret().public();
        let keyring = Keyring::new(member, self.keyring.secret().clone());
        keyring.with_roster(roster).expect("the roster now has its keys")
    }

    fn members(&self) -> Vec<MemberId> {
        self.registry.roster.members.keys().copied().collect()
    }
}

/// A name that has yet to be `listed` gets a number that no directory has.
fn renumbered<K, V>(own: &Section<K, V>, listed: &Section<K, V>) -> Section<K, V>
where
    K: AsRef<str> + Clone + std::hash::Hash + Ord,
    V: Clone + PartialEq,
{
    let mut section = Section::default();
    for ((name, value), unused) in own.iter().zip(1_000_000..) {
        section.hold(listed.number(&name).unwrap_or(Number(unused)), name, value);
    }
    section
}
