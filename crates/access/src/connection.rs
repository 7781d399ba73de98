//! Whom a connection, and the calls on it that have no token, count against.
//!
//! That is the last caller that showed a token on it. Until there is one, the port's reception bounds
//! it, and an account of its own keeps a tally, which that first caller takes over.
//!
//! What a token has left open counts against all that allow the same, and only closing its connection
//! frees answers that are never read. So that is done once the token holds no longer.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use api::token::Claims;
use shell::Visit;

use crate::{Account, Accounts, Unsent};

/// One token's use of one connection. Each of its calls keeps this for as long as it holds memory.
pub(crate) struct TokenUse {
    claims: Arc<Claims>,
    account: Account,
    /// The last sweep found it stale too, so its calls have had time to say why they end.
    was_stale: AtomicBool,
}

#[derive(Clone)]
struct LastCaller(Arc<TokenUse>);

#[derive(Clone, Default)]
struct TokenUses(Vec<Weak<TokenUse>>);

#[derive(Clone)]
struct Tally(Account);

/// For a call with a good token.
pub(crate) fn caller(
    visit: &Arc<Visit>,
    accounts: &Accounts,
    claims: &Arc<Claims>,
) -> (Account, Option<Arc<TokenUse>>) {
    visit.showed_credentials();
    let account = accounts.of(claims);
    account.seat(visit);
    let mut notes = visit.notes.lock();
    let token_use = match notes.get() {
        Some(LastCaller(last)) if Arc::ptr_eq(&last.claims, claims) => last.clone(),
        _ => {
            let (claims, account, was_stale) = (claims.clone(), account.clone(), false.into());
            let token_use = Arc::new(TokenUse { claims, account, was_stale });
            notes.get_or_insert_default::<TokenUses>().0.push(Arc::downgrade(&token_use));
            notes.insert(LastCaller(token_use.clone()));
            token_use
        }
    };
    if let Some(Tally(tally)) = notes.remove() {
        let taken_over = Unsent::of_call(account.clone(), Some(token_use.clone()), false);
        taken_over.hold(tally.close(), visit);
        notes.insert(taken_over);
    }
    (account, Some(token_use))
}

/// For any other call. A connection whose token has expired or been revoked is paced as a stranger's.
pub(crate) fn stranger(visit: &Visit) -> (Account, Option<Arc<TokenUse>>) {
    let mut notes = visit.notes.lock();
    let Some(LastCaller(last)) = notes.get() else {
        return (notes.get_or_insert_with(|| Tally(Account::tally())).0.clone(), None);
    };
    if last.claims.check_live().is_err() {
        visit.pace_again();
    }
    (last.account.clone(), Some(last.clone()))
}

impl TokenUse {
    /// An honest call may wait beyond its token's expiry, so that counts only while others lack room.
    fn is_stale(&self, has_calls: bool) -> bool {
        let is_in_the_way = || self.claims.check_live().is_err() && self.account.is_crowded();
        self.claims.is_revoked() || has_calls && (self.claims.is_withdrawn() || is_in_the_way())
    }
}

/// Call it at regular intervals.
pub(crate) fn close_those_of_stale_tokens(accounts: &Accounts) {
    for visit in accounts.visits() {
        let mut notes = visit.notes.lock();
        let last = notes.get().map(|LastCaller(it)| Arc::as_ptr(it));
        notes.get_or_insert_default::<TokenUses>().0.retain(|weak| {
            let has_calls = weak.strong_count() > usize::from(last == Some(weak.as_ptr()));
            let Some(token_use) = weak.upgrade() else { return false };
            let is_stale = token_use.is_stale(has_calls);
            if token_use.was_stale.swap(is_stale, Relaxed) && is_stale {
                visit.dismiss();
            }
            true
        });
    }
}
