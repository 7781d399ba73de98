# Bug 921: a node in another PID namespace was taken for stopped

**How it showed.** It was found by reading. A cluster's folder is shared with a container, and its nodes run outside. Within the container, `down` said "No node was running" and exited with 0.
Worse, a new `demo` there deleted the folder of a demo that was still running.

**What caused it.** The kernel gives 0 for the pid of a lock's holder that the caller cannot see, and that was taken for no lock.

**How it was fixed.** The lock's type now says whether a node runs, and the pid only whether it can be signalled. `down` fails with `NOT_STOPPED` and names such a node, no folder is deleted under it, and `status` does not call it down.

**Which test shows it.** `a_node_whose_process_cannot_be_seen_is_not_taken_for_stopped`, in `harbourline/tests/bad_start.rs`, failed without the fix. A namespace takes privileges, so it holds an open file description lock, for which the kernel names no process either.

**What it cost.** Nothing.
