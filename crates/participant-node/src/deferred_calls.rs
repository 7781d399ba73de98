//! The calls that admission control has deferred at this replica, so that no change overtakes them.
//!
//! **Invariant.** A cancellation or an amendment is not told that there is no such instruction or offer
//! while a deferred call may yet hand that in. It ends the deferral, and waits for the log to have what the call sends.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use hashbrown::HashMap;
use ledger::{Party, Problem};
use parking_lot::Mutex;
use participant::Topic;
use participant::snapshot::submissions::admission;
use stream::AdmissionError;
use tokio::time::{Instant, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(5);

/// A party's instruction, coordination or offer.
pub type Subject = (Party, Topic);

/// What a call keeps from its admission until it ends.
pub type Admitted = Option<Arc<Deferred>>;

#[derive(Clone, Default)]
pub struct DeferredCalls(Arc<Mutex<HashMap<Subject, Weak<Deferred>>>>);

/// The calls that have been deferred for one subject share this, and keep it until they end.
pub struct Deferred {
    all: DeferredCalls,
    subject: Subject,
    is_awaited: AtomicBool,
}

impl DeferredCalls {
    /// Holds a call until `ask` lets it go, or refuses it. Only a call that `is_patient` is deferred for long.
    pub async fn hold(
        &self,
        is_patient: bool,
        subject: impl Fn() -> Option<Subject>,
        mut ask: impl FnMut() -> Result<Option<AdmissionError>, Problem>,
        check_token: impl Fn() -> Result<(), Problem>,
    ) -> Result<Option<Arc<Deferred>>, Problem> {
        let (mut began, mut deferred) = (None, None);
        while let Some(stop) = ask()? {
            if deferred.is_none() && matches!(stop, AdmissionError::Deferred(_)) {
                deferred = subject().map(|it| self.enter(it));
            }
            let age = began.get_or_insert_with(Instant::now).elapsed();
            let wait = match is_patient {
                true => stop.hold_patient_for(age, &mut rand::rng()),
                false => stop.hold_for(age, &mut rand::rng()),
            };
            sleep(wait.ok_or_else(|| admission::refusal(stop, &mut rand::rng()))?).await;
            check_token()?;
            if deferred.as_ref().is_some_and(|it| it.is_awaited.load(Ordering::Relaxed)) {
                break;
            }
        }
        Ok(deferred)
    }

    fn enter(&self, subject: Subject) -> Arc<Deferred> {
        let mut all = self.0.lock();
        let slot = all.entry(subject.clone()).or_default();
        let new = || Arc::new(Deferred { all: self.clone(), subject, is_awaited: false.into() });
        let deferred = slot.upgrade().unwrap_or_else(new);
        *slot = Arc::downgrade(&deferred);
        deferred
    }

    /// Returns once the subject `is_known`, or no deferred call is left that could hand it in.
    pub async fn let_in(&self, subject: &Subject, is_known: impl Fn() -> bool) {
        let find = || self.0.lock().get(subject).and_then(Weak::upgrade);
        let hurry = |it: Arc<Deferred>| it.is_awaited.store(true, Ordering::Relaxed);
        while find().map(hurry).is_some() && !is_known() {
            sleep(LOOK_EVERY).await;
        }
    }
}

impl Drop for Deferred {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        if all.get(&self.subject).is_some_and(|it| it.strong_count() == 0) {
            all.remove(&self.subject);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use ledger::Code;

    use super::*;

    fn subject() -> Option<Subject> {
        Some(("a".parse().unwrap(), Topic::Barrier))
    }

    fn defer() -> Result<Option<AdmissionError>, Problem> {
        Ok(Some(AdmissionError::Deferred(LOOK_EVERY)))
    }

    #[tokio::test]
    async fn only_a_patient_call_is_held_for_longer_than_a_second_and_a_half() {
        let (calls, has_room) = (DeferredCalls::default(), Cell::new(false));
        let ask = || if has_room.get() { Ok(None) } else { defer() };
        let other = async {
            sleep(20 * LOOK_EVERY).await;
            calls.hold(false, subject, ask, || Ok(())).await.inspect_err(|_| has_room.set(true))
        };
        let (patient, other) = tokio::join!(calls.hold(true, subject, ask, || Ok(())), other);
        let codes = [patient, other].map(|it| it.err().map(|problem| problem.code));
        assert_eq!(codes, [None, Some(Code::Overloaded)]);
        assert!(calls.0.lock().is_empty());
    }

    #[tokio::test]
    async fn a_call_whose_token_is_revoked_while_it_is_held_does_not_go_on() {
        let (calls, mut stop) = (DeferredCalls::default(), defer().unwrap());
        let revoked = || Err(Code::Unauthenticated.into());
        let held = calls.hold(true, subject, || Ok(stop.take()), revoked).await;
        assert_eq!(held.err().unwrap().code, Code::Unauthenticated);
    }

    #[tokio::test]
    async fn a_cancellation_goes_on_only_after_the_deferred_instruction_that_it_is_for() {
        let (calls, is_known) = (DeferredCalls::default(), Cell::new(false));
        let instruction = async {
            calls.hold(true, subject, defer, || Ok(())).await.inspect(|_| is_known.set(true))
        };
        let cancellation = async {
            calls.let_in(&subject().unwrap(), || is_known.get()).await;
            is_known.get()
        };
        assert!(tokio::join!(biased; instruction, cancellation).1);
    }
}
