//! How notices travel: all that are for one recipient in one part, under the key that it shares with the sender.
//!
//! A part either spells its names out or gives their numbers, and its purpose tells which. Format 4 has only the
//! first form. Later formats use it for the few notices whose reader may have an older directory.
//!
//! On a resumed log, a part begins with the ticket. So one that was made before a resumption is passed over after it.
//!
//! Whatever may take consent back is padded to whole blocks, and so is each kind that gives or changes it. So every
//! shape that a revocation, a cancellation or a hold can have is also that of a grant, a later deadline or a release.

use std::collections::BTreeMap;

use base::version::Feature;
use commit::codec::{MAX_STRINGS, Malformed, decode_bounded, encode, require};
use commit::{Keyring, Message};
use envelope::Purpose;
use ledger::{NameWidths, Offset};
use seal::{Directory, compact};
use stream::{Class, DedupKey, Delivery, MemberId, Submission};

use super::{Notice, SideState};
use crate::OfferNotice;

const SPELLED: Purpose = "harbourline notice";
const NUMBERED: Purpose = "harbourline compact notice";
/// It holds any amendment, or a grant for a few dozen instruments.
const BLOCK_BYTES: usize = 256;

/// Members that get a part even if there is no notice for them, each with the least length of that part.
pub(crate) type Shape = BTreeMap<MemberId, usize>;

impl Notice {
    /// For notices that name no party and no instrument.
    pub fn submission(
        notices: impl IntoIterator<Item = (MemberId, Self)>,
        once: DedupKey,
        expires_at: Offset,
        author: &Keyring,
    ) -> Result<Submission, Malformed> {
        Self::padded_submission(notices, once, expires_at, author, NameWidths::default())
    }

    /// It spells the names out, and each counts as the longest of its kind.
    pub(crate) fn padded_submission(
        notices: impl IntoIterator<Item = (MemberId, Self)>,
        once: DedupKey,
        expires_at: Offset,
        author: &Keyring,
        widths: NameWidths,
    ) -> Result<Submission, Malformed> {
        let plaintext = |_, it: &[Self]| (SPELLED, widths.pad(|| encode(&it)));
        Self::write(by_recipient(notices), once, expires_at, author, plaintext)
    }

    pub(crate) fn numbered_submission(
        notices: impl IntoIterator<Item = (MemberId, Self)>,
        shape: &Shape,
        once: DedupKey,
        expires_at: Offset,
        author: &Keyring,
        directory: &Directory,
    ) -> Result<Submission, Malformed> {
        if !author.protocol().allows(Feature::CompactMessages) {
            return Self::padded_submission(
                notices,
                once,
                expires_at,
                author,
                directory.name_widths(),
            );
        }
        let mut notices = by_recipient(notices);
        shape.keys().for_each(|member| _ = notices.entry(*member).or_default());
        let block = if notices.values().flatten().any(Self::is_padded) { BLOCK_BYTES } else { 1 };
        Self::write(notices, once, expires_at, author, |recipient, it| {
            let least = shape.get(&recipient).copied().unwrap_or_default();
            let padded = |length: usize| length.max(least).next_multiple_of(block);
            (NUMBERED, compact::write_padded(&it, directory, padded))
        })
    }

    fn is_padded(&self) -> bool {
        match self {
            Self::Mandates { .. } | Self::Amendment { .. } | Self::Closure { .. } => true,
            Self::Told { .. } | Self::MetChange { .. } => true,
            Self::Side(record) => !matches!(record.state, SideState::Open(_)),
            Self::Offer(it) => {
                matches!(**it, OfferNotice::ChangedByName { .. } | OfferNotice::Closure(_))
            }
            _ => false,
        }
    }

    fn write(
        by_recipient: BTreeMap<MemberId, Vec<Self>>,
        once: DedupKey,
        expires_at: Offset,
        author: &Keyring,
        plaintext: impl Fn(MemberId, &[Self]) -> (Purpose, Vec<u8>),
    ) -> Result<Submission, Malformed> {
        let parts = by_recipient.into_iter().map(|(recipient, notices)| {
            let (purpose, mut plaintext) = plaintext(recipient, &notices);
            plaintext.splice(..0, heading(author));
            Ok((recipient, author.encrypt_for(recipient, purpose, &plaintext)?.into()))
        });
        Ok(Submission {
            class: Class::NewWork,
            expires_at,
            once: Some(once),
            common: encode(&Message::Notice).into(),
            parts: parts.collect::<Result<_, Malformed>>()?,
        })
    }

    /// Succeeds only if the delivery's sender wrote the notices.
    pub fn open(
        delivery: &Delivery,
        reader: &Keyring,
        directory: &Directory,
    ) -> Result<Vec<Self>, Malformed> {
        let decrypt = |purpose| reader.decrypt_from(delivery.sender, purpose, &delivery.part);
        Self::read(decrypt, delivery, reader, directory)
    }

    /// For a delivery that is copied. The sender reads what each recipient does, and any other reader
    /// its own part. Each list of notices comes with its recipient.
    pub(crate) fn open_copied(
        delivery: &Delivery,
        reader: &Keyring,
        directory: &Directory,
    ) -> Vec<(MemberId, Vec<Self>)> {
        if delivery.sender != reader.me() {
            return Vec::from_iter(
                Self::open(delivery, reader, directory).map(|it| (reader.me(), it)),
            );
        }
        let open = |(recipient, part)| {
            let decrypt = |purpose| reader.decrypt_as(recipient, purpose, part);
            Some((recipient, Self::read(decrypt, delivery, reader, directory).ok()?))
        };
        delivery.copies().filter_map(open).collect()
    }

    fn read(
        decrypt: impl Fn(Purpose) -> Result<Vec<u8>, Malformed>,
        delivery: &Delivery,
        reader: &Keyring,
        directory: &Directory,
    ) -> Result<Vec<Self>, Malformed> {
        let decrypt = |purpose| {
            let (mut plaintext, heading) = (decrypt(purpose)?, heading(reader));
            require(plaintext.starts_with(&heading))?;
            plaintext.drain(..heading.len());
            Ok(plaintext)
        };
        // Only changes of mandates have more names than a trade, and their bytes count many times over.
        let may_change_mandates = delivery.is_copied() || delivery.sender == reader.me();
        let max_names = if may_change_mandates { MAX_STRINGS } else { compact::MAX_NAMES };
        let is_read = require(reader.protocol().allows(Feature::CompactMessages));
        match is_read.and_then(|()| decrypt(NUMBERED)) {
            Ok(plaintext) => compact::read_checked(&plaintext, max_names, directory),
            Err(Malformed) => decode_bounded(&decrypt(SPELLED)?),
        }
    }
}

fn by_recipient(
    notices: impl IntoIterator<Item = (MemberId, Notice)>,
) -> BTreeMap<MemberId, Vec<Notice>> {
    let mut by_recipient = BTreeMap::<MemberId, Vec<Notice>>::new();
    for (recipient, notice) in notices {
        by_recipient.entry(recipient).or_default().push(notice);
    }
    by_recipient
}

fn heading(keyring: &Keyring) -> Vec<u8> {
    keyring.roster().ticket().map_or_else(Vec::new, |it| it.0.to_be_bytes().into())
}
