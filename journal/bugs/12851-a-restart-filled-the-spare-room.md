# 12851: a restart filled the spare room with what an absent member had

**Who found it.** An independent test of the fix of [4044](4044-a-thiefs-copy-has-the-log-pruned-past-the-real-node.md). No release had it.

**How it showed.** A member was down, and the sequencers restarted together. Half a minute later they raised `SPARE_FULL`, and refused instructions for that member, although it lacked next to nothing.

**The cause, the fix and its cost** are those of [12850](12850-a-day-of-grace-stranded-an-absent-member.md). A restart forgets how far members' disks reach, and the whole day of grace was read back.

**Which tests show it.** Its script, and `by_default_the_archive_keeps_only_a_minute_of_what_backups_cover`.
