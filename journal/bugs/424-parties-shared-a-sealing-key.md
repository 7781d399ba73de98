# 424: the parties of a node shared one sealing key

**How it showed.** SECURITY.md admitted it. Any party could give its key to the node, which could then test guesses at the hidden legs of every other party that it hosts.

**What caused it.** A retry from a participant's own profile has to match a first send from a party's, so `init` gave all of them one key.

**How it was fixed.** A party's key derives from its participant's and its name. A profile that names no `party` derives the key of each submitter.

**Which tests show it.** `a_partys_token_and_its_sealing_key_are_for_that_party_alone` in `cluster/tests/init.rs` replaces a test that asserted the shared key.
`a_retry_from_the_participants_own_profile_is_a_retry` in `harbourline/tests/api/trade_ids.rs` keeps what that key was for.

**What it cost.** Adding `party` to a participant's profile, or taking it out of a party's, changes the key. A retry with hidden legs across that change gets `ID_CONFLICT`, and must ask for the outcome.

**A second reader** looked for anything that an edited profile could lock up. Only clients have a sealing key, and use it only to seal a trade. No node, envelope in the log or backup needs it to be opened.
The changed test in `init.rs` is stricter than the old one, which asserted the hole itself.
