# 6800: a test's heartbeat was malformed

**How it showed.** `a_member_is_not_heard_as_a_replica` failed once in a full run: the replica's certificate got no pulse.

**The cause.** The test writes a replica's message byte by byte, and had not followed the fields that earlier formats added. A sequencer hangs up on what it cannot read, so the test
passed only when the first pulse left before the bytes arrived. That is a reading of the layout and of `peers::listen`; the race was not forced.

**The fix.** The message has today's form, and the test waits for four pulses, so it fails if the form changes again. It passed 15 times in a row.
