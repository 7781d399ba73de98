# Bug 129: `resume-log` said that a void order had succeeded

**How it showed.** In a storm on the cores (`sequencer/src/tests/aftershocks.rs`), the real disks were put back while the command waited, and went on without the order. The operator was told to have every member undo trades that stood.

**What caused it.** Once a replica had begun, the command took any later answer that it was not halted for success.

**How it was fixed.** A replica whose log was not last resumed after the offset of the order says so. The command then asks the others, and fails with `NOT_HALTED` if none has the order.

**Which test shows it.** `an_order_that_has_become_void_is_not_said_to_have_succeeded`, in `sequencer/src/tests/resumption.rs`, failed before the fix. It checks the replicas' answer. No test takes the command itself through this case.

**What it cost.** The answer to an order has one more form.

**A second reading** found two more untrue answers, [720](720-a-repeated-order-was-told-of-nothing.md) and [722](722-a-preview-reported-success.md).
