# What a release has seen

**A release, a priority or a grant names the moment at which its caller decided, as `as_of`, and only the node judges it. That moment is reckoned so that it errs early. The gateway moves it past its sender's own changes, by what the node has said of each.**

## The problem

[The node's rule](judging-a-change.md) is exact, given an `as_of`. The libraries and the gateway each had a rule of their own in front of it, and each of those had been mended twice.

| guess | what it let through, or denied |
| --- | --- |
| The libraries allowed 0.5 s for an answer's way back | a revocation in a call's first 0.5 s was undone ([12110](bugs/12110-a-grant-that-waited-for-its-line-undid-a-revocation.md)) |
| The gateway gave a file under a second old no age | a hold in that second was lifted ([12109](bugs/12109-a-release-that-waited-lifted-a-later-hold.md)) |
| It dated revisions by its stream | one from before the upgrade had no date ([12600](bugs/12600-a-release-was-denied-for-a-hold-from-before-the-upgrade.md)) |
| It worked out which revisions were its own, in one way each for a hold, a tied change, a cancellation and a frozen offer | after a kill it took the desk's hold for its own ([12901](bugs/12901-after-a-kill-a-release-lifts-the-desks-later-hold.md)), or its own for the desk's (12603, 12606) |

## The moment

A node's clock is a lower bound on the log's time. Less the call's age when the answer is in hand, it is a lower bound on the call's start, however long the answer took. Both allowances are gone.

The price is on the safe side: a slow answer makes a change from just before the call look later than it. Every reckoning is a lower bound, so the latest of several is one too.
After a conflict a library reads the clock four times more, and sends again if that has moved `as_of`. So do `mandate grant` and the gateway, [which at first did not](bugs/13401-one-slow-answer-made-an-earlier-change-look-later.md). A Java exchange, which has one `as_of` for all of its calls, reads four times at first, unless a hold is among them.
On a busy machine, one Python client held and another released at once, 900 times. Two releases needed the second send, and none failed.
The node now takes `now` after its answer has waited for the disk, since that wait would count as the way back.

## The sender's own changes

A release may wait behind the hold, the cancellation or the instruction that its sender put before it, and those take effect after its message has come.
The core now keeps, under each change's nonce, when it took effect and when the offer had last been changed before. The answer has that span, the first time and at every repeat, at either twin.
The gateway notes the spans of its own requests. If one begins no later than `as_of`, then `as_of` moves to its end. A change by anybody else leaves a gap that nothing crosses.

Nothing is guessed, so a kill changes nothing, and the stream need not have caught up. Every `as_of` that the gateway may compute is sound, so it stores none before a send.

## The options

These were argued, and only the last was built.

| option | what speaks against it |
| --- | --- |
| Note the revision before a hold, as 12901's entry proposed | It is a fifth way to guess. A hold that shares the revision of a desk's hold would still pass for the gateway's own |
| Send a hold tied at first, and learn from `sole_change` | A hold could then be refused, and would need a second call |
| Give each change an author, and have the node pass over an author's own | The author must be in the notice, with an order among its changes, or a late copy undoes its sender's later hold |
| Use only what the client has seen, and no clock | A new process could release nothing. Programs that follow the manual do just that |
| Have the node remember how far it had read at each moment | It needs no clock of the log's. But a node that has restarted knows nothing of when a file came, so the clock would be needed too |
| Reckon a message's `as_of` only when its task begins | It deletes the read at each claim. But a step of the gateway's clock would then count for as long as the task is queued |
| **Spans from the node** | A row for each change of an offer |

## What it cost

- One more row for each amendment or request to cancel an offer, which like its nonce is never pruned.
- A true conflict takes four more reads and one more send. A release in the gateway takes one call, where it took four.
- In doubt it refuses. Another's change is taken for later if it precedes the call by less than this node is further from the sequencer than the node that confirmed it.
  So it is if it precedes a file by less than the file system's tick, which is 4 ms here.
- The gateway denies a priority after anybody else's later change, as the manual says. It used to let a hold pass.
- Until the upgrade no span is kept, so a new gateway denies a release that waits behind its own hold. The upgrade guide has gateways replaced afterwards.

## What is left

A hold that shares a revision with the gateway's own leaves no gap, and [can be lifted](bugs/13400-a-release-lifts-a-later-hold-that-shared-a-revision.md).
The others are read from the code, and none has been shown on real processes.

- The moment rests on clocks. If the sequencers' time leaps ahead, or the gateway's clock is set back, between a call's or a file's coming and its first read, that much counts as seen. So does the lead of a file server's clock.
- An entry's timestamps run on from its first, for up to 15 ms. A node's clock lags by its quickest commit of the last seconds, which covers that unless commits have just become slower.

A caller that gives `as_of` or `if_revision` has neither.
