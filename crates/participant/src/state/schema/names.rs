//! Dictionary encoding: the rows that every trade leaves name parties and instruments by number.
//!
//! **Invariant:** a number never changes its meaning, and all replicas give the same ones. It holds
//! because names are numbered as the directory gains them, and a directory only grows.

use std::hash::Hash;

use hashbrown::HashMap;
use ledger::{Instrument, Party};
use seal::Directory;
use serde::{Deserialize, Serialize};
use store::{Read, StoreError};

use crate::state::schema::NAMES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Number(u32);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Names {
    pub parties: Dictionary<Party>,
    pub instruments: Dictionary<Instrument>,
}

impl Names {
    pub fn read(db: &dyn Read) -> Result<Self, StoreError> {
        Ok(NAMES.get(db, &())?.unwrap_or_default())
    }

    /// Gives a number to each name that has none yet.
    pub fn learn(&mut self, directory: &Directory) {
        self.parties.extend(directory.parties.keys());
        self.instruments.extend(directory.instruments.keys());
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<T>", into = "Vec<T>")]
pub struct Dictionary<T: Clone + Eq + Hash> {
    names: Vec<T>,
    numbers: HashMap<T, Number>,
}

impl<T: Clone + Eq + Hash> Dictionary<T> {
    pub fn find(&self, name: &T) -> Option<Number> {
        self.numbers.get(name).copied()
    }

    /// Of a name in a view that has been opened.
    pub fn number(&self, name: &T) -> Number {
        self.find(name).expect("a view opens only if the directory has all of its names")
    }

    pub fn name(&self, Number(number): Number) -> Result<&T, StoreError> {
        let name = self.names.get(number as usize);
        name.ok_or_else(|| StoreError::Damaged("a row has a number that stands for no name".into()))
    }

    fn extend<'a>(&mut self, names: impl IntoIterator<Item = &'a T>)
    where
        T: 'a,
    {
        for name in names {
            if self.find(name).is_none() {
                let number = u32::try_from(self.names.len()).expect("a directory fits in memory");
                self.numbers.insert(name.clone(), Number(number));
                self.names.push(name.clone());
            }
        }
    }
}

impl<T: Clone + Eq + Hash> Default for Dictionary<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T: Clone + Eq + Hash> From<Vec<T>> for Dictionary<T> {
    fn from(names: Vec<T>) -> Self {
        Self { numbers: names.iter().cloned().zip((0..).map(Number)).collect(), names }
    }
}

impl<T: Clone + Eq + Hash> From<Dictionary<T>> for Vec<T> {
    fn from(dictionary: Dictionary<T>) -> Self {
        dictionary.names
    }
}

#[cfg(test)]
mod tests {
    use commit::codec::{decode, encode};
    use stream::MemberId;

    use super::*;

    #[test]
    fn a_name_keeps_its_number_when_an_earlier_one_is_added_and_when_it_is_read_back() {
        let (mut names, mut directory) = (Names::default(), Directory::default());
        let parties = ["m", "z", "a"].map(|name| name.parse::<Party>().unwrap());
        let numbers = parties.clone().map(|party| {
            directory.parties.insert(party.clone(), MemberId::FIRST_PARTICIPANT);
            names.learn(&directory);
            names.parties.number(&party)
        });
        let names: Names = decode(&encode(&names)).unwrap();
        for (party, number) in parties.iter().zip(numbers) {
            assert_eq!(
                (names.parties.number(party), names.parties.name(number)),
                (number, Ok(party))
            );
        }
    }
}
