//! The compact encoding of what participants send each other. Parties and instruments travel as their
//! numbers in the directory, so no length depends on which is meant, and nothing needs padding.
//!
//! A message is the list of its [detached](ListedName::detach) names, and then the rest of it. Nothing is
//! hashed in this form. Leaves hash the names themselves, so a receipt needs no directory, and a reader
//! to which a number means another name rebuilds another root.

use std::str::FromStr;

use commit::codec::{Malformed, append, decode_bounded, encode, require, take};
use ledger::{ListedName, Packed};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Directory, Number};

/// This is three times what the largest trade needs. Each name costs its writer three bytes, and its reader a look-up.
pub const MAX_NAMES: usize = 1024;

/// A name takes 24 bits. The top bit says whether it is an instrument, and the others have its number.
const INSTRUMENT: u32 = 1 << 23;
/// This number says that the name is not in the writer's directory, and follows [packed](Packed).
const UNLISTED: u32 = INSTRUMENT - 1;

pub fn write(value: &impl Serialize, directory: &Directory) -> Vec<u8> {
    write_with_names(value, directory).0
}

pub fn read<T: DeserializeOwned>(bytes: &[u8], directory: &Directory) -> Result<T, Malformed> {
    let (names, rest) = read_names(bytes, MAX_NAMES, directory)?;
    attach(names, rest)
}

/// For a message that no root covers. It ends with a checksum of its names, since a log that has been
/// resumed may have given their numbers to others.
pub fn write_checked(value: &impl Serialize, directory: &Directory) -> Vec<u8> {
    write_padded(value, directory, |length| length)
}

/// The same, with zeros after the value, up to the length that `padded` makes of its own.
pub fn write_padded(
    value: &impl Serialize,
    directory: &Directory,
    padded: impl FnOnce(usize) -> usize,
) -> Vec<u8> {
    let (mut bytes, names) = write_with_names(value, directory);
    bytes.resize(padded(bytes.len()).max(bytes.len()), 0);
    bytes.extend(checksum(&names));
    bytes
}

pub fn read_checked<T: DeserializeOwned>(
    bytes: &[u8],
    max_names: usize,
    directory: &Directory,
) -> Result<T, Malformed> {
    let (bytes, written) = bytes.split_last_chunk().ok_or(Malformed)?;
    let (names, rest) = read_names(bytes, max_names, directory)?;
    require(checksum(&names) == *written)?;
    attach(names, rest)
}

fn write_with_names(value: &impl Serialize, directory: &Directory) -> (Vec<u8>, Vec<ListedName>) {
    let Directory { parties, instruments, .. } = directory;
    let (rest, names) = ListedName::detach(|| encode(value));
    let mut bytes = Vec::with_capacity(3 * names.len() + rest.len() + 8);
    append(&mut bytes, &names.len());
    for name in &names {
        let (kind, number, listed) = match name {
            ListedName::Party(it) => (0, parties.number(it), parties.len()),
            ListedName::Instrument(it) => (INSTRUMENT, instruments.number(it), instruments.len()),
        };
        // If some numbers of a kind do not fit, none is used, or lengths would tell early names from late ones.
        let number = number.filter(|_| listed <= UNLISTED as usize);
        bytes.extend(&(kind | number.map_or(UNLISTED, |it| it.0)).to_le_bytes()[..3]);
        if number.is_none() {
            append(&mut bytes, &Packed::of(name));
        }
    }
    bytes.extend(rest);
    (bytes, names)
}

fn read_names<'a>(
    mut bytes: &'a [u8],
    max_names: usize,
    Directory { parties, instruments, .. }: &Directory,
) -> Result<(Vec<ListedName>, &'a [u8]), Malformed> {
    let count: usize = take(&mut bytes)?;
    require(count <= max_names.min(bytes.len() / 3))?;
    let mut names = Vec::with_capacity(count);
    for _ in 0..count {
        let [low, middle, high] = take(&mut bytes)?;
        let code = u32::from_le_bytes([low, middle, high, 0]);
        names.push(match code & INSTRUMENT {
            0 => ListedName::Party(read_name(code, &mut bytes, |it| parties.name(it))?),
            _ => ListedName::Instrument(read_name(code, &mut bytes, |it| instruments.name(it))?),
        });
    }
    Ok((names, bytes))
}

