# Bug 920: a sequencer's key that had been replaced was certified again

**How it showed.** The journal of [875](875-old-keys-were-reported-as-new.md) admitted it, and a test on real processes then showed it. `govern rekey-sequencer --to` was given the file of an earlier replacement.
It pinned that key again and reported success, although the key may have been replaced because it was stolen.

**What caused it.** The records had only each replica's present pin.

**How it was fixed.** `authority.pem` now lists the pins that a replica has had, in lines before its certificate. So the list is written in the same step as the new pin, and goes wherever that is copied. The command refuses a key that is listed.

**Which test shows it.** `a_sequencers_key_that_has_been_replaced_is_never_certified_again`, in `harbourline/tests/governance/main.rs`, failed without the fix.

**What it cost.** The file grows by one line for each replacement. That is explanatory text by RFC 7468, which readers of PEM pass over. A replacement that was made by mistake cannot be taken back, so it takes another new key.
Records know nothing of a replacement that they have missed, or that an earlier build has made.

**A second reader** followed repeated replacements, the states of the lock, repeated waivers and the errors of the handshake (920 to 923), by reading, and found nothing.
