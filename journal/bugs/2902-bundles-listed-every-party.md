# 2902: every bundle listed every party

**Who found it.** An independent test of privacy, at `85bf3a9d`.

**How it showed.** The `cluster.toml` of a sequencer's, mediator's or object server's machine had the names that the log encrypts to keep from them.

**The cause.** Bundles and updates were given the records' whole file. Instruments had already been dropped from it.

**The fix.** A bundle's file lists only the parties of its own machine's participants, whichever command writes it. The update of `add-sequencers`, which every machine gets, lists none.
Names that have been handed out cannot be taken back. A founder that makes its own keys needs no name but its own parties', so the manual no longer hands it the whole file. `init_sees_no_founders_key_and_the_replicas_take_orders_only_from_a_quorum` founds a ledger that way.
The canary audit now searches for names too, and in bundles, updates and the trades that clients seal. It does not tap a client's other calls, which `no_call_of_a_client_that_seals_has_a_name_or_a_memo_of_a_hidden_leg` records.

**Which test shows it.** `no_machine_is_given_a_name_from_the_directory_but_its_own_parties` searches every bundle and update after an admission, a move and a growth.

**What it cost.** `--as` with a bundle as its folder knows only that machine's parties.
