# 2506: `update-bundle` brought a replaced key back

**Who found it.** An independent, model-run test of the operator's tools at `85bf3a9d`.

**How it showed.** A new sequencer's operator replaced its key, as step 1 of "Adding sequencers" allows. `update-bundle` then put the earlier `authority.pem` back on every machine. The old replicas refused the new one, and the ledger stayed halted.

**The cause** had two halves. `rekey-sequencer` rewrote every copy of the pins but the one in `updates/`. And `update-bundle` compared only the old replicas' pins before it replaced the whole file.

**The fix.** `rekey-sequencer` rewrites the updates' copies too. That does not reach a copy that a machine has already taken, so the rule that matters is the second: an update only adds pins, and is refused if it would change any that the bundle has.
Adding the updates to `copies_of_the_pins` was the first idea. All of those copies must agree before any change, and an earlier update rightly lacks the later replicas, so a ledger that had grown twice could never have replaced a key again.

**Which test shows it.** `an_update_brings_back_no_key_that_has_been_replaced_since_it_was_made`.

**What it cost.** Nothing.
