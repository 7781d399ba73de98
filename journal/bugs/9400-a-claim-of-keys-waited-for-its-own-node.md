# 9400: a claim of keys waited for its own node to read

**Who found it.** The seed 78000000197 at `c3f41562`. After a rotation, both twins of a member went on claiming the new keys for 5 s, and applied nothing.

**The cause.** A node that searches for the fate of its keys reports no reading, so the leader shrinks its window: it then takes 32 envelopes a second that the member sends to itself.
Claims were urgent, and so stood in one queue with its clients' freezes, holds and cancellations. An outage had left 74 and 80 of those at the twins, and the clients' repeats added more than the window let through.
So the claim waited for a report that only the claim could bring about. A debugger counted 360 times that the leader held a submission for that member, and none for another.

**Wrong guesses.** The second rotation, which the known issue named, had no part in it. Nor had the passes of the connections.

**The fix.** Claims are urgent and completions in turn. A completion to its own sender has the queue and the allowance of votes.
With the class of claims changed to that in the old binary, the seed passes, and each twin claims each of its keys once.

| option | why not |
| --- | --- |
| Always a completion | That cannot overdraw the quota, and is passed over for a silent member once the spare room is full. A searching node soon counts as silent |
| Report what the search has read | A twin that lacks the keys would pass for one that keeps up, and its trades would time out instead of being refused |
| Refuse calls during the search | What is queued already would still go at 32 a second |

**Which test shows it.** `a_node_claims_its_new_keys_although_either_of_its_lanes_is_blocked`. It blocks the lane by hand, as the stage has no flow control.
