# Bugs 980 to 984: a lost site, and one more fault

**How they showed.** After the loss of a site, nothing committed if a survivor was paused (980), had its clock stepped (981), lost touch while the object store was away (982), or restarted (983).
With one of five dead, the others could not be patched in turn (984).

**What is fixed.** With [the quorum rule](../quorum-rule.md), all five hold for four and six replicas, and 984 holds for five. The tests are in `sequencer/src/tests/sites.rs`, and the simulator's seeds from 60,000,000,000 demand progress.

**What is open.** 980 to 983 still show with three and five, and each has a test that is expected to fail. Their survivors are a bare majority, so the one that may have forgotten could have committed with the lost site alone.
`govern add-sequencers` is the remedy.

## Marking the lost replicas out

This was written and modelled, but not tested enough to be taken in. It needs no record in the log either.

1. When a bare majority is left, its leader proposes a roster. Each member *binds* itself to exchange nothing of Raft's with the others, unless it has gone on to a later term.
2. A member that has heard all say so, and has the log up to the proposal, is *sealed*. It has had a part in every decision since, so it can vouch alone for a restart or an election.
3. A member that starts needs the answers of all the other members, and learns of its bond from them.
4. Nobody is released until all members have said that they are leaving, and so will never vouch alone again.

With three replicas and two wiped disks, the model lost no commit in 1,372,501 states, and confirmed no stale head. It lost a commit if a member left alone, was sealed without the log, or bound itself in a later term.
Its promise about leases broke, probably because the model seals a member without the entries that used the lease. That was not settled. The searches of five replicas, and of three terms, did not end in 100 s.
On real processes, three replicas with the draft went on after each of the four faults. Two of 30 simulated runs failed, through [bug 1191](1191-a-new-run-leads-by-the-clocks-that-it-has-heard.md). The tests of lost commits were not run on it.

It has two costs. A replica that is out cannot stand in for a member that dies, as one that was only cut off can today. So the draft marks a replica out after 2 s only if its address refuses connections, and otherwise after 20 s.
And the old process of a member that was moved stays sealed for ever, so the others must raise the term on their disks before they leave.

The draft is kept as [a patch](../marking-replicas-out.patch), which applies to commit `ef6ff151`. That is before the fix of bug 1191, and the two failed runs have not been repeated with it.
