# Bug 313: no command ended a halt without the dead sequencer's address

**How it showed.** One replica of three was gone with its address, and another restarted. The ledger halted, and `move-sequencer` failed, because it needs the log
(`checks/breaches/313-no-way-on-without-the-dead-sequencers-address.py`).

**What caused it.** The command changed the registry first, and the replica's file afterwards. But the replicas need no registry to find each other, since one that has moved tells the others where it is.

**How it was fixed.** If no other replica is ready, and this one does not answer, the command changes its own file and starts it first. It announces the address once the log goes on. The restart rule is unchanged, and the move
vouches for nothing. Two of three replicas have then just started, so the leader needs [a witness](103-old-sequencer-disks-spend-cash-twice.md), and an old process that is still alive [is not heard](102-replaced-sequencer-makes-a-second-majority.md).

**Which test shows it.** `a_sequencer_whose_site_is_gone_is_moved_though_the_log_is_halted_without_it`, on real processes. It failed before the fix. The script holds unchanged, with the object store as its witness.

**What it cost.** The replica is started twice. On separate machines the command must be given twice. The halt itself remains until an operator acts.
