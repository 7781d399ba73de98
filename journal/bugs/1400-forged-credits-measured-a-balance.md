# 1400. A credit that nobody had asked for measured a party's balance

**Found** by a second reading, and then shown on the simulator's stage. Nothing could move.

An issuer's node reserves a debit only on the word of the sender's node, so that nobody can learn a balance by trying amounts. But funded net, the amount that it reserves is the debit *less the credits*,
and it took a credit on the word of whoever paid it. Only the receiver's own node checked that, and a hostile member need not send that node anything. It reads the issuer's vote from the outcome: an abort at once, or a timeout.

- The netting agent could add a payment of its own to a party's released trade. The issuer's node rejected 29 EUR and approved 30, which was the party's shortfall.
- A counterparty that coordinates could lower its own leg in a trade whose other side had `net_funding`. The node rejected 49 EUR against a debit of 150, and approved 50, so the balance was 100.

Each release allows one try, and a side releases again and again, so a binary search finds the exact amount.

**The fix** is one rule: a node counts no credit but those that the receiver's node has named to it. A release for a batch has a tag on the legs that the side receives, for each of their confirmers.
A net parcel has the hash of those legs inside it, and is funded gross if the trade has others.

| other option | why not |
| --- | --- |
| The mediator holds back an abort until all have voted. | The issuer's node also reserves the hostile member's own payment if it approves, and that member can time its next trade. |
| A batch's parcel names the sum of its credits in the batch. | A release would then serve only one set of trades, and the agent could still guess at the sum. |
| A net parcel has its credits as associated data, which costs no byte. | Two sides that are both funded net could each be opened only after the other. |

A net parcel is now 32 bytes longer than a gross one, so its carrier can tell them apart. Gross parcels are unchanged. The agent can still learn which sets of a party's *own* instructions it can fund, as SECURITY.md says.

**The tests** are `an_agent_cannot_measure_a_shortfall_with_a_credit_of_its_own` and `a_coordinator_cannot_measure_a_balance_by_lowering_its_own_payment`. Both failed without the fix.
