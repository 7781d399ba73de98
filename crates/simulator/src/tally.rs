//! What runs exercised. A run in which no fault bit, or nothing committed, would pass too.

use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Group {
    Runs,
    Faults,
    Attacks,
    Recovery,
    Calls,
    Outcomes,
    Instructions,
    Offers,
    Accounts,
    Events,
    /// What trades under mandates were found to lack.
    Mandates,
    Checked,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(BTreeMap<(Group, &'static str), u64>);

impl Tally {
    pub fn count(&mut self, group: Group, name: &'static str) {
        self.add(group, name, 1);
    }

    pub fn add(&mut self, group: Group, name: &'static str, amount: u64) {
        *self.0.entry((group, name)).or_default() += amount;
    }

    pub fn merge(&mut self, other: &Self) {
        other.rows().for_each(|(group, name, amount)| self.add(group, name, amount));
    }

    pub fn get(&self, group: Group, name: &'static str) -> u64 {
        self.0.get(&(group, name)).copied().unwrap_or(0)
    }

    pub fn rows(&self) -> impl Iterator<Item = (Group, &'static str, u64)> {
        self.0.iter().map(|(&(group, name), &amount)| (group, name, amount))
    }
}
