# A thief who votes

**A node applies a commit that it did not approve, but only after the sequencer has shown it an approval under its own keys. That costs
an ordinary trade no byte and no signature, and the mediator alone still cannot make a node apply anything.**

## The problem

Whoever has a member's keys can vote before the real node does. The trade then commits, and the node, which had rejected it, stopped
with `UNAPPROVED_COMMIT` at every start. No backup got it past that, so a saved commit was never shown, against the first guarantee.

Simply going on would have been worse. From where a node stands, a thief's commit looks like a lying mediator's. If nodes applied
both, one dishonest mediator replica and any member could take every holding on the ledger.

## Telling a thief from a lying mediator

Only the last was built (`2b4489b`). The others were argued.

| | why, or why not |
| --- | --- |
| Apply every authentic commit | See above |
| An approval carries a MAC under a key that only the voter has, and the verdict returns it | The mediator cannot check it, so a thief sends noise in its place, and the node stops as before |
| Sign votes, and return the signatures | Sound, but a signature and a verification for each envelope of votes. We estimate 50 µs each, where the mediator now takes 26 µs for a whole trade |
| Deliver each vote to its sender too | Sound, but one more delivery for every vote, in the archive and on the wire, for something that should never happen |
| **Read the votes back on demand** | The log has them already, with a sender that the sequencer attests. The node asks for what its member sent to the mediator between the request and the verdict |

The core takes that answer as it takes a row from its disk: it calls a function, and waits. The votes must still be there at a replay, so a
node promises the sequencer a backup only up to its oldest undecided request. A replica serves such a reader one batch in each tick,
since any member can ask. **If votes ever stop being logged, this needs other evidence**, such as the signatures.

## Applying what was not reserved

[SECURITY.md](../SECURITY.md#what-a-hostile-member-can-still-do) lists what holds for each reason that the node had. Three choices lie behind it.

- **A short payment takes what there is.** The receiver's node has credited the whole amount, and the issuer's must agree with it. A debt
  that later credits repay would have added a negative balance to every read, for a case that needs the issuer's keys, which can issue anyway.
- **The queues are made afresh.** Such a commit can take what an approved trade was granted. A restart would then rebuild other queues than
  those in memory, and vote otherwise. So both now use one function, and an approved trade that has lost its cover is marked as *overtaken*.
- **An id shows its first commit**, even after an abort under it, since a client that believed the abort would pay again.

## Legs that the node was never sent

A hostile submitter can spoil the node's view while the thief approves. At first the node only raised the alarm, and went on answering reads that
lacked a saved commit, against the first and third guarantees. Only the last of these was built (`bda33d4`). The others were argued.

| | why, or why not |
| --- | --- |
| Another confirmer checks this node's ciphertext | It would prevent the case, at a public-key operation for each recipient of every trade |
| Take the account's contracts from its issuer | The node would have to trust the issuer, would still show no update, and an issuer has nobody to ask |
| Stop for good | No wrong answer, but the commit is never shown |
| Go on, and apply the legs when they come | Reads in between are wrong, and the commit has another offset than at the issuer, so other contracts move |
| Hold, and keep what arrives meanwhile in memory | The simplest, but that queue has no bound, and the wait may take days |
| **Hold, read ahead for the answers, and rewind** | The log is the queue. An ordinary trade gains no byte and no stored row, since answers are made from what receipts keep |

- **The question goes to every participant**, since a node is never told who else confirmed. Only those that share a leg with it answer, and only with
  those legs. After each question, a node ignores that member's next for 100 ms, and 1 ms more for each byte that it answered.
- **Only governance ends a wait that nobody answers.** A timeout would let a pause at the issuer lose a commit. The member's own word would be the thief's too. A rotation
  is the first thing that an operator does, and may come before the answers. So `govern waive-legs` names the request, in a roster, where every replay finds it.
- **A view of another tree leaves no outcome.** It was never a trade, and its abort would share both offsets with the commit.
- **A held node still answers**, from the rows that it had at the verdict. Two robbed nodes would otherwise wait for each other. Our first version also charged for a question
  about a commit that it had yet to reach, and so ignored it after the rewind. In seed 13500000039 two nodes then took turns at backoffs of 8 and 16 s.

A node can give only what is in its history, which is a week by default. A robbed node that is down for longer needs the waiver, and then differs from its issuer.
The answer does not carry the list of sides, so an instruction that named them, at a node that could not open its view, ends as `ID_CONFLICT`, while its id shows the commit.
So does one that a view of another tree had already ended, since a final state stays.

## What checks it

```sh
cargo test --workspace --test hostile thie        # each reason, 150 drawn runs on the stage, and real processes
cargo test --workspace --test seeds thieves       # two thieves, under every fault
cargo test --workspace --test hostile missing_legs   # each way to spoil a view, lies, questions and the waiver
harbourline simulate --first-seed 13500000000        # thieves who also spoil views
```

The simulator's thieves trade an instrument of their own, since its checker would rightly refuse any other commit that nobody agreed to. There
the node's question is answered from the witness's log, so only the test on real processes goes through a replica.

Of 1,200 seeds from 13,000,000,000, with 44,155 applications of such commits, one failed. In 13000000582 the simulator had listed a party before its
host was admitted, which governance never does, so a node could not open a view. Its thieves now wait for the admission, and any commit that a
node cannot apply fails the run at once. The 1,200 were not run again.

All 2,000 seeds from 13,500,000,000 passed, with 9,037 holds. Their nodes prune no history, so they need no waiver, and only the stage and the real
processes try one. With the hold taken out, those seeds, the test on real processes and six of the seven tests on the stage fail. The seventh is about answers.

## What holds in each case

| the real node had found | what holds |
| --- | --- |
| no mandate or instruction, a cancellation, or an expiry | Owner and issuer apply the same contracts. An honest issuer still checks the sender's consent, though a thief can give that too. The trade counts against a mandate's total, even beyond it. An instruction whose very legs it moves under its id shows as settled, even where it had shown another end |
| too little, or too little beside what others have reserved, or it was still waiting | An honest issuer approves only what is covered, so the owner has it. Trades that the node had approved of the same funds are stopped by the issuer |
| the same, and the thief has the issuer's keys too | The payment takes what the account has, a lot that is not there stays untouched, and the receiver gets all. The difference is in effect issued, as those keys can do anyway. A lot whose name recurs replaces the older. No contract is consumed twice, and owner and issuer agree |
| an id that was taken | Each commit is applied, and is in the parties' updates. The id shows its first commit, even where it had shown an abort |
| a view that lacked some of its legs, that it could not open, or that was of another tree | This takes a hostile submitter too. The node stops short of the commit and answers no client until the other confirmers have given it its legs, which it checks against the committed root. It then applies the commit at its own offset ([protocol](../docs/concepts/protocol.md#legs-that-a-node-was-not-sent)). Every participant learns that it asked, and about which two offsets |
| the same, and no node gives it one of the legs | Then every other stakeholder of that leg is hostile or robbed too, or has pruned it from its history. The node stays unready and names the request, until governance [waives the leg](../docs/operate/runbook.md#keys_stolen). The thief cannot do that. One waiver covers any number of such commits, and the node still takes every leg of them that another node has. As [a limit](../docs/limits.md#dishonest-members), a member that withholds its answer must be suspended first |
