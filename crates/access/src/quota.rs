//! Leaky buckets for each caller, so that one customer cannot use up what a node's others need.
//!
//! Tokens that allow the same are one caller, or a party could make itself many by signing in again.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::num::NonZero;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use api::token::{Claims, Parties};
use ledger::{Code, Problem};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shell::{Seats, Visit};
use stream::{LeakyBucket, Quota, Timestamp};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Nothing says when another of the caller's requests will be finished, or an answer read.
const AFTER_UNFINISHED: Duration = Duration::from_millis(200);
/// A read holds its answer before that can be counted, so a caller has only this many at once.
const CONCURRENT_READS: usize = 8;
/// Idle callers are forgotten only once there are this many callers.
const FEW_CALLERS: usize = 1024;
/// For the calls that had no token, and were open when their connection first showed one.
const UNFINISHED_WITHOUT_TOKEN_BYTES: u64 = 64 << 10;

/// What one caller may use of one process, as a table of `node.toml`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct TokenQuota {
    pub calls_per_s: NonZero<u64>,
    /// Of its requests, and of what they make the node put into the log.
    pub bytes_per_s: NonZero<u64>,
    /// Of the answers to its reads, and of its updates. Beyond it they wait.
    pub read_bytes_per_s: NonZero<u64>,
    /// It may run ahead of each rate by this many seconds' worth.
    pub burst_seconds: NonZero<u64>,
    /// Of the requests that it has begun to send and not finished.
    pub unfinished_bytes: NonZero<u64>,
    /// Of the answers that it has not yet read.
    pub unsent_bytes: NonZero<u64>,
    /// One more closes the one that has gone longest without a new call.
    pub connections: NonZero<u64>,
}

/// Half of a member's default rate.
impl Default for TokenQuota {
    fn default() -> Self {
        let [calls_per_s, bytes_per_s, burst_seconds, unfinished_bytes, unsent_bytes, connections] =
            [5_000, 4 << 20, 60, 128 << 20, 64 << 20, 1024]
                .map(|it| NonZero::new(it).expect("it is not zero"));
        Self {
            calls_per_s,
            bytes_per_s,
            read_bytes_per_s: NonZero::new(16 << 20).expect("it is not zero"),
            burst_seconds,
            unfinished_bytes,
            unsent_bytes,
            connections,
        }
    }
}

impl TokenQuota {
    /// For a token that acts for all parties, unless it is given another. It has no rate that a node
    /// could reach, and only keeps a client that has gone wrong from filling the node's memory.
    fn for_all_parties() -> Self {
        let [rate, budget, connections] =
            [1 << 40, 512 << 20, 4096].map(|it| NonZero::new(it).expect("it is not zero"));
        let (unfinished_bytes, unsent_bytes) = (budget, budget);
        Self {
            calls_per_s: rate,
            bytes_per_s: rate,
            read_bytes_per_s: rate,
            unfinished_bytes,
            unsent_bytes,
            connections,
            ..Self::default()
        }
    }

    fn at_rate(&self, per_s: NonZero<u64>) -> Quota {
        Quota { bytes_per_s: per_s, burst_bytes: per_s.saturating_mul(self.burst_seconds) }
    }
}

/// The accounts of a node's callers.
pub struct Accounts {
    quota: TokenQuota,
    all_parties_quota: TokenQuota,
    /// By a keyed hash of what the caller's token allows.
    by_caller: Mutex<HashMap<u64, Account>>,
}

impl Accounts {
    /// Tokens that act for all of the node's parties have the second quota, or else only a bound on memory.
    pub fn new(quota: TokenQuota, all_parties_quota: Option<TokenQuota>) -> Self {
        let all_parties_quota = all_parties_quota.unwrap_or_else(TokenQuota::for_all_parties);
        Self { quota, all_parties_quota, by_caller: Mutex::default() }
    }

