//! Whom a connection, and the calls on it that have no token, count against.
//!
//! That is the last caller that showed a token on it. Until there is one, the port's reception bounds
//! it, and an account of its own keeps a tally, which that first caller takes over.
//!
//! What a token has left open counts against all that allow the same, and only closing its connection
//! frees answers that are never read. So that is done once the token holds no longer.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use api::token::Claims;
use shell::Visit;

use crate::{Account, Accounts, Unsent};

/// HTTP/2 keeps about this many values of headers that it has written, for as long as the connection.
const HEADERS_KEPT: usize = 4;

/// One token's use of one connection. Each of its calls keeps this for as long as it holds memory.
pub(crate) struct TokenUse {
    claims: Arc<Claims>,
    account: Account,
    /// The last sweep found it stale too, so its calls have had time to say why they end.
    was_stale: AtomicBool,
    /// One clone for each [`HeldHeaders`].
    headers: Arc<()>,
}

/// The headers or trailers of one answer, which can wait in the connection after their call has ended.
pub(crate) struct HeldHeaders {
    _token_use: Arc<TokenUse>,
    _count: Arc<()>,
}

impl HeldHeaders {
    pub(crate) fn of(token_use: &Arc<TokenUse>) -> Self {
        Self { _token_use: token_use.clone(), _count: token_use.headers.clone() }
    }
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
            let token_use =
                Arc::new(TokenUse { claims, account, was_stale, headers: Arc::new(()) });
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
    fn is_in_the_way(&self) -> bool {
        self.claims.check_live().is_err() && self.account.is_crowded()
    }

    fn held_headers(&self) -> usize {
        Arc::strong_count(&self.headers) - 1
    }
}

/// Call it at regular intervals.
pub(crate) fn close_those_of_stale_tokens(accounts: &Accounts) {
    // A connection counts only for its last caller, so nothing else bounds how many keep another's headers.
    let mut headers_by_caller = HashMap::<_, usize>::new();
    for visit in accounts.visits() {
        let mut notes = visit.notes.lock();
        let last = notes.get().map(|LastCaller(it)| Arc::as_ptr(it));
        let mut headers_in_the_way = 0;
        notes.get_or_insert_default::<TokenUses>().0.retain(|weak| {
            let (holders, is_last) = (weak.strong_count(), last == Some(weak.as_ptr()));
            let Some(token_use) = weak.upgrade() else { return false };
            let (claims, headers) = (&token_use.claims, token_use.held_headers());
            let has_calls = holders > headers + usize::from(is_last);
            let is_in_the_way = token_use.is_in_the_way();
            let headers = if is_in_the_way { headers } else { 0 };
            let of_caller = headers_by_caller.entry(token_use.account.id()).or_default();
            (headers_in_the_way, *of_caller) = (headers_in_the_way + headers, *of_caller + headers);
            let is_stale = claims.is_revoked() && (is_last || has_calls)
                || has_calls && (claims.is_withdrawn() || is_in_the_way)
                || is_in_the_way && headers_in_the_way > HEADERS_KEPT
                || headers > 0
                    && of_caller.div_ceil(HEADERS_KEPT) > token_use.account.max_connections();
            if token_use.was_stale.swap(is_stale, Relaxed) && is_stale {
                visit.dismiss();
            }
            true
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use api::token::{Parties, Revocations, id_of};
    use tonic::body::Body;
    use tonic::codegen::http::Response;

    use super::*;
    use crate::TokenQuota;

    /// Bug 429. A refusal has no body, and waits in a connection that is not read. The thief shows its own token last.
    #[tokio::test]
    async fn unread_headers_do_not_keep_a_revoked_tokens_share_of_the_quota() {
        for (unread, is_closed) in [(HEADERS_KEPT, false), (100, true)] {
            let listener = shell::listen("127.0.0.1:0").unwrap();
            let _caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let connection = shell::Reception::new(listener, 1).accept().await;
            let unsent_bytes = (unread as u64 * (4 << 10)).try_into().unwrap();
            let accounts = Accounts::new(TokenQuota { unsent_bytes, ..Default::default() }, None);
            let (visit, revocations) = (connection.visit(), Revocations::default());
            let [stolen, own] = ["stolen", "own"].map(|name| {
                let parties = Parties::from_iter([name.parse().unwrap()]);
                let claims = Claims::new(parties.clone(), parties, Duration::from_secs(3600));
                Arc::new(revocations.watch(name, claims))
            });
            let refuse = |_| {
                let (account, token_use) = caller(&visit, &accounts, &stolen);
                let refusal = Response::builder().header("grpc-status", "3").body(Body::empty());
                let unsent = Unsent::of_call(account, token_use, false);
                unsent.count(refusal.unwrap(), visit.clone()).into_parts().0
            };
            let _waiting = Vec::from_iter((0..unread).map(refuse));
            caller(&visit, &accounts, &own);
            revocations.add_listed(&id_of("stolen").to_string()).unwrap();
            (0..2).for_each(|_| close_those_of_stale_tokens(&accounts));
            assert_eq!(visit.take_turn(Duration::ZERO).await.is_err(), is_closed);
        }
    }

    /// Bug 747. Each connection has as few as HTTP/2 keeps, and counts for another of the thief's own callers.
    #[tokio::test]
    async fn nor_do_a_few_on_each_of_many_connections() {
        const CONNECTIONS: usize = 8;
        let listener = shell::listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut reception = shell::Reception::new(listener, 100);
        let [unsent_bytes, connections] =
            [CONNECTIONS * HEADERS_KEPT * (4 << 10), 2].map(|it| (it as u64).try_into().unwrap());
        let quota = TokenQuota { unsent_bytes, connections, ..Default::default() };
        let (accounts, revocations) = (Accounts::new(quota, None), Revocations::default());
        let token = |name: &str| {
            let parties = Parties::from_iter([name.parse().unwrap()]);
            let claims = Claims::new(parties.clone(), parties, Duration::from_secs(3600));
            Arc::new(revocations.watch(name, claims))
        };
        let (stolen, mut open) = (token("stolen"), Vec::new());
        for number in 0..CONNECTIONS {
            let far_end = std::net::TcpStream::connect(address).unwrap();
            let connection = reception.accept().await;
            let visit = connection.visit();
            let refuse = |_| {
                let (account, token_use) = caller(&visit, &accounts, &stolen);
                let refusal = Response::builder().header("grpc-status", "3").body(Body::empty());
                let unsent = Unsent::of_call(account, token_use, false);
                unsent.count(refusal.unwrap(), visit.clone()).into_parts().0
            };
            let waiting = Vec::from_iter((0..HEADERS_KEPT).map(refuse));
            caller(&visit, &accounts, &token(&format!("own-{number}")));
            open.push((visit, far_end, connection, waiting));
        }
        revocations.add_listed(&id_of("stolen").to_string()).unwrap();
        (0..2).for_each(|_| close_those_of_stale_tokens(&accounts));
        let mut still_open = 0;
        for (visit, ..) in &open {
            still_open += usize::from(visit.take_turn(Duration::ZERO).await.is_ok());
        }
        assert_eq!(still_open, 2);
    }
}
