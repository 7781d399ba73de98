//! Which members are keeping up with the log, as the leader tells every member.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::MemberId;

/// The members that are keeping up. Every other is *silent*. It is advice for the door, and is not in
/// the log, so nothing that is voted or decided may depend on it.
///
/// One bit a member, since every change goes to all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attendance(Bytes);

impl Attendance {
    pub fn has(&self, member: MemberId) -> bool {
        let (byte, bit) = place(member);
        self.0.get(byte).is_some_and(|byte| byte & bit != 0)
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

impl FromIterator<MemberId> for Attendance {
    fn from_iter<I: IntoIterator<Item = MemberId>>(members: I) -> Self {
        let mut bytes = Vec::new();
        for (byte, bit) in members.into_iter().map(place) {
            bytes.resize(bytes.len().max(byte + 1), 0);
            bytes[byte] |= bit;
        }
        Self(bytes.into())
    }
}

fn place(member: MemberId) -> (usize, u8) {
    (usize::from(member.0 / 8), 1 << (member.0 % 8))
}
