# 425: reading counts against no quota

**This is open.**

**How it showed.** SECURITY.md admitted it. A member whose quota was one byte a second was sent its own stream as often as it asked, and a token with such a quota read the registry without end.

**What causes it.** Both quotas count what a caller sends, and what others must store. Memory and connections are bounded, and bandwidth and time are not.

**Why it is not fixed.** It was weighed and not attempted. A node that restores must read the log faster than that grows, and a feed that catches up must do the same at the API. A fixed rate would strand both, as
in bug 325. It needs a fair share of each replica's output and of the API's thread, which is new scheduling on the path of every trade.

**Which tests show it.** `a_member_cannot_have_its_stream_sent_again_without_end` in `harbourline/tests/hostile/identity.rs`, and `a_token_answers_for_what_it_reads` in `harbourline/tests/api/quotas.rs`.
