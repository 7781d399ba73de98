# A model of the commit

The commit is a handful of rules, and it was not obvious which of them hold the guarantees up and which merely repeat
others. `crates/models/src/commit` (`865baec`) visits every short history of one log, three participants and two mediator
replicas, and then does so again with each rule taken away.

## How it stays small

A position in the log for each reader would multiply the states by the cube of the log's length, so there is none. A
participant is a function of what it has read, so whatever it could send at *any* position may be sequenced at any later
time, any number of times, or never. That one rule covers lag, replay from an older state, delay, duplication and loss.
It also assumes what the design claims, that a participant is such a function. So each log is read both with every
heartbeat and with only the last, and the votes must agree. That the real store saves all that a vote depends on is
*not* shown here: that takes the real code. A mediator replica may restart at any moment, and forgets every open request.

Cryptography is perfect, and contracts are locked whole. Amounts, mandates, instructions, changes to the registry and
the answer *refused* are left out.

## What holds

All or nothing; no contract consumed twice; one outcome for an id; a sequenced commit never shown aborted; an outcome at
every confirmer and no locks by the deadline; the same votes from any replica or replay. The timeout is two ticks and the
once window one, so a verdict can be sequenced twice. With *waiting*, a request that meets a lock waits a tick for it.
The participant does not do that yet (it rejects at once), but the design calls for it.

| scenario | requests until tick | states | with waiting |
| --- | --- | --- | --- |
| two trades want one contract | 4 | 10,262 | 7,806 |
| the same, with a resealed retry and the id reused on other terms | 4 | 35,958 | 31,046 |
| the same | 8 | | 93,014 |
| a hostile sealer, two requests | 0 | 1,146,079 | |
| the same | 1 | | 3,636,195 |
| the same | 3 | 13,734,486 | |

The rows for ticks 4 and 0 are tests. The others come from `cargo run -p harbourline-models --example explore -- commit`.
The hostile member mixes three trees between its signature, the mediator and two victims, withholds or garbles views,
hides single legs, reuses its id, and votes as it likes, on an honest trade too.

## What each rule is for

| taken away | what breaks |
| --- | --- |
| the sequencer's check of a verdict's expiry | a sequenced commit is shown aborted |
| a participant's refusal of a late verdict | **nothing by itself**, as none can be in the log. With the row above, a double spend |
| timeouts by sequencer time (a local clock instead) | a trade commits at one node and aborts at another |
| the timeout | a trade never ends |
| firing timers before each delivery, and not only on heartbeats | a replay votes differently |
| the lock | a double spend |
| saving open requests with the position | a trade commits at only some nodes |
| the once tag, *or* the expiry within its window, *or* not sending a known id | one id shows two outcomes |
| the leaves named in an approval | a victim commits without a leg that was hidden from it |
| a participant's check of the verdict's root | **nothing by itself** |

The last was a surprise, since the design gives that check as *the* defence against a sealer who shows its victim
another tree. The mediator stops that twice before it: by the root in each approval, and by the host's signature, which
is the same for all recipients. All three must go before the trade splits. Likewise a commit reaches a recipient who had
no vote only if the mediator's check of the recipients goes too. So a planted bug in any one of these checks cannot be
caught from outside, and each needs a test of its own.

A second request for an id is not harmless just because the host rejects it. A recipient that was not in the first one
sees the second time out, and shows *aborted* for an id that has committed. That is why it must never be sequenced.

## What it found

**A confirmer could hide an outcome from the others.** As first written (`55af5c1`), a participant other than the
submitter's host forgot a trade whose verdict was *abort: duplicate*, lest it pass for the id's outcome. But the mediator
repeats any confirmer's reason. So a hostile confirmer could cry duplicate on an honest trade: the host showed it aborted,
and every other party went from pending to never having heard of it. The rule buys nothing. An honest host never gets
a second request sequenced, and a hostile one can reject its own with another reason first. The model treats that
verdict as any other abort, and keeps the first behaviour as the weakening `TrustDuplicate`. The participant
was changed to match.

**One outcome everywhere needs an honest host.** A hostile host can use one id with two sets of recipients, and if no
honest member is in both, nobody can know. For its ids the promise, and what the model checks, is one outcome at each
node. Each of those requests is still all or nothing.