    /// The connections on which a token has been shown.
    pub(crate) fn visits(&self) -> Vec<Arc<Visit>> {
        let by_caller = self.by_caller.lock();
        by_caller.values().flat_map(|it| &it.0).flat_map(|it| it.connections.visits()).collect()
    }

    pub(crate) fn of(&self, claims: &Claims) -> Account {
        let quota = if claims.act == Parties::All { self.all_parties_quota } else { self.quota };
        let mut by_caller = self.by_caller.lock();
        let caller = by_caller.hasher().hash_one((&claims.read, &claims.act));
        // Only a map that is about to grow is swept, so that sweeping takes constant time for each caller.
        if by_caller.len() >= by_caller.capacity().max(FEW_CALLERS) {
            by_caller.retain(|_, account| !account.is_idle());
            let kept = by_caller.len();
            by_caller.reserve(kept);
        }
        by_caller.entry(caller).or_insert_with(|| Account::new(quota)).clone()
    }
}

/// What one caller has used. The default has no quota, and counts nothing.
#[derive(Clone, Default)]
pub struct Account(Option<Arc<Usage>>);

struct Usage {
    quota: TokenQuota,
    opened: Instant,
    /// Of calls, of bytes, and of bytes that are read.
    buckets: Mutex<[LeakyBucket; 3]>,
    unfinished_bytes: AtomicU64,
    max_unfinished_bytes: AtomicU64,
    unsent_bytes: AtomicU64,
    reads: Arc<Semaphore>,
    whole_listing: Mutex<()>,
    connections: Seats,
    /// See [`Account::for_retractions`].
    retractions: OnceLock<Account>,
}

impl Usage {
    /// The buckets' clock, and the quota of each.
    fn terms(&self) -> (Timestamp, [Quota; 3]) {
        let rates = [self.quota.calls_per_s, self.quota.bytes_per_s, self.quota.read_bytes_per_s];
        (Timestamp::ZERO.plus(self.opened.elapsed()), rates.map(|it| self.quota.at_rate(it)))
    }
}

impl Account {
    fn new(quota: TokenQuota) -> Self {
        let (buckets, unfinished_bytes, unsent_bytes) = Default::default();
        let (opened, reads) = (Instant::now(), Arc::new(Semaphore::new(CONCURRENT_READS)));
        Self(Some(Arc::new(Usage {
            quota,
            opened,
            buckets,
            unfinished_bytes,
            max_unfinished_bytes: quota.unfinished_bytes.get().into(),
            unsent_bytes,
            reads,
            whole_listing: Mutex::new(()),
            connections: Seats::new(quota.connections.get() as usize),
            retractions: OnceLock::new(),
        })))
    }

    /// The caller's holds, cancellations and revocations have the same rates once more, so that its other
    /// work cannot keep them out.
    pub fn for_retractions(&self) -> Self {
        let of = |it: &Arc<Usage>| it.retractions.get_or_init(|| Self::new(it.quota)).clone();
        self.0.as_ref().map(of).unwrap_or_default()
    }

    /// One that counts what a stranger's connection holds, and refuses nothing.
    pub(crate) fn tally() -> Self {
        let (unfinished_bytes, unsent_bytes) = (NonZero::<u64>::MAX, NonZero::<u64>::MAX);
        Self::new(TokenQuota { unfinished_bytes, unsent_bytes, ..TokenQuota::default() })
    }

    /// Returns what a tally holds, and lets its requests grow by only a little more.
    pub(crate) fn close(&self) -> usize {
        let Some(usage) = &self.0 else { return 0 };
        usage.max_unfinished_bytes.store(UNFINISHED_WITHOUT_TOKEN_BYTES, Relaxed);
        (usage.unfinished_bytes.load(Relaxed) + usage.unsent_bytes.load(Relaxed)) as usize
    }

    /// Counts a connection on which a call has just come, and closes another if there are too many.
    pub(crate) fn seat(&self, visit: &Arc<Visit>) {
        if let Some(usage) = &self.0 {
            usage.connections.take(visit);
        }
    }

