# 6351: a release of a coordination lifted a later hold

**Who found it.** A model's reading of [the rule for changes](../judging-a-change.md).

**How it showed.** A raw release named revision 0 of a coordination that was not on hold. The coordinator's own instruction overtook it, on hold, and the release lifted that hold.

**The cause.** The hold changed what a revision stands for, and took none. The late request and a rightful one were the same bytes.

**The fix.** A hold that joins a coordination takes a revision. Two patches that had narrowed the hole are deleted: a release that found no hold was sent without one, and such a release read a barrier first.

**What failed.** Two earlier tries were given up, because the simulator's treasuries named a revision that they had never read. In the first that was 0. In the second it was 1, which is wrong if the instruction came too late to be filed (seed 74000000025).
They now read it from the status once their instruction is answered, as the manual has always asked.

**Which tests show it.** `a_coordinator_that_instructs_on_hold_ends_a_release_that_was_given_up` and `a_release_at_a_replica_that_has_read_only_the_coordination_lifts_only_a_hold_that_it_names`.

**What it cost.** A program that coordinates, instructs on hold and then guesses revision 0 gets `ID_CONFLICT`. The changelog says so.
