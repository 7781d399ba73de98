# 3632: a lost instruction forgot a hold that the gateway had not read

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A desk held a sale while its gateway was stopped, and the ledger gave up both. The same sese.023 then settled.

**The cause.** The gateway went only by its stream, and the node had no offer on which to repeat its copy of the hold.

**The fix.** With `UNKNOWN_OFFER`, the node says when its copies last held or cancelled that offer in lost time. If the gateway had not read that far, the instruction begins on hold. That needs nothing of the state, so it also holds for one that is lost or of format 5 (3422). Only a gateway that has kept its state stops a void release from lifting that hold (3945). Holding every lost instruction would have stopped banks that follow the manual (argued).

**Which test shows it.** `a_lost_instruction_begins_on_hold_if_only_the_node_knows_of_its_hold`.

**What it cost.** On a ledger that has ever lost history, one more read for each instruction.

**What is left.** A node of format 5 does not say, and nor can a replica that has neither its own record of the hold nor a copy from the object store.

**Known issues that it leaves:** [4493](4493-a-node-of-format-5-tells-no-gateway-of-a-lost-hold.md).
