//! What the log has decided about amendments, requests to cancel and changes of mandates: which have taken
//! effect, when each thing was last changed, and what an abandoned history did to it.

use ledger::{Instrument, Offset, Party, Reference, TradeKey};
use store::{Read, StoreError, Transaction};
use stream::DedupKey;

use crate::Context;
use crate::state::schema::{
    AMENDMENTS, BARRIERS, CHANGE_SPANS, FIRST_CANCELLATIONS, HELD_TO_CANCEL, LAST_CHANGES,
    LOST_CHANGES, LostChanges, MadeChange,
};

/// Stands in the place of a nonce in a repetition that puts on no hold but that of a request to cancel.
pub const ONLY_TO_CANCEL: u64 = 0;
/// Stands in that place for the span of the hold with which a frozen offer was last given again.
pub const THAW: u64 = 1;

/// Something that its party can change. It is a hash of its names, so the rows are small.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Changeable(DedupKey);

impl Changeable {
    /// Has the nonces from before the upgrade, of which the store does not say what they changed.
    pub const INHERITED: Self = Self(DedupKey([0; 16]));

    pub fn instruction(party: &Party, key: &TradeKey) -> Self {
        Self::named(
            [b"instruction", party.as_bytes(), key.submitter.as_bytes(), key.id.as_bytes()]
                .join(&0),
        )
    }

    pub fn offer(party: &Party, reference: &Reference) -> Self {
        Self::named(format!("offer\0{party}\0{reference}"))
    }

    /// Both sides' requests to cancel that offer.
    pub fn requests_to_cancel(party: &Party, reference: &Reference) -> Self {
        Self::named(format!("requests\0{party}\0{reference}"))
    }

    pub fn mandate(grantor: &Party, grantee: &Party, instrument: &Instrument) -> Self {
        Self::named(format!("mandate\0{grantor}\0{grantee}\0{instrument}"))
    }

    /// A revocation that names no instrument changes this, whatever is on file.
    pub fn all_mandates(grantor: &Party, grantee: &Party) -> Self {
        Self::named(format!("mandates\0{grantor}\0{grantee}"))
    }

    pub fn key(self) -> DedupKey {
        self.0
    }

    fn named(names: impl AsRef<[u8]>) -> Self {
        let hash = blake3::hash(names.as_ref());
        Self(DedupKey(*hash.as_bytes().first_chunk().expect("it has 32 bytes")))
    }

    /// The offset and the nonce of its last change.
    pub fn last_change(self, db: &dyn Read) -> Result<Option<(Offset, Option<u64>)>, StoreError> {
        LAST_CHANGES.get(db, &self.0)
    }

    pub fn was_amended_by(self, db: &dyn Read, nonce: u64) -> Result<bool, StoreError> {
        Ok(AMENDMENTS.get(db, &(self.0, nonce))?.is_some())
    }

    pub fn span(self, db: &dyn Read, nonce: u64) -> Result<Option<(Offset, Offset)>, StoreError> {
        CHANGE_SPANS.get(db, &(self.0, nonce))
    }

    /// For a change that is about to be noted, of an offer that was `made_at` that offset.
    pub fn note_span(
        self,
        db: &mut Transaction,
        context: &Context,
        nonce: u64,
        (made_at, now): (Offset, Offset),
    ) -> Result<(), StoreError> {
        if context.is_revised() {
            let after = self.last_change(db)?.map_or(made_at, |(at, _)| at.max(made_at));
            CHANGE_SPANS.put(db, &(self.0, nonce), &(after, now));
        }
        Ok(())
    }

    pub fn lost_changes(self, db: &dyn Read) -> Result<LostChanges, StoreError> {
        Ok(LOST_CHANGES.get(db, &self.0)?.unwrap_or_default())
    }

    pub fn note_loss(self, db: &mut Transaction, change: &MadeChange) -> Result<(), StoreError> {
        let lost = self.lost_changes(db)?.with_lost(change);
        LOST_CHANGES.put(db, &self.0, &lost);
        Ok(())
    }

    pub fn held_to_cancel_at(self, db: &dyn Read) -> Result<Option<u32>, StoreError> {
        HELD_TO_CANCEL.get(db, &self.0)
    }

    pub fn note_held_to_cancel(self, db: &mut Transaction, context: &Context, revision: u32) {
        if is_kept(context) {
            HELD_TO_CANCEL.put(db, &self.0, &revision);
        }
    }

    pub fn note_change(
        self,
        db: &mut Transaction,
        context: &Context,
        nonce: Option<u64>,
        now: Offset,
    ) {
        if is_kept(context) {
            LAST_CHANGES.put(db, &self.0, &(now, nonce));
        }
    }

    pub fn note_nonce(self, db: &mut Transaction, nonce: u64) {
        AMENDMENTS.put(db, &(self.0, nonce), &());
    }

    pub fn note_amendment(
        self,
        db: &mut Transaction,
        context: &Context,
        change: &MadeChange,
    ) -> Result<(), StoreError> {
        if !is_kept(context) {
            return Ok(());
        }
        self.note_change(db, context, change.nonce, change.at);
        if let Some(nonce) = change.nonce {
            self.note_nonce(db, nonce);
            let lost = LOST_CHANGES.get(db, &self.0)?;
            if let Some(lost) = lost.filter(|it| !it.made_at.contains_key(&nonce)) {
                LOST_CHANGES.put(db, &self.0, &lost.followed_by(change));
            }
        }
        Ok(())
    }

    pub fn first_cancelled_at(self, db: &dyn Read) -> Result<Option<Offset>, StoreError> {
        FIRST_CANCELLATIONS.get(db, &self.0)
    }

    pub fn note_lost_cancellation(
        self,
        db: &mut Transaction,
        at: Offset,
    ) -> Result<(), StoreError> {
        let first = self.first_cancelled_at(db)?.map_or(at, |it| it.min(at));
        FIRST_CANCELLATIONS.put(db, &self.0, &first);
        Ok(())
    }
}

/// For the offset of the upgrade, so that no nonce which is remembered until then is forgotten.
pub fn inherit_nonces(db: &mut Transaction) -> Result<(), StoreError> {
    for nonce in BARRIERS.get(db, &())?.unwrap_or_default() {
        AMENDMENTS.put(db, &(Changeable::INHERITED.0, nonce), &());
    }
    Ok(())
}

/// Until format 6, the store has none of these rows.
pub fn is_kept(context: &Context) -> bool {
    context.protocol().allows(base::version::Feature::OrderedChanges)
}

pub fn nonce_of(tag: DedupKey) -> u64 {
    u64::from_be_bytes(*tag.0.first_chunk().expect("it has 16 bytes"))
}
