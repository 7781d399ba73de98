# What no rule can tell apart

Thirteen known issues of the sequencers become stated limits, since for each a harmless run and a lossy run leave the same bytes within reach. This entry has one proof for each, written so that it can be refuted.

## The problem

Three rounds of patches each left a remainder. A fix for a loss brought a halt, and the fix for that halt brought the loss back: 2358, 3441 and 3342 are one such circle, and 1330 and 4224 another.
The bugs come in pairs, so the way out was to fix one fault model, to promise everything within it, and to say of the rest which half of each pair is accepted.

## The fault model

There are four or six sequencers. Any node may be killed, paused or cut off, for any time. Besides that, either at most half of the sequencers' disks are *bad* at once, which is empty, damaged or old,
or else one sequencer is a *ghost*: it runs on from a snapshot of its memory, or it has been replaced and still runs. Each member keeps its keys to itself, and keeps its disk or its backups. Then no commit is lost.

## What every proof rests on

These are promises that users rely on. To refute a proof, break its pair of runs, or show that one of these should go.

| | premise |
| --- | --- |
| **P1** | A commit is confirmed once a majority of the sequencers has synced it, and one node has read it and written down its position. It waits for no other sequencer, no other node, not its twin, and not the object store |
| **P2** | With whole disks and a sound store, these need no operator and no absent member: a failover, the restart of one sequencer while a minority is down, and a loss of power everywhere |
| **P3** | The store takes a note once a second. So its last note may be a second older than the last commit, although it never failed |
| **P4** | An old disk is byte for byte what that disk once was, and a ghost's memory likewise. A machine that is away says nothing. Clocks may be wrong, and messages late |

**The lemma.** A replica's acts are a function of its disk, its memory, its clocks, its random numbers and the messages that reach it. The same holds for the store and for the members that are up.
Let two runs agree on all of those, for every machine within reach, from some moment on. By induction over their steps, those machines act alike in both, until another comes within reach.
So a rule goes on in both, or waits in both. Below, **H** is the harmless run, and **L** the one in which going on loses a commit or revives a trade.

No note, mark or acknowledgement that is written *before* a commit helps, since H has it too. One that is written *after* it helps only on a machine that stays within reach and is not put back, and by P1 the commit waited for none such.

## Where the log goes on, and can fork

In these, H is a run that P2 promises. The best that remains is to halt as soon as a witness is back, and to destroy no copy.

### 2353: a store that was away vouches for old disks

- **H.** At time *t* every machine loses power. All sequencers and the store come back. Member M stays down.
- **L.** At *t* the sequencers' disks are copied, and the store goes away. M commits a payment. Everything stops, the copies are put back, and the store returns. M stays down.

The disks hold what they held at *t*, and the store what it held at *t*. The members that are up were off since *t* in both. Only M and the mediators that ran after *t* differ, and those are away or have lost their disks, in both runs. One that is back with its disk [halts L](a-mediator-keeps-its-position.md). H must go on by P2, so L does.
L has more than half of the disks bad, so it is beyond the model. **Test:** `old_disks_that_a_stale_store_has_vouched_for_halt_once_the_member_that_knows_is_back`, and the script.

### 1330: a ghost and a bad disk

- **H.** A minority of the sequencers dies at *t*, and one more, S, restarts on its whole disk. The store is sound, and M is down.
- **L.** At *t* the memory of V and the disk of S are copied. V, S and that minority commit M's payment, which the rest miss, and so does the store. The minority and M die. V runs on from its snapshot, S starts on its copy,
  and every clock within reach has lost the same time.

V and S are as at *t*, and the rest never had more. The store's last note is from before *t* in both, by P3. H is the patching of one replica while another is dead, which must go on by P2. L has a ghost *and* a bad disk, so it is beyond the model.
**Test:** `a_commit_that_a_ghost_and_a_copy_have_lost_halts_the_log_once_its_reader_is_back`.

### 135: a ghost among three or five

- **H.** The leader dies at *t*, with a second replica if there are five. M is down.
- **L.** At *t* the memory of V is copied. V and those that will die commit M's payment, which the rest miss. They and M die, and V runs on from its snapshot. Either that takes under 0.6 s, or all clocks within reach have lost the time.

