# Reading SECURITY.md against the code

A reader who had written none of the fixes compared the page with its text at `544b398`, and its sections on the API, the object server, the directory and backups with the code. The primitives, the health port and most figures were looked up in the code too.
The advisories have not been checked again, though no package has changed since.

A second reader compared what it says of the commit and of traffic with the protocol's description and the classes of messages, and each row on a thief's votes with `theft.rs`, `missing_legs.rs` and the tests that are named for it.
The table of traffic lacked two things, which it now has: a notice's priority shows that it cancels or revokes, and the object store sees when a member does so. A large envelope for everybody was said to be unlimited, but the quota counts each copy.

A third reader compared each sentence on the commit, on traffic and on thieves with the mediator's and the participant's cores, the formats of requests, votes and verdicts, and the constants that the page quotes.
The table of traffic lacked one thing that had been so from the start: the sequencer can tell [which envelopes one process has sealed](../delivering-keys.md#the-price). The page's claims on stolen keys and on the object server led to bugs 740, 741 and 745.

## Where it said less than it did

| then | now | why |
| --- | --- | --- |
| A member's quota bounds its use of others' disks | It has an overdraft of 4 MiB | A member over its quota must be able to cancel and revoke. It repays the overdraft |
| A grantee that may only give can only give | It can learn that a balance would reach 2^63 | The old sentence was untrue, since it could learn any balance ([480](../bugs/480-a-giver-timed-the-receivers-room.md)) |
| A waiver lets a robbed node go on | It first waits for each participant's answer | Or it would give up legs that another node has |
| Nothing was said of whoever is on the path to a sequencer | It sees which node is calling | The price of [a handshake that no flood crowds out](../bugs/417-stolen-tls-keys.md#a-flood-of-handshakes) |
| A health port names no trade | An alarm has the offset of a request that a thief approved | The alarm had it then too. The sequencer knows every offset, and no id or party is shown |

The second reader judged these five. In the second and the last, the code does no less than it did, and the old sentence was untrue or loose. The third adds a wait that governance can end alone, and is the price of losing no leg.
The other two were real changes, and have been undone. The certificate is [hidden again](../bugs/742-a-first-message-named-its-node.md), and the overdraft is [a part of the quota](../bugs/743-the-overdraft-went-beyond-the-quota.md), if the burst is 8 MiB or more.
Under a smaller one no design can both keep to the quota and let a party revoke.

A promise that is kept only in part is not reworded. So the page has its old words again, and three known issues say where they do not hold: [890](../bugs/890-a-small-quota-is-exceeded-by-revocations.md) for a small burst, [891](../bugs/891-a-revocation-can-be-told-from-other-notices.md) for what a notice's priority shows, and [892](../bugs/892-a-waiver-waits-for-a-hostile-member.md) for the wait after a waiver.
Each of the 187 promises that were listed at `544b398` is in [docs/promises.md](../../checks/promises/PROMISES.md) under the same id, word for word.

## The holes that it admits

| hole | outcome |
| --- | --- |
| A listing's memory, and a tenant's calls, have no bound | Fixed: [422](../bugs/422-a-listing-had-no-bound.md) and [421](../bugs/421-a-tenant-hangs-up.md) |
| A request to the object server can be repeated | Fixed for deletions: [423](../bugs/423-a-deletion-was-repeated.md) |
| A node's parties share a sealing key | Fixed: [424](../bugs/424-parties-shared-a-sealing-key.md) |
| Reading has no quota, at a replica or at an API | Fixed: [425](../bugs/425-reading-has-no-quota.md) |
| A former governor reads later names | Fixed: [426](../bugs/426-a-former-governor-reads-later-names.md) |
| The archive's key is not replaced | Fixed: [427](../bugs/427-the-archives-key-cannot-be-replaced.md) |
| A flood of handshakes takes time | A port must do some work to learn that a caller is a stranger, so only a firewall removes that |
| A member vetoes, waits, feigns overload, or says that the books differ | An honest member can be in each of these states, and nobody else sees its data |
| An issuer with a mandate gives many contracts | The party has agreed, and the sequencer must not see what a request makes |
| A browser checks only the host | That is the browser's rule. Give the member a host or an authority of its own |
| No forward secrecy in the log | A node that restores must read its past with the seed alone |
