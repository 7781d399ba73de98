# One record for each side

A node tells the others of its party's side in one record, which is sent whole, replaces any of a lower revision, and is never dropped.

## The problem

Eight kinds of notice spoke of one side: three allegements, an opt-in, two cancellations and two expiries. A node kept 4 MiB of each member's unanswered allegements, and dropped the rest with all that they said.
Each thing that had been lost was then fetched again by a rule of its own:

| what was lost | the rule that fetched it | what that missed |
| --- | --- | --- |
| the allegement | a counterparty `asks` in its own | a mere coordinator sends none (2207), and nor does a side that expires first (5102) |
| the same, at a coordinator | a recall has the side allege again | a side whose release is on file is not recalled, so its opt-in stayed lost (2207 again) |
| an extension | a release that runs out is doubted, if anything of its member's was dropped (3761) | |
| a withdrawal | a second and a third allowance, counted apart | an allegement that came after a dropped withdrawal stood |

A model's reading put 37 bugs down to this. Of the simulator's 79 failing seeds 15 were of it: in six a side missed an expiry, in six a cancelled instruction stayed alleged, and in three a ring never netted.
Examples are 180000000979, 180405003002 and 180205006003. On real processes it began at about 4,000 unanswered allegements.

## The design

- A row has a fixed size: the deadline, the date, the hold, the opt-in, a withdrawal and a hash of the legs. Matching compares the hash.
- The legs are in a table of their own, which only reads use. The allowance covers just those, and an allegement without them says `omits_legs`.
- The revision of an open side is how far its node had read. A cancellation is above all of those.
- The sender's quota bounds the rows. One record can name many parties of one node, so it carries 256 bytes for each but the first. Without that, a few hundred bytes could have made over a hundred rows.

## The options

| option | finding |
| --- | --- |
| A larger allowance | It moves the threshold, and keeps every rule above |
| Recall every side of a late coordination | It mends 2207 and not 5102, and is one more such rule |
| Push every expiry, and keep it for ever | Nobody would need to answer latecomers. But each unmatched offer that expires would cost a message and a row that never goes, a refusal under overload would cost a message, and every filing a read. Ids that had expired before the upgrade would still need the answers |
| **Keep every record until its time is over** | Chosen. A side that has expired still answers each latecomer once, which is now enough |

The two outboxes, for cancellations and expiries, were not merged. Both send this record. Their rows must cross the upgrade, so one table would have meant reading three.

## Across the upgrade

Earlier rows stay as they are, with their legs in them, and are compared by those. What was dropped under format 6 is unknown to its sender. So each side that was last alleged before the upgrade sends its record once,
from the scheduler's paced rescan. A record that tells a party nothing new is not pushed to it again.

## Two single causes

- **3733.** An expired coordinator answered anybody who alleged to it, since it might have been a side. It now answers only those whom it has named.
- **4492.** An earlier deadline now goes to the issuers in the record.

While writing it, one more hole turned up by reading: a held side that expired before it had alleged never told a coordinator that had already asked after it. Any side that has released nothing now does.

## What it costs

A party that mismatches beyond the allowance is not shown the other's legs, where they used to be fetched. A hostile member can store rows up to its quota, and not just 12 MiB. Matching hashes the party's own legs once for
each counterparty that it has heard from. A trade that settles within half a second sends no record, as before. No speed was measured.

## What was deleted

From the live code: `asks`, alleging on recall, the withdrawals' allowances, the opt-ins' bookkeeping, the doubting of releases, the answers to unnamed sides, and eight kinds of notice. Replay still needs those rules, so they are in `legacy/allegements.rs`.

## How it was checked

The scripts of 2207, 5102 and 5103 held four times running, and the 35 recorded runs of formats 4 to 6 replay to the same rows. Of 150 new combined seeds none failed on a side or a coordination.
Eleven failed on the witness's rule for offers whose deadline is a date, which another change had outdated. The seeds named above draw differently now, so their passing proves nothing, and each of the three causes has a test on the stage.
