# 3242: an admission's update brought replaced keys back

**Who found it.** An independent test of the fix of 2506.

**How it showed.** A newcomer copied its update after the sequencers' keys had been replaced, and trusted only the old ones.

**The cause.** `rekey-sequencer` rewrote the pins at the top of each update, and an admission has them further down.

**The fix.** It rewrites every `authority.pem` under `updates/`, at any depth. A copy that has already left the records is beyond its reach.

**Which test shows it.** `an_admissions_update_pins_no_key_that_has_been_replaced_since`.

**What it cost.** Nothing.
