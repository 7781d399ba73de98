# 285: older records put a timeout or a sequencer's address back into the cluster's file

**How it showed.** The journal of [115](115-an-admission-submitted-again.md) named it, and a test then showed it for the timeout. A party was added with a spare copy of the records from before `set-timeout`, and `cluster.toml` had the old timeout again.
The address of a sequencer that has moved is written in the same way, and a newcomer's files are made from those records too.

**What caused it.** The file is made anew from the records, which were checked only for members, parties and instruments.

**How it was fixed.** Records are also refused if they would change a timeout or an address on which the file and the log agree, and which the change at hand is not about. A quota is in no file that is made from the records.

**Which test shows it.** `nor_do_they_put_back_a_timeout_or_the_address_that_a_sequencer_has_left` in `harbourline/tests/governance/admissions.rs` failed without the fix.

**What it cost.** A governor whose records lack such a change must fetch the latest, as after an admission.

**A second reader** read the two conditions against a change that is run again, and one that sets the same thing once more, and found no false refusal. Nothing was run.
