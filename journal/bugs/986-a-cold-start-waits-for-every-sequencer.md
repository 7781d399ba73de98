# Bug 986: a cold start waits for every sequencer

**How it showed.** After all nodes have died, five of six wait for the sixth, since none has kept running and so none can [vouch](../quorum-rule.md). All six also wait if the store's last note is stale and a participant's node is down.

**Both are now stated limits,** since each was modelled, and going on unaided can lose a commit.

| cold start | the history that loses a commit |
| --- | --- |
| One of six is absent (`models/src/cold_start.rs`) | Four sync a commit, and all stop before the next note. Three of them come back on copies from before it, which the manual allows, and the fourth is the absent one. The five and the store then show just what they would had the commit never been made |
| The note is stale, and some members are down (`AnyNoteWithAMember`, in `models/src/witnesses.rs`) | The disks are old copies from within the store's outage, and only a member that is down has read further |

The first is safe if the absent replica counts as one of the three disks that may be lost. The design had proposed to count it so by itself, once the store vouches. That would spend a disk on a machine that is merely slow to boot, and turn a wait into a loss.
A retirement spends it on the word of governors, who can know that the machine is gone and that no copies were put back.

**What changed.** `status` now shows the very command: `govern retire-sequencer` with the replica's name, or `govern resume-log`. With three replicas it says to start the absent one on an empty disk.

**Which tests show it.** Those in `sequencer/src/tests/cold_starts.rs` replace one that was expected to fail. Two check that each halt names its command, and that this ends it with nothing lost. The third builds the first history above, and checks that the commit survives.

**A second reading,** by a model that had not written the argument. **It stands,** for every count. A majority less the absent replica is just as many disks as may be lost: one of three, two of four or five, and three of six.
So going on would lose a commit within what is promised. Nor can the members stand in for the absent replica, since the same loss of power may have set them back.
