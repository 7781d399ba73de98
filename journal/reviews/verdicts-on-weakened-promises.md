# Verdicts on the weakened promises

An independent, model-run reading compared the documents of `85bf3a9d` (format 5) with those of `72e20d23` (format 4). It listed 81 places where a promise had been weakened, a sentence stood in place of a fix, or a default was unsafe.
Another model then judged each against the manual, the journal and the known issues of format 6. It read the code and ran it for the rows that led to bugs from 3860 on. The other verdicts rest on the entries that they cite.

| verdict | meaning |
| --- | --- |
| fixed | The code has been mended, or the document where only that was wrong |
| open | It is among the README's known issues, with a test that is expected to fail |
| impossible | No rule can tell the bad case from a sound one, or nothing is left to go by |
| no fault | Nothing is lost, leaked or answered wrongly, or it is the very thing that was asked for |

A row of several matters has the verdict of the worst.

## Promises that were dropped or weakened

| row | matter | verdict | why |
| --- | --- | --- | --- |
| a1 | A starting sequencer waits for a quorum, where it waited for all, so two faults can lose a commit | open | [1330](../bugs/1330-a-snapshot-misled-an-empty-disk.md). A replaced machine no longer misleads an empty disk. A recent copy of a disk is left |
| a2 | After `resume-log`, a trade that had aborted can commit | open | [898](../bugs/898-a-lone-disk-gives-up-its-last-commits.md). Its entry argues that the only alternative is to give up true commits |
| a3 | A signed proposal outlives changes that do not conflict with it | open | That is no fault by itself, since it still takes a quorum, and `void-proposals` takes signatures back. The cases in which a withdrawn one counted were [2502](../bugs/2502-an-abandoned-proposal-undid-a-correction.md) and [2503](../bugs/2503-an-order-survived-void-proposals.md), of which 3732 is left |
| a4 | An old copy of a sequencer's disk with an uncommitted tail needs an operator | open | [1192](../bugs/1192-an-old-copy-of-a-deposed-leader.md). The manual no longer says that every old disk is repaired |
| a5 | A restore or a pruning waits for ever at an object that cannot be read | impossible | A store that is busy answers as one with a bad sector does. Guessing lost data in [950](../bugs/950-a-busy-store-counted-as-damaged.md). The node names the object, and loses nothing |
| a6 | `EXPIRED` no longer rules out overload | open | [941](../bugs/941-expiry-is-said-on-a-starved-machine.md) |
| a7 | Repeating a grant no longer renews its total | no fault | The renewal was the fault, in [963](../bugs/963-amending-a-mandate-refilled-it.md). The changelog has the step |
| a8 | A client of format 4 that repeats a span gets `ID_CONFLICT` | impossible | It sends another absolute time, as one that wants an extension does. Passing that over was [952](../bugs/952-a-changed-deadline-was-ignored.md). The error names the time that stands |
| a9 | After 100 attempts an instruction is `EXPIRED`, which the page of errors put down to time | fixed | The page now says so. All parties see that one end, since [1201](../bugs/1201-aborted-at-the-sides-and-expired-at-the-coordinator.md) |
| a10 | A funded instruction may wait 1.5 s, or 45 s with `netting` | no fault | The first keeps a large one from starving, and the second is opted for. Waits past a deadline were [2050](../bugs/2050-cash-was-saved-past-the-payees-deadline.md) and [3501](../bugs/3501-a-side-that-instructed-later-saved-past-the-coordinators-deadline.md) |
| a11 | The list of what traffic reveals lost its claim to be whole, and an item about suspensions | fixed | SECURITY.md has both again, and [891](../bugs/891-a-revocation-can-be-told-from-other-notices.md) is a known issue again |
| a12 | One ephemeral key serves all recipients, unlike RFC 9180 | no fault | Each recipient still has a key of its own, and no leak has been shown. SECURITY.md names the departure, and says that there is no proof or outside audit |
| a13 | A member that is suspended and released need not vouch for a restart | no fault | Governance has said twice that it has left, and it can still object. Waiting for it was [987](../bugs/987-the-ledger-waited-for-a-member-that-had-left.md) |
| a14 | In a burst, an allegement can take 20 s longer | no fault | It binds nobody, and is only late |
| a15 | The manual no longer said that a commit is undone for all of its parties or none | fixed | The page of guarantees says so again |
| a16 | Five sentences were cut, on `move-sequencer`, `found`, `run`, `UNKNOWN_INSTRUCTION` and guesses at `sides` | fixed | All are back |
| a17 | Three aims of speed were dropped | no fault | They were aims, and were shown as missed. The one about overload is a6 |
| a18 | A lost commit with three or five sequencers and a snapshot became a limit | open | [135](../bugs/135-a-snapshot-that-no-witness-contradicts.md) has its expected failure again, though its entry argues that no rule can help |
| a19 | So did the overwriting of a real disk's last 24 entries | open | [628](../bugs/628-an-unmarked-commit-is-overwritten.md) and [1381](../bugs/1381-a-tail-was-passed-over-and-then-committed.md). The entries are now always kept aside |
| a20 | So did a full archive that stops new trades | open | 3735, which is what [602](../bugs/602-a-full-archive-stayed-full.md) left |
| a21 | So did three things that a hostile member or a sequencer can do | open | [890](../bugs/890-a-small-quota-is-exceeded-by-revocations.md), [891](../bugs/891-a-revocation-can-be-told-from-other-notices.md) and [892](../bugs/892-a-waiver-waits-for-a-hostile-member.md) |

