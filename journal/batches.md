# A batch is one request, and no attempt

**The problem.** Three banks that each hold 99 and owe 100 waited for ever, and a dealer's back-to-back stuck even as one atomic trade. Several trades must be able to settle with one verdict,
on their net debits, although no node sees them all and the agent that puts them together is not trusted. This entry is about the commit. The search for batches is another matter.

## The choices

| question | option | verdict |
| --- | --- | --- |
| what an aborted batch uses up | All releases of its trades, as an attempt does (modelled). | This was the plan. An agent that shows a batch to only some nodes puts them out of step: a side believes that its release is out, and the coordinator has dropped it. Gross settlement then never resumes. The model needs one request to show it. |
| | Only releases that were made for batches (built). | Chosen. A batch takes no id and is no attempt, so it also adds nothing to the list of attempts or to the pause between them, and a guessed id is free again afterwards. It costs one small row for each trade that has been in an aborted batch and has not settled in one. |
| an attempt that meets an undecided batch | Pass it over as a duplicate (modelled). | A node that has rejected the batch counts that attempt and the others do not, so the nodes fall out of step even with an honest agent. |
| | Count it everywhere, and vote it down (built). | Chosen. An instruction can so be in a batch and in a doomed attempt at once, and stays in flight until both have ended. |
| how a coordinator knows that the trade is its own | Check that the coordination is open (modelled). | This was the plan, and is not enough. A coordinator that is no side sees no leg, so the agent could commit its own legs under the id, and the coordinator would show as settled what its sides had never been asked about. |
| | Each side tags the outline of its release for the coordinator's node, which rebuilds the tree (built). | Chosen. It shows that node nothing that it does not see of an attempt. |
| how an issuer's node knows that the coordinator has asked | It does not (built first). | The agent could [hold any id](bugs/1340-agent-holds-guessed-id.md) there. |
| | Let an attempt pass a batch (argued). | A hostile coordinator could commit twice under one id. |
| | The coordinator signs (argued). | It costs each confirmer a signature check for each trade. |
| | The coordinator tags a *warrant* for each confirmer that the agent names (built). | Chosen. The coordinator's node learns those members from an attempt too. |
| how a vote names its leaves | A bit for each header, leg and set of sides (argued). | That is 128 bits, and would lengthen every vote from 53 to 62 bytes, as all are padded alike. |
| | A bit for each leg, and counts of headers and sides (built). | Chosen. A node can rebuild the root only with headers and sides that are truly its own, so equal counts mean equal sets. The 77 bits fit the old padding, because a timestamp needs 9 of its 10 bytes at most. |
| where a parcel says how it is funded | A field (argued). | It adds a byte to each copy of every parcel, or else shows in the length. |
| | The purpose under which it is encrypted (built). | Chosen. A gross parcel is byte for byte what it was, and opens at the first try. A net one costs one failed decryption. |
| how a party's updates of one batch are told apart on disk | An index in the key, the trade's record, the attempt and the page token (argued). | Four stored forms would change. |
| | High bits of the request's wait, which is in all of those already (built). | Chosen. A single trade's rows are unchanged. Looking one trade up reads up to 32 rows. |
| what an account keeps when its credits pay its debits | One contract for the remainder (argued). | This was the plan. An issuer's node reserves no room for a receiver elsewhere, so a hostile owner's node could approve a remainder that no contract can hold. |
| | Each credit keeps its own contract, less what it has paid (built). | Chosen. No amount can grow, and the last credits look just as they do gross. |

Netting does not imply net funding of the trade's gross attempts, and a retry of a whole trade may change its flag, as it may its expiry.

## What the model shows

`crates/models/src/batch.rs` has three payments between two banks, a coordinator that is no side, and an issuer. The agent may send any subset, hide a trade, leave a node out, replay releases or forge a trade, while gross attempts,
a hold and a cancellation come in any order. It takes the commit of one request as given, which the models of the commit and of early verdicts cover. Each of twelve weakenings breaks a promise within two requests.

## What is left

- One rejection aborts the whole batch, and the agent is not told whose it was.

## Who checks what

| who | checks | so that the agent cannot |
| --- | --- | --- |
| a side's node | that its party chose `netting`, and the legs, date, hold, deadline and priorities | settle anything that an attempt could not, funds aside |
| the coordinator's node | that the coordination is open and chose `netting`, and that the tree has exactly the leaves which its sides have *endorsed* to it with their tags | leave a side out, or settle other legs under the id |
| every confirmer | that the trade's coordinator has *warranted* it to this node, after the last batch that had it | hold an id that it has guessed, with legs of its own |
| every confirmer | that each parcel was released for a batch, and after the last batch that had its trade; and that no other undecided request has the id | use a release twice, or settle a trade twice |
| every confirmer | that the node of each receiver has *consented* to its legs with a tag | try credits of its own, and learn from the issuer's vote how short a party is |
| the sequencer, and then the mediator | that the mediator is a recipient, and that every vote comes within a quarter of the decision timeout | [make gross trades fail](bugs/1520-an-undecided-batch-held-up-gross-trades.md) behind batches that it leaves undecided |
| the mediator | that the agent sent it, and that each voter has seen all of its legs, headers and side leaves | hide a trade from a node |
