# Bug 911: a member was sent back, and its clients were told nothing

**How it showed.** In the same runs as [910](910-a-member-halted-the-log-after-every-order.md). Most sequencers' clocks were slow, so the log went on among offsets that a lost history had used. The member that had read those was away at the order.
When it was back, it was told that its history had been given up. But no listed range had its offsets, so a client that followed from one got no `OFFSET_ABANDONED`, and a receipt of a lost trade passed.

**What caused it.** Offsets were put [in doubt](626-a-lost-offset-that-the-kept-branch-has-passed.md) only for the positions that the order had been shown.

**How it was fixed.** A lost position from whose offset no listed range sends a client back far enough now takes an order of its own, which puts it in doubt (`lineage::place_reader`). That was already so if the log lacked its epoch and it was later than the order.

**Which test shows it.** `a_member_is_not_sent_back_while_its_clients_would_be_told_nothing`, in `sequencer/src/tests/forks.rs`, failed without the fix.

**What it cost.** The log halts once more, and gives up nothing further. That takes a log which went on at an earlier time than the lost history had reached.
