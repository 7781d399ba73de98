# 426: a former governor read later names

**How it showed.** SECURITY.md admitted it. A governor that had been removed, and was given the log, read the name of a party that was added afterwards. No sequencer serves it that log.

**What caused it.** Each [key of the directory](417-stolen-tls-keys.md#the-directorys-key) derived from one secret, which every governor was given and which never changed.

**How it was fixed.** The first change to the directory after a removal has a new secret, which it seals for the present governors (`seal/src/directory_key.rs`). The removal itself does not, since the governor who leaves may draft or sign that.
The directory's changes list who has been given the secret, so the signatures cover the keys that it is sealed for. A governor takes a secret only if it opens the change that brought it.
All who sign must draft the same bytes, so a proposal carries its proposer's secret as an `offer`, under the key that the proposer shares with each other governor. A former governor can neither read one nor put in its own.

**Which tests show it.** `a_former_governor_with_a_copy_of_the_log_reads_no_later_names` in `simulator/tests/council.rs` was an expected failure. The test after it covers offers, and
`one_governor_hands_over_to_two_of_three_who_then_govern_while_trades_flow` takes one through the command line.

**What it cost.** The format of the directory's changes is another, and an appointment is now such a change too. After a removal, the log keeps one more sealed key for each participant and governor.

**A second reader** found no way round it, by reading. That covered a change that appoints and removes at once, the removal of the governor who made the last secret, an offer whose proposal lapses, a name that returns with other keys, and a rotation between the removal and the next name.