    /// The same for all of one caller's calls.
    pub(crate) fn id(&self) -> Option<usize> {
        self.0.as_ref().map(|usage| Arc::as_ptr(usage).addr())
    }

    pub(crate) fn max_connections(&self) -> usize {
        self.0.as_ref().map_or(usize::MAX, |it| it.quota.connections.get() as usize)
    }

    /// Whether more than half of either of its budgets of memory is taken.
    pub(crate) fn is_crowded(&self) -> bool {
        self.0.as_ref().is_some_and(|it| {
            it.unsent_bytes.load(Relaxed) > it.quota.unsent_bytes.get() / 2
                || it.unfinished_bytes.load(Relaxed) > it.quota.unfinished_bytes.get() / 2
        })
    }

    fn is_idle(&self) -> bool {
        self.0.as_ref().is_none_or(|usage| {
            let ((now, quotas), buckets) = (usage.terms(), *usage.buckets.lock());
            Arc::strong_count(usage) == 1
                && usage.retractions.get().is_none_or(Self::is_idle)
                && buckets
                    .iter()
                    .zip(quotas)
                    .all(|(it, quota)| it.usage(now, quota).used_bytes == 0)
        })
    }

    /// Counts a call and its request, or refuses it and counts nothing.
    pub fn admit_call(&self, request_bytes: impl FnOnce() -> usize) -> Result<(), Problem> {
        let Some(usage) = &self.0 else { return Ok(()) };
        let ((now, quotas), mut buckets) = (usage.terms(), usage.buckets.lock());
        let waits = buckets.iter().zip(quotas).zip(["calls_per_s", "bytes_per_s"]);
        let waits =
            waits.filter_map(|((it, quota), name)| Some((it.usage(now, quota).wait()?, name)));
        if let Some((wait, setting)) = waits.max() {
            return Err(exceeded(setting, wait));
        }
        buckets[0].add(now, quotas[0], 1);
        buckets[1].add(now, quotas[1], request_bytes() as u64);
        Ok(())
    }

    /// Counts what a call has made the node send.
    pub fn count_sent(&self, bytes: u64) {
        if let Some(usage) = &self.0 {
            let (now, quotas) = usage.terms();
            usage.buckets.lock()[1].add(now, quotas[1], bytes);
        }
    }

    /// Counts the answer to a read, whether or not it is then sent. Returns how long it must wait for
    /// those that were counted before it, since any number of reads may have begun at once.
    pub fn count_read(&self, bytes: usize) -> Option<Duration> {
        let usage = self.0.as_ref()?;
        let ((now, quotas), mut buckets) = (usage.terms(), usage.buckets.lock());
        let wait = buckets[2].usage(now, quotas[2]).wait();
        buckets[2].add(now, quotas[2], bytes as u64);
        wait
    }

    /// How long a read must wait before it begins, for what the caller has read so far. It need not ask again
    /// after that, so a stream that is catching up starves none of the caller's other reads.
    pub fn wait_to_read(&self) -> Option<Duration> {
        let usage = self.0.as_ref()?;
        let (now, quotas) = usage.terms();
        usage.buckets.lock()[2].usage(now, quotas[2]).wait()
    }

    /// To be kept until the answer of a long read is in hand. `None` if there is no quota.
    pub async fn turn_to_read(&self) -> Option<OwnedSemaphorePermit> {
        self.0.as_ref()?.reads.clone().acquire_owned().await.ok()
    }

    /// For an answer that has no bound, and is counted only once it is whole. A caller builds one at a time, and none
    /// while its unread answers fill its budget. It blocks the thread.
    pub fn list_whole<T, E: From<Problem>>(
        &self,
        build: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        let _turn = self.0.as_ref().map(|it| it.whole_listing.lock());
        self.check_unsent(1)?;
        build()
    }

