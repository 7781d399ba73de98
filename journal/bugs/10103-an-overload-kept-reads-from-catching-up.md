# 10103 and 10505, the node's share: an overload kept reads from catching up

**Who found it.** Independent, model-run tests of the log (10103) and of the operator's tools (10505).

**How it showed.** While the leader refused new work, no deadline could be shortened, the gateway carried out no hold or cancellation that
began with a read, and a gateway could not start. `calendar` and `public-keys` failed too. A held sale settled as the refusal ended.

**The cause.** A read that must be current waits for a read barrier, which went to the log as new work. Only a quota had a way round that.

**The fix.** `Shared::catch_up` sends the barrier again as urgent if it is refused, or has not passed within 250 ms.

| option | why not, or why |
| --- | --- |
| Send the barrier of a `before_change` read as urgent | It would tell the sequencer that a hold is coming, even on an idle ledger. And the reads that a gateway starts with have no such flag |
| Go by the node's clock under overload, as over a quota | The clock is a lower bound. A twin that lags could call an offer unknown, and the gateway would reject its hold |
| Ask the leader for its commit point, and write nothing | It is the cleanest, but needs a confirmed round of the consensus for each question, through fronts too. It was not built |
| **Hurry any read's barrier that is held up** | The class depends on the state of the log alone. New work that begins with such a read still meets admission control afterwards |

All reads share one hurried barrier, which waits 100 ms, so a replica adds at most ten a second to a log that has no room. None is sent over the
member's quota, or a token that only reads could spend the overdraft for holds. There, the calendar, the keys and a registry that is asked
`before_change` now go by the clock, as the other reads before a change did.

**Which tests show it.** `while_new_work_is_refused_a_deadline_is_shortened_and_reads_catch_up` in `harbourline/tests/recovery/space.rs`, and the scripts 10103 and 10505.

**What it cost.** Such a read takes 100 to 200 ms while new work is refused, by construction. Nothing changes while barriers pass within 250 ms. Neither was measured.

**A wrong guess.** With a backlog of 128 KiB the new test failed 4 runs of 30, as the barrier never passed. A log that is a quarter over its limit takes nothing at all, and that is the
likely cause, though it was not traced. With 512 KiB it passed 21 of 21. A reader whose barrier was refused now gets the overload after 20 s, and does not wait for ever.
