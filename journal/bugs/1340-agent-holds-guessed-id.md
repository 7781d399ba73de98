# Bug 1340: the netting agent could hold any id at an issuer's node

The first [batches](../batches.md) had it, and writing down what a hostile agent can do found it. No release had it.

**What it allowed.** The agent put legs of its own under an id that it had guessed. The issuer's node held that id until the batch was decided, and postponed the true trade.
The agent could repeat that for ever, also against parties that had never allowed netting. It could not move anything.

**What caused it.** A request of its own comes from the submitter's host, which proves the right to its id. A batch comes from the agent. A side holds it against its instruction, but an issuer has none.

**How it was fixed.** The coordinator's node gives a warrant with each release for a batch. It has a tag for each confirmer, and serves only the first batch after it was made.

**Which test shows it.** `an_agent_cannot_hold_an_id_that_it_has_guessed_nor_twice_under_one_warrant`, in `simulator/tests/hostile/batches.rs`, fails without the fix.
