//! The bank's identity provider, whose keys change and whose server can be down.
//!
//! One task fetches the keys: now and then, and when a token names one that is not known. It
//! pauses after each fetch, so no flood of tokens can make the node flood the provider. A token with
//! a known key never waits for it.

use std::time::{Duration, Instant};

use api::token::Claims;
use base::NodeError;
use jsonwebtoken::Header;
use ledger::{Code, Problem};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::keys::KeySet;
use crate::source::Source;
use crate::{ProviderConfig, rejected};

const FETCH_PAUSE: Duration = Duration::from_secs(2);

/// Calls that wait for a fetch. Anybody can make one, without a good token.
const MAX_WAITING_CALLS: usize = 256;

pub struct Provider {
    config: ProviderConfig,
    source: Source,
    known: watch::Sender<Known>,
    wanted: Notify,
    places: Semaphore,
}

#[derive(Default)]
struct Known {
    keys: KeySet,
    /// When the fetch that brought the keys began.
    fetched_at: Option<Instant>,
    /// When the last fetch began, whether or not it succeeded.
    tried_at: Option<Instant>,
}

impl Provider {
    /// It has no keys until [`keep_fresh`](Self::keep_fresh) runs.
    pub fn new(config: ProviderConfig) -> Result<Self, NodeError> {
        config.check()?;
        Ok(Self {
            source: Source::new(&config)?,
            config,
            known: watch::Sender::default(),
            wanted: Notify::new(),
            places: Semaphore::new(MAX_WAITING_CALLS),
        })
    }

    /// Never returns. After each fetch, `report` is told what is wrong, or that nothing is.
    pub async fn keep_fresh(&self, report: impl Fn(Option<String>)) {
        let period = Duration::from_secs(self.config.refresh_seconds.get().into());
        loop {
            let began = Some(Instant::now());
            let failure = match self.source.fetch().await {
                Ok(keys) => {
                    let keys = keys.succeeding(&self.known.borrow().keys);
                    self.known.send_replace(Known { keys, fetched_at: began, tried_at: began });
                    None
                }
                Err(why) => {
                    self.known.send_modify(|known| known.tried_at = began);
                    Some(format!("the identity provider's keys cannot be fetched ({why})"))
                }
            };
            let rest = if failure.is_some() { FETCH_PAUSE } else { period };
            report(failure);
            sleep(FETCH_PAUSE).await;
            let _ = timeout(rest.saturating_sub(FETCH_PAUSE), self.wanted.notified()).await;
        }
    }

    pub(crate) async fn verify(&self, token: &str, header: &Header) -> Result<Claims, Problem> {
        if !self.config.algorithms.contains(&header.alg) {
            return Err(rejected("The token's algorithm is not one that this node takes"));
        }
        let arrived = Some(Instant::now());
        if let Some(result) = self.verify_as_known(token, header) {
            return result;
        }
        // A fetch that is already under way may have been answered before the key was published.
        let _place = self.places.try_acquire().map_err(|_| keys_missing())?;
        self.wanted.notify_one();
        let _ = self.known.subscribe().wait_for(|known| known.tried_at >= arrived).await;
        let has_fetched = self.known.borrow().fetched_at >= arrived;
        match self.verify_as_known(token, header) {
            Some(result) => result,
            None if has_fetched => Err(rejected("The identity provider has no such key")),
            None => Err(keys_missing()),
        }
    }

    fn verify_as_known(&self, token: &str, header: &Header) -> Option<Result<Claims, Problem>> {
        let known = self.known.borrow();
        if known.fetched_at?.elapsed().as_secs() >= self.config.trust_seconds.get().into() {
            return None;
        }
        known.keys.verify(&self.config, token, header)
    }
}

/// The token may be a good one, so the caller is not told to give up.
fn keys_missing() -> Problem {
    let what = "The node cannot get this token's key from the identity provider just now";
    Problem::new(Code::NotReady, what).retry_after(FETCH_PAUSE)
}
