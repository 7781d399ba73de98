# 4540: the default quota let a member fill others' disks

**Who found it.** An independent, model-run reading of the journal listed it as one of the ways of [2032](2032-one-member-can-slow-others.md), where it was first put down as a setting.

**How it showed.** The default was 8 MiB a second with a burst of 64 GiB, which is 793 GB in a day. The manual sizes all participants together for 210 GB a day.

**The cause.** There was one default for all members, and it was made for the busiest. The sequencer sees only ciphertext, so it cannot tell a day's trades from as many bytes that will abort.

**The fix.** It stood at first, since a lower default would throttle the busiest honest member of a consortium whose file names no quota. [The default is now 198 GB a day](../a-default-quota-for-ordinary-members.md), and the upgrade asks.

**Which test shows it.** `by_default_one_member_writes_no_more_in_a_day_than_the_whole_market_is_sized_for` floods the sequencer's buckets for a day.
