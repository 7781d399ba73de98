//! How notices travel: all that are for one recipient in one part, under the key that it shares with the sender.
//!
//! A part either spells its names out or gives their numbers, and its purpose tells which. Format 4 has only the
//! first form. Later formats use it for the few notices whose reader may have an older directory.
//!
//! On a resumed log, a part begins with the ticket. So one that was made before a resumption is passed over after it.

use std::collections::BTreeMap;

use base::version::Feature;
use commit::codec::{MAX_STRINGS, Malformed, decode_bounded, encode, require};
use commit::{Keyring, Message};
use envelope::Purpose;
use ledger::{NameWidths, Offset};
use seal::{Directory, compact};
use stream::{Class, DedupKey, Delivery, MemberId, Submission};

use super::Notice;

const SPELLED: Purpose = "harbourline notice";
const NUMBERED: Purpose = "harbourline compact notice";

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
        Self::write(notices, once, expires_at, author, |it| (SPELLED, widths.pad(|| encode(&it))))
    }

    pub(crate) fn numbered_submission(
        notices: impl IntoIterator<Item = (MemberId, Self)>,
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
        Self::write(notices, once, expires_at, author, |it| {
            (NUMBERED, compact::write_checked(&it, directory))
        })
    }

    fn write(
        notices: impl IntoIterator<Item = (MemberId, Self)>,
        once: DedupKey,
        expires_at: Offset,
        author: &Keyring,
        plaintext: impl Fn(&[Self]) -> (Purpose, Vec<u8>),
    ) -> Result<Submission, Malformed> {
        let mut by_recipient = BTreeMap::<MemberId, Vec<Self>>::new();
        for (recipient, notice) in notices {
            by_recipient.entry(recipient).or_default().push(notice);
        }
        let parts = by_recipient.into_iter().map(|(recipient, notices)| {
            let (purpose, mut plaintext) = plaintext(&notices);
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

fn heading(keyring: &Keyring) -> Vec<u8> {
    keyring.roster().ticket().map_or_else(Vec::new, |it| it.0.to_be_bytes().into())
}
