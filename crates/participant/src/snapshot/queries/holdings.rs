//! Balances and contracts, as of any offset from the node's horizon to where it has read.
//!
//! An account's past is in its queue ([`pool::holding_at`]). Only for lots does a read cost much
//! more the further back it goes.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{
    Account, AccountName, Balance, Code, Comparison, Contract, Instrument, LotName, Offset, Party,
    Problem, ReconciliationReport,
};
use serde::{Deserialize, Serialize};
use store::StoreError;

use crate::reconcile::peer_of;
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::pool;
use crate::state::schema::{
    BUSINESS_DATES_SINCE, ERAS, FIRST_USES, HOLDERS, HOLDINGS, HORIZON, Holding, LOTS, UPGRADED_AT,
};

/// Which accounts a party asks about.
pub struct Holdings {
    pub party: Party,
    pub instrument: Option<Instrument>,
    /// Everybody's holdings of what the party issues, rather than the party's own.
    pub as_issuer: bool,
    /// One of the party's own accounts, or else all of them. An issuer is shown all.
    pub account: Option<AccountName>,
}

/// Where a page ended. It only narrows a read, so a forged one shows nothing more.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cursor {
    pub offset: Offset,
    account: Account,
    place: Place,
}

/// Within an account, pooled contracts are listed by age, and then lots by name.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Place {
    Pooled(u64),
    Lot(LotName),
}

pub struct Page {
    pub contracts: Vec<Contract>,
    pub next: Option<Cursor>,
}

type Accounts<'a> = Box<dyn Iterator<Item = Result<(Account, Holding), StoreError>> + 'a>;

