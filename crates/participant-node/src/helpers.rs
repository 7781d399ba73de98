//! A pool of threads that take work off a busy core: they open its envelopes, and assemble its attempts.
//!
//! A thread starts only when there is work for it, and ends when it has had none for a while. So a
//! quiet node has none. The core bounds the work that it has out.

use std::collections::VecDeque;
use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::thread::available_parallelism;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

/// About half of them open the next batch, while the others follow up the last.
const MAX_THREADS: usize = 12;
const MAX_WAITING_JOBS: usize = 8;

/// Only its pool for blocking work is used. Dropping it waits for the work that has begun.
pub fn pool() -> io::Result<Runtime> {
    let threads = available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS);
    start("helper", threads)
}

/// One thread of the same kind, for a stage that takes batches in order.
pub fn single(name: &str) -> io::Result<Runtime> {
    start(name, 1)
}

fn start(name: &str, threads: usize) -> io::Result<Runtime> {
    let mut builder = Builder::new_current_thread();
    builder
        .max_blocking_threads(threads)
        .thread_name(name)
        .on_thread_start(crate::fetcher::wait_on_this_thread)
        .build()
}

type Job = Box<dyn FnOnce() + Send>;

/// A serial queue: its jobs run one at a time and in order, whichever threads run them.
#[derive(Default)]
pub struct SerialQueue {
    /// It is `None` unless a thread is working through it, or has been asked to.
    jobs: Mutex<Option<VecDeque<Job>>>,
    /// It is held while a job runs.
    running: Mutex<()>,
}

impl SerialQueue {
    /// Without `helpers`, the caller runs the job, unless a helper still has earlier ones to do.
    pub fn push(self: &Arc<Self>, helpers: Option<&Handle>, job: impl FnOnce() + Send + 'static) {
        let mut jobs = self.jobs.lock();
        match (&mut *jobs, helpers) {
            (Some(waiting), _) => {
                waiting.push_back(Box::new(job));
                if waiting.len() >= MAX_WAITING_JOBS {
                    drop(jobs);
                    self.run_all();
                }
            }
            (None, Some(helpers)) => {
                *jobs = Some([Box::new(job) as Job].into());
                drop(jobs);
                let queue = self.clone();
                helpers.spawn_blocking(move || queue.run_all());
            }
            (None, None) => {
                drop(jobs);
                job();
            }
        }
    }

    fn run_all(&self) {
        let _running = self.running.lock();
        let next = || {
            let mut jobs = self.jobs.lock();
            jobs.take_if(|it| it.is_empty());
            jobs.as_mut()?.pop_front()
        };
        std::iter::from_fn(next).for_each(|job| job());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn jobs_run_in_order_while_the_node_goes_from_quiet_to_busy_and_back() {
        let (helpers, queue) = (pool().unwrap(), Arc::new(SerialQueue::default()));
        let (done, order) = channel();
        for number in 0..20_000 {
            let (done, is_busy) = (done.clone(), number % 7 < 3);
            queue.push(is_busy.then(|| helpers.handle()), move || done.send(number).unwrap());
        }
        drop(done);
        assert!(order.into_iter().eq(0..20_000));
    }

    #[test]
    fn the_caller_runs_the_jobs_for_which_no_helper_comes() {
        let (gone, queue) = (pool().unwrap().handle().clone(), Arc::new(SerialQueue::default()));
        let (done, order) = channel();
        for number in 0..MAX_WAITING_JOBS {
            let done = done.clone();
            queue.push(Some(&gone), move || done.send(number).unwrap());
        }
        assert!(order.try_iter().eq(0..MAX_WAITING_JOBS));
    }
}
