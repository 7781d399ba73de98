# Bug 307: pruning fell behind without bound or alarm

**How it showed.** With a store that answered in 25 ms, the archive took 20 segments a second and gave up 12.

**What caused it.** Pruning made two reads and a deletion for each segment, one after another, while uploads went four at a time. It also rested for a second after every 256 segments.

**How it was fixed.** It opens and deletes 32 segments at a time, and does not rest while there is more to do. If it has more to do and what is left is overdue, the leader raises `ARCHIVE_FAILING` and says so.

**Which test shows it.** `pruning_takes_far_fewer_round_trips_than_there_are_segments`, in `sequencer/src/tests/damage.rs`. In the script 307 the archive, which is to keep 5 s of log, held between 6 and 8 s throughout.
Whether this was the cause in [a day in an hour](../a-day-in-an-hour.md) has not been shown.

**What it cost.** One more listing in each round that prunes, and up to 31 directories that are read in vain.

**With the fix taken out.** With one request at a time the test fails: 130 segments took 401 round trips.
