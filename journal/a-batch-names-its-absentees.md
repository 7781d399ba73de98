# A batch names its absentees

When the mediator cuts a netting batch off, it tells the agent whose votes were missing, and the agent keeps those members' trades apart from all others for a while.

## The problem

A member that stays in touch and never votes aborted each batch that needed it (3736). Each abort doubles the rest of every trade in the batch, up to 32 s. On the stage, a ring beside eight such links settled after 29 s, where it takes about two.

## The options

| option | finding |
| --- | --- |
| Commit the rest of the batch on the same votes | Each node has reserved only its net debit over the whole |
| Name the absentees in the verdict | All confirmers would learn of members whose trades they do not see, and receipts would change |
| Leave the member out until it votes again | It has nothing to vote on while it is left out, and could vote on batches of its own alone |
| Leave out all of its trades | One late vote of the cash issuer would stop all netting |
| **Keep its trades apart, for a span that grows** | Chosen |

The mediator sends the agent one message beside the verdict. The agent strikes the trades that need an absentee from any proposal that has others too, and their hosts choose again, as after a refusal. A proposal in which every trade needs
that member goes ahead, since it harms nobody else.

The span is 4 s, and four times as long with each further default, up to 256 s. It must grow faster than the trades' rests, which double, or they would be resting half of the time. It is a pause of the search, like those rests, and no vote or row depends on it.
While the ledger is slow the agent passes over these reports, since honest members are then late too.

## What it costs

An honest member that misses one cutoff is netted only with itself for 4 s. The agent learns who was late in its own batch. The effect on a loaded ledger's settlement rate was not measured.
