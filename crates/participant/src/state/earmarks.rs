//! The funds that are meant for instructions in a waitlist, as the scheduler shows them to other threads.
//!
//! An instruction that the balance covers only with these must take a turn like the others.
//! Earmarks decide only when something is sent, so they are not stored, and no vote depends on them.

use std::sync::RwLock;

use hashbrown::HashMap;
use store::{Read, StoreError};

use crate::state::schema::{Needs, Resource, Shortfall};

#[derive(Default)]
pub struct Earmarks(RwLock<HashMap<Resource, u128>>);

impl Earmarks {
    pub fn set(&self, resource: &Resource, amount: u128) {
        let mut amounts = self.0.write().expect("a panic ends the process");
        match amounts.get_mut(resource) {
            _ if amount == 0 => _ = amounts.remove(resource),
            Some(earmark) => *earmark = amount,
            None => _ = amounts.insert(resource.clone(), amount),
        }
    }

    /// Returns the first of these needs that would take earmarked funds.
    pub fn clash(&self, db: &dyn Read, needs: Needs) -> Result<Option<Shortfall>, StoreError> {
        for (resource, need) in needs {
            let earmark = self.0.read().expect("a panic ends the process").get(&resource).copied();
            if let Some(earmark) = earmark
                && !resource.covers(db, need + earmark)?
            {
                return Ok(Some((resource, need)));
            }
        }
        Ok(None)
    }
}
