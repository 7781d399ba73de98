//! The funds that are meant for instructions in a waitlist, as the scheduler shows them to other threads.
//!
//! An instruction that the balance covers only with these must take a turn like the others.
//! Earmarks decide only when something is sent, so they are not stored, and no vote depends on them.

use std::sync::RwLock;

use hashbrown::HashMap;
use ledger::Priority;
use store::{Read, StoreError};

use crate::state::schema::{Needs, Resource, Shortfall};

#[derive(Default)]
pub struct Earmarks(RwLock<HashMap<Resource, Earmark>>);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Earmark {
    pub amount: u128,
    /// The funds would have gone to a payment of this priority, if the node were not saving them.
    pub saved_for: Option<Priority>,
}

impl Earmarks {
    pub fn set(&self, resource: &Resource, new: Earmark) {
        let mut earmarks = self.0.write().expect("a panic ends the process");
        match earmarks.get_mut(resource) {
            _ if new == Earmark::default() => _ = earmarks.remove(resource),
            Some(earmark) => *earmark = new,
            None => _ = earmarks.insert(resource.clone(), new),
        }
    }

    fn get(&self, resource: &Resource) -> Option<Earmark> {
        self.0.read().expect("a panic ends the process").get(resource).copied()
    }

    /// Returns the first of these needs whose funds are being saved for a higher priority.
    pub fn saved_from(&self, priority: Priority, needs: Needs) -> Option<Shortfall> {
        let saved_for = |resource: &_| self.get(resource)?.saved_for;
        needs.into_iter().find(|(it, _)| saved_for(it).is_some_and(|other| other < priority))
    }

    /// Returns the first of these needs that would take earmarked funds.
    pub fn clash(&self, db: &dyn Read, needs: Needs) -> Result<Option<Shortfall>, StoreError> {
        for (resource, need) in needs {
            if let Some(earmark) = self.get(&resource)
                && !resource.covers(db, need + earmark.amount)?
            {
                return Ok(Some((resource, need)));
            }
        }
        Ok(None)
    }
}
