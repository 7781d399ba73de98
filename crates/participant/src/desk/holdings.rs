//! Balances and contracts, as of any offset that the node has reached.
//!
//! The store holds the present. The past is the present less what has been created since, plus what
//! has been consumed since, so a read costs more the further back it goes.

use std::collections::BTreeMap;

use ledger::{Balance, Code, Contract, ContractId, Instrument, Offset, Party, Problem};
use serde::{Deserialize, Serialize};
use store::StoreError;

use super::{Answer, Desk};
use crate::schema::{Account, CONTRACTS, HOLDERS, HOLDINGS, Holding, Slot, Stored, UNDO, Undo};

/// Which accounts a party asks about.
pub struct Holdings {
    pub party: Party,
    pub instrument: Option<Instrument>,
    /// Everybody's holdings of what the party issues, rather than the party's own.
    pub as_issuer: bool,
}

/// Where a page ended. It only narrows a read, so a forged one shows nothing more.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cursor {
    pub offset: Offset,
    account: Account,
    slot: Slot,
}

pub struct Page {
    pub contracts: Vec<Contract>,
    pub next: Option<Cursor>,
}

type Accounts<'a> = Box<dyn Iterator<Item = Result<(Account, Holding), StoreError>> + 'a>;

impl Desk<'_> {
    pub fn balances(&self, holdings: &Holdings, at: Offset) -> Answer<Vec<Balance>> {
        let mut balances = Vec::new();
        for row in self.accounts(holdings, None, at)? {
            let (account, holding) = row?;
            let next_change = self.changes_after(&account, &holding, at).next().transpose()?;
            let totals = next_change.map_or(holding.totals, |undo| undo.before);
            if totals.pooled.contracts + totals.lots.contracts > 0 {
                let narrow = |amount| u64::try_from(amount).unwrap_or(u64::MAX);
                balances.push(Balance {
                    owner: account.0,
                    instrument: account.1,
                    amount: narrow(totals.pooled.amount),
                    contracts: totals.pooled.contracts,
                    amount_in_lots: narrow(totals.lots.amount),
                    lots: totals.lots.contracts,
                });
            }
        }
        Ok(balances)
    }

    pub fn contracts(
        &self,
        holdings: &Holdings,
        at: Offset,
        after: Option<&Cursor>,
        page_size: usize,
    ) -> Answer<Page> {
        let (mut contracts, mut last) = (Vec::new(), None);
        for row in self.accounts(holdings, after.map(|cursor| &cursor.account), at)? {
            let (account, holding) = row?;
            let after = after.filter(|cursor| cursor.account == account).map(|cursor| &cursor.slot);
            // One more than fits shows whether there is another page.
            let wanted = page_size - contracts.len() + 1;
            for (slot, stored) in self.live_at(&account, &holding, at, after, wanted)? {
                if contracts.len() == page_size {
                    return Ok(Page { contracts, next: last });
                }
                contracts.push(stored.contract(&account, &slot));
                last = Some(Cursor { offset: at, account: account.clone(), slot });
            }
        }
        Ok(Page { contracts, next: None })
    }

    /// In order, from `first` on.
    fn accounts<'a>(
        &'a self,
        holdings: &'a Holdings,
        first: Option<&'a Account>,
        at: Offset,
    ) -> Answer<Accounts<'a>> {
        if at > self.offset {
            return Err(Problem::new(Code::NotReady, "The node has not read that far").into());
        }
        let Holdings { party, instrument, as_issuer } = holdings;
        self.check_hosts(party)?;
        if let Some(instrument) = instrument {
            self.context.directory.issuer(instrument)?;
        }
        if !as_issuer {
            return Ok(match (instrument, first) {
                (Some(only), _) => {
                    Box::new(HOLDINGS.with_prefix(self.db, &(party.clone(), only.clone())))
                }
                (None, Some((_, first))) => {
                    Box::new(HOLDINGS.between(self.db, &(party.clone(), first.clone()), party))
                }
                (None, None) => Box::new(HOLDINGS.with_prefix(self.db, party)),
            });
        }
        let issued = self.context.directory.instruments.iter().filter(move |(name, listing)| {
            listing.issuer == *party
                && instrument.as_ref().is_none_or(|only| only == *name)
                && first.is_none_or(|(_, first)| *name >= first)
        });
        let holders = issued.flat_map(move |(name, _)| -> Box<dyn Iterator<Item = _>> {
            match first.filter(|(_, first)| first == name) {
                Some((owner, _)) => {
                    Box::new(HOLDERS.between(self.db, &(name.clone(), owner.clone()), name))
                }
                None => Box::new(HOLDERS.with_prefix(self.db, name)),
            }
        });
        Ok(Box::new(holders.map(|row| {
            let ((instrument, owner), ()) = row?;
            let account = (owner, instrument);
            let holding = HOLDINGS.get(self.db, &account)?.unwrap_or_default();
            Ok((account, holding))
        })))
    }

    /// The first `wanted` of an account's contracts that were live at `at`.
    fn live_at(
        &self,
        account: &Account,
        holding: &Holding,
        at: Offset,
        after: Option<&Slot>,
        wanted: usize,
    ) -> Result<BTreeMap<Slot, Stored>, StoreError> {
        let belongs = |slot: &Slot, stored: &Stored| {
            stored.id(slot).offset <= at && after.is_none_or(|after| slot > after)
        };
        let key = |slot: &Slot| (account.clone(), slot.clone());
        let oldest = Slot::Pooled(holding.oldest);
        let newest = Slot::Pooled(ContractId { offset: at, leg: u8::MAX, serial: u32::MAX });
        let pooled =
            CONTRACTS.between(self.db, &key(after.unwrap_or(&oldest).max(&oldest)), &key(&newest));
        let lots = (holding.totals.lots.contracts > 0).then(|| {
            let first = after.unwrap_or(&newest).max(&newest);
            CONTRACTS.between(self.db, &key(first), account)
        });

        let mut found = BTreeMap::new();
        for row in pooled.chain(lots.into_iter().flatten()) {
            let ((_, slot), stored) = row?;
            if belongs(&slot, &stored) {
                found.insert(slot, stored);
            }
            if found.len() == wanted {
                break;
            }
        }
        for undo in self.changes_after(account, holding, at) {
            found.extend(undo?.consumed.into_iter().filter(|(slot, stored)| belongs(slot, stored)));
            while found.len() > wanted {
                found.pop_last();
            }
        }
        Ok(found)
    }

    fn changes_after(
        &self,
        account: &Account,
        holding: &Holding,
        at: Offset,
    ) -> impl Iterator<Item = Result<Undo, StoreError>> {
        let rows = (holding.changed_at > at)
            .then(|| UNDO.between(self.db, &(account.clone(), Offset(at.0 + 1)), account));
        rows.into_iter().flatten().map(|row| row.map(|(_, undo)| undo))
    }
}
