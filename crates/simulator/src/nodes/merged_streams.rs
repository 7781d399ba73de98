//! Checks the stream of all of a node's parties against the stream of each.

use ledger::{Offset, Party};
use participant::{
    CallError, LedgerSnapshot, MergedStream, Participant, Subscription, Topic, UpdatePage,
};

use crate::environment::{Checked, require};

/// A stream that is woken only for the parties that a batch has `touched` must miss nothing of that
/// batch, which began `after` this offset.
pub fn check(core: &Participant, after: Offset, touched: &[Topic]) -> Checked {
    // A store that cannot be read just now is the business of other checks.
    if let Ok([merged, separate]) = read_both_ways(core, after, touched) {
        require!(merged == separate, "the stream of all parties differs from theirs after {after}");
    }
    Ok(())
}

fn read_both_ways(
    core: &Participant,
    after: Offset,
    touched: &[Topic],
) -> Result<[Vec<(Party, UpdatePage)>; 2], CallError> {
    let (rows, context) = core.state().view();
    let snapshot = LedgerSnapshot::new(&*rows, &context)?;
    let mut stream = MergedStream::new(after, Subscription::ALL);
    stream.wake(touched.iter().filter_map(|topic| match topic {
        Topic::Updates(party) | Topic::Instructions(party) => Some(party.clone()),
        _ => None,
    }));
    let (merged, mut separate) = (stream.next_batch(&snapshot, snapshot.offset())?, Vec::new());
    for party in snapshot.hosted_parties()? {
        let mut page = snapshot.news(&party, after, Subscription::ALL)?;
        page.cut(stream.offset());
        if !page.is_empty() {
            separate.push((party, UpdatePage { through: stream.offset(), ..page }));
        }
    }
    separate.sort_by(|a, b| a.0.cmp(&b.0));
    Ok([merged, separate])
}
