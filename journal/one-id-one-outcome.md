# One trade id, one outcome

**The submitter's node never sends an id that it has met, and the sequencer drops a rival that it has not met yet.**

## The problem

A client that loses its connection must be able to retry blindly, and a client with a bug may reuse an id for other
terms. Neither may ever show up anywhere as a second trade. It looked easy: every recipient remembers the ids that it has
seen, and rejects a repeat.

That fails when the second request has *other terms*, and so a recipient that was not in the first. That node has never
seen the id. It approves, the others reject, and it shows the id as aborted while the real parties show it committed.
The submitter's node can refuse to send such a request only if it knows of the first, and it does not while the first is
still on its way: sent just before a crash, or a moment ago by the node's other replica. Found by reasoning, while
designing the confirm step; [the commit model](commit-model.md) later showed the same failure with the remedy removed.

## Options

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| The verdict says "duplicate", and the new recipient forgets the request | The mediator aborts at the *first* rejection, which may be for funds, and a timeout has no reason at all |
| The mediator remembers ids, as keyed hashes | The same hole whenever both mediators are down and the request times out |
| A restarted node waits until its earlier sends have expired | Seconds of downtime at each start, and no help between two replicas |
| **The sequencer takes one submission per sender and tag in any 10 s** | Chosen. It costs the sequencer a window of tags, exact across elections |

The tag is a hash of the id under a key of the submitter's node, so the sequencer learns nothing from it. The node looks
for the id as of some offset `O`, and lets its submission expire by `O` + 10 s. A rival is then either at or before `O`,
where the node has seen it, or after `O`, and so within the window. There is no table of sends in flight, which is why
handing in a trade is a pure function of a snapshot, and safe on any replica.

The same tag makes a change of mandates happen at most once, and drops the second mediator's copy of each verdict.

Recipients still reject an id that they have met, which now guards only against a hostile submitter's node.

**A wrong guess.** At first a recipient also forgot a request whose verdict said "duplicate", as a second line of
defence. The model showed that any hostile confirmer could then make an honest trade vanish from its parties' view, and
free its id at the issuer's node for another round of locking. It was removed.

## Telling a retry from a conflict

A retry that was sealed afresh has new salts, so its hashes differ, and the submitter's node may not see all of the legs.
A plain hash of the legs would let that node test guesses at the hidden ones. So the client adds a hash of the terms
under its own *sealing key*. If the node sees every leg anyway the hash is unkeyed, so that a plain retry matches a
sealed first try.

A client that has lost its sealing key gets `ID_CONFLICT` for a true retry with hidden legs, and has to ask for the
trade's status instead. We preferred that to comparing only the visible legs, which could answer "committed" for terms
that were not.

## What is left

- *Refused* is final only for the expiry that the client gave. A client that later sends the same id with a later expiry
  can still have it commit, because a refused request left nothing in the log to remember.
- A hostile node can use one of its own ids for two requests. A participant that is in the second alone shows that
  one's outcome under the id. Each is still atomic, and no node ever shows two outcomes for one id. Stopping that would need some node to see every id.
