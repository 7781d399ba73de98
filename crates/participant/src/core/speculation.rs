//! Speculative execution: a helper does a delivery's work on its own trade, and the core adopts the result.
//!
//! The helper runs the core's own code, on a [`Step`] whose rows are a [`Draft`] and whose memory is empty.
//!
//! **Invariant:** adopting a speculation is the same as doing its work at that moment. It holds because the work
//! is a function of the delivery, the rows, the context and the core's memory. The store validates the rows, and
//! [`Step::adopt`] the context. A speculation that has so much as looked at the memory is thrown away. So a new rule
//! need not know of any of this: at worst, the core does its work itself.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::mem::take;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use ledger::{InstructionChange, Offset, Outcome, Party};
use store::{Draft, Read, StoreError, Transaction, prefetch};

use crate::core::consequence::Postponed;
use crate::core::trade::bookkeeper::Entry;
use crate::core::trade::confirm::Judgement;
use crate::core::{Effects, Step, VotesUnread};
use crate::state::schema::InstructionKey;
use crate::state::unfinished::LATE_TABLES;
use crate::{Context, Topic};

/// A reference to some of the core's memory, which raises a flag when it is followed.
pub struct Watched<'a, P>(pub P, pub &'a Cell<bool>);

impl<P: Deref> Deref for Watched<'_, P> {
    type Target = P::Target;

    fn deref(&self) -> &P::Target {
        self.1.set(true);
        &self.0
    }
}

impl<P: DerefMut> DerefMut for Watched<'_, P> {
    fn deref_mut(&mut self) -> &mut P::Target {
        self.1.set(true);
        &mut self.0
    }
}

/// What the work has returned.
pub enum Conclusion {
    Filed,
    /// One that `is_cleared` has also passed the checks [between consent and funds](Step::clear), and draws on no total.
    Judged {
        judgement: Judgement,
        is_cleared: bool,
    },
}

pub struct Speculation {
    /// Of its delivery.
    index: u32,
    pub draft: Arc<Draft>,
    pub conclusion: Conclusion,
    postponed: Postponed,
    touched: Vec<Topic>,
    outcomes: Vec<(Outcome, Duration)>,
    changed_instructions: BTreeSet<InstructionKey>,
    /// How their offers follow those instructions. It is apart, since the core has more to do in between.
    review: Option<Box<Self>>,
}

impl Speculation {
    /// The changes that it has made to instructions, and the topics that it has touched.
    pub fn tidings(&self) -> (&[(Party, InstructionChange)], &[Topic]) {
        (&self.postponed.changes, &self.touched)
    }

    /// The draft over which the trade's next delivery is laid.
    pub fn last_draft(&self) -> &Arc<Draft> {
        self.review.as_ref().map_or(&self.draft, |it| &it.draft)
    }

    /// Fetches what adopting it will read, but for the contents of its draft.
    pub fn prefetch(&self) {
        prefetch(&*self.draft);
        prefetch(&self.postponed.consequences[..]);
        prefetch(&self.outcomes[..]);
    }

    /// Fetches what freeing it will read.
    pub fn prefetch_for_drop(&self) {
        self.prefetch();
        prefetch(&self.postponed.changes[..]);
        prefetch(&self.touched[..]);
    }
}

/// Lends out a step on which to [speculate](Step::speculate).
pub fn with_scratch_step(
    db: &Arc<dyn Read + Send + Sync>,
    context: &Context,
    work: impl FnOnce(&mut Step),
) {
    let flag = &Cell::new(false);
    let mut drafts = Transaction::new(Box::new(db.clone()));
    drafts.defer(LATE_TABLES, Box::new(db.clone()));
    work(&mut Step {
        db: drafts,
        backlog: None,
        flushed: Watched(Box::new(db.clone()), flag),
        context: &mut context.clone(),
        funds: Watched(&mut Default::default(), flag),
        instructions: Watched(&mut Default::default(), flag),
        offers: Watched(&mut Default::default(), flag),
        ahead: None,
        opened: None,
        speculation: None,
        postponed: None,
        own_votes: Watched(&|_, _| Err(VotesUnread::Interrupted), flag),
        last_theft: &mut None,
        findings: Watched(&Default::default(), flag),
        gap: None,
        questions: Watched(&mut Vec::new(), flag),
        changed: BTreeSet::new(),
        changed_instructions: BTreeSet::new(),
        effects: Effects::default(),
    });
}

