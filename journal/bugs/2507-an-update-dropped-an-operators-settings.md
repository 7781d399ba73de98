# 2507: an admission dropped the tenants' quotas

**Who found it.** An independent test of the operator's tools, at `85bf3a9d`.

**How it showed.** An object server's operator gave a tenant a quota, and later copied an admission's update over the bundle. The quota was gone. A move put a sequencer's old settings back in the same way.

**The cause.** The update had the whole `node.toml` from the records, which never had the operator's settings.

**The fix.** An update has only what governance decides, in `governed/` beside `node.toml`, and a node reads both. The operator's steps are the same. Merging with `update-bundle` was rejected, since a script that only copies the folder would have gone on losing settings.
Until format 7, an update also had the whole `node.toml` unless format 6 was known to be in force, since earlier builds do not read `governed/`. During a halt that was a guess, from a note that each command of governance kept. Since [no earlier format trades](../one-format-trades.md), an update never has that file, and the note is gone.

**Which test shows it.** `an_admission_and_a_move_leave_an_operators_own_settings_alone`, and `a_move_during_a_halt_leaves_an_operators_own_settings_alone`. Two tests that list an update's files now expect the new names.

**What it cost.** A moved sequencer's addresses must be edited in `governed/place.toml`, which overrides `node.toml`.
