# 12752: reads use up the room that is kept for holds

It is fixed for tokens that may only read, and open for those that may act.

**Who found it.** An independent, model-run test of the fixes for a cut-off replica and for the libraries.

**How it showed.** The object store was away, and new work was refused. Other members read the calendar. With a backlog of 2 MiB, a hold and a cancellation got no answer after 40 to 90 s.

**The cause.** Since the fix of [10103](10103-an-overload-kept-reads-from-catching-up.md), any read's barrier went again as urgent, up to ten a second for each replica.
The leader takes urgent work until the backlog is a quarter over its limit, and then takes nothing.

**The fix so far.** The barrier of a caller who may only read is never hurried. These options were argued, and only the last was built.

| option | what speaks against it |
| --- | --- |
| A lower ceiling at the leader for hurried barriers | Readers would reach that one, and the holds that begin with a read would be stuck again |
| Hurry fewer | It only puts the end off, and slows a gateway's holds |
| Hurry only reads that say `before_change` | A gateway that starts reads without it, which was 10505 |
| Ask the leader for its commit point, and write nothing | It is the whole fix. It changes the link, the fronts and the consensus, and there was no time to test that |
| **Hurry only for a caller who may act** | Such a caller's reads still use the room |

**What is left.** A program that polls the calendar, the keys or a current registry with a token that may act. So can repeated calls that name an unknown party. The time that this takes
grows with the backlog's limit, and shrinks with the number of replicas at which it happens.

**Which tests show it.** Of the two scripts 12752, one is the fixed case, and the other is expected to fail. `while_new_work_is_refused_a_deadline_is_shortened_and_reads_catch_up` now has a reader too.

**What it cost.** While new work is refused, a token that may only read gets none of the reads that must catch up, as in format 7.
