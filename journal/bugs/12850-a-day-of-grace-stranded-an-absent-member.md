# 12850: a day of grace filled the spare room, and stranded an absent member

**Who found it.** An independent test of the fix of [4044](4044-a-thiefs-copy-has-the-log-pruned-past-the-real-node.md). No release had it.

**How it showed.** A member had received more than `retention.spare_bytes` in the last day, and went down. The log was resumed from the archive, and the store was lost 45 s later. The member had kept its disk, and never served again.

**The cause.** No sequencer remembers how far an absent member's disk reaches, so `Refill` reads its envelopes from the archive's beginning. That had been a minute before its last backup, and was now up to a day. Envelopes that it had long had filled the room, and those that it lacked were never read.

**The fix.** The grace is undone. Having `Refill` begin at a member's last promise would need that promise stored or passed on, which is a second mechanism.

**What it costs.** 4044 is as it was. An operator who raises `archive_ms` must still raise `spare_bytes` by what a member gets in that time.

**Which tests show it.** Its script, and `by_default_the_archive_keeps_only_a_minute_of_what_backups_cover`.
