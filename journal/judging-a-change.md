# A change is judged by what its caller saw

**One function decides every amendment, request to cancel and grant, from the request's `as_of` or `if_revision` and from stored rows. No clock has a say, and a cancellation that finds nothing closes its id.**

## The problem

A model's reading of the journal put 63 of one round's 452 bugs down to repeats and late copies of changes. A request could lack both an id and a revision, so the node guessed when its call had begun.
It timed up to 32 read barriers for as long as half a second, and reckoned the start from both sides. Each fix narrowed the guess, and left a remainder:

| bug | what the guess could not know |
| --- | --- |
| [4483](bugs/4483-a-bare-release-that-is-delayed-lifts-a-later-hold.md) | how long a request had been on its way to the node |
| [3606](bugs/3606-an-amendment-conflicts-with-one-that-was-answered-before-it.md) | on which side of the call a change within one round trip lay |
| [4320](bugs/4320-a-release-that-preceded-its-offer-lifts-the-offers-hold.md) | whether revision 0 had been read, or was the libraries' stand-in for an offer that did not exist |
| [4200](bugs/4200-a-release-in-a-java-exchange-lifts-a-later-hold.md), [4463](bugs/4463-a-release-behind-a-hold-in-a-java-exchange-lifts-anothers-hold.md) | what the caller had seen, when a library read one revision after another |

Seed 164005019009 was of the same kind. One copy of a release found its work done and succeeded, and another copy, which dated its own start later, then took a revision.

## The rule

`state/change_rule.rs` has it. A change is taken if its subject was neither made nor changed after `as_of`, and has the revision that it names. If not, it conflicts, unless another change has done its work.
Every copy says the same, so every copy gets the same verdict.

| who need not say what they saw | why that is safe |
| --- | --- |
| a hold without a deadline, a revocation | They only take consent back, and must never be delayed by a read |
| a cancellation | If it comes first it closes the id, so a late copy finds nothing newer to end |
| a grant of a mandate that has never existed, or is just so | There is nothing that it could undo |

## The options

| option | verdict |
| --- | --- |
| Narrow the guess again | The unapplied patch did, for 3606: it asked when the last extension was. It left 4320 and 4483, which no node can see |
| Demand `as_of` and `change_id` of every change, as the study first proposed | It breaks every raw hold and first grant, for no gain |
| Keep `if_revision` only as a further check | A revision that was really read proves that the subject existed, and the manual had told raw callers to give one. So it may stand in. |
| Put `as_of` in the notice, and judge where it is read | The allegement and the advice travel with the change, and take effect at other nodes whatever this one decides. So the sequencer's tag must decide. The verdict is made before the send, the tag names the last change, and the core checks that this still is the last |
| Answer a cancellation of nothing with success | A mistyped id would pass for a cancelled trade. It still fails as unknown |
| Give the closure a tag of its own | An offer's advice would reach the counterparty although the offer was never filed. It shares the tag of what it rules out |

**Several amendments of one subject in a Java exchange** all have the exchange's `as_of`, so the second would conflict with the first, which would have brought bug 3943 back. Counting revisions in the library is unsafe, since a change that finds its work done takes none.
So an answer says `sole_change` if its change had seen everything and is still the last, and the next one then takes that answer's offset. A plain hold sees nothing, so a release behind it conflicts.

**An extension that is put off** ([4006](bugs/4006-an-extension-that-a-pairing-overtook-was-not-told.md)) took a revision only to get a new tag. The offset at which it was put off is now a row, and part of the tag.
The patch kept that offset as the subject's last change, which would have made the extension conflict with its own `as_of`.

## Wrong guesses

- The first form took an instruction's `filed_at` for when it was made. That moves when a coordinator adds its own side, without a new revision, so one copy could be refused while another was sequenced. It now goes by the first of the two roles, but for the release of a hold that came with the second.
- That hold then took a revision, so that `if_revision` alone would guard it too. Nearly every seed with treasuries failed, since they release at revision 0 what they have just given, as any program may.
  So for a while it took none, which left [bug 6351](bugs/6351-a-release-of-a-coordination-lifted-a-later-hold.md) and needed two patches of its own. It now takes one again, and the treasuries read their revision.
- A hold that names a revision and has no id takes another revision at each retry. Telling a retry from a new hold was what `LIKENESS` did. The answer has the new revision, and an id prevents it.
  But 20,000 such retries at once then took a revision each, one after another, and the test of bug 2462 ran out of time. A hold that loses its turn now reads a barrier, and is content with any later revision that leaves its subject held.
- A hold with a deadline that found its work done was first always taken, and could then pass for a change that had seen everything. Refusing it always broke a retry that names only a revision. It conflicts only with its `as_of`.

## What it cost

A raw release, priority or deadline with neither field is refused. A cancelled id cannot be used, even if it was mistyped. The libraries make one read before a change, as they did, and a Java exchange makes one in place of one for each amendment.
A new offer costs one more read of the store at its node, and the main job none.

Deleted: `change_call.rs` (108 lines), `revocation_times.rs` (32), half of `revising.rs`, the nonces among the read barriers, and the libraries' reading of revisions.
