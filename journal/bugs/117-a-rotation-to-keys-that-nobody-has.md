# 117: a rotation to keys that no node had could not be undone

**How it showed.** The mediator's new keys from a rehearsal ledger were announced on the real one. Both mediators then ended with `MISSING_KEY` at every start, also after a second and correct rotation, so no trade could commit.

**Cause.** Nobody proved that they had the new seed, and a node demanded every key that had ever been announced for its member.

**Fix.** There are three parts.

- `new-keys` signs its file with the member's first keys and with the new ones, and `rotate-keys` checks both against the registry. It also asks the member's running nodes for the fingerprints of their seeds.
- The file lists the keys that the seed files have. A rotation gives up the announced keys that it lacks, and says so in the roster (`Roster::lost`). So the decision is in the log, and is the same for twins.
- A node that meets keys which it lacks reads the registry ahead to the head. If they have been given up, it reads through their time without opening what was sealed for them (`commit/src/keyring.rs`).
  A participant stops all the same if the log has a vote or a message of its member under those keys, since a twin then had them (`participant/src/core/lost_keys.rs`). A mediator reaches no verdict on that time.

**Tests.** `harbourline/tests/governance/lost_keys.rs` has the refusals, the cure for the mediator, the cure for twins from a disk and from none, and the replica that must not pass over its twin's keys.

**Cost.** The roster and the file that `new-keys` prints have new fields. The health port has `/seeds`, which gives hashes of the seeds. What was sent under lost keys stays unreadable, and must be sent again.

## Twins that differed

**How it showed.** Giving a key up rests on the member's word that no replica has it. If that word was wrong, and the twin had only read under that key, the two differed in what they had on file.
Of two replicas of an issuer, one approved a trade under a mandate from that time, and the other rejected it as `NO_MANDATE`.

**Cause.** Reading leaves no trace in the log. So what a replica opened depended on its own seed file, and not on the log alone.

**Fix.** The log now decides (`participant/src/core/key_claims.rs`). A replica that meets a rotation of its member's keys applies nothing until it has read ahead to one of two things.

| what comes first | the keys are | a replica that has them | one that lacks them |
| --- | --- | --- | --- |
| a *claim*, which a replica that has the keys signs with them, and sends once it has reached the head | claimed | reads with them | stops with `MISSING_KEY` before the first request or notice of their time |
| a rotation that gives them up | void | ignores them, also after a restart | reads on, as before |

If somebody has acted under void keys all the same, as a thief could, every replica needs them from that delivery on. A member with a single replica has nobody to differ from, and neither claims nor reads ahead.
Reading first and setting the store aside afterwards was weighed and not built, since the log may by then have been pruned on the strength of that replica's backups.

**Tests.** In `simulator/tests/governance.rs`, `no_replica_passes_over_what_its_twin_has_read_with_keys_that_were_given_up`, `twins_vote_alike_though_one_has_keys_that_were_given_up` and
`twins_store_alike_if_a_claim_comes_too_late` failed without the fix. `no_replica_passes_over_keys_with_which_its_twin_has_only_read` runs the first on real processes.

**Cost.** One more kind of message and one more row, in format version 3. At a rotation of its own keys, a member with twins reads nothing for one trip through the log and a new subscription.
If a twin has claimed a seed, the member was sent something under it, and every copy of it is then lost, the member is lost even if it never voted under it.

**A second reader** went through restarts, restores from a twin's backup, two rotations in a row, rotations that are played again after `resume-log`, and a rotation while the node waits for legs. That was by reading, and found no way for twins to vote differently.
The changed tests are as strict. The one that was expected to fail now pauses the issuer, so that it has made no claim. Its first order of events is kept in the test after it, where the twin that lacks the keys must stop.
