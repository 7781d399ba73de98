//! The binding of a trade's sides, against every request that a hostile coordinator can make.
//!
//! Parties 0 and 1 instruct a cash leg, and parties 2 and 3 a bond leg. The model tries every way
//! to host them, several lists that each may name, and every mix of legs and side leaves in the
//! request. A party on the hostile node approves anything, and the coordinator can work out every
//! side tag, as if a side had told it the secret.
//!
//! [`commit`](crate::commit) shows that all who approve a trade see one root, and each all of its own
//! legs. That is taken as given here, so there is no log and no time. Hashes are taken to be perfect.

use stateright::{Model, Property};

pub const NOBODY_LEFT_OUT: &str =
    "every honest side that an honest side named has its leg in the commit";
pub const NOBODY_ADDED: &str = "every side of a commit is one that each honest side named";
pub const ALL_AGREE: &str = "the honest sides of a commit name the same sides, or none does";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Node {
    A,
    /// It also hosts the issuer of the bond.
    B,
    /// It also hosts the issuer of the cash.
    C,
    /// It also coordinates.
    Hostile,
}

const NODES: [Node; 4] = [Node::A, Node::B, Node::C, Node::Hostile];
const PARTIES: [usize; 4] = [0, 1, 2, 3];
/// For each leg. The sides of leg `n` are the parties `2n` and `2n + 1`.
const ISSUERS: [Node; 2] = [Node::C, Node::B];

/// What a party gives as `sides`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Names {
    Nothing,
    OwnPair,
    All,
}

/// A bit for each party.
type Parties = u8;

fn has(parties: Parties, party: usize) -> bool {
    parties & 1 << party != 0
}

/// One check, taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// A side that named the sides approves a request without side leaves.
    AnyRequest,
    /// A side's node does not compare the side leaves with its party's list.
    AnyLeaves,
    /// It compares the names in them, and not the hosts.
    AnyHosts,
    /// It does not require legs of the other named sides that it hosts.
    AnyNeighbours,
    /// The mediator does not require a side leaf's host to approve it. The leaves are then just a hash in the root.
    AnyVoters,
    /// A node that hosts no side of its legs approves a side leaf if the coordinator asks it to.
    AnyHostRole,
    /// A node does not require side leaves for the senders and receivers of its legs.
    AnyLegs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    /// The parties whose legs it has.
    sides: Parties,
    /// The parties that have side leaves.
    leaves: Parties,
    /// The parties whose side leaves name the hostile node as their host, whatever the truth.
    usurped: Parties,
}

/// It is filled in one step at a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    parties: Vec<(Node, Names)>,
    request: Option<Request>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Instruct(Node, Names),
    Request(Request),
}

impl State {
    fn host(&self, party: usize) -> Node {
        self.parties[party].0
    }

    fn list(&self, party: usize) -> Option<Parties> {
        match self.parties[party].1 {
            Names::Nothing => None,
            Names::OwnPair => Some(0b11 << (party & 2)),
            Names::All => Some(0b1111),
        }
    }

    fn hosted_by(&self, node: Node) -> Parties {
        PARTIES.iter().filter(|party| self.host(**party) == node).map(|party| 1 << party).sum()
    }

    fn honest(&self) -> Parties {
        0b1111 & !self.hosted_by(Node::Hostile)
    }
}

pub struct Binding(pub Option<Weakening>);

impl Binding {
    fn lacks(&self, check: Weakening) -> bool {
        self.0 == Some(check)
    }

