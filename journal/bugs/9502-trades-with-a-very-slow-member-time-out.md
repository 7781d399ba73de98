# 9502: trades with a very slow member time out, and are not refused

**How it shows.** A member's link carries 500 kbit/s, which is about fifty requests a second. Trades that need it get in, and abort after 2 s. A refusal would be quicker, and would reserve nothing meanwhile.
In simulated time, with 200 a second offered, 150 requests in 9 s wait for longer than 2 s.

**The likely cause,** by reading. A pace needs a line of 128 and a level one of 64, and the leader forgets what is a second old. At that speed 100 requests are already 2 s of work.
The member is struck off once it is a second behind, and is taken back at half a second, when all that was held comes in together.

**It is open.** `what_is_let_in_for_a_very_slow_reader_does_not_time_out` is expected to fail. It models the link as a slow reader.
