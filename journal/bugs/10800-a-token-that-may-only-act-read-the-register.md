# 10800: a token that may only act read the register through a coupon

**Who found it.** An independent, model-run test of privacy and access.

**How it showed.** `announce-event` at a rate of 1/1 answered with the register's total and its number of holders. `cancel-event` named the paying account.

**The cause.** Both calls returned the whole status, where every other change goes through `service/withheld.rs`.

**The fix.** They go through it too. The terms stay, since every participant is told them.

**What it cost.** Nothing.

**Which tests show it.** The script 10800, and `a_token_that_may_only_act_learns_nothing_of_the_register_or_the_paying_account`, which tries both calls.