## Sentences in place of a fix

| row | matter | verdict | why |
| --- | --- | --- | --- |
| b1 | One run of `bench --netting` broke an unknown guarantee | fixed | It was traced to [2000](../bugs/2000-a-mass-expiry-was-judged-as-undecided.md), which lost nothing |
| b2 | A replaced machine that still runs counts as a snapshot | open | [1330](../bugs/1330-a-snapshot-misled-an-empty-disk.md), as in a1 |
| b3 | Five failing seeds had not been traced | open | They had four causes. [1530](../bugs/1530-a-real-disk-was-outvoted-by-old-ones.md), [1531](../bugs/1531-instructions-stayed-pending-after-a-suspension.md) and [1532](../bugs/1532-an-old-disk-deleted-its-anchor.md) are fixed, and 1533 is left |
| b4 | Overwritten commits were set aside only if there was room, and only eight times | fixed | A sequencer deletes no such copy now, and a full disk keeps them too. The overwriting itself is a19 |
| b5 | A library's retry of a release lifted a later hold, if its token could not read | fixed | [2010](../bugs/2010-a-retried-release-lifted-a-later-hold.md) |
| b6 | `EXPIRED` names no cause | open | [941](../bugs/941-expiry-is-said-on-a-starved-machine.md) |
| b7 | The sequencers' clocks can set the time ahead at an election, or when all start | fixed | The election was [2015](../bugs/2015-a-new-leader-forgot-the-veto-of-a-leap.md). The start is c23 |
| b8 | Three or five sequencers halt on a lost site and one more fault | open | [980](../bugs/980-a-lost-site-and-one-more-fault.md) to 983 |
| b9 | After a common stop, all wait for one sequencer, or for a member if the store was away | open | [986](../bugs/986-a-cold-start-waits-for-every-sequencer.md) and [3342](../bugs/3342-a-restart-waits-for-a-wiped-node.md) |
| b10 | Two starved sequencers of three halt for minutes | open | [1491](../bugs/1491-starved-survivors-hear-no-witness.md) |
| b11 | While a site is away, two more faults at once halt six sequencers | no fault | Four of six are then away or in doubt, and the other two may lack a commit |
| b12 | With a sequencer retired, `LOG_LOST` can be false | open | [1190](../bugs/1190-deposed-tails-beside-a-retired-replica.md) |
| b13 | The store needs room for an outage's whole backlog | open | 3735 |
| b14 | Goodput collapses beyond capacity, and a burst starves other trades | open | [990](../bugs/990-goodput-collapses-beyond-capacity.md) and [991](../bugs/991-a-burst-starves-other-trades.md) |
| b15 | `import` took `1, 500` for two cells | fixed | [2011](../bugs/2011-spaces-hid-a-comma-within-an-amount.md) |
| b16 | A new deadline that passes on its way gives `TOO_LATE`, yet ends the instruction | fixed | The answer is right, since the party asked for an end and did not get it in time ([1410](../bugs/1410-a-late-deadline-conflicted-with-itself.md)). `ledger.proto` and the page of errors said that nothing changes, and now name the exception |
| b17 | The gateway's outbox followed the umask, its callers share a queue, and a message outlives its token | fixed | The outbox is private, an old one too ([3433](../bugs/3433-an-outbox-from-before-the-upgrade-stays-open-to-all.md)). An accepted message counts as a trade does that a node has taken. The queue is that of the gateway's one token |
| b18 | Format 4's `backlog_bytes` of 1 GiB must be removed by hand | impossible | An operator's own limit reads the same, and overriding that can fill the store (3735). Nothing is lost, and `ARCHIVE_FAILING` says for how long there is room |
| b19 | Removing the gateway's `outbox` or its drafts can end it | no fault | It ends with a clear error, and a message stays queued until it has been published and synced |
| b20 | An instruction waits with `KIND_FUNDS` behind a high one although it is covered | fixed | Collecting is what a high priority is for. The wrong obstacle was [2014](../bugs/2014-a-blocked-priority-named-the-wrong-obstacle.md), and `ledger.proto` now says what the kind means |
| b21 | A central counterparty needs a larger quota | no fault | That is sizing, and costs only speed |
| b22 | Format 4's `replay --cluster` and `bench --cluster` need the new binary | no fault | They are tools for measuring, and the changelog has the step |