impl<'a> Step<'a> {
    /// It is for a scratch step that was made with this `context`. `index` is the delivery's place in its batch.
    /// Whatever goes wrong here, the core meets again and deals with.
    pub(crate) fn speculate(
        &mut self,
        context: &Context,
        (index, earlier): (u32, Option<Arc<Draft>>),
        work: impl FnOnce(&mut Self) -> Result<Conclusion, StoreError>,
    ) -> Option<Speculation> {
        self.db.begin_draft(earlier);
        self.postponed = Some(Postponed::default());
        let (conclusion, draft) = (work(self), self.db.end_draft(index));
        let Effects {
            touched,
            outcomes,
            votes,
            thefts,
            statements,
            notices,
            rewinds,
            adopted: _,
            unbooked: _,
        } = take(&mut self.effects);
        let has_strayed = [
            self.funds.1.take(),
            !self.context.decides_as(context),
            self.last_theft.take().is_some(),
            self.gap.take().is_some(),
            !take(&mut self.changed).is_empty(),
            votes.len() + thefts.len() + statements.len() + notices.len() > 0,
            rewinds,
        ];
        let changed_instructions = take(&mut self.changed_instructions);
        if has_strayed.contains(&true) {
            self.context.clone_from(context);
            return None;
        }
        let (conclusion, postponed) = conclusion.ok().zip(self.postponed.take())?;
        if postponed.contest.has_misled(&draft) {
            return None;
        }
        Some(Speculation {
            index,
            draft: draft.into(),
            conclusion,
            postponed,
            touched,
            outcomes,
            changed_instructions,
            review: None,
        })
    }

    /// Adds the review of offers that follows its delivery, if there is any. No other draft of the batch may have that `number`.
    pub(crate) fn speculate_on_review(
        &mut self,
        context: &Context,
        (number, now): (u32, Offset),
        done: &mut Speculation,
    ) {
        if !done.changed_instructions.is_empty() {
            let review = self.speculate(context, (number, Some(done.draft.clone())), |step| {
                step.changed_instructions.clone_from(&done.changed_instructions);
                step.review_offers(now).map(|()| Conclusion::Filed)
            });
            done.review = review.map(Box::new);
        }
    }

    /// Takes over what a helper has done for the delivery that is being read. If it returns `None`, the caller
    /// must do that work.
    pub(crate) fn adopt(&mut self) -> Result<Option<&'a Conclusion>, StoreError> {
        let Some(done) = self.speculation.take() else { return Ok(None) };
        if !self.take_over(done)? {
            return Ok(None);
        }
        self.book(Entry::Adopted(done.index as usize))?;
        self.changed_instructions.extend(done.changed_instructions.iter().cloned());
        self.effects.adopted += 1;
        Ok(Some(&done.conclusion))
    }

    /// Once the delivery has been read. It leaves to [`Self::review_offers`] what it cannot take over.
    pub(crate) fn adopt_review(&mut self, done: &Speculation) -> Result<(), StoreError> {
        if let Some(review) = &done.review
            && self.changed_instructions == done.changed_instructions
            && self.take_over(review)?
        {
            self.changed_instructions.clear();
            let (changes, touched) = review.tidings();
            self.effects.touched.extend_from_slice(touched);
            changes.iter().try_for_each(|(party, change)| self.add_change(party, change))?;
        }
        Ok(())
    }

    /// All but its tidings. Returns false, and changes nothing, if the work would now go otherwise.
    fn take_over(&mut self, done: &Speculation) -> Result<bool, StoreError> {
        let is_alike = self.ahead.is_some_and(|it| self.context.decides_as(&it.context));
        let Some(counted) = done.postponed.tallies.count(&self.db)? else { return Ok(false) };
        if !(self.last_theft.is_none()
            && is_alike
            && self.is_in_turn(&done.postponed.contest)?
            && self.db.adopt(&done.draft))
        {
            return Ok(false);
        }
        self.count_shares(&done.postponed.contest)?;
        self.write_tallies(&done.postponed.tallies, counted)?;
        self.make_up_for(&done.postponed);
        self.effects.outcomes.extend_from_slice(&done.outcomes);
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use envelope::{SecretKeys, Seed};
    use store::MemoryStore;
    use stream::MemberId;

    use super::*;
    use crate::Participant;

    #[test]
    fn a_speculation_is_dropped_if_it_goes_beyond_the_rows_and_the_next_is_kept() {
        let keys = SecretKeys::derive(&Seed::random(&mut rand::rng()));
        let (governance, store) = (keys.public(), Arc::new(MemoryStore::default()));
        let core = Participant::open(MemberId(7), keys, governance, store).unwrap();
        let strays: [fn(&mut Step); 4] = [
            |step| _ = step.funds.pending_requests.count(),
            |step| step.instructions.reminders.wake(),
            |step| step.context.may_have_high_needs = true,
            |step| step.effects.rewinds = true,
        ];
        with_scratch_step(&core.state().snapshot().into(), core.context(), |step| {
            let mut is_kept = |work: fn(&mut Step)| {
                let done = step.speculate(core.context(), (0, None), |step| {
                    work(step);
                    Ok(Conclusion::Filed)
                });
                done.is_some()
            };
            for stray in strays {
                assert!(!is_kept(stray));
                assert!(is_kept(|step| step.pass_barrier(1).unwrap()));
            }
        });
    }
}
