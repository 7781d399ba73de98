# Bug 296: late instructions keep an overload alive

**How it showed.** A harsh run of the outside check broke promise I19 at `31616da`, after the fixes of bugs [209](209-expiry-said-under-overload.md) and [293](293-a-slow-leader-passed-for-overload.md).
In 56 of 576 cases a trade was told `OVERLOADED_UNTIL_DEADLINE` although no call had been stopped for overload in the 18 s before. The three that the check printed were due between 1799151895.9 and 1799151900.7.
The fault at that time was *sequencers disks really fill*, which had begun at 1799151885.4.

Two episodes earlier the object store had been away, and calls had rightly been refused with `OVERLOADED`, the last at 1799151874.7. The record has `OVERLOADED_UNTIL_DEADLINE` in every second from then until 1799151903,
which includes the episode between, *leaders die one after another*.

**What caused it.** For 4 s after a mark of a lasting overload of the whole ledger, a member reported any instruction that arrived after its settle-by time as a sign of overload (`Outbox::glance` in `stream/src/outbox.rs`).
Such signs from three members make the leader mark the whole ledger again (`note_whole_ledger` in `sequencer/src/replica/overloads.rs`), and each mark starts the 4 s afresh. Nothing in those two places bounded this, or asked how many calls were late.
That rule came with the fix of 209. The cause was read from the code, and fits the runs below. The marks in the log of the harsh run were not examined.

**How it was fixed.** Late calls count only while they are a queue, which is ten in a quarter of a second at one member, and for no more than 16 s after that member's last other sign of overload (`stream/src/late_calls.rs`).
The first mark of an overload is such a sign. The marks that follow are not, so they cannot keep themselves alive. [Bug 664](664-leaders-hand-an-overload-on.md) was a second loop of that kind.

**What it cost.** A backlog that is thinner or longer than that is told `EXPIRED`, once the overload's aftermath has passed.

**Which tests show it.** `a_trickle_of_late_calls_prolongs_no_overload_and_a_flood_of_them_none_for_ever`, in `sequencer/src/tests/overload.rs`, fails without the fix.
`late_calls_prolong_an_overload_of_the_whole_ledger_but_begin_none` had demanded the bug, since its backlog was four calls a second. It now makes forty, and asserts what it did.

`checks/breaches/296-late-instructions-keep-an-overload-alive.py` holds with the fix, and takes about 35 s. It takes the object store away until calls are refused, and brings it back. Then it fills the sequencers' disks now and then.
All the while, each of three members gets up to ten late instructions a second. These were its first runs, at `31616da`:

| Run | Result |
|---|---|
| As described, three times | 101 to 108 trades were given the wrong reason, from 20 s after the last stopped call until the run ended 8 s later |
| No disk fills (`ROOM=1`), once | 95 were |
| The store is never away (`CALM=1`), once | None was |
| No instruction is late (`CONTROL=1`), once | None was |

So in the script the full disks are neither needed nor enough. It takes a true overload, and late instructions after it.

**A second reader** accepted the changed test. It demanded that four late calls a second keep an overload marked, which is thinner than the trickle of the script. Its two cases without a mark are harder at forty calls a second.