The survivors are a bare majority, and V is the only one of them that ever had the commit. H is a failover, which must go on by P2. With four or six, a second survivor has the commit, so the pair does not exist.
That is why [an odd count is founded only for tests](odd-counts-only-for-tests.md). **Test:** `a_commit_that_three_or_five_have_lost_to_a_ghost_halts_the_log_once_its_reader_is_back`.

### 628: a real disk turns up after a fork

Old disks have gone on unnoticed, as in 2353, and have stamped. A real disk with the lost commit is then put back. No rule for that disk can bring the commit back into the log, since readers have been served a log without it.
What is left to choose is whether the disk is refilled or turned away, and that has a pair too:

- **H** (which was bug 1192). A leader syncs a last entry that reaches nobody, and its disk is copied. All restart, it on a disk without that entry, and the log goes on. The copy is put back later.
- **L.** The same entry had reached a majority, whose disks were all old at that restart.

The copy is the same in both, as are the logs and marks of all the others. It cannot hold a mark of that entry, which is written only after the commit is known. To turn it away in H makes one old disk need an operator, within the model.
So it is refilled in both, its entries are copied aside first, and `LOG_DAMAGED` is raised. A disk whose mark or log *proves* a commit that the others lack is still turned away.
**Test:** `a_commit_that_a_real_disk_has_yet_to_mark_is_set_aside_with_an_alarm_after_old_disks_have_gone_on`.

### 898: a tail that a traceless successor passed over

Most disks are lost, and governance resumes the log from the one that is left, which ends in entry E.

- **H.** E had reached a majority, and M was told of its commit. M is away, and the store has no note of it.
- **L.** E reached nobody else. A successor went on without it, and E's trade timed out. The successor's disks are lost, its readers are away, and the store was away.

The disk that is left holds E, with no mark, in both. A rule keeps E in both or cuts it in both. To cut it loses a confirmed commit that a disk still has. So it is kept, and the offset that `resume-log` names is *before* it.
No outcome after that offset is promised, and a client that follows again from there is told of E. Both runs are beyond the model. **Test:** `what_a_traceless_successor_passed_over_is_kept_after_the_offset_that_is_named`.

## Where the log waits, although nothing is lost

In these, H is not among the runs of P2, and going on would lose a commit in L. The best that remains is to say what is awaited, and to lose nothing once it comes.

### 986: one sequencer does not boot

- **H.** All lose power. All but one, A, come back on whole disks, with the store.
- **L.** A and just enough others for a majority commit a payment, and all lose power before the next note. Those others come back on copies from before the payment. A stays away, and so does the node that was told.

A majority less A is one of three, two of four or five, and three of six. That is *within* the model, so L must lose nothing, and both wait. Nor can the members stand in for A if all are up,
since the model lets the node that was told come back on an old copy of its own disk, which shows a position like any other. `govern retire-sequencer` ends the wait, since it counts A as a bad disk on the word of governors. `models::cold_start` checks both halves.
**Tests:** `a_cold_start_goes_on_without_one_replica_of_six_once_that_is_retired`, the test of L beside it, and the script.

### 3342: a stale store and a wiped node

- **H.** The store goes away, and more than 3 s later all stop, at *t*. Node N loses its disk. Everything comes back.
- **L.** At *t* the sequencers' disks are copied, and the other members stop. N alone reads a further commit, and tells its client. All stop, N loses its disk, and the copies are put back.

N's backups are in the store, so none is later than the outage. Every machine is up, and holds the same in both. L is beyond the model, so going on would be allowed, but nobody could ever learn of the loss: unlike in 2353, no witness is left to come back.
H has had two faults besides the loss of power, so P2 does not cover it. The wait is a choice, and the proof shows only that no rule has both. `govern resume-log` ends it, and loses nothing in H.
**Tests:** `a_restart_beside_a_wiped_node_and_a_stale_store_loses_nothing_once_it_is_ordered_to_go_on`, and the script.

### 4224: half are down, the store is stale, and a node is away

- **H.** The store is away for more than 3 s, and half of the sequencers die. One of them, S, comes back on its whole disk, and so does the store. M is down.
- **L.** That of 1330, with a store that had been away for as long before *t*.

