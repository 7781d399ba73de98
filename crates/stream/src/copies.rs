//! Carbon copies: submissions whose sender is sure to receive all that the other recipients do.
//!
//! The common part of such a submission ends in a mark, and the sender's own part lists every
//! recipient's. The sequencer compares the ciphertexts, and takes it only if the copies are true. So a
//! recipient that sees the mark knows that the sender's nodes have read the same bytes at the same
//! timestamp, even if a thief of their keys wrote them.

use bytes::{Buf, BufMut};

use crate::{Delivery, MemberId, Submission};

const MARK: &[u8] = b"with copies";

impl Submission {
    /// The sender's part becomes the list of all parts, with the one that it had, or else an empty one.
    pub fn with_copies_for(mut self, sender: MemberId) -> Self {
        let own = self.parts.partition_point(|(member, _)| *member < sender);
        if self.parts.get(own).is_none_or(|(member, _)| *member != sender) {
            self.parts.insert(own, (sender, Default::default()));
        }
        let mut list = Vec::new();
        for (member, part) in &self.parts {
            list.put_u16(member.0);
            list.put_u32(u32::try_from(part.len()).unwrap_or(u32::MAX));
            list.put_slice(part);
        }
        self.parts[own].1 = list.into();
        Self { common: [&self.common, MARK].concat().into(), ..self }
    }

    pub fn is_copied(&self) -> bool {
        self.common.ends_with(MARK)
    }

    /// Whether it has the mark, and the sender's part is not a true list of the others.
    pub(crate) fn has_false_copies(&self, sender: MemberId) -> bool {
        if !self.is_copied() {
            return false;
        }
        let Some((_, list)) = self.parts.iter().find(|(member, _)| *member == sender) else {
            return true;
        };
        let mut copies = read_list(list);
        let are_true = self.parts.iter().all(|(member, part)| {
            copies.next().is_some_and(|(to, copy)| to == *member && (to == sender || copy == part))
        });
        !are_true || copies.next().is_some()
    }
}

impl Delivery {
    /// Whether the sequencer has checked that the sender receives a copy of this.
    pub fn is_copied(&self) -> bool {
        self.common.ends_with(MARK)
    }

    /// Every recipient and its part, if this is the sender's own delivery and [is copied](Self::is_copied).
    pub fn copies(&self) -> impl Iterator<Item = (MemberId, &[u8])> {
        read_list(&self.part)
    }
}

fn read_list(mut list: &[u8]) -> impl Iterator<Item = (MemberId, &[u8])> {
    std::iter::from_fn(move || {
        let (member, length) = (list.try_get_u16().ok()?, list.try_get_u32().ok()?);
        Some((MemberId(member), list.split_off(..length as usize)?))
    })
}
