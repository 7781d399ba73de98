# 12752: reads use up the room that is kept for holds

**Who found it.** An independent, model-run test of the fixes for a cut-off replica and for the libraries.

**How it showed.** The object store was away, and new work was refused. Other members read the calendar. With a backlog of 2 MiB, a hold and a cancellation got no answer after 40 to 90 s.

**The cause.** Since the fix of [10103](10103-an-overload-kept-reads-from-catching-up.md), any read's barrier went again as urgent, up to ten a second for each replica.
The leader takes urgent work until the backlog is a quarter over its limit, and then takes nothing.

**The first fix.** The barrier of a caller who may only read was never hurried. These options were argued, and only the last was built.

| option | what speaks against it |
| --- | --- |
| A lower ceiling at the leader for hurried barriers | Readers would reach that one, and the holds that begin with a read would be stuck again |
| Hurry fewer | It only puts the end off, and slows a gateway's holds |
| Hurry only reads that say `before_change` | A gateway that starts reads without it, which was 10505 |
| Ask the leader for its commit point, and write nothing | It is the whole fix. It changes the link, the fronts and the consensus, and there was no time to test that |
| **Hurry only for a caller who may act** | Such a caller's reads still use the room |

That left programs which poll with a token that may act.

**The second fix.** A read whose barrier is held up now asks the leader how far the log has come, and writes nothing. It needs no round of the consensus of its own, as had been feared. The leader makes an entry every 50 ms
even while it takes no work. It notes its last timestamp as the question comes, and answers in the first status whose committed time is later. That entry was replicated after the question, so nobody else had led by then.
The hurried barrier and the exception for readers are gone.

An urgent submission that has already expired would have needed no new message, since the leader settles it without writing it. But each would have caused an entry, and even an empty one counts in the backlog.

**Which tests show it.** Both scripts, `while_new_work_is_refused_a_deadline_is_shortened_and_reads_catch_up`, whose reader is now served, `the_present_is_told_only_by_an_entry_that_follows_the_question` and `nobody_gets_the_answer_to_a_question_that_was_sent_before_it_asked`.

**What it cost.** A request and a field on the link. Such a read waits for the next entry and the next status, which is up to 220 ms by construction, and twice that behind another question. It was not measured.
