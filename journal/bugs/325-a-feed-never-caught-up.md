# 325: a feed never caught up under a quota, and waited for a frozen database for ever

**How it showed.** A feed that was 3,000 commits behind, with a quota of 200 calls a second, never wrote a row. A feed whose connection to the database stayed open and silent never wrote another either.

**What caused it.** One `QUOTA_EXCEEDED` threw away the receipts of sixteen batches, so each attempt spent what the quota had regained. No query had a timeout, and TCP sees nothing wrong with a frozen process.

**How it was fixed.** Each call to the node is repeated in place. Connecting and every transaction have a timeout of 10 s, which doubles until the feed has got further, so that a large transaction is not cut off
for ever. After a timeout the hosts of the database's address are tried in another order, lest a frozen first one hide the others.

**Which test shows it.** `a_feed_that_is_far_behind_catches_up_under_its_tokens_quota` and `a_feed_gives_up_a_connection_on_which_the_database_has_frozen`, in `harbourline/tests/feed/main.rs`, both gave up after two minutes with
the earlier build. The script 325 holds: the feed wrote 3,000 commits in 11 s. An address with several hosts was tried later, and showed [286](286-a-feed-kept-choosing-a-frozen-host.md).

**What it cost.** A transaction that takes more than 10 s is rolled back and made again.
