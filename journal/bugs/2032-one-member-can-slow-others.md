# 2032: one member or caller could slow others

An independent, model-run reading of the journal listed six ways. None moved money. Three had bugs of their own: [3736](3736-a-member-that-never-votes-aborts-its-batches.md),
[3737](3737-an-issuer-reserved-funds-after-an-earlier-deadline.md) and [4540](4540-the-default-quota-lets-a-member-fill-others-disks.md). The other three are fixed here.

## A counterparty asks to cancel and lifts that, again and again

Each change is true, and the party must see the latest, so its history grew. A cap at the receiver would hide a standing request, and replacing earlier changes would rewrite what followers have read.
At first the offer's own node refused a release once the offer had had 1,000 changes. That was a bug of its own, since it left a funded trade held for good. No rule has both: if every release is taken and told, the history has no end.
So such a release now waits until a second has passed since the last change. A looping client then adds about two changes a second, which are pruned as usual, and a hold or a cancellation never waits. The cap had bounded no member in any case, since a new offer begins a new count.
A member that rewrites its node is bound by its quota, as with anything else that it sends.

`a_counterparty_cannot_lengthen_a_partys_history_at_will_but_can_always_release` runs to the cap, wants no growth while releases come sooner than that, and then wants one to succeed. The script 2032 makes 1,100 changes.

## A token lies in `sent_us`

Stamps that stand still look like a queue in front of the node, which then sheds everybody's new work while its API is saturated. A real queue gives the same stamps, so no check can tell.

A study proposed that a token's stamps shed only its own calls. That takes a second controller for each token, in a mechanism that has about 130 constants and is to be replaced.
Instead, stamps count only from a token that may act for all parties, which has no neighbour. A tenant's token is held to its own quota of calls, which refuses it early too. The driver uses tokens for all parties, so no measured figure changes.

`a_token_that_has_neighbours_can_show_no_queue` replaces a test that asked the impossible, that such stamps show no wait.

## A stranger claims to be a replica

Replicas have a queue of handshakes to themselves, and anybody could claim a place in it. Checking a signature first costs as much as the answer.
The claim is now 32 bytes that are derived from the archive's key, and checking it is one comparison. While that key is being replaced, replicas with different keys wait among the members.
Whoever can read the replicas' own traffic can copy the tag, and gains only the place in the queue.

`it_also_overtakes_strangers_that_claim_to_be_replicas` shows it.
