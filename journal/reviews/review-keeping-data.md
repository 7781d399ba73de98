# A second reading of the fixes that keep data

It covered even counts, the prefix rule and growing a ledger (135), resumption (627, 628, 898 and 961), and the object store (927, 928, 942, 950, 974 and 975).

## What broke

**Bug 1080: a failed look at the archive counted as finding no fork.** `may_archive` let a replica upload once a look had failed while the store was there. That rule is older than the fix of 950, which made each throttled read such a failure.
Old disks went on while the store was away, and the store came back with one note unreadable. The forked log then put its segments among those of the true one, and deleted the true checkpoint.
My first test passed, because the forked log's first segment met the true one of the same name. The fault needs that one to have been pruned, which takes a minute by default.

A replica now uploads after a failed look only if it has read the newest segment, and nothing that it has read shows a fork. Otherwise it raises `ARCHIVE_FAILING`.
Forbidding every upload after a failed look would be simpler, but then one bad sector in a note and a restart would stop the ledger. That is still so for a log that has been resumed, which needs the checkpoint to know that its order stands.

**Bug 1081: any XML with status 200 passed for a whole listing.** The library gives each field of a listing a default. So an error document and a gateway's page were empty folders, and a page that was cut short with no token for the next was the last.
An empty listing of `ends/` tells `resume-log` that the archive has no checkpoint. These answers are now failures. They were shown on a mock, at the level of one request.

**Bug 1082: `status` said "All is well" while a member had missed the ledger's growth.** Such a member works until a new replica leads. Each node now reports how many sequencers it lists, and `status` raises `SEQUENCERS_DIFFER` if `cluster.toml` has another count.
That also tells a governor whose own file is the old one.

**Bug 1083: `resume-log` panicked** with a `cluster.toml` from before the growth, if a new replica had the best log. It now asks for the latest file.

## What held

- I read every threshold in the sequencer against four and six: the survey, doubt, leases, the shortcut, the clocks' medians, retirement and the fail-slow detector. None was wrong.
- In each of the four growths, a commit's old holders and the new empty disks together are a majority of the new count. A ledger grows with a minority far behind, and with a replica retired. Both are tests now.
- I expected a new replica with a replaced archive key to upload under it. It did not, since it first meets a segment that it cannot open. That is a test too.
- 400 seeds from 152,500,001,000 passed before these fixes. They have four or six sequencers, and objects that cannot be read.
- In the backups, a catalog that cannot be read lets less of the log go, and keeps more parts. I found no path on which it does the opposite.

## What is left

These were read, and not run.

- A 404 with an empty body still means that an object is missing, as it must for `HEAD`. A gateway that answers so for everything hides the label too, and is then refused.
- A replica that restores its twin's backup while its own last catalog cannot be read does not inherit that catalog's list. After a rotation and a resumption, its operator may have to name a backup. Nothing is lost.
- Three replicas that grow to six can spare no old disk until a new one is filled. They halt, as `docs/governance.md` warns.

## The tests that those fixes changed

| test | verdict |
| --- | --- |
| The two expected failures of 135 | They are ordinary tests with four and six. A third shows that the same scenes still lose the commit with three and five, which is a stated limit |
| The storms, and the tests that took three and five | They keep every old seed and count. The snapshots' storm is stricter, as it compares contents too |
| `a_directory_is_founded_once_and_serves_only_its_own_replica` | It refuses a smaller count where it refused a larger. Growing needs that, and `growing.rs` shows that two counts make no majority |
| The simulator's check of clocks, and the demo's counts of processes | The first is the same for three and five. The others follow the new default |
| `machines.rs` and `consortium_file.rs` | The estate asks for the three sequencers that it always had. Seven are now refused as well as two |
| The expected failures of 627, 628, 927 and 928 | Each asserts as much as before, or more |
| `a_commit_that_a_real_disk_has_yet_to_mark_is_set_aside_before_it_is_overwritten` | Its old scene now turns the disk away. It has a new scene, and the same assertions |
| The expected failure of 898, the disasters' storm, the deposed leaders' tests and the model of resumption | They go by what the log keeps, and not by the named offset. They allow an unproven tail, which is the fix, and newly forbid the loss of any commit that a disk has |
| The simulator's bound on the named offset | It is lower after an election among old disks. A new bound on what is kept is stricter than the old one was |
| The tests that waited a second or two before killing the survivor | They no longer wait, which is stricter |
| The four that asserted the old rule of 950 | Their successors forbid it. The one about a segment also showed that the segment outlasts pruning, and still does |
| `an_anchor_whose_catalog_is_damaged_is_whole_again_once_that_is_put_back`, and the harness in `keeping.rs` | The test now demands the right one of two findings. The harness prunes as far as it is promised, which can only add alarms |
| The seed of 942 | It passes without the fix, so it proves nothing now. Three tests in `backup` stage the cause |