## Caveats that the shorter manual lost

| row | matter | verdict | why |
| --- | --- | --- | --- |
| b23 | Damage to the end of a log passed for a torn write | fixed | [2352](../bugs/2352-damage-passed-for-a-torn-write.md) and [3340](../bugs/3340-damage-to-the-last-write-before-a-loss-of-power.md) |
| b24 | Old disks go unnoticed if the store took no note meanwhile | open | [2353](../bugs/2353-a-store-that-was-away-vouches-for-old-disks.md). The limits and the page on recovery say so again |
| b25 | Under format 4, a late deletion can take a backup's part, and parties can see different ends | fixed | The first is [927](../bugs/927-a-deleted-part-can-still-be-needed-again.md). The second cannot change while twins may run format 4, and the upgrade guide names both |
| b26 | A hold that was lost with the upgrade became a cancellation | fixed | [2355](../bugs/2355-a-hold-becomes-a-cancellation-after-resume-log.md) |
| b27 | One side can end a matched offer by an earlier deadline | fixed | Nothing may keep a party from that, and the page on offers says so again |
| b28 | An amendment without `if_revision` can get `ID_CONFLICT` | fixed | The page on dates gives the rule |
| b29 | Segments that are lost beside a pruning raise no alarm at the leader | open | [2003](../bugs/2003-a-hole-in-the-archive-raises-no-alarm.md), whose test shows only a hole in the middle. The page on recovery names both cases |
| b30 | Timeouts may lie among abandoned offsets, and the 2 s before a part pass at night too | fixed | Both sentences are back |

## Claims that the records contradicted

| row | matter | verdict | why |
| --- | --- | --- | --- |
| b31 | The changelog said that overload is named on a starved machine too | fixed | It no longer does. The fault is a6 |
| b32 | Four or six sequencers were said to survive every such fault, and to need no witness | fixed | The first sentence is gone, and the second names the halt of 1533 |
| b33 | The changelog said that format 5 keeps overwritten entries until an operator removes them | fixed | It now says so only of format 6 |
| b34 | The guarantees were said to hold whichever disks are lost | fixed | The page says which, and points to the known issues |

