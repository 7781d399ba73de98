# 10712: a dump from before the upgrade, restored in place, stopped the feed

**Who found it.** An independent, model-run test that started from public reports about other systems.

**How it showed.** The feed tried a violated key for ever. If no account had changed since the dump, it went on, and dropped every offer's accounts without a word.

**The cause.** `--clean` leaves alone what the dump does not know. `account_changes` kept rows beyond `progress`, and the offers' columns were only ever added together with that table.

**The fix.** Each column is looked for by itself. Unless [`checked_offset`](10407-the-feed-lacked-what-an-earlier-feed-had-passed-over.md) vouches for the tables, the feed deletes the rows beyond `progress` from the three that a dump may not know, and reads them again.

`ON CONFLICT DO NOTHING` would have ended the retries. But the tables would have held something later than `progress`, and kept it even if the ledger gave it up.

A dump of format 4 had the same fault twice more: `offer_changes` outlasts it, and so does the function by which the feed judged that `trade_number` was there.

**Which tests show it.** The script 10712, and `an_earlier_dump_can_be_restored_beside_the_tables_that_it_does_not_know`.

**What it cost.** After a dump of format 4, later offers go as the later trades do, and come back only if the node still has them.