impl LedgerSnapshot<'_> {
    pub fn balances(&self, holdings: &Holdings, at: Offset) -> Answer<Vec<Balance>> {
        Ok(self.balance_page(holdings, at, None, usize::MAX, false)?.0)
    }

    /// Also returns the account with which the next page begins.
    pub fn balance_page(
        &self,
        holdings: &Holdings,
        at: Offset,
        first: Option<&Account>,
        page_size: usize,
        with_emptied: bool,
    ) -> Answer<(Vec<Balance>, Option<Account>)> {
        let mut balances = Vec::new();
        for row in self.accounts(holdings, first, at)? {
            let (account, holding) = row?;
            if balances.len() == page_size {
                return Ok((balances, Some(account)));
            }
            let totals = pool::holding_at(self.db, &account, holding, at)?;
            if totals.pooled.contracts + totals.lots.contracts > 0
                || (with_emptied && self.was_used(&account, holding, totals, at)?)
            {
                // Only a node that approves what it should not can have so much.
                let narrow = |amount| u64::try_from(amount).map_err(|_| too_large(&account));
                let (amount, amount_in_lots) =
                    (narrow(totals.pooled.amount)?, narrow(totals.lots.amount)?);
                balances.push(Balance {
                    owner: account.name(),
                    instrument: account.instrument,
                    amount,
                    contracts: totals.pooled.contracts,
                    amount_in_lots,
                    lots: totals.lots.contracts,
                });
            }
        }
        Ok((balances, None))
    }

    /// Whether an account that was empty at `at` had held anything by then. Lots leave only undo rows.
    fn was_used(&self, account: &Account, now: Holding, then: Holding, at: Offset) -> Answer<bool> {
        if now.changed_at <= at
            || then.end() > 0
            || FIRST_USES.get(self.db, account)?.is_some_and(|it| it <= at)
        {
            return Ok(true);
        }
        let first = pool::undone_after(self.db, account, Offset::ZERO).next().transpose()?;
        if first.is_some_and(|((_, changed_at), _)| changed_at <= at) {
            return Ok(true);
        }
        match self.first_uses_known_from()? {
            known_from if at < known_from => Err(self.context.history_pruned(known_from).into()),
            _ => Ok(false),
        }
    }

    /// Formats 4 and 5 noted no first use. Once their undo rows may be gone, only format 7 tells such accounts from new ones.
    fn first_uses_known_from(&self) -> Answer<Offset> {
        let first_era = ERAS.with_prefix(self.db, &()).next().transpose()?;
        let founded_at = first_era.map_or(Offset::ZERO, |(at, _)| at);
        let has_always_noted =
            BUSINESS_DATES_SINCE.get(self.db, &())?.is_some_and(|it| it <= founded_at);
        if has_always_noted || HORIZON.get(self.db, &())? <= Some(founded_at) {
            return Ok(Offset::ZERO);
        }
        Ok(UPGRADED_AT.get(self.db, &())?.unwrap_or(self.offset))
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
            let after =
                after.filter(|cursor| cursor.account == account).map(|cursor| &cursor.place);
            // One more than fits shows whether there is another page.
            let wanted = page_size - contracts.len() + 1;
            for (place, contract) in self.live_at(&account, holding, at, after, wanted)? {
                if contracts.len() == page_size {
                    return Ok(Page { contracts, next: last });
                }
                contracts.push(contract);
                last = Some(Cursor { offset: at, account: account.clone(), place });
            }
        }
        Ok(Page { contracts, next: None })
    }

    /// Adds to a party's `comparisons` each account that holds something and is not among them.
    pub fn reconciliation_report(
        &self,
        party: &Party,
        comparisons: Vec<Comparison>,
    ) -> Answer<ReconciliationReport> {
        let compared = BTreeSet::from_iter(comparisons.iter().map(Comparison::account));
        let (mut uncompared, mut unshared) = (Vec::new(), Vec::new());
        for as_issuer in [false, true] {
            let holdings =
                Holdings { party: party.clone(), instrument: None, as_issuer, account: None };
            for row in self.accounts(&holdings, None, self.offset)? {
                let (account, holding) = row?;
                let is_listed =
                    compared.contains(&account) || (as_issuer && account.owner == *party);
                if is_listed || holding.pooled.contracts + holding.lots.contracts == 0 {
                    continue;
                }
                match peer_of(&account, self.context.me(), &self.context.directory) {
                    Some(_) => uncompared.push(account),
                    None => unshared.push(account),
                }
            }
        }
        Ok(ReconciliationReport { comparisons, uncompared, unshared })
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
        let Holdings { party, instrument, as_issuer, account: name } = holdings;
        self.check_hosts(party)?;
        let earliest = self.horizon()?;
        if at < earliest {
            return Err(self.context.history_pruned(earliest).into());
        }
        if let Some(instrument) = instrument {
            let issuer = self.context.directory.issuer(instrument)?;
            if *as_issuer && issuer != *party {
                let what = format!("{instrument} is issued by {issuer}, and not by {party}");
                return Err(Problem::new(Code::NotIssuer, what).into());
            }
        }
        let is_in_scope = move |it: &Account| {
            instrument.as_ref().is_none_or(|only| *only == it.instrument)
                && match as_issuer {
                    true => self.context.is_issuer(party, &it.instrument),
                    false => {
                        it.owner == *party && name.as_ref().is_none_or(|name| *name == it.name())
                    }
                }
        };
        if !first.is_none_or(is_in_scope) {
            return Err(Problem::foreign_page_token().into());
        }
        if !as_issuer {
            let mut keys = HOLDINGS.keys_from(party, first);
            if let Some(name) = name {
                let only = instrument.clone().map(|it| Account::named(name.clone(), it));
                let own = only
                    .map_or_else(|| HOLDINGS.keys_of_account(name), |it| HOLDINGS.keys(&it, &it));
                keys.start = keys.start.max(own.start);
                keys.end = keys.end.min(own.end).max(keys.start.clone());
            }
            let rows = HOLDINGS.scan(self.db, keys);
            return Ok(Box::new(
                rows.filter(move |row| row.as_ref().map_or(true, |it| is_in_scope(&it.0))),
            ));
        }
        let first = first.map(|it| (it.instrument.clone(), it.name()));
        let mut rows = HOLDERS.scan(
            self.db,
            match instrument {
                Some(only) => HOLDERS.keys_from(only, first.as_ref()),
                None => HOLDERS.keys_from(&(), first.as_ref()),
            },
        );
        // This skip scan costs one seek for each instrument that is held here and has another issuer.
        let holders = std::iter::from_fn(move || {
            loop {
                match rows.next()? {
                    Ok(((other, _), ())) if !self.context.is_issuer(party, &other) => {
                        let next = HOLDERS.keys(&other, &other).end;
                        rows = HOLDERS.scan(self.db, next..HOLDERS.keys(&(), &()).end);
                    }
                    row => return Some(row),
                }
            }
        });
        Ok(Box::new(holders.map(|row| {
            let ((instrument, owner), ()) = row?;
            let account = Account::named(owner, instrument);
            let holding = HOLDINGS.get(self.db, &account)?.unwrap_or_default();
            Ok((account, holding))
        })))
    }

    /// The first `wanted` of an account's contracts that were live at `at`.
    fn live_at(
        &self,
        account: &Account,
        now: Holding,
        at: Offset,
        after: Option<&Place>,
        wanted: usize,
    ) -> Result<BTreeMap<Place, Contract>, StoreError> {
        let then = pool::holding_at(self.db, account, now, at)?;
        let mut found = BTreeMap::new();
        // Keeps the first that are wanted, and says whether there are enough.
        let mut offer = |place: Place, contract: Contract| {
            if contract.id.offset <= at && after.is_none_or(|after| place > *after) {
                found.insert(place, contract);
            }
            if found.len() > wanted {
                found.pop_last();
            }
            found.len() == wanted
        };

        let (first, lots) = match after {
            None => (then.front, None),
            Some(Place::Pooled(place)) => (then.front.max(*place), None),
            Some(Place::Lot(name)) => (then.end(), Some((account.clone(), name.clone()))),
        };
        if first < then.end() {
            for row in pool::rows(self.db, account, first..then.end())? {
                let (place, pooled) = row?;
                if offer(Place::Pooled(place), pooled.contract(account)) {
                    return Ok(found);
                }
            }
        }
        if then.lots.contracts == 0 {
            return Ok(found);
        }
        for row in LOTS.resume(self.db, account, lots.as_ref()) {
            let ((_, name), lot) = row?;
            if offer(Place::Lot(name.clone()), lot.contract(account, &name)) {
                break;
            }
        }
        for row in pool::undone_after(self.db, account, at) {
            for (name, lot) in row?.1.consumed_lots {
                offer(Place::Lot(name.clone()), lot.contract(account, &name));
            }
        }
        Ok(found)
    }
}

fn too_large(account: &Account) -> Problem {
    let (owner, instrument) = (account.name(), &account.instrument);
    let message = format!(
        "The balance of {owner} in {instrument} is too large to show. List its contracts instead."
    );
    Problem { message, ..Code::BalanceOverflow.into() }
}