## Default settings

| row | matter | verdict | why |
| --- | --- | --- | --- |
| c1 | Without `sides`, a coordinator can settle one pair of a trade alone | impossible | A node sees only its party's legs, all of which do settle. Only the party knows that it depends on others, and `sides` is how it says so. A delivery against payment between two needs none |
| c2 | Four sequencers can lose a commit, and the three of an upgraded ledger more easily | open | [1330](../bugs/1330-a-snapshot-misled-an-empty-disk.md) and [135](../bugs/135-a-snapshot-that-no-witness-contradicts.md) |
| c3 | Old disks can fork the log, and the loss of all disks takes 30 s of commits | open | [2353](../bugs/2353-a-store-that-was-away-vouches-for-old-disks.md), [628](../bugs/628-an-unmarked-commit-is-overwritten.md) and [898](../bugs/898-a-lone-disk-gives-up-its-last-commits.md). What no disk has cannot be brought back |
| c4 | A member is lost with its disk and its backups | impossible | Nobody else may hold its data. A running node reads its backups back, and mends them |
| c5 | A release that was given up can lift a later hold | fixed | [2450](../bugs/2450-a-release-that-was-given-up-lifted-a-later-hold.md). A raw request with neither an id nor a revision cannot be told from a new one |
| c6 | A late copy of a grant undoes a revocation | fixed | [2012](../bugs/2012-lowering-a-mandate-brought-back-a-revoked-one.md) and [3462](../bugs/3462-a-suspended-replica-granted-over-a-later-revocation.md), with the same bound |
| c7 | `REFUSED` is not final if a send had a later expiry, and `PENDING` can be lost | fixed | Where a library chose the expiry, that was [2463](../bugs/2463-a-librarys-refusal-was-not-final.md). A caller that gives two has asked for both, and `PENDING` confirms nothing |
| c8 | A call that fails can take effect | fixed | `TOO_LARGE` after a revocation was [2652](../bugs/2652-a-change-of-mandates-was-refused-after-it-had-revoked.md), and `TOO_LATE` is b16. After `INSTRUCTION_MISMATCH`, what stands was given by other calls. A cancellation that overtakes its instruction fails, and so promises nothing |
| c9 | After a lost log, a revocation or a change of governance can be lost, and all consent can be withdrawn | open | Both can be lost if the store was away ([2001](../bugs/2001-what-was-taken-back-is-lost-with-every-copy.md)). A busy twin is waited for ([2650](../bugs/2650-a-busy-twin-was-taken-for-absent.md)). A lost release or a withdrawal errs towards moving nothing |
| c10 | A mandate without `rights` lets the grantee send too | no fault | That is what a mandate meant before there were rights, and what a trade under mandates needs. The grantor names the grantee, the instrument and a limit. Any other default would break each such program |
| c11 | There is one governor, and `init` sees every key | no fault | Whoever founds a ledger alone has nobody else's key to name. Founders who apply with their own give `init` none |
| c12 | A node that restores before a rotation can take a forged backup, and a bundle keeps no record of its last | impossible | The thief has all that the node has left. The record does not choose what is restored, and a forgery in a twin's folder gets round it, as a trial in [376](../bugs/376-rotation-strands-a-node-that-has-just-been-restored.md) showed. So turning it on in bundles would protect nobody |
| c13 | `found` could begin a second ledger, and a moved sequencer's old service can take its seat back | fixed | [3861](../bugs/3861-found-began-a-ledger-again.md). Of two processes with one seat only one counts, so the second matter needs [1330](../bugs/1330-a-snapshot-misled-an-empty-disk.md) to lose anything |
| c14 | `govern upgrade` went ahead past sequencers that did not answer | fixed | [2041](../bugs/2041-an-upgrade-went-past-silent-sequencers.md) and [3730](../bugs/3730-the-upgrade-trusted-an-outdated-list-of-sequencers.md) |
| c15 | Two replicas with one number deleted each other's backups | fixed | [3860](../bugs/3860-two-replicas-with-one-number-deleted-backups.md) |
| c16 | A power cut left empty files in the gateway's outbox, and a lost state loses requests | fixed | [3862](../bugs/3862-a-power-cut-left-empty-messages.md). The state is the gateway's only disk, and a request counts as taken only once its status has come |
| c17 | The gateway lets a receiver pay 2 or 25 euros more, and does not match the trade's date, type or common id | no fault | The tolerance is the one that EU depositories apply. Both sides have instructed the very movement that settles, and `OthrAmts` only breaks its amount down. Matching more fields would be a new feature |
| c18 | The outbox followed the umask, and a header's sender is not checked | fixed | See b17. The right to write to the inbox, or a token, is the authority |
| c19 | The feed did not check its database's certificate | fixed | It does, unless `sslmode` says otherwise |
| c20 | The netting agent hears of a trade that only one side has opted in for | fixed | [3660](../bugs/3660-the-netting-agent-heard-of-a-trade-that-one-side-kept-from-it.md). An issuer must see its legs to vote on a batch, as on any trade that aborts |
| c21 | An abort with `INSUFFICIENT_FUNDS` shows who is short, and `sides` without a secret can be guessed | no fault | A trade that fails at once is promised its reason, and programs act on that. The sides share no key, so only they can supply a secret |
| c22 | Java's `toString` shows memos, an import's ids show its size, the health port is open, and disks are not encrypted | open | [3734](../bugs/3734-javas-to-string-shows-a-memo.md). The ids and the port name no party or instrument, and a disk is its operator's to encrypt |
| c23 | If all sequencers start with clocks that are ahead, the ledger's time follows for up to two hours | no fault | SECURITY.md trusts those clocks. Asking the members would make each restart wait for them |
| c24 | Receipts and updates go after a week | no fault | That is a setting, and a call for more gets `HISTORY_PRUNED`, never a shorter answer. Outcomes stay for ever. The fork that the row also names is c3 |
| c25 | `reconciliation` succeeded without comparing, `verify` trusts an old file of keys, and `--json` has numbers | fixed | [3868](../bugs/3868-reconciliation-succeeded-without-comparing.md). An offline check cannot know what happened after its file. The numbers are exact, and strings would break every program that reads them |
| c26 | The default quota lets a member write 793 GB a day | open | [2032](../bugs/2032-one-member-can-slow-others.md). A default that protects small disks would stop the busiest member |

