# Bug 460: spare records brought a sequencer's stolen key back

**How it showed.** It was found by reading, and then shown in a test. One replica's key had been replaced. `govern rekey-sequencer` was then run for another, with a spare copy of the records from before that. It wrote the first replica's old pin back
into every `authority.pem`, so the stolen key counted again, and the replica itself was shut out.

**What caused it.** The command hands out the records' whole file of pins, and took those of the other replicas on trust.

**How it was fixed.** It first makes a handshake with each of the other replicas, under the records' pins, and refuses if one shows another key. For a replica that does not answer, it refuses if any copy of the pins at hand differs from the records.

**Which test shows it.** `spare_records_that_have_missed_a_replacement_do_not_bring_the_stolen_key_back`, in `harbourline/tests/hostile/identity.rs`, which fails without the fix.

**What it cost.** A replica whose key has been replaced must be restarted or stopped before the next one's is. The command waits up to 5 s for each replica that hangs.
If that replica cannot be reached and every copy at hand is as old as the records, the command has no evidence, and only the operators who are handed the file can see that it changes a second pin.

**A case that the fix missed.** A second reader found that the copies were not looked at if the replica answered with the records' key. But that is the stolen key until the replica has been restarted, and a thief may answer with it for ever.
The old pin was then written back as before. Now every copy at hand must agree in any case, and the test, which tries both, failed without that.
