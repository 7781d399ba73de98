//! A message's names, set apart from the rest of it so that they can travel as numbers (dictionary encoding).
//!
//! While names are detached, a party or an instrument is serialised as nothing, and goes to a list. The names
//! do that themselves, so none is missed, wherever in a message it is. No directory lists ids and labels,
//! so those stay in their places, [packed](Packed) to one width.

use std::cell::{Cell, RefCell};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{Instrument, MIXED_CASE, Party};

/// A name of a kind that the directory lists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ListedName {
    Party(Party),
    Instrument(Instrument),
}

thread_local! {
    /// While a message is written, this has the names so far. While one is read, it has the rest, last first.
    static DETACHED: RefCell<Vec<ListedName>> = const { RefCell::new(Vec::new()) };
    /// Whether that is so. Every name asks this, so it is apart from what needs a destructor.
    static ARE_DETACHED: Cell<bool> = const { Cell::new(false) };
}

impl ListedName {
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Party(name) => name.as_bytes(),
            Self::Instrument(name) => name.as_bytes(),
        }
    }

    /// Returns what `encode` makes, and the names that it has left out, in their order.
    pub fn detach<T>(encode: impl FnOnce() -> T) -> (T, Vec<Self>) {
        with_list(Vec::with_capacity(16), encode)
    }

    /// Has `decode` put these names back. Returns `None` if it has no place for some of them.
    pub fn attach<T>(mut names: Vec<Self>, decode: impl FnOnce() -> T) -> Option<T> {
        names.reverse();
        let (decoded, left) = with_list(names, decode);
        left.is_empty().then_some(decoded)
    }
}

fn with_list<T>(names: Vec<ListedName>, work: impl FnOnce() -> T) -> (T, Vec<ListedName>) {
    let (outer, were_detached) = (DETACHED.replace(names), ARE_DETACHED.replace(true));
    let result = work();
    ARE_DETACHED.set(were_detached);
    (result, DETACHED.replace(outer))
}

#[inline]
pub(crate) fn are_detached() -> bool {
    ARE_DETACHED.get()
}

/// What a kind of name leaves in its place while names are detached.
pub(super) trait Detach: Sized {
    type Remains: Serialize + for<'de> Deserialize<'de>;

    fn detach(&self) -> Self::Remains;

    fn attach(remains: Self::Remains) -> Option<Self>;
}

macro_rules! listed {
    ($($type:ident),*) => {$(
        impl Detach for $type {
            type Remains = ();

            fn detach(&self) {
                let name = ListedName::$type(self.clone());
                DETACHED.with_borrow_mut(|names| names.push(name));
            }

            fn attach((): ()) -> Option<Self> {
                match DETACHED.with_borrow_mut(Vec::pop)? {
                    ListedName::$type(name) => Some(name),
                    _ => None,
                }
            }
        }
    )*};
}

macro_rules! chosen {
    ($($type:ident),*) => {$(
        impl Detach for super::$type {
            type Remains = Packed;

            fn detach(&self) -> Packed {
                Packed::of_text(self.as_bytes())
            }

            fn attach(packed: Packed) -> Option<Self> {
                packed.parse()
            }
        }
    )*};
}

listed!(Party, Instrument);
chosen!(TradeId, LotLabel, EventId);

/// Every letter that a name can have, in ascending order. The digit 0 stands for no letter.
const ALPHABET: &[u8; 65] = b"-.0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";
const BASE: u128 = ALPHABET.len() as u128 + 1;
const LETTERS_PER_WORD: usize = 21;
/// The digit of each letter.
static DIGITS: [u8; 256] = {
    let (mut digits, mut place) = ([0; 256], 0);
    while place < ALPHABET.len() {
        digits[ALPHABET[place] as usize] = place as u8 + 1;
        place += 1;
    }
    digits
};

/// Any name in 49 bytes, which is the least that can tell all of them apart: three words in base 66, and a last letter.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Packed([[u8; 16]; 3], u8);

impl Packed {
    pub fn of(name: &ListedName) -> Self {
        Self::of_text(name.as_bytes())
    }

    fn of_text(name: &[u8]) -> Self {
        let digit = |letter: &u8| u128::from(DIGITS[usize::from(*letter)]);
        let mut words = [0; 4];
        for (word, letters) in words.iter_mut().zip(name.chunks(LETTERS_PER_WORD)) {
            *word = letters.iter().rev().fold(0, |word, letter| word * BASE + digit(letter));
        }
        let [first, second, third, [last, ..]] = words.map(u128::to_le_bytes);
        Self([first, second, third], last)
    }

    pub fn parse<N: FromStr>(self) -> Option<N> {
        let (mut letters, mut length) = ([0; MIXED_CASE.max_length], 0);
        for mut word in self.0.map(u128::from_le_bytes).into_iter().chain([self.1.into()]) {
            while word > 0 {
                // Only the narrow division compiles to a multiplication.
                let rest = u64::try_from(word)
                    .map_or_else(|_| word / BASE, |it| (it / BASE as u64).into());
                *letters.get_mut(length)? =
                    ALPHABET[((word - rest * BASE) as usize).checked_sub(1)?];
                (word, length) = (rest, length + 1);
            }
        }
        str::from_utf8(&letters[..length]).ok()?.parse().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_name_survives_packing() {
        let allowed =
            Vec::from_iter((0..=u8::MAX).filter(|it| MIXED_CASE.allows[usize::from(*it)]));
        assert_eq!(allowed, ALPHABET);
        for (first, length) in (0..65).flat_map(|first| (1..=64).map(move |it| (first, it))) {
            let mixed = ALPHABET.iter().cycle().skip(first).take(length).map(|it| char::from(*it));
            for name in [mixed.collect(), char::from(ALPHABET[first]).to_string().repeat(length)] {
                assert_eq!(Packed::of_text(name.as_bytes()).parse::<String>().unwrap(), name);
            }
        }
        assert_eq!(Packed([[255; 16]; 3], 255).parse::<String>(), None);
    }
}
