# 2454. A release that was in force was sent again over a later hold

**Found** by an independent, model-run test of the clients.

**How it showed.** A release lost its answer, and the bank changed the priority and then held again while the library was finding out where it stood. The library lifted that hold.

**The cause.** After a conflict, `amend_once` took the newer revision as its base and forgot that its amendment had been made.

**The fix.** That loop is deleted from Rust, Python, Java and the gateway. A library reads the revision once, and [the rule for changes](2010-a-retried-release-lifted-a-later-hold.md) answers each repeat.

**Which tests show it.** `test_a_release_whose_answer_is_lost_does_not_lift_a_later_hold` in the Python client, and those of 2010.

**What it cost.** An amendment that another crosses fails with `ID_CONFLICT`, where the loop made it again.
