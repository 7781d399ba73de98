# Whom a trade waits for

**A party is told which of its own confirmers are silent, and whether the trade queues for its own holding. Nobody is told who has voted.**

## The problem

`GetTrade` said "pending". The true answer is the mediator's list of missing votes, but votes are encrypted for the mediator, and that list
names the nodes of other legs, which a party must not learn.

## Options

These were weighed on paper. Only the last was built (`072904d`).

| option | why not |
| --- | --- |
| Ask the mediator | Members never talk to each other, so the question and its answer would be sequenced, just when the ledger is in trouble. And the mediator does not know which legs are the asker's |
| Name the missing voter in the verdict | A timeout has no verdict |
| Show this node's own vote | It was our first plan. But a node votes for all of its parties, so "queued" or "rejected" tells one of them about a neighbour's funds, and that may be its counterparty |
| **Work it out when asked, from the party's own legs, the stored flights and the leader's roll call** | Chosen. Nothing is added to a trade's path or to the log |

Our second plan was to say "queued" only if the party may know of everything that the trade needs at this node. A party that knew itself
to be queued could then tell, from not being told so, that a neighbour pays in the same trade. So the desk works the party's own queues out again from the earlier
flights. That is a scan of one decision timeout's flights, and only for a flight that is waiting.

## What it cannot say

A silent node may have voted before it fell silent. A node that keeps up with the log and withholds its vote is not named, nor is a silent node of
another leg. And once the trade has timed out, it no longer says for whom. For those cases the mediators count missed votes by member, for
operators. A mediator that is over 250 ms behind a deadline blames nobody, since it may just not have read the vote.
