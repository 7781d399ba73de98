//! The trades that may be submitted, and what a hostile sealer can make of them.

use std::fmt;

/// A participant.
pub type Member = u8;
pub(super) const MEMBERS: [Member; 3] = [A, B, C];
const A: Member = 0;
const B: Member = 1;
const C: Member = 2;

/// A set of participants, of contracts, or of a tree's legs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Set(u8);

impl Set {
    pub(super) const EMPTY: Self = Self(0);

    const fn of(items: &[u8]) -> Self {
        match items {
            [] => Self::EMPTY,
            [first, rest @ ..] => Self::of(rest).with(*first),
        }
    }

    pub(super) const fn with(self, item: u8) -> Self {
        Self(self.0 | 1 << item)
    }

    pub(super) fn has(self, item: u8) -> bool {
        self.0 & 1 << item != 0
    }

    pub(super) fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(super) fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub(super) fn covers(self, other: Self) -> bool {
        self.union(other) == self
    }

    pub(super) fn items(self) -> impl Iterator<Item = u8> {
        (0..8).filter(move |&item| self.has(item))
    }
}

impl FromIterator<u8> for Set {
    fn from_iter<I: IntoIterator<Item = u8>>(items: I) -> Self {
        items.into_iter().fold(Self::EMPTY, Self::with)
    }
}

#[derive(Debug)]
pub(super) struct Leg {
    pub contract: u8,
    /// Those of the confirmers that store the contract: its owner's node and its issuer's.
    pub keepers: Set,
    pub confirmers: Set,
}

const fn leg(contract: u8, keepers: &[Member], confirmers: &[Member]) -> Leg {
    Leg { contract, keepers: Set::of(keepers), confirmers: Set::of(confirmers) }
}

/// A hashed tree, named by its root. Equal roots mean equal trees, as hashes do not collide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Tree {
    /// A pays B contract 0, which both store, and B pays A contract 1.
    Swap,
    /// The same trade and id, sealed afresh.
    SwapAgain,
    /// The same id, on other terms and with other recipients.
    Reuse,
    /// Another submitter's trade, which wants contract 0 too.
    Rival,
    /// C's trade: A pays C contract 0, and C pays A contract 2.
    Bait,
    /// The same id and confirmers, but C pays nothing.
    Robbery,
    /// The same id, but C is the only confirmer.
    Aside,
}

impl Tree {
    /// A trade's id, with its submitter.
    pub(super) fn id(self) -> u8 {
        match self {
            Self::Swap | Self::SwapAgain | Self::Reuse => 0,
            Self::Rival => 1,
            Self::Bait | Self::Robbery | Self::Aside => 2,
        }
    }

    /// The submitter's host, which confirms the header.
    pub(super) fn host(self) -> Member {
        [A, B, C][usize::from(self.id())]
    }

    pub(super) fn legs(self) -> &'static [Leg] {
        match self {
            Self::Swap | Self::SwapAgain => {
                const { &[leg(0, &[A, B], &[A, B]), leg(1, &[B], &[A, B])] }
            }
            Self::Reuse => const { &[leg(2, &[C], &[A, C])] },
            Self::Rival | Self::Robbery => const { &[leg(0, &[A, B], &[A, B, C])] },
            Self::Bait => const { &[leg(0, &[A, B], &[A, B, C]), leg(2, &[C], &[A, C])] },
            Self::Aside => const { &[leg(2, &[C], &[C])] },
        }
    }

    pub(super) fn confirmers(self) -> Set {
        self.legs().iter().fold(Set::of(&[self.host()]), |all, leg| all.union(leg.confirmers))
    }

    pub(super) fn legs_of(self, member: Member) -> Set {
        (0..)
            .zip(self.legs())
            .filter(|(_, leg)| leg.confirmers.has(member))
            .map(|it| it.0)
            .collect()
    }

    /// All that `member` ought to be shown.
    pub(super) fn view(self, member: Member) -> View {
        View { tree: self, legs: self.legs_of(member) }
    }
}

