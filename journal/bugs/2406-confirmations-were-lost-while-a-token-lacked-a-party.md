# 2406: confirmations were lost while a token lacked a party

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A gateway with `--all` ran for a while on a token that lacked a party. That party never heard of a trade that had settled.

**The cause.** One offset stood for all parties, whichever the token read.

**The fix.** The state notes where each party that a token lacks has stayed. When a token brings it back, or adds it, its own stream is reported up to
the gateway's offset, with `GAPS` for what is pruned.

**Which test shows it.** `a_party_gets_what_it_has_missed_while_the_token_lacked_it`.

**What it cost.** The others' reports wait until it has caught up.
