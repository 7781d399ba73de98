# 2902: every bundle listed every party

**Who found it.** An independent test of privacy, at `85bf3a9d`.

**How it showed.** The `cluster.toml` of a sequencer's, mediator's or object server's machine had the names that the log encrypts to keep from them.

**The cause.** Bundles and updates were given the records' whole file. Instruments had already been dropped from it.

**The fix.** A bundle's file lists only the parties of its own machine's participants, whichever command writes it. The update of `add-sequencers`, which every machine gets, lists none.
Names that have been handed out cannot be taken back, and a founder that makes its own keys still reads the consortium's file.

**Which test shows it.** `no_machine_is_given_a_name_from_the_directory_but_its_own_parties` searches every bundle and update after an admission, a move and a growth.

**What it cost.** `--as` with a bundle as its folder knows only that machine's parties.