/// Some legs of a tree, and hashes in place of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct View {
    pub(super) tree: Tree,
    pub(super) legs: Set,
}

impl View {
    /// The contracts in these legs that `member` stores.
    pub(super) fn contracts(self, member: Member) -> Set {
        let legs = self.legs.items().map(|index| &self.tree.legs()[usize::from(index)]);
        legs.filter(|leg| leg.keepers.has(member)).map(|leg| leg.contract).collect()
    }
}

/// One participant's part of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Part {
    Withheld,
    /// Noise, or a view of any root but the one that was vouched for.
    Unsound,
    Shown(View),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    /// The root that the submitter's host signed. All recipients get the same signature.
    pub(super) vouched: Tree,
    /// What the mediator is shown.
    pub(super) blinded: Tree,
    pub(super) parts: [Part; MEMBERS.len()],
}

impl Request {
    pub(super) fn honest(tree: Tree) -> Self {
        let part = |member| match tree.confirmers().has(member) {
            true => Part::Shown(tree.view(member)),
            false => Part::Withheld,
        };
        Self { vouched: tree, blinded: tree, parts: MEMBERS.map(part) }
    }

    pub(super) fn recipients(&self) -> Set {
        let receives = |member: &Member| self.parts[usize::from(*member)] != Part::Withheld;
        MEMBERS.into_iter().filter(receives).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Two submitters' trades want one contract.
    Contention,
    /// The same, and a client sends its trade again, sealed afresh, and its id again on other terms.
    Retries,
    /// C seals, signs and votes as it likes, and confirms an honest trade for the same contract.
    HostileSealer,
}

impl Scenario {
    pub(super) fn is_hostile(self, member: Member) -> bool {
        self == Self::HostileSealer && member == C
    }

    pub(super) fn requests(self) -> Vec<Request> {
        let honest = |trees: &[Tree]| trees.iter().copied().map(Request::honest).collect();
        match self {
            Self::Contention => honest(&[Tree::Swap, Tree::Rival]),
            Self::Retries => honest(&[Tree::Swap, Tree::SwapAgain, Tree::Reuse, Tree::Rival]),
            Self::HostileSealer => [honest(&[Tree::Rival]), forgeries()].concat(),
        }
    }
}

/// Every way to mix three trees between the signature, the mediator, A and B.
fn forgeries() -> Vec<Request> {
    const TREES: [Tree; 3] = [Tree::Bait, Tree::Robbery, Tree::Aside];

    let parts = |tree: Tree, member| {
        let subsets = (1..1 << tree.legs().len()).map(Set);
        let subsets = subsets.filter(move |&legs| tree.legs_of(member).covers(legs));
        let views = subsets.map(move |legs| Part::Shown(View { tree, legs }));
        views.chain([Part::Withheld, Part::Unsound])
    };
    let mut requests = Vec::new();
    for (vouched, blinded) in TREES.into_iter().flat_map(|it| TREES.map(|other| (it, other))) {
        for (for_a, for_b) in parts(vouched, A).flat_map(|a| parts(vouched, B).map(move |b| (a, b)))
        {
            requests.push(Request { vouched, blinded, parts: [for_a, for_b, Part::Unsound] });
        }
    }
    requests
}

pub(super) fn name(member: Member) -> char {
    char::from(b'A' + member)
}

impl fmt::Display for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "legs {:?} of {:?}", self.legs.items().collect::<Vec<_>>(), self.tree)
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::honest(self.vouched) {
            return write!(f, "{:?}", self.vouched);
        }
        write!(f, "{:?} for the mediator", self.blinded)?;
        MEMBERS.into_iter().zip(self.parts).try_for_each(|(member, part)| match part {
            Part::Withheld => write!(f, ", no part for {}", name(member)),
            Part::Unsound => write!(f, ", an unsound part for {}", name(member)),
            Part::Shown(view) => write!(f, ", {view} for {}", name(member)),
        })
    }
}
