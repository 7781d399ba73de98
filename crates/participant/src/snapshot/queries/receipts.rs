//! Finality receipts, put together when they are asked for. A commit stores only what its updates
//! lack: salts, hashes and the mediator's signature.

use std::collections::BTreeMap;

use envelope::Signature;
use ledger::{Code, Outcome, Party, Problem, TradeKey, Update};
use seal::{ConsortiumKeys, Excerpt, Finality, Receipt};
use store::{Read, StoreError};

use crate::CommitOffsets;
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::{ERAS, Names, TRADES, TradeRecord, UpdatePlace};

/// Returns all that this node was shown of each trade of a commit, with the mediator's signature. It leaves
/// out a trade of which it has pruned some, or in which it had a party that is not among `parties`.
pub fn stored_commit<'a>(
    db: &dyn Read,
    names: &Names,
    CommitOffsets { requested_at, committed_at }: CommitOffsets,
    parties: impl IntoIterator<Item = &'a Party>,
) -> Result<Vec<(Excerpt, Signature)>, StoreError> {
    let (mut proofs, mut legs) = (Vec::new(), BTreeMap::new());
    for party in parties {
        for found in UpdatePlace::first(committed_at, requested_at).entries(db, party) {
            let (place, entry) = found?;
            let Update { submitter, trade_id, legs: own, .. } = entry.to_update(place, names)?;
            legs.extend(entry.places().into_iter().zip(own));
            proofs.extend(entry.proof.map(|it| (TradeKey { submitter, id: trade_id }, it)));
        }
    }
    let trades = proofs.into_iter().filter_map(|(key, mut proof)| {
        let (authority, signature, place) = (proof.authority, proof.signature, proof.batch.take());
        let tree = proof.into_tree(requested_at);
        let before = usize::from(place.as_ref().map_or(0, |it| it.legs_before));
        let span = before + 1..before + tree.blinding.leaf_count();
        let own =
            Vec::from_iter(legs.extract_if(.., |index, _| span.contains(&usize::from(*index))));
        let is_whole = own.len() == tree.leg_salts.len();
        is_whole.then(|| (Excerpt::new(key, authority, own, tree).in_batch(place), signature))
    });
    Ok(trades.collect())
}

impl LedgerSnapshot<'_> {
    pub fn receipt(&self, party: &Party, key: &TradeKey) -> Answer<Receipt> {
        self.check_hosts(party)?;
        // A neighbour's trade gets the same answer as one that does not exist.
        let names = &self.context.names;
        let record = TRADES.get(self.db, key)?.filter(|record| record.has_party(party, names));
        let outcome = record.as_ref().and_then(TradeRecord::outcome);
        let (
            Some(TradeRecord { requested_at, parties, .. }),
            Some((Outcome::Committed, committed_at)),
        ) = (record, outcome)
        else {
            let what = format!("{party} has no such commit up to offset {}", self.offset);
            return Err(Problem::new(Code::NotCommitted, what).into());
        };
        let horizon = self.horizon()?;
        if committed_at <= horizon {
            return Err(self.context.history_pruned(horizon).into());
        }

        let lost = || StoreError::Damaged("a commit's rows do not make a receipt".into());
        let offsets = CommitOffsets { requested_at, committed_at };
        // The neighbours' legs too, since their hashes are not stored.
        let parties = parties.iter().map(|number| names.parties.name(*number));
        let parties = parties.collect::<Result<Vec<_>, _>>()?;
        let mut trades = stored_commit(self.db, names, offsets, &parties)?.into_iter();
        let (whole, signature) =
            trades.find(|(it, _)| it.header.value.key == *key).ok_or_else(lost)?;

        let directory = &self.context.directory;
        let trade = whole.narrow_to(party, directory).ok_or_else(lost)?;
        let finality = Finality {
            party: party.clone(),
            root: trade.root(directory).ok_or_else(lost)?,
            trade,
            requested_at,
            committed_at,
            mediator_signature: signature,
        };
        Ok(finality.sign(self.context.keyring.secret()))
    }

    pub fn public_keys(&self) -> Answer<ConsortiumKeys> {
        Ok(ConsortiumKeys { directory: self.registry()?.directory, ..self.keys_without_names()? })
    }

    /// Up to where the ledger has run under a format before 7. It is zero if it never has.
    pub fn upgraded_at(&self) -> Answer<ledger::Offset> {
        let row = crate::state::schema::UPGRADED_AT.get(self.db, &())?;
        Ok(if self.context.is_live() { row.unwrap_or_default() } else { self.offset })
    }

    pub fn keys_without_names(&self) -> Answer<ConsortiumKeys> {
        let eras = ERAS.with_prefix(self.db, &()).collect::<Result<_, _>>()?;
        Ok(ConsortiumKeys {
            eras,
            directory: Default::default(),
            abandoned: self.context.abandoned.to_vec(),
        })
    }
}