fn read_name<N: FromStr>(
    code: u32,
    rest: &mut &[u8],
    look_up: impl FnOnce(Number) -> Option<N>,
) -> Result<N, Malformed> {
    let name = match code & !INSTRUMENT {
        UNLISTED => take::<Packed>(rest)?.parse(),
        number => look_up(Number(number)),
    };
    name.ok_or(Malformed)
}

fn attach<T: DeserializeOwned>(names: Vec<ListedName>, rest: &[u8]) -> Result<T, Malformed> {
    ListedName::attach(names, || decode_bounded(rest)).ok_or(Malformed)?
}

/// It guards against an accident, and not an attacker: the message is authentic, and only governors give numbers.
fn checksum(names: &[ListedName]) -> [u8; 4] {
    let mut letters = Vec::with_capacity(16 * names.len());
    for name in names {
        letters.extend_from_slice(name.as_bytes());
        letters.push(0);
    }
    crc32fast::hash(&letters).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use ledger::{Instrument, InstrumentKind, Party, TradeId};
    use stream::MemberId;

    use super::*;
    use crate::Listing;

    type Names = (Party, Instrument, TradeId);

    fn names(party: &str, id: &str) -> Names {
        (party.parse().unwrap(), "EUR".parse().unwrap(), id.parse().unwrap())
    }

    fn directory<S: AsRef<str>>(parties: impl IntoIterator<Item = S>) -> Directory {
        let (issuer, instrument, _) = names("a", "1");
        let parties = parties.into_iter().map(|it| (it.as_ref().parse().unwrap(), MemberId(2)));
        let instruments = [(instrument, Listing { kind: InstrumentKind::Cash, issuer })];
        let (parties, instruments) = (parties.collect(), instruments.into_iter().collect());
        Directory { parties, instruments, ..Directory::default() }
    }

    #[test]
    fn no_length_depends_on_a_names_spelling_or_on_its_number() {
        let directory = directory((0..70_000).map(|number| format!("p{number}")));
        let lengths = [names("p0", "1"), names("p69999", &"z".repeat(64))].map(|names| {
            let bytes = write(&names, &directory);
            assert_eq!(read(&bytes, &directory), Ok(names));
            bytes.len()
        });
        assert_eq!(lengths, [1 + 3 + 3 + 49; 2]);
    }

    #[test]
    fn a_name_that_the_directory_lacks_still_arrives() {
        let (sent, directory) = (names("stranger", "1"), directory(["a"]));
        assert_eq!(read(&write(&sent, &directory), &directory), Ok(sent));
    }

    #[test]
    fn a_checked_message_is_not_read_where_its_numbers_mean_other_names() {
        let sent = names("b", "1");
        let bytes = write_checked(&sent, &directory(["a", "b"]));
        let read = |parties: &[&str]| read_checked::<Names>(&bytes, MAX_NAMES, &directory(parties));
        assert_eq!(read(&["a", "b", "c"]), Ok(sent));
        assert_eq!([read(&["a", "c", "b"]), read(&["a"])], [Err(Malformed), Err(Malformed)]);
    }

    #[test]
    fn a_message_has_a_bounded_number_of_names_and_a_place_for_each() {
        let (directory, (party, ..)) = (&directory(["a"]), names("a", "1"));
        let reads = |count| read::<Vec<Party>>(&write(&vec![&party; count], directory), directory);
        assert!(reads(MAX_NAMES).is_ok() && reads(MAX_NAMES + 1).is_err());
        let two = write(&(&party, &party), directory);
        assert!(read::<Party>(&two, directory).is_err());
        assert!(read::<[Party; 3]>(&two, directory).is_err());
        assert!(read::<(Party, Instrument)>(&two, directory).is_err());
    }
}
