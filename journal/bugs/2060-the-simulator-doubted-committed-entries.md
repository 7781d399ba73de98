# 2060: the simulator could excuse a committed entry

**Who found it.** A second reading of the simulator's witness.

**The cause.** At a cold start, `note_unproven` marked every entry that no majority held, even one that had been committed before its disks were damaged. `resume-log` could then name an offset before it unchallenged.

**The fix.** Only entries that are not committed are marked.

**Which test shows it.** `a_cold_start_casts_doubt_only_on_entries_that_were_not_committed`. It was written with the fix, and was not run against the old rule. No seed is known that the old rule wrongly passed.
