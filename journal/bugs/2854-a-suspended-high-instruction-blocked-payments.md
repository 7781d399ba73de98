# 2854: a suspended high instruction blocked payments

**Who found it.** An independent, model-run test of the design, on `85bf3a9d`.

**How it showed.** A funded payment waited for good behind a high instruction whose counterparty was suspended.

**The cause.** The scheduler sent no recount for one that was funded at the suspension, so it went on collecting.

**The fix.** That of 2205.

**Which test shows it.** `a_high_priority_that_was_funded_when_it_was_suspended_collects_nothing`. We have not seen this fail without the fix.

**What it cost.** Nothing more.
