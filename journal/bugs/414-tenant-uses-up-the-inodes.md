# 414: one tenant used up the object server's inodes

**How it showed.** A member put empty objects under names of 400 folders each. Well within its quota it took every inode, and then no backup and no
segment could be stored, and the ledger refused every trade with most of the disk free.

**The cause.** The quota counted only bytes, at 4 KiB for each file or folder, while ext4 has one inode for each 16 KiB.

**The fix.** A folder with a quota, fixed or not, may hold only a quarter as many files and folders as the disk has inodes free. So one tenant takes
a fifth of them at most, and the largest is refused first.

**The test.** `a_tenant_of_empty_objects_leaves_most_inodes_to_the_others` failed without the limit. In
`checks/breaches/414-tenant-uses-up-the-inodes.py` the member is now refused after 17 puts, with 26,246 of 32,768 inodes free.

**The cost.** None was seen. An honest member has some hundreds of files.
