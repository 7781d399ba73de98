//! What can be judged from the updates alone: their order, what each shows, and that they agree.

use serde::{Deserialize, Serialize};

use super::books::{self, Seen, key_of};
use super::cases::{Case, Histories};
use super::{Findings, Fingerprint, Outcome, Run, Update, findings::report};
use crate::trace::{PartyId, Position, Trade, World};

/// How far one stream has got. Its order is judged as it comes.
#[derive(Default)]
pub(super) struct Progress {
    /// The party's node has said that there is nothing else up to this offset.
    pub complete_to: u64,
    latest: u64,
    /// This has its offset, and that of its request.
    latest_commit: (u64, u64),
}

/// How an update was out of order. It is reported with its trade, whose id is not at hand before.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Disorder {
    After(u64),
    /// This is in order if the trade allows netting.
    SharedVerdict,
    InBatch {
        after: u64,
        up_to: u64,
    },
}

impl Progress {
    /// `up_to` is the offset of the update's batch.
    pub fn show(&mut self, update: &Update, up_to: u64) -> Option<Disorder> {
        let (offset, is_commit) = (update.offset, update.outcome == Outcome::Committed);
        // A timeout may share its offset with something else, but each verdict has its own.
        let shares_offset = is_commit && offset == self.latest_commit.0;
        let disorder = if offset < self.latest
            || shares_offset && update.requested_at != self.latest_commit.1
        {
            Some(Disorder::After(self.latest))
        } else {
            let after = self.complete_to;
            let misplaced =
                (offset <= after || offset > up_to).then_some(Disorder::InBatch { after, up_to });
            misplaced.or(shares_offset.then_some(Disorder::SharedVerdict))
        };
        self.latest = offset;
        if is_commit {
            self.latest_commit = (offset, update.requested_at);
        }
        disorder
    }

    /// Ends a batch of the party with this name.
    pub fn complete(&mut self, name: &str, offset: u64, findings: &mut Findings) {
        let complete_to = self.complete_to;
        if offset < complete_to {
            report!(findings, OutOfOrder, "{name}'s stream went from {complete_to} to {offset}");
        }
        self.complete_to = complete_to.max(offset);
    }
}

pub(super) fn check(world: &World, case: Case, histories: &Histories, findings: &mut Findings) {
    let id = &case.trade.id;
    let fingerprints = Vec::from_iter(case.trade.legs.iter().map(Fingerprint::of));
    for of_stream in case.sightings.chunk_by(|a, b| a.stream == b.stream) {
        for (earlier, seen) in of_stream.iter().enumerate() {
            let (party, offset) = (seen.stream.party, seen.update.offset);
            let name = &world[party].name;
            match seen.disorder {
                None => {}
                Some(Disorder::SharedVerdict) if case.trade.controls.netting => {}
                Some(Disorder::SharedVerdict) => {
                    report!(findings, OutOfOrder, "{name} was shown {id} and another at {offset}");
                }
                Some(Disorder::After(latest)) => {
                    report!(
                        findings,
                        OutOfOrder,
                        "{name} was shown {id} at {offset} after {latest}"
                    );
                }
                Some(Disorder::InBatch { after, up_to }) => report!(
                    findings,
                    OutOfOrder,
                    "{name} was shown {id} at {offset}, in the batch after {after} up to {up_to}"
                ),
            }
            check_view(world, case.trade, &fingerprints, party, &seen.update, findings);
            if earlier > 0 {
                report!(findings, TwoOutcomes, "{name} was shown {id} a second time, at {offset}");
            }
        }
    }
    check_agreement(world, case.trade, histories, findings);
}

fn check_view(
    world: &World,
    trade: &Trade,
    fingerprints: &[Fingerprint],
    party: PartyId,
    update: &Update,
    findings: &mut Findings,
) {
    let (name, id) = (&world[party].name, &trade.id);
    let legs = trade.legs.iter().zip(fingerprints);
    let own_legs = legs.filter(|(leg, _)| leg.stakeholders(world).contains(&party));
    let mut unseen: Vec<_> = own_legs.map(|(_, fingerprint)| *fingerprint).collect();
    if unseen.is_empty() && trade.submitter != party {
        report!(findings, WrongView, "{name} was shown {id}, to which it is no party");
    }
    for leg in &update.legs {
        match unseen.iter().position(|own| own == leg) {
            Some(place) => _ = unseen.swap_remove(place),
            None => {
                report!(findings, WrongView, "{name} was shown a leg of {id} that is not its own")
            }
        }
    }
    let mut runs = update.consumed.iter().chain(update.created.iter());
    match update.outcome {
        // A trade may abort because a party could not read its view, so legs may be missing.
        Outcome::Aborted if runs.next().is_some() => {
            report!(findings, PartialCommit, "{id} aborted at {name}, yet moved contracts");
        }
        Outcome::Committed if !unseen.is_empty() => {
            report!(findings, WrongView, "{name} was not shown all of its legs of {id}");
        }
        _ => {}
    }
    if let Some(run) = runs.find(|run| run.owner != party && world[run.instrument].issuer != party)
    {
        let position = world.describe((run.owner, run.instrument));
        report!(findings, WrongView, "{name} was shown contracts of {position} in {id}");
    }
}

/// Holds the owner's view of each position that a commit touches against the issuer's.
fn check_agreement(world: &World, trade: &Trade, histories: &Histories, findings: &mut Findings) {
    let unpack = |(_, update): &(_, &Update)| [update.consumed.to_vec(), update.created.to_vec()];
    let runs = Vec::from_iter(histories.updates.iter().map(unpack));
    for (&(party, update), ours @ [consumed, created]) in histories.updates.iter().zip(&runs) {
        // The books report a commit that is not well formed.
        if update.outcome != Outcome::Committed
            || !books::well_formed(update.offset, consumed, created)
        {
            continue;
        }
        for key @ (owner, instrument) in books::touched(&trade.legs, consumed, created) {
            let other = match world[instrument].issuer {
                issuer if party == owner => issuer,
                issuer if party == issuer => owner,
                _ => continue,
            };
            // Where the other lacks the commit altogether, that is a partial commit, reported as one.
            let theirs = histories
                .updates
                .iter()
                .position(|it| (it.0, it.1.offset) == (other, update.offset));
            let differ =
                |(ours, theirs): (&Vec<_>, &Vec<_>)| runs_of(key, ours) != runs_of(key, theirs);
            if theirs.is_some_and(|theirs| ours.iter().zip(&runs[theirs]).any(differ)) {
                let at = Seen { id: &trade.id, offset: update.offset, name: &world[party].name };
                let (other, position) = (&world[other].name, world.describe(key));
                report!(findings, Disagreement, "{at}: {other} has other contracts for {position}");
            }
        }
    }
}

fn runs_of(key: Position, runs: &[Run]) -> Vec<&Run> {
    let mut runs: Vec<_> = runs.iter().filter(|run| key_of(run) == key).collect();
    runs.sort_unstable();
    runs
}
