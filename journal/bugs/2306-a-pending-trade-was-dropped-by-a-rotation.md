# 2306: a pending trade was dropped by a rotation

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** A plain trade was answered `PENDING`, its first send was lost, and a counterparty's keys were rotated. It never reached the log.

**The cause.** The node sealed the trade once, and then offered the stale request until it expired.

**The fix.** A call keeps a trade that its node has sealed, and seals it again if the keys have changed before a send. A trade that the client has sealed cannot be, since the node may not see all of it. So that goes out again as it is, for the ten minutes in which the old keys count. After those only its client can seal it.

**Which test shows it.** `a_plain_trade_whose_first_send_was_lost_is_sealed_again_after_a_rotation`, and `a_sealed_trade_whose_first_send_was_lost_goes_out_again_while_the_old_keys_count`. We have not seen the second fail without the fix.

**What it cost.** A copy of the legs for each such call.

**Known issues that it leaves:** [4491](4491-a-sealed-trade-is-dropped-after-a-rotation.md).
