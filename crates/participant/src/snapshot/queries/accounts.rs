//! A party's accounts, the freezes that it has made as an issuer, and the history of both.

use std::collections::BTreeMap;

use ledger::{
    AccountChange, AccountName, AccountState, AccountStatus, Instrument, Offset, Party, Problem,
};

use crate::accounts;
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::{
    ACCOUNT_CHANGES, ACCOUNT_STATES, HOLDING_STATES, HOSTED, INSTRUMENT_TABLES, ISSUERS,
};

/// An issuer's page ends after so many rows, however few of them it shows.
const ROWS_PER_PAGE: usize = 16_384;

/// An issuer is shown so many at most of the instruments that a resumption has frozen.
const MOST_AWAITING: usize = 1_000;

/// With the name at which the next page begins, if there is one.
type AccountPage = (Vec<AccountStatus>, Option<AccountName>);

impl LedgerSnapshot<'_> {
    /// The main account comes first, and then every sub-account that has ever been opened.
    pub fn own_accounts(
        &self,
        party: &Party,
        first: Option<&AccountName>,
        page_size: usize,
    ) -> Answer<AccountPage> {
        self.check_hosts(party)?;
        if first.is_some_and(|it| it.party != *party) {
            return Err(Problem::foreign_page_token().into());
        }
        let main = first.is_none_or(|it| it == party).then(|| Ok(party.clone().into()));
        let rows = ACCOUNT_STATES.resume(self.db, party, first).map(|row| row.map(|it| it.0));
        let mut page = Vec::new();
        for name in
            main.into_iter().chain(rows.filter(|it| !it.as_ref().is_ok_and(|it| it == party)))
        {
            match name? {
                name if page.len() == page_size => return Ok((page, Some(name))),
                name => page.push(self.account_status(name)?),
            }
        }
        Ok((page, None))
    }

    pub fn account_status(&self, account: AccountName) -> Answer<AccountStatus> {
        self.check_hosts(&account.party)?;
        let state = accounts::account_state(self.db, self.context, &account)?;
        let state = state.ok_or_else(|| accounts::unknown(&account.party))?;
        let is_frozen_by_resumption = state == AccountState::Frozen
            && ACCOUNT_STATES.get(self.db, &account)?.is_none_or(|it| it.state != state);
        let mut frozen_instruments = Vec::new();
        for row in HOLDING_STATES.scan(self.db, HOLDING_STATES.keys_of_account(&account)) {
            let (holding, record) = row?;
            frozen_instruments
                .extend((record.state == AccountState::Frozen).then_some(holding.instrument));
        }
        Ok(AccountStatus { account, state, is_frozen_by_resumption, frozen_instruments })
    }

    /// The accounts of any party in which the issuer has frozen one of its instruments.
    pub fn frozen_by_issuer(
        &self,
        issuer: &Party,
        first: Option<&AccountName>,
        page_size: usize,
    ) -> Answer<AccountPage> {
        self.check_hosts(issuer)?;
        let mut keys = HOLDING_STATES.keys(&(), &());
        first.iter().for_each(|it| keys.start = HOLDING_STATES.encode(*it));
        let (mut found, mut next, mut own_rows) = (BTreeMap::<_, Vec<_>>::new(), None, 0);
        for row in HOLDING_STATES.scan(self.db, keys) {
            let (holding, record) = row?;
            // A page's token must name no account of which only another issuer here knows.
            if !self.context.is_issuer(issuer, &holding.instrument) {
                continue;
            }
            let name = holding.name();
            own_rows += usize::from(Some(&name) != first);
            if (found.len() == page_size || own_rows > ROWS_PER_PAGE) && !found.contains_key(&name)
            {
                next = Some(name);
                break;
            } else if record.state == AccountState::Frozen {
                found.entry(name).or_default().push(holding.instrument);
            }
        }
        let status = |(account, frozen_instruments)| AccountStatus {
            account,
            state: AccountState::Frozen,
            is_frozen_by_resumption: false,
            frozen_instruments,
        };
        Ok((found.into_iter().map(status).collect(), next))
    }

    /// The first of the issuer's instruments whose holdings a resumption has frozen, until it opens all of them.
    pub fn awaiting_issuer(&self, issuer: &Party) -> Answer<Vec<Instrument>> {
        let mut found = Vec::new();
        if !accounts::awaits_party(self.db, self.context, issuer)?
            || ISSUERS.get(self.db, issuer)?.is_none()
        {
            return Ok(found);
        }
        for row in INSTRUMENT_TABLES.by_name.with_prefix(self.db, &()) {
            let (instrument, (_, listing)) = row?;
            if found.len() == MOST_AWAITING {
                break;
            } else if listing.issuer == *issuer
                && accounts::awaits_issuer(self.db, self.context, &instrument)?
            {
                found.push(instrument);
            }
        }
        Ok(found)
    }

    /// Looks at so many of the parties here from `first` on. Returns those that have not opened `*` since the last resumption,
    /// and the next to look at.
    pub fn awaiting_parties(
        &self,
        first: Option<&Party>,
        count: usize,
    ) -> Answer<(Vec<Party>, Option<Party>)> {
        let mut found = Vec::new();
        for (index, row) in HOSTED.resume(self.db, &(), first).enumerate() {
            let (party, ()) = row?;
            if index == count {
                return Ok((found, Some(party)));
            } else if accounts::awaits_party(self.db, self.context, &party)? {
                found.push(party);
            }
        }
        Ok((found, None))
    }

    /// Returns the oldest changes after that offset, and the offset up to which they are all.
    pub fn account_changes(
        &self,
        party: &Party,
        after: Offset,
        page_size: usize,
    ) -> Answer<(Vec<AccountChange>, Offset)> {
        self.check_hosts(party)?;
        self.context.check_not_abandoned(after)?;
        self.read_account_changes(party, after, page_size)
    }

    /// For a stream, which reads on from places within abandoned time that no client has named.
    pub(super) fn read_account_changes(
        &self,
        party: &Party,
        after: Offset,
        page_size: usize,
    ) -> Answer<(Vec<AccountChange>, Offset)> {
        let first = (party.clone(), Offset(after.0.saturating_add(1)));
        let rows = ACCOUNT_CHANGES.between(self.db, &first, party).take(page_size);
        let changes = rows.map(|row| Ok(row?.1)).collect::<Answer<Vec<_>>>()?;
        let through = changes.last().filter(|_| changes.len() == page_size).map(|it| it.offset);
        Ok((changes, through.unwrap_or(self.offset)))
    }
}
