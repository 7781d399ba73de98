# 4540: the default quota lets a member fill others' disks

**This bug is open.** An independent, model-run reading of the journal listed it as one of the ways of [2032](2032-one-member-can-slow-others.md), where it was first put down as a setting.

**How it shows.** The default is 8 MiB a second with a burst of 64 GiB, which is 793 GB in a day. The manual sizes all participants together for 210 GB a day.

**Cause.** There is one default for all members, and it is made for the busiest. The sequencer sees only ciphertext, so it cannot tell a day's trades from as many bytes that will abort.

**Why it stands.** No fix was built. A lower default would throttle the busiest honest member of a consortium whose file names no quota. A bound on what one member may leave at one other, which
the receiver enforces, would cure it, but that is a new step of the protocol.

**Which test shows it.** `by_default_one_member_writes_no_more_in_a_day_than_the_whole_market_is_sized_for` floods the sequencer's buckets for a day, and is expected to fail.
