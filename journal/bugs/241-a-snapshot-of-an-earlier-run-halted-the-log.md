# Bug 241: a snapshot of an earlier run halted the log

**How it showed.** In seed 4360 of the storm with snapshots, all replicas restarted, and one was put back to a snapshot of its memory from before that. The others waited for its answer for good, and it never ended.

**What caused it.** They heard only its later run, and it heard only their earlier ones. So each side ignored the other's word that it was not heard.

**How it was fixed.** A replica that has yet to join, and is turned away by the peer for which it waits, claims its seat there again. It now does so even if it does not hear that run of the peer.
That one then learns that it is not heard, and ends with `SEQUENCER_REPLACED`. Once it is started again, the log goes on.

**Which test shows it.** `a_machine_that_is_put_back_to_an_earlier_run_ends_though_its_peers_are_starting`, in the sequencer's crate, failed before the fix.

**What it cost.** Nothing that we know of.

**A second reading** found nothing. Only a run that has never joined claims its seat again, so one that has been replaced cannot take it back in this way.
