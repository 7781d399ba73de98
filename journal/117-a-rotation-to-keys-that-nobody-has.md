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

**What stays open.** Giving a key up rests on the member's word that no replica has it. If that word is wrong and the twin only read under that key, the two differ in the mandates and instructions that they have on file.
`twins_vote_alike_though_one_has_keys_that_were_given_up` in `simulator/tests/governance.rs` shows it: of two replicas of an issuer, one approves a trade under a mandate from that time, and the other rejects it as `NO_MANDATE`.
It takes `--trust-file`, or a copy of the seed that `new-keys` was not shown. No fix was built. The replica that lacks the key cannot know that its twin read anything, and the one that has it has stored what it read by the time
it learns that the key is given up. It would have to set its store aside, and find out by reading again whether its member had acted.
