# 4500: altered bytes in the archive raise no alarm

**Who found it.** It was left by the fix of [2003](2003-a-hole-in-the-archive-raises-no-alarm.md), and a model-run test of such remainders showed it.

**How it shows.** While a member was away, segments that it needed were overwritten with zeros, but for their first bytes. No node raised `ARCHIVE_GAP` in 30 s. The loss of an object in `kept/` was not tried.

**The cause.** The leader compared only the segments' names and sizes.

**The fix.** With each round of pruning, the leader reads back and authenticates up to eight objects or 4 MiB, in turn and over and over (`archive/scrub.rs`). It takes only the shares that no backup covers, in segments that it no longer has itself, and what is kept apart.
It names the members under `ARCHIVE_GAP`, until the object is put back or a backup covers it.

| option | verdict |
| --- | --- |
| Read each segment back once, after its upload | It doubles the store's traffic, and misses damage that comes later, as the script's does |
| Compare the store's own checksums | A share has none, and the store's keeper is not trusted |
| Write a gap's marker, as a reader does | The alarm would outlast an object that is put back |
| **Read what only the archive has, within a budget** | Chosen. While all members are up, the sequencers still hold all that no backup covers, so nothing is read |

By arithmetic, damage among a gigabyte of such envelopes is found within five minutes. An object in `kept/` that is *deleted* is still noticed only by its reader.

**Which tests show it.** Its script, and `altered_envelopes_of_a_member_that_is_away_raise_an_alarm_until_they_are_put_back`, which failed without the fix.