## The operator's leads

| lead | verdict | why |
| --- | --- | --- |
| `down` stops the object server first | fixed | [3863](../bugs/3863-the-object-server-was-stopped-first.md) |
| A move during a halt sorts before older updates | fixed | [3864](../bugs/3864-a-move-during-a-halt-sorted-first.md) |
| No sequencer can be moved when none answers | fixed | [3865](../bugs/3865-no-move-when-no-sequencer-answered.md) |
| New sequencers miss a renewal of the bucket's key | fixed | [3866](../bugs/3866-new-sequencers-missed-a-renewed-key.md) |
| A move off a shared machine takes its neighbours along | open | [3867](../bugs/3867-a-move-takes-its-neighbours-along.md) |
| Every package has one version | fixed | [3869](../bugs/3869-every-package-had-one-version.md) |
| The manual's unit makes a share read-only | fixed | It now has the line for a share, which was not tried under systemd |
| Another governor's change has lapsed before `resume-log` | fixed | [3040](../bugs/3040-another-governors-change-had-lapsed.md) |
| A retirement fails with a `cluster.toml` from before a move | no fault | An order must work without the log, so it goes by that file. The steps of a move give governors the new one |
| A move during a halt can bring a whole `node.toml` | impossible | If no replica can name the format in force, the node may run a build that reads nothing else ([2507](../bugs/2507-an-update-dropped-an-operators-settings.md)). The manual says when to leave the file out |
