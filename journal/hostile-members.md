# What a hostile member tried, and what it found

> This decision has been partly replaced by [starved machines](starved-machines.md).

Members may cheat. So the ledger was attacked by someone who had not written it, with one member's keys and a socket.
All figures are from an unoptimised test build, on one machine that others kept at three to four times its 32 cores.

## The means

- `simulator::hostile` turns a member's keys into twenty attacks (`a86147a`). It approves whatever it can, so an attack
  fails only if an honest node stops it. It is also shown every ciphertext in the log, as if the sequencer helped it.
  Some simulated runs let it loose among the faults (`9aa6a7c`).
- `simulator::stage` is the production cores over an ideal log. The seeded simulator finds interleavings, but cannot
  say "the verdict comes one microsecond late", or "the issuer's vote is exactly this". Seventeen transcripts
  (`9cc4477`) and fifty tests of attacks (`a01fd72`) run on it, in under a second.
- Nine tests attack real processes (`0ce2607`).

The attacker in the simulator has no money and no mandate, so its requests stop at the check of authority. Only the
stage and the fuzzers go further, with a victim that trusts it.

## Found: one member could stop the ledger

The sequencer shares its log fairly by weight, and its own test showed that a flood delays nobody. But that test had no
real readers. A request of some 300 bytes of garbage costs the log next to nothing, and costs each recipient a key
exchange and a vote, and the mediator a signature. On real processes, with one member sending such requests, the honest
trade was **not decided within 120 s**, whether the flood called itself Starts or Finishes.

| option | why not, or why |
| --- | --- |
| a fixed quota for each member | it must be above an honest member's peak and below the slowest reader's pace, and no number is both on every machine |
| readers pass over a sender after so many malformed requests | a replayed sound request costs as much, and is not malformed |
| a sender may be only so far ahead of the mediator | a flood can leave the mediator out |
| a sender may be only so far ahead of each of its recipients | chosen: it sets its own pace, and touches nobody else's queue |

Only the last was built (`0ce2607`). Readers report after every 64 deliveries. The leader holds back a sender that has
512 envelopes unread at one of its recipients, and forgets those older than a second, so that a dead or lying reader
slows a sender and cannot stop it. Under the same flood every trade then committed, most in 10 to 25 ms.

That figure was too good. The flooder was one of its own recipients and never reported, so it held itself to 512 a
second. With a flooder that reports, the samples show trades taking 0.4 to 0.9 s, steady over 20 s, while about 1,000
requests a second got in. The test now does that, and floods with votes as well, which were exempt until
[`19c0db4`](reviews/fault-tests-that-went-slack.md).

The price: a member that sends more than 512 requests a second *to one silent node* is held to that, and its other
requests queue behind them. What the reports cost at full speed has not been measured.

## Found: a revoked mandate lived on at the issuer

"Revoke all" went to the issuers of the mandates then on file. If a grant was still on its way, as after a call that
timed out, the grantor's node dropped that too, but its issuer was never told. The transcript showed the issuer's node
*approving* a payment under it, so the grantee could freeze the grantor's cash and find its balance. No later "revoke
all" would have reached it, since nothing was on file. It could not spend: the grantor's node still rejected.

Telling every issuer would show each of them who trusts whom. So "all" is now spelt out as what is on file (`4824ae7`).
The racing grant survives at both nodes, is listed, and can be revoked. The price is that "all" counts against the limit
of 10,000 changes in one call.

## Would the tests notice?

Sixteen defences were switched off, one at a time. Fourteen failed a test at once. The two that did not were the
mediator's checks of the signature and of each vote's root, even both together: three checks each stop two trees
unaided, and the tests looked only at the end result. Each now has a test of its own, which fails without it.

## Fuzzing found nothing

Eighteen targets (`ee03ab9`) apply checksums, encryption and signatures themselves, and hand what was decoded to a real
core. In `cargo test` each gets 1,000 fixed mutants, of which between 13 (traces) and 935 (log files) get past the
decoder, and the test fails if none does. libFuzzer then had 35 s for each: 3.2 million inputs, and no failure.

That is a brief run, and an uneven one. The targets that set up a whole stage for most inputs got only 2,500 to 14,000.
Raft messages that are well formed, current and false are not fuzzed, since replicas are trusted.

## Still open

These come from reading the code. None moves anybody's money, and none has been tried. A [later review](reviews/attacking-the-protocol.md) took them up.

- **Filling a disk.** A member can leave a contribution of up to 4 MiB at any node under each new id, and nothing ever
  removes one that is not used, even once it has expired. It can likewise add aborted trades to any party's history.
- **Keeping the archive from being pruned.** One envelope to a member that does not exist, or never backs up, stops
  pruning at that segment for ever. The sequencers' disks stay bounded, but the object store does not.
- **Dust.** A holder of many small contracts can make their issuer's node gather all of them for each request.
- **Acting together.** Each hostile member has its own 512 envelopes at each reader.
- **Handshakes.** Anybody who can reach a sequencer can occupy its 2,048 handshakes for 5 s at a time.
- **Splitting an instructed trade.** If its sides fall into groups that share no leg, a hostile coordinator can settle
  one group without the other. Each side still gets exactly what it instructed.

## The allowances in full

An envelope can cost its reader far more than it costs the log, so the sequencer lets no member get more than 512
envelopes, or 2 MiB and one envelope, ahead of what a recipient reports as read, counted over the last second. A fast recipient earns a larger allowance,
of what it reads in 0.15 s and a round trip. Its own node may use all of that, and so may a member whose quota has been raised. Any other may be 512 ahead of all other senders together. While
the recipient is 0.4 s behind, that allowance shrinks for whoever uses most of it, down to 16. It reaches a reader that is keeping up in
batches of about a quarter, so that the reader can report in between and does not pass for silent. Votes have an allowance of their
own, of 4,096, in which a full envelope counts 17 times, and verdicts are exempt.

A trade is *unsolicited* at a node that has itself rejected it for want of a mandate or an instruction, or for a suspension, and at an issuer's node that has rejected it while a sender has never held the instrument.
Its parties are shown its abort like any other. But a node keeps only 1 MiB a day of the legs and memos of one member's unsolicited trades, which is some 30,000 legs without memos. Beyond that the update has no legs, except for the submitter.
