//! What the netting agent and the other participants tell each other. None of it has an instrument or an amount.

use commit::Confirmers;
use commit::codec::encode;
use ledger::{Coordination, Offset, Party, TradeKey};
use seal::compact::MAX_NAMES;
use seal::{BatchRelease, Warrant};
use serde::{Deserialize, Serialize};

/// A notice takes no further item beyond this size. With its last it is still well within one submission.
const FULL_BYTES: usize = 512 << 10;

/// A proposal is named by the offset of its suggestion, and by its place in that message.
pub type ProposalId = (Offset, u16);

#[derive(Clone, Serialize, Deserialize)]
pub enum NettingNotice {
    /// A host tells the agent of sets of trades that its parties could fund together, with the sides that it knows.
    Suggestions(Vec<Vec<Prospect>>),
    /// The agent sends these to a host.
    Questions(Vec<Question>),
    /// The host sends these back.
    Answers(Vec<(ProposalId, Answer)>),
}

/// A trade that might be in a batch, with the sides and the confirmers that one host knows of.
#[derive(Clone, Serialize, Deserialize)]
pub struct Prospect {
    pub coordination: Coordination,
    pub confirmers: Confirmers,
}

/// It asks whether the host's parties could settle all of these trades at once.
#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub id: ProposalId,
    pub cases: Vec<(Party, TradeKey)>,
    /// Every host has accepted, so the proposal can grow no more.
    pub wants_releases: bool,
    /// With the releases it wants a warrant of each trade that the host coordinates, for these confirmers.
    pub to_warrant: Vec<(TradeKey, Confirmers)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Answer {
    /// It gives no reason.
    Declined,
    /// These are the trades of the question, and the links that they need.
    Accepted(Vec<Prospect>),
    Released(Vec<BatchRelease>, Vec<(TradeKey, Warrant)>),
}

impl NettingNotice {
    pub(crate) fn suggestions(all: Vec<Vec<Prospect>>) -> Vec<Self> {
        split(all, |it| names_in(it), Self::Suggestions)
    }

    pub(crate) fn questions(all: Vec<Question>) -> Vec<Self> {
        split(all, |it| 2 * it.cases.len() + it.to_warrant.len(), Self::Questions)
    }

    pub(crate) fn answers(all: Vec<(ProposalId, Answer)>) -> Vec<Self> {
        let count_names = |(_, answer): &(_, Answer)| match answer {
            Answer::Declined => 0,
            Answer::Accepted(trades) => names_in(trades),
            Answer::Released(releases, warrants) => 2 * releases.len() + warrants.len(),
        };
        split(all, count_names, Self::Answers)
    }
}

fn names_in(trades: &[Prospect]) -> usize {
    trades.iter().map(|it| 1 + it.coordination.sides.len()).sum()
}

/// Makes as few notices as the limits on the names and the bytes in one allow.
fn split<T: Serialize>(
    items: Vec<T>,
    count_names: impl Fn(&T) -> usize,
    notice: fn(Vec<T>) -> NettingNotice,
) -> Vec<NettingNotice> {
    let (mut parts, mut names, mut bytes) = (Vec::<Vec<T>>::new(), 0, 0);
    for item in items {
        let (its_names, its_bytes) = (count_names(&item), encode(&item).len());
        match parts.last_mut().filter(|_| names + its_names <= MAX_NAMES && bytes < FULL_BYTES) {
            Some(part) => part.push(item),
            None => {
                (names, bytes) = (0, 0);
                parts.push(vec![item]);
            }
        }
        (names, bytes) = (names + its_names, bytes + its_bytes);
    }
    parts.into_iter().map(notice).collect()
}
