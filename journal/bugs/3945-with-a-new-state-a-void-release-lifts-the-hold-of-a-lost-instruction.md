# 3945: with a new state, a void release lifted a later hold

**Who found it.** An independent, model-run test of the latest fixes.

**How it showed.** A bank released a sale, and its desk then held it. The ledger gave up both, and the gateway lost its state. The release came again under its old id, and the bonds went.

**The cause.** Only the state knew a void release from a new one.

**The fix.** Since 3903, the resumed log has the ids of lost changes, and the node refuses a release that a hold has followed. The gateway derives that id from the `BizMsgIdr`, and answers the refusal as a denial.

**Which test shows it.** `a_void_release_is_denied_although_the_state_is_lost_too`, for an offer that was lost and one that was not. It failed without the gateway's part. The node's part has the tests of 3903.

**What it cost.** It waits for `govern upgrade`. A release that crosses another change is now denied, where it was rejected with `REFE`.

**What is left.** With the state lost, a void release under a new id is the same message as one that is meant, and is carried out (argued). So a bank must then keep its ids.

What is left is now bug 4473.
