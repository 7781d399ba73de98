# Bug 720: `resume-log` denied an order that had been obeyed

A second reading of [129](129-a-void-order-was-said-to-have-succeeded.md) found it.

**How it showed.** On real processes, the log was resumed, and the same command was given again. It failed with `NOT_HALTED`, and said that there was nothing to resume. That is the code of a void order, so an operator would not have told the members of the loss.
The guide and `NOT_READY` both ask for such a repeat if the command is cut short, as by an object store that is away for half a minute. One lost reply would have had the same effect.

**What caused it.** The command reported success only if it had itself heard that the order had begun.

**How it was fixed.** To an order, a replica says that it is not halted only if its log was last resumed after that offset, and the archive has recorded it. The command now takes that for success, and goes on to look after the lost changes to the registry.

**Which test shows it.** `an_order_that_is_given_again_is_said_to_have_been_obeyed`, in `harbourline/tests/recovery/lost_majority.rs`, failed before the fix.

**What it cost.** Such a repeat does not know at which offset the log went on, so `offset` is `null` in its JSON.
