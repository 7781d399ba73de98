# 503: the simulator never drew the faults that mattered

**How it showed.** By reading. Most of the bugs that were found at `544b398` need a fault that no seed drew: two processes for one replica, a disk that is put back, a damaged or full object store, or an outage that does not end.
Nothing compared the log's time with the true time.

**What caused it.** Each replica was one process, each fault ended by the calm, and the object store could only be there or not.

**How it was fixed.** Ten new kinds of seed draw those faults ([docs/simulator.md](../../docs/develop/simulator.md#what-a-seed-draws)), and a witness judges the time of every committed entry in every run. The old kinds draw the same faults as before.

**What they found.** Bugs [170](170-a-late-message-set-the-time-back.md), [171](171-a-disk-put-back-lost-its-last-commits.md) and [377](377-an-old-machine-made-the-store-look-old.md). They also met bugs 124, 127, 250 and 284, which were found by reading at the same time.

Three witnesses were wrong for the new faults. An entry that old disks have cut off can count again, from the archive alone or from a disk that is put back. A full store is pruned before the marker can be stored, so the next leader may note a gap for a moment, though nothing is lost. And a sequencer whose disk was full keeps only the
envelopes of a segment, so it cannot upload that again if the store is then lost.

**Which tests show it.** The last ten in `simulator/tests/seeds.rs`, and `the_time_may_be_no_worse_than_the_clocks_and_jumps_only_where_they_agree` for the witness.

**What it cost.** Nothing in production.

**What is still not drawn, and why.**

- Addresses. A move is drawn as which machine each process reaches, since dialling is in the shells. No participant or mediator has two processes under one replica's number.
- A machine that runs on from a snapshot of its memory. A core cannot be copied, so only the sequencer's own tests do that.
- Two of five sequencers' disks lost at once, unless one is a retired replica's. A replica whose old machine may take its seat counts as the one that is lost.
- What a participant's shell does with files: its reserve for a full disk, its journal of revocations, and twins with different periods of history. A full disk gets room again by itself.
- An object that is forged with a stolen key, or cannot be read. A full store gets room again by itself too, so pruning need not make any.
- An outage that truly never ends. It ends once every instruction's time has run out, so that the checker can read every node. No node can tell the difference before that. Only one thing fails in it.
- Wrong clocks in a disaster, since `resume-log` relies on most of them. A monotonic clock runs at the true speed, or stands still while its machine is suspended.
- A large packet that is lost between replicas delays no smaller one, as it would on a real connection.
