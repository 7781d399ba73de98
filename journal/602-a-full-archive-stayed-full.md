# Bug 602: a full archive stayed full

**This bug is open. No fix was tried.**

**How it showed.** A harsh run of the outside check broke promise S11 at `69a560d`, with seed 11204, on a starved machine. The archive filled its disk while a member was down, whose keys were rotated twice meanwhile.
The member came back, the archive was pruned once, and trades went on. Within two seconds the archive was full again. For the next 80 s every upload failed for lack of room, and by the count of the leader's warnings so did every pruning.
Every member was up, and `PRUNING_HELD` was not raised. New trades were refused until the check gave the archive room. Nothing was lost.

**What causes it.** That run's archive was not kept, and its episode held in eight further runs. In the script below, which ends in the same way, the reserve is whole, and `archive/kept` holds 4.4 MB of the 6.
The archive keeps what a member was sent after its anchor. An anchor moves only when the archive's end passes a later backup, and the end cannot move without room. Three things fill it:

- The member that was down has no backup between its outage and the head of the log, so all that it was sent stays. That was more than half, and the design needs it.
- The others had a backup of each second within the archive, but their anchors stayed 7 s before its end. `backup/src/anchor.rs` has one candidate at a time, and takes the newest backup for it, which lies beyond the whole backlog.
- Kept objects overlapped, so some envelopes were stored twice.

**Which test shows it.** `checks/breaches/602-a-full-archive-stays-full.py` is expected to fail, and takes about a minute. It failed in all of four runs each at `ac11f11` and `e343f1d`, so the bug is older than the fix of 138.
Without the rotation it failed in two of three.
