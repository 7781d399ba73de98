# 12111: requests for statements kept holds in the inbox

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** After 30 `.statements` files under a token's quota, a hold lay unread for 25 s, and its sale settled.

**The cause.** The inbox's loop made an ordinary call for each.

**The fix.** That of [12390](12390-a-statement-or-a-bad-file-held-up-the-inbox.md).

**Which test shows it.** `no_file_waits_in_the_inbox_behind_a_statement_that_waits_for_the_log`.

**What it cost.** Nothing more.