This is the pair of 1330, but for the store's last note, which is stale in both. There P2 forces the rule to go on. Here it does not, and the rule waits, so that the loss needs a store that fails at just the moment of the snapshot.
A note that the survivors wrote now would only repeat their own word. This wait too is a choice, and L is beyond the model. It ends once M is back, or the other sequencers are, on any disks.
**Tests:** `a_replica_says_why_a_store_that_is_back_may_not_vouch_and_each_other_way_on_works`, and the script.

### 980 to 983: three or five, a lost site, and one more fault

A site is lost, and the survivors are a bare majority. Some participant's node is away. Call two survivors V and B, and the lost site A. For all that B knows, A is only cut off from B, and can commit with V whenever B does not hear V.

| bug | H | L |
| --- | --- | --- |
| 980 | V is paused for a second | A and V commit in that second, and V is put back to a snapshot from its beginning |
| 982 | V and B lose touch for 0.6 s, and the store is away | The same |
| 981 | V's clock steps ahead | The same, while B is suspended with both of its clocks. V's wall clock has gone on, which looks like the step |
| 983 | V restarts | A and V commit while V seems to be down, and V starts on a copy of its disk |

The reader is the node that is away, and by P3 the store may have missed the commit. Each L has one ghost or one bad disk. So both wait, until the site is back.
Two halts go beyond this proof, and are left because the configuration is no longer offered: a step of under 0.6 s, and 983 while every participant's node is up.
Four or six go on in all four cases. **Test:** `three_replicas_wait_for_a_lost_site_after_one_more_fault_and_then_lose_nothing`, and the scripts.

### 3340: two ghosts among three

- **H.** V and B run on from snapshots. A comes back with every commit, and its marks show that both are old.
- **L.** After A died, V and B committed more by themselves, and were then put back.

A and the snapshots are the same in both, and the witnesses are away. Two of three are a majority, so A cannot know that it has everything. The log halts with `LOG_LOST`, and `govern resume-log` keeps all that A has.
Both runs are beyond any fault model of three. Two suspect disks of four halt nothing, since no majority fits within them. **Test:** `two_survivors_that_run_on_from_snapshots_lose_no_commit_if_the_clocks_of_one_show_it`.

## The options

A script enumerated every mix of faults around one confirmed commit: eight fates for each sequencer, three for the store, five for the node that was told, and two for the other members. That gave 56,784 runs of four and six in which nobody within reach has the commit.
It grouped them by what is within reach, and found a lossy twin for each harmless run above. It reads the rules and is not the code, it leaves timing out, and its counts are no probabilities.

| rule | runs lost within the model | beyond it | what no longer goes on by itself |
| --- | --- | --- | --- |
| As released | 0 | 25,980 | a wipe together with a site's loss |
| **The same, and a node syncs its position before it tells a client** | 0 | 19,130 | the same |
| Unless a majority has kept running, wait for all and a witness | 0 | 12,540 | also a lost site and then one restart. It ends 1330, and not 2353 |
| Only members vouch | 0 | 17,490 | also a loss of power with one member down. It ends 2353 |
| A bare half never goes on for a witness | 0 | 18,900 | also a restart together with a site's loss |
| Half is always enough | 0 | 19,620 | nothing. It ends 4224 |
| A wiped node counts as heard | 0 | 19,840 | as released. It ends 3342 |
| A stale store vouches | 0 | 20,770 | as released |
| No witness at a cold start | 0 | 22,190 | as released |
| One sequencer may be absent from a cold start | 384 | 22,234 | as released. It ends 986 |
| The chosen rule with three, and with five | 54 and 66 | | |

## What changed in the tests

Each of these bugs had a test that demanded the impossible half, and was expected to fail. Each is replaced by the test that is named above, or deleted where that test already existed.
The scripts of 986, 2353, 3342 and 4224 now demand the halt, its words, and the way on.

## A second reading

[Another model](reviews/review-the-proofs-of-the-limits.md) found that P1 leaves out the mediator, so that part of 2353 could be fixed, and [it has been](a-mediator-keeps-its-position.md). The pairs of 1330, 135 and 898 likewise need the mediator that decided to be away. The short step of 981 is a known issue again.
