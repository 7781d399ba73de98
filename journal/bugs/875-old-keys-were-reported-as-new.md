# 875: keys that were in force already were reported as new

**How it showed.** It was found by reading, and then on real processes. `govern rotate-keys --to` was given the file of the last rotation, as it may be by mistake after a theft. It said that the member "has new keys", as of the offset of a later and unrelated change.
`rekey-sequencer` likewise said that the replica's "old key counts at no node". In both cases a thief's keys would have gone on counting.

**What caused it.** A command that is cut short is run again with the same file, so both take keys that are in force for work that is done. Neither said that it had found them so.

**How it was fixed.** Both still succeed, since a repeat must finish the files, but say that the keys were in force before the command, and that whoever had them still has them. It is `warning` in the JSON.

**Which test shows it.** `keys_that_were_in_force_already_are_not_passed_off_as_new` in `harbourline/tests/governance/main.rs` failed without the fix.

**What it cost.** A repeat of a replacement that was cut short gets that sentence too.

**What it does not cover.** The registry refuses a member's keys of any earlier time. `rekey-sequencer` did not, which was [bug 920](920-a-replaced-key-was-certified-again.md).
