# Bug 310: a wiped sequencer never caught up

**How it showed.** On a busy ledger with many spare envelopes, a wiped replica was sent one snapshot after another, and said that it was ready meanwhile (`checks/breaches/310-sequencer-never-catches-up.py`).

**What caused it.** A snapshot counted as delivered once it was sent, and the leader let go of the entries after it before it had arrived. A replica that had caught up once counted as caught up for ever.

**How it was fixed.** A follower is sent one snapshot at a time (`consensus/catch_up.rs`). Probes travel behind it, so the echo of a later probe shows that it has arrived or is lost, and no timeout is needed. The leader keeps the later entries until that follower keeps up. A replica that has taken a snapshot is not ready until it has reached the head within a second of asking for it.

**Which test shows it.** `a_wiped_follower_catches_up_from_one_snapshot_that_takes_longer_than_a_segment_lasts` failed before the fix. Its member withholds `Synced`, so it does not depend on bug 302. The script holds: the replica caught up in 3.0 s at 9.5 MB/s of log.

**What it cost.** A leader may keep up to 256 MiB more in memory while a follower catches up.

**The script's trigger.** Its member used to back up once an hour. Since the fix of [302](302-restored-issuer-gets-no-trades.md) such a member still says how far its disk reaches, so nothing spare was kept, and the script could not set up.
Now the member's thread that says so hangs as it starts. The load, the link, the limits and the demand that half of the spare room be in use are unchanged.
With the leader's hold on later entries taken out, the script found the replica not ready after 60 s. With the fix it caught up in 2.0 s, and in 8.8 s with `SCALE=1`.
A second reader has accepted this copy as strict.
