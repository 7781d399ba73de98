# Bug 953: a trade that could never settle showed as waiting

**How it showed.** One bank's instruction expired, which closed the id. The other was told for hours that it waited for that bank to instruct.

**What caused it.** An allegement that ran out was simply forgotten. The kind is wider: sides never hear the time of a coordinator that is no side, an instruction may expire before it is alleged, and a party may instruct after another has expired.

**What was considered.**

| option | verdict |
| --- | --- |
| Only show the instruction as expired | The node would still approve an attempt, so a hostile counterparty could settle what was shown as final |
| Tell everybody at each expiry | A million that end together would send millions of messages, although all know the time |
| Keep expired allegements | Strangers could fill the disk, or their allowance would never come back |
| End on what the node already has, and tell only those that cannot know | Chosen |

**How it was fixed.** In `core/shared_expiry.rs`, an instruction ends when the allegement or release of a party that it names runs out. The node that expires tells those that would go on waiting for more than a second, and answers a latecomer once.
A coordination asks after the sides that it has not heard from in 2 s, by the existing recall. Parties that gave one time send nothing at its end. A stranger is never answered, since that would show that the party had used the id. The rule changes votes, so it holds from format 5 on.

**What is left.** A cancellation still shows as "waiting for X, which has cancelled" until X's time, as documented, and a side that shares no leg with X is not told of it. An instruction that has failed because another trade took its id is likewise seen to be over only at its time.
An expiry from before the upgrade ends only the instructions that saw its allegement run out. The simulator's new check met that in seeds 70000771004 and 70000771006, and now leaves out the runs that begin in format 4.

**What failed.** The first version looked up a latecomer in the ended instruction's legs. Those are pruned at each replica's own pace, so twins' stores differed, which seed 9500770000 showed within the first 400. The names now have a row of their own,
which stays for ever, like the claim on the id. A settled instruction has none.
Seed 53000790003 then left a coordinator waiting. It asks only once, and a side can instruct after that and expire before it is alleged. A contribution without a settle-by time now counts too, and a side that has sent nothing at all tells the coordinator.

**Which tests show it.** Three in `simulator/tests/deadlines.rs` failed without the fix, the first over twelve orders of events. The transcript `settle_by_passes.txt` had asserted the bug.
`a_counterparty_that_asks_again_and_again_is_answered_once` now lists the readers of each message: the hostile member still gets one, and the two honest parties are told of the expiry.
Rule I14 of the outside check now also accepts an expiry that follows another party's end, between the earliest time and the party's own.
