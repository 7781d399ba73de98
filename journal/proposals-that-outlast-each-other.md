# Proposals that outlast each other

**The problem.** Governors signed the digest of the change before, so any change voided every proposal that was going round. They take days to sign, and a depository lists securities all day.
Each name was also a proposal of its own.

| option | verdict |
| --- | --- |
| Sign the intent, such as "add this party", and let the submitter make the bytes (argued). | The sequencer could not check that encrypted bytes match the intent, so one governor could put in anything. |
| A hash chain for each topic (argued). | Two governors who submit at once would no longer be ordered by one compare-and-set, so `EUR` and `eur` could both get in. Restoring a resumed log's changes also follows the one chain. |
| Let additions count at any time, since they are idempotent (argued). | One governor could fill the log for seven days with copies, which it keeps for ever. |
| **Keep the chain, leave it out of the signatures, and sign a basis (built).** | The basis names the change after which the proposal was made, and a topic. Every reader keeps the last 1,024 subjects and topics, and a change counts if none since its basis has its topic. A change conflicts with itself, so none counts twice. |

The submitter still drafts from the present registry. If that gives other bytes than were signed, the proposal is stale. The topics are for a governor who submits the old bytes anyway.

## What had to be a conflict

- **A roster's delta always carried the timeout,** so a quota that was signed on Monday would have undone Tuesday's timeout. With a basis, zero now means unchanged.
- **A member's terms are one value.** A new quota would have ended a suspension. They share a topic.
- **A rotation voids everything,** since a pending listing is under a key that the retired keys can open.
- **The first change to the directory after that brings a new key,** so two such proposals conflict even if their names do not. This is the one conflict that a user would not expect.
- **Two admissions conflict,** since each names the next member's id.

Making any change used to be the way to take a signature back. `govern void-proposals` now does that.

The price is that signatures no longer fix the order of changes that do not conflict, and that the sequencer can tell whether two suspensions concern the same name.
Two corrections of the same reference data have no common topic, so the later submission wins.

## Many names

A node applies one entry of the log while trades wait, so a file goes in pieces of 2,500 rows, and the command lets the nodes read each before it sends the next. A governor signs all pieces at once, by following its own drafts on a copy of its state.
My first version let that copy move its basis along, so its second piece differed from the submitter's. A test with a new key in the first piece found it.
