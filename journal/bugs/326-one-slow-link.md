# Bug 326: one member's slow link got a sender's unrelated trades refused

**How it showed.** A member was 0.44 s from the sequencers and back. After six large trades with it, a sender's payments to a third member were refused with `OVERLOADED` for as long as the link was slow, on an idle ledger.

**The cause.** The large trades shrank the sender's window at that reader to 16 envelopes, and a window grows only at a lag under 0.2 s. A line of 16 is too short to get the reader a pace. So nothing turned the excess away,
and it waited in the sender's one queue at the leader, in front of everything else.

**The fix.** When a reader lags by 0.2 s, and a sender has half filled a window that holds at most 128 of its envelopes, the leader gives that sender alone a pace for that reader. It is 60% of what the window passes, and ends when the reader catches up.
So the sender's node turns away only what is for that reader. While the first in its queue is for such a reader, the sender is told to shed all new work only after 1.25 s, where it was 0.25 s. Windows grow no faster than before.

**The tests.** In `a_reader_behind_a_slow_link_gets_none_of_a_senders_other_trades_turned_away`, 126 of 130 other trades were stopped or late without the fix, and none with it. A second test has envelopes of 290 KB, of which a window holds one.
The script `326-slow-link-of-one-member-refuses-others-trades.py` now holds.

**The cost.** The sender gets 60% of what such a window could pass, and a member behind such a link still never gets its full window back.
A burst that was sent before the pace began still held up the sender's other trades, which was [bug 370](370-a-burst-holds-up-other-trades.md).
