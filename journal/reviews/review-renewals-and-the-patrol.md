# Renewed signatures, and the patrol

This is a model's reading of `96d892c5` (8203 and 8205) and `dfa9f496`, by a reader who wrote neither. **Nothing was built or run.** It found no loss of a trade and no wrong answer.

## Renewals

A record without a quorum's order renews nothing, and one that is shown again only brings back its own lapse. An unattested copy now counts only after the attested chain, so it displaces nothing. Three small things are left.

- **An order that is about to lapse renews for just as short a time.** If it is submitted in its last seconds, or the log then stays down until it has lapsed, the members' lapsed changes do not come back. The log is no longer halted, so no second order is taken. Step 5 of the way on still covers it. A sequencer could refuse an order that has under an hour left.
- **An order that was signed and never obeyed renews too,** as when the lost disks were put back instead. Readers cannot tell, so a hostile sequencer can use it for its seven days.
- SECURITY.md does not list what a hostile sequencer can do while an order holds. Only [the entry](../members-hand-back-lost-changes.md#who-may-waive-a-lapse) does.

## The patrol

It ends each round, skips absent tables, and stops the node only for damage.

- A table whose read keeps failing for another reason holds the round at that table, and nothing is logged.
- A step comes at most every 0.9 s, and every 5 s at an idle node. So a round of 4 GB takes from a quarter of an hour to an hour and a half, and one of 1 TB takes days.
