# Bug 640: sequencers that all ran on from snapshots asked no witness

It was found while [135](135-a-snapshot-that-no-witness-contradicts.md) was being fixed.

**How it showed.** On the cores, all three machines were put back to snapshots of their memory from the same moment. They served new commits in place of the lost ones, though the object store had a later note. Only then did they halt with `LOG_LOST`.

**What caused it.** The log is checked against witnesses after most replicas have started, and none had. They agreed with each other, so they took it for a suspension or a pause.

**How it was fixed.**

- Where the hypervisor shows the restore, each goes through the restart rule, and the log is checked as after a start of all.
- Once most replicas' clocks have jumped ahead of the log, the leader hears the store and the members before it stamps again (`replica/lost_time.rs`). It goes on after two seconds if nobody has objected, since a suspension
  must not halt the ledger while the store and a member are away.
- If the clocks show only a pause, there is an election among replicas that are all out of touch. That now waits up to a second for the store's answer, however many voters there are.

What is left, where no witness is heard in time or nothing shows at all, is part of 135.

**Which test shows it.** `machines_that_all_run_on_from_snapshots_serve_nothing_before_the_witnesses_have_been_asked`, in `sequencer/src/tests/reverted.rs`, fails without any one of the three.

**What it cost.** After a suspension of most machines, ordering goes on 0.25 to 2 s later. After a pause of all replicas, it goes on one request to the store later, or a second later if the store hangs.
