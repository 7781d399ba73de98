# 12604: a waiting move stopped another party's TxId

**Who found it.** An independent, model-run test of the gateway's fixes.

**How it showed.** Under `--all`, one client's move 1001 waited for a registrar. Another client's release of its payment 1001 was never begun, and the payment expired.

**The cause.** The queue has one line for each `TxId`, and since the fix of 10404 a move waits without end.

**The fix.** In a line with a move under way, each task that is the first of its party passes. That is the search by which holds pass, run apart from theirs so that it delays none.

Lines by party and `TxId` would need less code. But finding a message's party may wait for the node, and a hold behind it would wait too.

**Which tests show it.** `any_task_can_pass_a_move_and_begins_only_once` for the queue, and the script for the whole.

**What it cost.** Each such task waits about a second. A gateway of one party does not search.
