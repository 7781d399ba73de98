# Bug 916: a claim of keys at an offset in doubt was not searched for again

**How it showed.** By reading, when [626](626-a-lost-offset-that-the-kept-branch-has-passed.md) was fixed, and then in a test. A replica had applied a rotation, and read ahead to the claim of its keys. The claim was lost with its branch, at an offset that was only in doubt.
The replica never claimed again. Had the keys then been given up, it would have differed from its twin, as in bug 250.

**What caused it.** It searched again only if the offset was abandoned.

**How it was fixed.** It also does if the offset is in doubt, and it has yet to read that far (`core/key_claims.rs`). It keeps what it finds until the ranges change, or a claim that stands would have it search for ever.

**Which tests show it.** `so_is_one_whose_offset_is_in_doubt`, in `simulator/tests/governance.rs`, failed without the fix. `a_claim_in_doubt_that_stands_holds_no_node_up` shows that the search ends.

**What it cost.** Such a node reads ahead once more.

**What is left** is [917](917-a-lost-claim-whose-offset-was-passed.md).

**A second reader** compared the changed tests of this bug and of 913. The test of bug 250 has the same range and assertions, and that of 913 has two more assertions.

**A second reader** followed the search through reconnections, a restart and a hold, by reading. For a claim that stands it ends. One narrow wait is described under [917](917-a-lost-claim-whose-offset-was-passed.md).
