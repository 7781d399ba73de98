# Bug 1143: an open entry grew old

**How it showed.** In seed 13000000031, an entry was written 1.03 s after its timestamp, while a disk was slow.

**What caused it.** By reading, the leader [stamped votes early](../votes-before-their-entry.md) even when it had 24 entries in flight. That entry could not be closed until a commit made room.

**How it was fixed.** The leader opens an entry only if it has room to propose it. The seed is among those of `nodes_go_on_and_agree_while_thieves_vote_with_their_keys`.

**A second reading** found no gap. Only closing an entry uses room up, so an entry that was opened with room keeps it.
