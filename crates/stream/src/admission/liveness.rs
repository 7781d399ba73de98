//! Which members are keeping up with the log, as the leader tells every member.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::MemberId;

/// The members that are keeping up. Every other is *silent*. It is advice for admission control, and is not in
/// the log, so nothing that is voted or decided may depend on it.
///
/// One bit a member, since every change goes to all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Liveness {
    present: Bytes,
    /// From a new leader, which has yet to hear from everybody. It says nothing of the other members.
    is_partial: bool,
}

impl Liveness {
    pub fn partial(self, is_partial: bool) -> Self {
        Self { is_partial, ..self }
    }

    /// What a member that knew `earlier` knows now. Only word that a member is present ends its silence.
    pub fn after(self, earlier: Option<Self>) -> Option<Self> {
        if !self.is_partial {
            return Some(self);
        }
        earlier.map(|earlier| earlier.members().chain(self.members()).collect())
    }

    pub fn missing_from(&self, later: &Self) -> impl Iterator<Item = MemberId> {
        self.members().filter(|member| !later.has(*member))
    }

    fn members(&self) -> impl Iterator<Item = MemberId> {
        let members = (0..=u16::MAX).take(self.present.len() * 8).map(MemberId);
        members.filter(|member| self.has(*member))
    }

    pub fn has(&self, member: MemberId) -> bool {
        let (byte, bit) = place(member);
        self.present.get(byte).is_some_and(|byte| byte & bit != 0)
    }

    pub fn bytes(&self) -> usize {
        self.present.len()
    }
}

impl FromIterator<MemberId> for Liveness {
    fn from_iter<I: IntoIterator<Item = MemberId>>(members: I) -> Self {
        let mut bytes = Vec::new();
        for (byte, bit) in members.into_iter().map(place) {
            bytes.resize(bytes.len().max(byte + 1), 0);
            bytes[byte] |= bit;
        }
        Self { present: bytes.into(), is_partial: false }
    }
}

fn place(member: MemberId) -> (usize, u8) {
    (usize::from(member.0 / 8), 1 << (member.0 % 8))
}
