//! Checksummed records, for everything that is stored: a length, a CRC-32, then the bytes.

use std::fmt::Display;

use base::version::{self, Mismatch, Version};
use bytes::{Buf, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const HEADER_BYTES: usize = 8;

/// What a checksum starts from. A record that was written with one salt is damaged under any other.
#[derive(Clone, Copy)]
pub struct Salt(u32);

impl Salt {
    const NONE: Self = Self(0);

    /// The checksum of the record that `bytes` begin with.
    pub fn of_record(bytes: &[u8]) -> Option<Self> {
        Some(Self(u32::from_le_bytes(*bytes.get(4..)?.first_chunk()?)))
    }
}

/// Appends one record that holds `pieces` end to end.
pub fn put(buffer: &mut Vec<u8>, pieces: &[&[u8]]) {
    put_salted(buffer, Salt::NONE, pieces);
}

pub fn put_salted(buffer: &mut Vec<u8>, salt: Salt, pieces: &[&[u8]]) {
    let length = pieces.iter().map(|piece| piece.len()).sum::<usize>();
    let length = u32::try_from(length).expect("records are bounded").to_le_bytes();
    buffer.extend_from_slice(&length);
    buffer.extend_from_slice(&checksum(salt, length, pieces).to_le_bytes());
    pieces.iter().for_each(|piece| buffer.extend_from_slice(piece));
}

/// Appends one record that holds the mark of `version`, and then a `value` that every format encodes alike.
pub fn put_value<T: Serialize>(buffer: &mut Vec<u8>, version: Version, value: &T) {
    put_marked(buffer, version, &postcard::to_stdvec(value).expect("our records serialise"));
}

/// The same, for a `value` that is already encoded in the form of `version`.
pub fn put_marked(buffer: &mut Vec<u8>, version: Version, value: &[u8]) {
    put(buffer, &[&version.mark(), value]);
}

/// The size, header included, of the record that `bytes` begin with.
pub fn record_bytes(bytes: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

/// Takes one record off the front, unless it is torn or damaged.
pub fn take(bytes: &mut Bytes) -> Option<Bytes> {
    take_salted(bytes, Salt::NONE)
}

pub fn take_salted(bytes: &mut Bytes, salt: Salt) -> Option<Bytes> {
    let end = record_bytes(bytes)?;
    let payload = bytes.get(HEADER_BYTES..end)?;
    let expected = u32::from_le_bytes(*bytes[4..].first_chunk()?);
    if checksum(salt, *bytes.first_chunk()?, &[payload]) != expected {
        return None;
    }
    let payload = bytes.slice(HEADER_BYTES..end);
    bytes.advance(end);
    Some(payload)
}

/// `None` if it is torn or damaged. The error is for an intact record of another version, which is
/// part of `what`.
pub fn take_value<T: DeserializeOwned>(
    bytes: &mut Bytes,
    what: impl Display,
) -> Result<Option<T>, Mismatch> {
    Ok(take_marked(bytes, what)?.and_then(|(_, value)| postcard::from_bytes(&value).ok()))
}

/// The same, for a value that must be decoded in the form of its version.
pub fn take_marked(
    bytes: &mut Bytes,
    what: impl Display,
) -> Result<Option<(Version, Bytes)>, Mismatch> {
    let Some(record) = take(bytes) else { return Ok(None) };
    let (version, value) = version::unmarked(&record, what)?;
    Ok(Some((version, record.slice_ref(value))))
}

/// It covers the length, so that a run of zeros is not a valid empty record.
fn checksum(salt: Salt, length: [u8; 4], pieces: &[&[u8]]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt.0);
    hasher.update(&length);
    pieces.iter().for_each(|piece| hasher.update(piece));
    hasher.finalize()
}
