# 12105: a token's quota kept holds out of the gateway's HTTPS

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** 22 of 30 holds got 429 while the gateway worked through a batch.

**The cause.** The caller's token was checked with `GetAccess` before the message was read, and that counted as ordinary work.

**The fix.** `GetAccess` has `before_change`, as other reads do. If the ordinary check lacks room, the gateway reads the message, and for a hold or a cancellation checks again in that way.

Counting every check with holds was simpler, and would have let a program that polls the outbox keep its own holds out.

**Which test shows it.** `a_hold_is_taken_although_its_callers_other_work_has_used_up_the_quota`.

**What it cost.** A new field of the API, and a second call for such a hold.
