# Bug 2311: a sequencer panicked when it was stopped

**Found by** an independent, model-run test of clients' records against the promises, at `85bf3a9d`. In one polite stop of 40 to 200, a thread of the pool panicked with "A Tokio 1.x context was found, but it is being shutdown".

**Cause.** A job for the object store runs on a blocking thread, with the timers of the pool's runtime. Aborting the job does not end that thread, so it polled a timer after the runtime had been shut down.
By reading, a connection that had moved to the pool could do the same with a timer of the loop's runtime.

**Fix.** The node stops in order. It cancels the jobs and waits for their threads, then shuts the pool down and waits for that, and only then returns to the loop's owner. No other fix was tried.

**Test.** `no_job_outlives_an_archiver_that_is_stopped_while_the_store_hangs`, in `sequencer/src/node/storage.rs`. Without the fix it failed, and showed that same panic. The wait for the pool has no test of its own.

**Cost.** A stop waits up to half a second for a thread that is stuck in the file system.
