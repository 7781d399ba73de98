//! Where and when the node has met overload.

use ledger::Offset;
use serde::{Deserialize, Serialize};
use stream::MemberId;

/// Where trades may be held up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bottleneck {
    /// This member is overloaded. The sequencer stands for the ledger as a whole.
    Member(MemberId),
    /// The node's pace for some reader has stopped work, or kept it back.
    Admission,
    /// The node's funded instructions are queueing for their turns.
    Turns,
    /// While they were, this member was silent. Those that need it would not have settled in any case.
    Silent(MemberId),
    /// As [`Self::Member`], for an overload that may yet prove to be a hiccup. It has no aftermath.
    Onset(MemberId),
}

/// A time in which one bottleneck counts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Episode {
    /// What its first report gave.
    pub from: Offset,
    /// No earlier than a reader could have stopped before that report.
    pub counts_from: Offset,
    pub until: Offset,
    /// It is known to be no hiccup, so that nobody can withdraw it.
    pub has_lasted: bool,
}
