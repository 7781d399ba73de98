# 10102: full sequencer disks stayed full after restarts

**Who found it.** An independent test of the sequencers and the archive.

**How it showed.** The store was away until the log had filled every disk, and the sequencers were restarted. With the store back they still waited for their disks.

**The cause.** A replica that has started applies nothing until an election's entry is committed, and archives only what it has applied. The disk had no room for that entry.

**The fix** (`Consensus::commit_what_is_decided`). Each stamp says up to where its leader knew the log to be decided. A replica whose writes fail counts that much of its own synced log as committed, applies it, archives it, and frees its disk.
It does so only while the store is there and shows no fork. It is then just where it would be had it kept running. No vote, election or rule of what is decided changes, so the models are as they were.

| option | verdict |
| --- | --- |
| Spend the reserve on the election's entries | Each restart takes more of it, so the halt only comes later, and then with no room for the discard |
| Apply what is decided at every start | It would change every restart and recovery, for the sake of one. A replica can take back what it holds committed only with a disk that works |

At first it judged what is decided by the applied part of its log alone, which lags. It then waited for its disk to take the rest back, and could not hand on its tail in a cold start. The test of that showed it.

**What it costs.** Nothing while disks can be written. No format changes.

**Which tests show it.** Its script, and `disks_that_a_backlog_has_filled_free_themselves_though_every_replica_has_restarted`.
