# Bug 105: an altered archive made a party show a committed trade as aborted

**How it showed.** One verdict was blanked in an archived segment, and given a good checksum. A replica that then caught up from the archive showed the trade as aborted, while its twin showed it committed.

**What caused it.** The archive's records had only a CRC, and a sequencer served them as its own log. Nor did a record say which object it belonged to, so a later segment under an earlier one's name hid envelopes.
The key that authenticates positions was stored there in clear.

**How it was fixed.** Every record in the archive ends in a keyed BLAKE3 hash of its value and its object's name. Behind a directory, that also covers where the segment ends and where the record begins.
The key is `keys/archive.key`, which `init` puts into each sequencer's bundle, so it outlasts every data disk and the store never sees it. Its file has a check value for the ledger, since a replica with a wrong key would take the whole archive for lost.
A record that is not authentic counts as damaged, and its reader is told so (bug 320). A segment or a marker of a history that was given up is authentic, so it is also held against the log's epochs. The key for positions is masked.

**Which tests show it.** In `sequencer/src/tests/damage.rs`: `an_envelope_that_was_altered_in_the_archive_is_never_served`, `a_share_that_was_moved_to_another_members_place_is_never_served`, `a_later_segment_under_an_earlier_ones_name_hides_no_envelope`,
`a_segment_of_an_abandoned_history_that_is_put_back_hides_no_envelope` and `a_forged_note_of_the_head_halts_nobody_and_the_store_never_sees_the_key_for_positions`. The script 105 holds.

**What it cost.** The archive's format changed, and each record is 32 bytes longer. Sequencers have one more secret, which is never rotated. `init` makes it even when all founders make their own keys, so the sequencers' bundles must now travel privately.
Two tests that list which secrets may be where, in `machines.rs` and `governance/council.rs`, now name that file too. The store's keeper can still delete objects, or put back an older state of the whole store. Labels and marks are not authenticated, as forging them achieves no more than that.

**With the fix taken out.** Each of those tests fails with its part of the fix taken out: the keyed hash, the comparison with the epochs, or the mask.
