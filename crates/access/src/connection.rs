//! Whom a connection, and the calls on it that have no token, count against.
//!
//! That is the last caller that showed a token on it. Until there is one, the port's reception bounds
//! it, and an account of its own keeps a tally, which that first caller takes over.

use std::sync::Arc;

use api::token::Claims;
use shell::Visit;

use crate::{Account, Accounts, Unsent};

#[derive(Clone)]
struct LastCaller {
    claims: Arc<Claims>,
    account: Account,
}

#[derive(Clone)]
struct Tally(Account);

/// For a call with a good token.
pub(crate) fn caller(visit: &Arc<Visit>, accounts: &Accounts, claims: &Arc<Claims>) -> Account {
    visit.showed_credentials();
    let account = accounts.of(claims);
    account.seat(visit);
    let mut notes = visit.notes.lock();
    notes.insert(LastCaller { claims: claims.clone(), account: account.clone() });
    if let Some(Tally(tally)) = notes.remove() {
        let taken_over = Unsent::new(account.clone());
        taken_over.hold(tally.close(), visit);
        notes.insert(taken_over);
    }
    account
}

/// For any other call. A connection whose token has expired or been revoked is paced as a stranger's.
pub(crate) fn stranger(visit: &Visit) -> Account {
    let mut notes = visit.notes.lock();
    let Some(LastCaller { claims, account, .. }) = notes.get() else {
        return notes.get_or_insert_with(|| Tally(Account::tally())).0.clone();
    };
    if claims.check_live().is_err() {
        visit.pace_again();
    }
    account.clone()
}

/// What a revoked token has left open would go on counting against the tokens that allow the same.
pub(crate) fn close_those_of_revoked_tokens(accounts: &Accounts) {
    for visit in accounts.visits() {
        if visit.notes.lock().get::<LastCaller>().is_some_and(|it| it.claims.is_revoked()) {
            visit.dismiss();
        }
    }
}
