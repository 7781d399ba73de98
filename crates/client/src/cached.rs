//! A value that is fetched once, however many calls want it at the same moment.

use std::sync::Arc;

use ledger::Problem;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::problems;

type Fetching<T> = watch::Receiver<Option<Result<T, Problem>>>;

/// Callers share a fetch's failure as well as its success. Behind a plain lock, a thousand calls to
/// a frozen node would each wait out their own timeout, one after the other.
pub(crate) struct Cached<T>(Arc<Mutex<State<T>>>);

struct State<T> {
    value: Option<T>,
    fetching: Option<Fetching<T>>,
}

impl<T> Default for Cached<T> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State { value: None, fetching: None })))
    }
}

impl<T: Clone + Send + Sync + 'static> Cached<T> {
    pub fn get(&self) -> Option<T> {
        self.0.lock().value.clone()
    }

    pub fn forget_if(&self, is_spent: impl FnOnce(&T) -> bool) {
        let _spent = self.0.lock().value.take_if(|value| is_spent(value));
    }

    /// Starts `fetch` unless a fetch is under way. It runs whether or not anybody awaits it.
    pub fn refresh<F>(&self, fetch: F) -> impl Future<Output = Result<T, Problem>> + use<T, F>
    where
        F: Future<Output = Result<T, Problem>> + Send + 'static,
    {
        let mut fetching = self.0.lock().fetching.get_or_insert_with(|| self.start(fetch)).clone();
        async move {
            let result = fetching.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            result.unwrap_or_else(|| Err(problems::unreachable("the client's runtime has stopped")))
        }
    }

    fn start(
        &self,
        fetch: impl Future<Output = Result<T, Problem>> + Send + 'static,
    ) -> Fetching<T> {
        let (done, fetching) = watch::channel(None);
        let state = self.0.clone();
        tokio::spawn(async move {
            let result = fetch.await;
            let mut state = state.lock();
            state.fetching = None;
            if let Ok(value) = &result {
                state.value = Some(value.clone());
            }
            done.send_replace(Some(result));
        });
        fetching
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn callers_share_the_fetch_that_is_under_way_and_its_failure() {
        let cached = Cached::<u8>::default();
        let first = cached.refresh(async { Err(problems::unreachable("down")) });
        let second = cached.refresh(async { Ok(2) });
        assert!(first.await.is_err() && second.await.is_err());
        assert_eq!(cached.refresh(async { Ok(3) }).await.unwrap(), 3);
    }

    #[tokio::test]
    async fn a_failed_refresh_keeps_the_old_value() {
        let cached = Cached::<u8>::default();
        cached.refresh(async { Ok(1) }).await.unwrap();
        cached.refresh(async { Err(problems::unreachable("down")) }).await.unwrap_err();
        assert_eq!(cached.get(), Some(1));
    }
}
