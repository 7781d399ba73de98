# 2352: damage passed for a torn write

**Who found it.** An independent, model-run test of clients' records against the promises, at `85bf3a9d`.

**How it showed.** A payment was confirmed and all nodes died. One bit of it was then wrong on each sequencer's disk. They cut it off in silence, and the cash was paid again.

**The cause.** A bad record counted as damage only up to the disk's mark. That named only committed entries, was written ten times a second, and was synced once a second.

**The fix.** A disk now records what it has synced, in two ways.

- Every write is followed by a mark of its last entry, before it is reported as done. That is not synced, but outlives the process. So after a crash or a stop, any damage to a reported write is noticed. The mark is lowered, and synced, before a leader replaces entries.
- Every write ends in a record of how far the log was synced before it. That outlives a loss of power. A start searches for it beyond the first bad record, or the bad header.

**What was rejected.** Whole records after a bad one do not prove damage. The sectors of one write reach the disk in any order, so an ordinary loss of power could then have needed an operator.

**Which tests show it.** `damage_to_the_last_commit_on_every_disk_halts_the_log`, `after_a_crash_no_damage_to_a_reported_write_passes_for_a_torn_one` and
`after_a_loss_of_power_a_later_write_shows_that_a_bad_record_was_not_torn` failed without the fix. `a_loss_of_power_at_any_step_keeps_all_that_was_reported_and_mixes_nothing` now also requires that the disk stays intact.

**What it cost.** Each write has 16 more bytes and one more append to the kernel's cache, and one write in 1,024 begins the file of marks afresh, with two more syncs. The effect on speed was not measured.
Earlier builds read the marks as before. The new record waits for format 6.

**What is left** is [3340](3340-damage-to-the-last-write-before-a-loss-of-power.md).
