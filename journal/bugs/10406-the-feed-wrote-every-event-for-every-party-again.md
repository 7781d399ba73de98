# 10406: a feed of all parties wrote every event for every party again

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** With 2,000 parties and 500 events a restart took 24 s and 3 GB. With 10,000 and 420 the statement passed PostgreSQL's limit, and the feed never wrote again.

**The cause.** The first write of each connection, and each with a new party, copied all events to all parties in memory, for the database to drop as repeats.

**The fix.** The feed sends each event once, and the database joins it with the parties. Only a new party gets all of them. [`checked_offset`](10407-the-feed-lacked-what-an-earlier-feed-had-passed-over.md) tells a start that the earlier ones are there, and a skipped gap brings its own in the same transaction. The timeout of a write grows with the rows that the join makes.

| parties | events | a restart | the feed's peak memory after it |
| --- | --- | --- | --- |
| 2,000 | 500 | under 1 s | 34 MiB |
| 20,000 | 500 | under 1 s | 37 MiB |

Those are single runs of the script, with a development build on a busy machine. In the second the feed ran throughout under `prlimit --data` of 1 GiB, also while it wrote the ten million rows.

**Which tests show it.** The script 10406, and `neither_a_restart_nor_a_new_party_writes_the_other_parties_events_again`.

**What it cost.** The table still has a row for each party and event, since programs read it so. The first start after the upgrade has the database try each of those once. The feed holds all events, at some 300 bytes each, while it takes a party on.