    /// Whether the mediator gets all that it needs of an honest node.
    fn is_satisfied_by(&self, node: Node, state: &State, request: Request) -> bool {
        let Request { sides, leaves, usurped } = request;
        let hosted = state.hosted_by(node);
        let confirms = |leg: &usize| ISSUERS[*leg] == node || hosted & 0b11 << (2 * leg) != 0;
        let seen =
            sides & [0, 1].into_iter().filter(confirms).map(|leg| 0b11 << (2 * leg)).sum::<u8>();

        let has_leaves_for_its_legs =
            leaves == 0 || seen & !(leaves & !usurped) == 0 || self.lacks(Weakening::AnyLegs);
        let accepts = |party: &usize| match state.list(*party) {
            // Its node is not told that it hosts a side, and so approves no side leaf.
            None => true,
            Some(_) if leaves == 0 => self.lacks(Weakening::AnyRequest),
            Some(list) => {
                let is_its_list =
                    leaves == list && (usurped == 0 || self.lacks(Weakening::AnyHosts));
                (is_its_list || self.lacks(Weakening::AnyLeaves))
                    && (list & hosted & !sides == 0 || self.lacks(Weakening::AnyNeighbours))
            }
        };
        let own = Vec::from_iter(PARTIES.into_iter().filter(|party| has(sides & hosted, *party)));
        let lists = Vec::from_iter(own.iter().map(|party| state.list(*party)));
        // A view has one digest, which every side on the node must have named.
        let agree = leaves == 0 || lists.windows(2).all(|pair| pair[0] == pair[1]);
        let approves_its_leaves = match lists.first() {
            Some(list) => list.is_some(),
            None => seen != 0 && self.lacks(Weakening::AnyHostRole),
        };
        let owes_leaves = leaves & !usurped & hosted != 0 && !self.lacks(Weakening::AnyVoters);
        has_leaves_for_its_legs
            && agree
            && own.iter().all(accepts)
            && (approves_its_leaves || !owes_leaves)
    }

    /// If the request commits: its sides, and what each honest one of them named.
    fn commit(&self, state: &State) -> Option<(Parties, Vec<Option<Parties>>)> {
        let request = state.request?;
        let honest =
            PARTIES.into_iter().filter(|party| has(request.sides & state.honest(), *party));
        let commits = NODES[..3].iter().all(|node| self.is_satisfied_by(*node, state, request));
        commits.then(|| (request.sides, honest.map(|party| state.list(party)).collect()))
    }
}

impl Model for Binding {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.parties.len() < PARTIES.len() {
            // The promises are about honest sides, so one of them may as well be on the first node.
            for node in &NODES[..if state.parties.is_empty() { 1 } else { NODES.len() }] {
                let names = [Names::Nothing, Names::OwnPair, Names::All];
                actions.extend(names.map(|names| Action::Instruct(*node, names)));
            }
        } else if state.request.is_none() {
            for (sides, leaves) in [0b0011, 0b1100, 0b1111]
                .into_iter()
                .flat_map(|sides| (0..16).map(move |leaves| (sides, leaves)))
            {
                let requests =
                    [0, leaves & !sides].map(|usurped| Request { sides, leaves, usurped });
                actions.extend(requests.map(Action::Request));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Instruct(node, names) => next.parties.push((node, names)),
            Action::Request(request) => next.request = Some(request),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOBODY_LEFT_OUT, |model: &Self, state| {
                model.commit(state).is_none_or(|(sides, lists)| {
                    lists.iter().flatten().all(|list| list & state.honest() & !sides == 0)
                })
            }),
            Property::always(NOBODY_ADDED, |model: &Self, state| {
                (model.commit(state)).is_none_or(|(sides, lists)| {
                    lists.iter().flatten().all(|list| sides & !list == 0)
                })
            }),
            Property::always(ALL_AGREE, |model: &Self, state| {
                (model.commit(state))
                    .is_none_or(|(_, lists)| lists.windows(2).all(|pair| pair[0] == pair[1]))
            }),
            Property::sometimes(
                "four honest sides that name each other commit",
                |model: &Self, state| {
                    model.commit(state).is_some_and(|(_, lists)| lists == [Some(0b1111); 4])
                },
            ),
        ]
    }

    fn format_step(&self, state: &State, action: Action) -> Option<String> {
        let list = |parties| Vec::from_iter(PARTIES.into_iter().filter(|it| has(parties, *it)));
        Some(match action {
            Action::Instruct(node, names) => {
                format!("party {} on {node:?} names {names:?}", state.parties.len())
            }
            Action::Request(Request { sides, leaves, usurped }) => format!(
                "a request has the legs of {:?} and side leaves for {:?}, with a false host for {:?}",
                list(sides),
                list(leaves),
                list(usurped)
            ),
        })
    }
}
