# What the storm of disasters leaves out

The storm in `sequencer/src/tests/aftershocks.rs` avoided or excused three things that its author had seen go wrong. A second reader lifted each, and then built the cases by hand.

- **A wrong clock where old disks go on unnoticed.** That is bugs [139](../bugs/139-a-fork-with-a-slow-clock-names-too-early-an-offset.md) and [244](../bugs/244-a-fork-leaves-a-foreign-segment.md). Some 2,500 seeds with such clocks did not show them.
- **`SEQUENCER_REPLACED` among five.** That is bug [243](../bugs/243-a-retirement-that-comes-back-ends-replicas.md), which is fixed, and the storm no longer excuses it.
- **An object store that is swapped in the middle of an order.** The author saw `ARCHIVE_FAILING` stay for good. A case with that end has since been built by hand, and is fixed as [bug 620](../bugs/620-a-swapped-store-stops-the-archive.md). What the author saw may have been that or 244.
  It did not show in some 600 seeds with swaps, nor in some 190 cases built by hand, except in two ways that have a remedy. A store that has missed writes is refused as an older copy until it is labelled.
  And a replica that has halted again keeps the alarm of its last upload until the next order.

The storm's judge also raised false alarms.

- Ten of those 600 seeds reported a commit as lost unannounced. In each, an order had named an offset before that commit, and the judge had taken the order for void, as in the next case. In the four whose traces were read, both members were told of the loss.
- Seed 263 of the unchanged storm failed with "lost at last". By its trace the judge was wrong: the commit is after the offset that the last order named, and that order succeeded. The judge had taken it for void, because the branch that it kept
  has commits after the offset, as it may after a fork. One more seed, with frequent wrong clocks, failed with the same words and was not traced.

The judge now takes an order for void only if the log that a member reads does not list it among what has been given up. Seeds 0 to 1,599 pass with that, 263 among them.

Seed 5089 failed with "the archive has more", and did before those fixes. By its trace the judge was wrong again. The copies were only a tenth of a second behind, in which no member had read anything, so they went on unnoticed although the members were there.
The order kept the whole archive, and rightly named the fork. The judge expected forks only where members are away.
Seed 21458, the only failure in 1,600 later ones, is of the same kind. Both members were reading the log again from its beginning and the store was away, so copies went on unnoticed, and the order named that fork.

A second reader accepted the change to the judge: the old one was wrong, and the new one excuses only losses after the offset of an order that the served log lists.

The judge now notes what each replica has applied beyond doubt. Where members are there, it lets an order name an offset before the archive's end only if such commits left the kept log at exactly that offset, no earlier order has given them up, and the kept log reaches the archive's end.
Such an order excuses no loss of anything that a member has read, up to the end of the kept log. Both seeds meet all that, so they were false alarms, and `an_order_may_name_a_fork_of_which_no_member_knows` runs them.
Seeds 0 to 1,999 pass. The judge objects to a sequencer that was changed to name a fork one microsecond early, and to one that was changed never to go on from the archive.
Another reader accepted this change too, by reading. The old judge was wrong to hold that no fork goes unnoticed while members are there. The new one allows more only for a fork that it has seen, and excuses fewer losses after it.
It places that fork with the sequencer's own `lineage`, so it would share a fault there. Its check of what members have read does not depend on that.
