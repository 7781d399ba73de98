# Bug 1331: the simulator took half of the disks for most

**How it showed.** In seed 158000101247, a replica committed a deposed leader's tail that lacked a later commit. Seed 158000101783 failed alike.

**What caused it.** The check was wrong. Three disks of four were lost in a disaster: two were wiped, and one was old, or had a bit flipped in its last write. The fourth had been cut off, and had no mark that would show the third to be short.
The replicas therefore saw two bad disks of four, which they must survive, and held an election in doubt. The manual promises a halt before anything is ordered or served only if a witness knows more.

The simulator allowed an unseen loss if *fewer than half* were wiped, and demanded a halt if *more than half* were. Those were each other's opposites until there were even counts. With exactly half it allowed neither.

**How it was fixed.** One condition now decides both. The run must still order and serve nothing on a log that lacks what a witness knows, lose nothing that a sound disk had, and end with every store in agreement.
Both seeds now run to their end, and are in `failed-seeds.txt`.
