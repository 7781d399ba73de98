//! Finality receipts, put together when they are asked for. A commit stores only what its updates
//! lack: salts, hashes and the mediator's signature.

use std::collections::BTreeMap;

use ledger::{Code, Outcome, Party, Problem, TradeKey};
use seal::{ConsortiumKeys, Excerpt, Finality, Header, Receipt, Salted};
use store::StoreError;

use super::{Answer, Desk};
use crate::schema::{ERAS, HORIZON, PROOFS, Proof, TRADES, TradeRecord, UPDATES};

impl Desk<'_> {
    pub fn receipt(&self, party: &Party, key: &TradeKey) -> Answer<Receipt> {
        self.check_hosts(party)?;
        // A neighbour's trade gets the same answer as one that does not exist.
        let record = TRADES.get(self.db, key)?.filter(|record| record.parties.contains(party));
        let outcome = record.as_ref().and_then(TradeRecord::outcome);
        let (
            Some(TradeRecord { requested_at, parties, .. }),
            Some((Outcome::Committed, committed_at)),
        ) = (record, outcome)
        else {
            let what = format!("{party} has no such commit up to offset {}", self.offset);
            return Err(Problem::new(Code::NotCommitted, what).into());
        };
        if let Some(horizon) = HORIZON.get(self.db, &())?.filter(|it| committed_at <= *it) {
            return Err(Problem::history_pruned(horizon).into());
        }

        let lost = || StoreError::Damaged("a commit's rows do not make a receipt".into());
        let Proof { authority, tree_proof, secret, signature } =
            PROOFS.get(self.db, &committed_at)?.ok_or_else(lost)?;
        // The neighbours' legs too, since their hashes are not stored.
        let mut legs = BTreeMap::new();
        for hosted in parties {
            let row = (hosted, committed_at, requested_at);
            let entry = UPDATES.get(self.db, &row)?.ok_or_else(lost)?;
            legs.extend(entry.places().into_iter().zip(entry.into_update(row).legs));
        }
        let legs = legs.into_iter().zip(tree_proof.leg_salts);
        let header = Header { key: key.clone(), expires_at: tree_proof.expires_at, authority };
        let whole = Excerpt {
            header: Salted { salt: tree_proof.header_salt, value: header },
            legs: legs.map(|((place, value), salt)| (place, Salted { salt, value })).collect(),
            blinding: tree_proof.blinding,
            sides: tree_proof.sides,
            secret,
        };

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
        let eras = ERAS.with_prefix(self.db, &()).collect::<Result<_, _>>()?;
        Ok(ConsortiumKeys { eras, directory: (*self.context.directory).clone() })
    }
}
