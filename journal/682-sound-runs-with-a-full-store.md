# 682: the simulator failed sound runs with a full object store in two ways

**How it showed.** Seeds 51000000022 and 51093000047 each once failed because a mediator that had started was not sent some old votes. A trial build that drew only full stores and kills, for 24 s, then failed in 6 of 400 seeds in that way.
A seventh failed because a replica was said to wait for its operator.

**What caused it.** Both were faults of a witness.

- A mediator may begin where pruning has got to. The witness took that from the marker, but a store that refuses even the marker [loses its segments first](138-a-pruning-cut-short-looks-like-a-gap.md).
- A replica may wait for its twin to vouch for a backup, unless one that reaches far enough has a voucher. The witness counted a voucher from the keys of an earlier rotation, while the twin had no room for the new one.

**How it was fixed.** Once an archive has refused an object with no reserve left, the witness notes each segment that is deleted from it, and a mediator may begin after those. And an object that was stored before a seed was made does not count as its voucher.

**Which test shows it.** There is no directed test. On the code on which they failed, 51093000047 and the seven seeds of the trial build pass with these two changes, neither of which throws any dice.

**What it cost.** Two witnesses accept a little more than they did. What is deleted must still be covered by backups once its marker is stored, and the replica must still be back within 30 s of the last fault.
