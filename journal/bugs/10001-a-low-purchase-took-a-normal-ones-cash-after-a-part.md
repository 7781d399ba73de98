# 10001: a low purchase took a normal one's cash after a part

**Who found it.** An independent test of the participant's core.

**How it showed.** A normal offer showed as pending throughout. After one of its parts, and during two other members' burst, a low purchase settled, and the rest could not be paid for. A new normal instruction was passed in the same way, for up to 20 s.

**The cause.** A normal instruction claimed its funds only once its own allegement was in the log, and a remainder is a new instruction. A burst keeps allegements back, but not attempts.

**The fix.** Under format 8 it claims from the offset at which it is matched, as a high one collects. No message and no clock has a say.

| option | verdict |
| --- | --- |
| Let only a remainder claim from its filing | Leaves the new instruction |
| Claim once it is half a second old | That needs a timer for each, which is as many rows as the claim. A notice from the scheduler would add a message for each trade just when the ledger is late |
| Claim early only at a node that has had a low priority | Its first low payment would pass what was matched before it |
| **Claim when matched** | Chosen, although [the first design](../priorities-by-sums.md) had turned it down for its cost |

**What it cost.** A side that is matched before its attempt, as a coordinator's is, now writes and deletes a claim, and changes its account's sum twice. That was not measured on the main job.
A ledger that was founded under format 7 or later no longer walks an account's contenders for its first low payment.

**Which tests show it.** `a_normal_priority_keeps_its_funds_from_when_it_is_matched_although_it_is_not_yet_alleged`, `a_normal_offer_keeps_its_funds_after_a_part_while_its_remainder_is_not_yet_alleged`, and script 10001.
The simulator's witness judged only high priorities. It now also demands that no low payment leaves a pending normal one short.
With that, seed 72000000030 failed without the fix.