    /// Fails if the caller's unread answers fill so many times its budget.
    pub(crate) fn check_unsent(&self, budgets: u64) -> Result<(), Problem> {
        match &self.0 {
            Some(it) if it.unsent_bytes.load(Relaxed) / budgets >= it.quota.unsent_bytes.get() => {
                Err(exceeded("unsent_bytes", AFTER_UNFINISHED))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn add_unsent(&self, bytes: u64) {
        if let Some(usage) = &self.0 {
            usage.unsent_bytes.fetch_add(bytes, Relaxed);
        }
    }

    pub(crate) fn remove_unsent(&self, bytes: u64) {
        if let Some(usage) = &self.0 {
            usage.unsent_bytes.fetch_sub(bytes, Relaxed);
        }
    }

    /// For one request's body. `None` if there is no quota.
    pub(crate) fn begin_request(&self) -> Option<Unfinished> {
        self.0.clone().map(|usage| Unfinished { usage, bytes: 0 })
    }
}

/// The bytes that the node holds of one request.
pub(crate) struct Unfinished {
    usage: Arc<Usage>,
    bytes: u64,
}

impl Unfinished {
    /// Fails if the request has grown, and the caller is then over its quota.
    pub(crate) fn set(&mut self, bytes: u64) -> Result<(), Problem> {
        let before = std::mem::replace(&mut self.bytes, bytes);
        let change = bytes.wrapping_sub(before);
        let total = self.usage.unfinished_bytes.fetch_add(change, Relaxed).wrapping_add(change);
        if bytes > before && total > self.usage.max_unfinished_bytes.load(Relaxed) {
            return Err(exceeded("unfinished_bytes", AFTER_UNFINISHED));
        }
        Ok(())
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.usage.unfinished_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

fn exceeded(setting: &str, wait: Duration) -> Problem {
    let what = format!("This token has used up the `{setting}` that the node's operator gave it");
    Problem::new(Code::QuotaExceeded, what).retry_after(wait)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Unsent;

    /// Bug 425. The burst is 60 s at the default rate.
    #[test]
    fn by_default_a_token_that_names_its_parties_reads_16_mib_a_second() {
        let parties = Parties::from_iter(["bank".parse().unwrap()]);
        let claims = Claims::new(parties.clone(), parties, Duration::from_secs(60));
        let (began, account) =
            (Instant::now(), Accounts::new(Default::default(), None).of(&claims));
        assert_eq!(account.count_read((60 + 1000) * (16 << 20)), None);
        let wait = account.wait_to_read().unwrap();
        assert!(wait.as_secs() <= 1000 && (wait + began.elapsed()).as_secs_f64() > 999.99);
    }

    #[test]
    fn a_caller_builds_one_whole_listing_at_a_time_and_none_beyond_its_budget() {
        let claims = Claims::new(Parties::All, Parties::All, Duration::from_secs(60));
        let account = Accounts::new(TokenQuota::default(), None).of(&claims);
        let list = || {
            let unsent = Unsent::new(account.clone());
            let build = || {
                std::thread::yield_now();
                unsent.admit(1 << 30).expect("none has been built before");
                Ok::<_, Problem>(())
            };
            (account.list_whole(build).is_ok(), unsent)
        };
        let lists = std::thread::scope(|scope| {
            [(); 8].map(|()| scope.spawn(list)).map(|it| it.join().unwrap())
        });
        assert_eq!(lists.iter().filter(|it| it.0).count(), 1);
    }

    #[test]
    fn a_token_for_all_parties_has_no_rate_but_cannot_fill_the_memory() {
        let claims = Claims::new(Parties::All, Parties::All, Duration::from_secs(60));
        let account = Accounts::new(TokenQuota::default(), None).of(&claims);
        (0..1_000_000).for_each(|_| account.admit_call(|| 1 << 20).unwrap());

        let answers = Vec::from_iter((0..1024).map(|_| Unsent::new(account.clone())));
        assert_eq!(answers.iter().filter(|it| it.admit(1 << 20).is_ok()).count(), 512);
        let unfinished = account.begin_request().map(|mut it| it.set(1 << 30));
        assert!(matches!(unfinished, Some(Err(_))));
    }
}
