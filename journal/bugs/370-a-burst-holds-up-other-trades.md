# Bug 370: a burst for a member that lags held up its sender's other trades

**How it showed.** Twenty envelopes of 290 KB were sent at once to a reader that was 0.45 s behind. The sender's trades with other members were delayed, and then refused with `OVERLOADED`, until the burst had gone.
A burst of small envelopes did the same, and so did one for a member that was paused.

**The cause.** The leader takes a member's new work in order, since one number must say how far it has got with an outbox. The pace of [bug 326](326-one-slow-link.md) turns away only what comes later, so a burst that had been taken stood in front of everything else.

**The fix.** The order is still kept at the leader, and is changed at the member. When the first of a connection's new work waits for a reader that lags, the leader says so, and from then on tells the member what is left of its window at that reader.
The member recalls all that the leader has yet to take, and keeps back what the reader has no room for, while the rest goes on (`stream/src/credits.rs`). What is kept back has room of its own in the outbox. Beyond 4 MiB for one reader, only work for that reader is turned away.

A submission now gets its number when it is first written, and a recalled one gets a new number. That cannot sequence it twice, because a member recalls nothing while anything that it has sent on an earlier connection is unsettled, and keeps the numbers if the answer is lost.
The leader takes a recall only after it has said that the member is blocked, or a member that never reads could make it hold answers without end.

**The tests.** `a_burst_for_a_reader_that_lags_gets_none_of_a_senders_other_trades_turned_away` was expected to fail, and passes unchanged. `a_burst_for_a_reader_that_lags_or_is_paused_delays_no_other_trade_and_arrives_once_in_order` adds small envelopes, a pause and a change of leader.
`what_an_earlier_leader_may_have_sequenced_is_never_recalled_and_keeps_its_number` is in `stream/src/outbox.rs`, and `a_member_cannot_pile_up_answers_to_recalls_that_it_never_reads` is in the sequencer.

**The cost.** The protocol changed. A recall sends up to 1 MiB again, and an outbox may hold 16 MiB more. Other trades still wait up to about 0.2 s, until the leader has said that the reader lags.
Just after a change of leader they wait for what was under way at the change, which is at most 1 MiB and one envelope.
