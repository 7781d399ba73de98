# 397: after `resume-log`, a counterparty without room stopped another member

**How it showed.** A party had revoked a mandate and cancelled an instruction in a history that was given up. The sequencers had no room for its counterparty's node, and its own node then stayed unready.

**Cause.** The fixes of [404](404-irrevocable-instructions.md) and [415](415-what-was-taken-back-counted-again.md) met. A node neither votes nor answers until the log has each retraction again, but it sent only the
alternative for all nodes concerned, which any one of them can keep out of the log.

**Fix.** It also sends the alternative for itself alone, as a client's call does.

**Test.** `a_counterparty_that_has_no_room_stops_no_node_from_repeating_what_a_resumed_log_has_lost` in `simulator/tests/hostile/withdrawals.rs`. Without the fix the node answered `NOT_READY`.

**Cost.** Each repetition is sent twice, and sequenced once.
