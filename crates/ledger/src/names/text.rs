//! The text of a name, which is compared and copied a word at a time.
//!
//! A trade compares names some hundreds of times at each node, and a call of `memcmp` costs more than
//! the comparison. A name has no zero byte, so one that is padded with zeros sorts as its letters do.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::num::NonZero;
use std::ops::Deref;
use std::sync::Arc;

const INLINE_BYTES: usize = 23;

#[derive(Clone, PartialEq, Eq)]
pub enum Text {
    Short(Short),
    Long(Arc<[u8]>),
}

#[derive(Clone, Copy, Eq)]
#[repr(C, align(8))]
pub struct Short {
    padded: [u8; INLINE_BYTES],
    length: NonZero<u8>,
}

impl Short {
    /// The two share one letter.
    #[inline]
    fn words(&self) -> (u128, u64) {
        let ends = self.padded.first_chunk().zip(self.padded.last_chunk());
        let (first, last) = ends.expect("it is longer than either word");
        (u128::from_be_bytes(*first), u64::from_be_bytes(*last))
    }
}

impl PartialEq for Short {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.words() == other.words()
    }
}

impl Text {
    /// There must be some `letters`, all of them ASCII and none zero.
    #[inline]
    pub fn new(letters: &[u8]) -> Self {
        let mut padded = [0; INLINE_BYTES];
        let Some(start) = padded.get_mut(..letters.len()) else {
            return Self::Long(letters.into());
        };
        start.copy_from_slice(letters);
        let length = NonZero::new(letters.len() as u8).expect("no name is empty");
        Self::Short(Short { padded, length })
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Short(short) => &short.padded[..short.length.get().into()],
            Self::Long(long) => long,
        }
    }

    /// A copy of fixed length needs no call.
    #[inline]
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Short(Short { padded, length }) => {
                let end = bytes.len() + usize::from(length.get());
                bytes.extend_from_slice(padded);
                bytes.truncate(end);
            }
            Self::Long(long) => bytes.extend_from_slice(long),
        }
    }
}

impl Deref for Text {
    type Target = str;

    #[inline]
    fn deref(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("a name is ASCII")
    }
}

impl Ord for Text {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Short(own), Self::Short(other)) => own.words().cmp(&other.words()),
            _ => self.as_bytes().cmp(other.as_bytes()),
        }
    }
}

impl PartialOrd for Text {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Text {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            // A multiplicative hash mixes bytes, but it would hardly notice the first letters of a word.
            Self::Short(short) => state.write(&short.padded),
            Self::Long(long) => long.hash(state),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_of_every_length_read_and_sort_as_strings_do() {
        let endings = |length| ["-", "a", "z"].map(|last| "a".repeat(length) + last);
        let strings = Vec::from_iter((0..64).flat_map(endings));
        for one in &strings {
            let (text, mut appended) = (Text::new(one.as_bytes()), vec![b'!']);
            text.append_to(&mut appended);
            assert_eq!((&*text, &appended[1..]), (&**one, one.as_bytes()));
            for other in &strings {
                let others = Text::new(other.as_bytes());
                assert_eq!((text.cmp(&others), text == others), (one.cmp(other), one == other));
            }
        }
    }
}
