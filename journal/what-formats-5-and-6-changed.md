# What formats 5 and 6 changed

The changelog keeps what a user must do or will notice. It had grown to 8,200 words, an eighth of the manual, and half of that was these lists, with a line for nearly every bug.
We thought of deleting them, since each bug has its entry. But [the list of promises](../checks/promises/PROMISES.md) cites several lines, and nothing else gives a release's changes in one place.
They describe those releases. Format 7 has replaced some of it, above all what follows `resume-log`.

## What format 6 fixes

- All of a party's offers expire when many share a deadline, such as a day's close.
- A participant that starts on an old disk keeps the backup that `resume-log` needs. A revocation has a copy before it is confirmed, and so has the cancellation of what had expired.
- Old copies of the sequencers' disks are noticed just after a restart too. One slewed clock does not make the ledger's time leap.
- A settlement date follows its day when the calendar moves, and closed days stay as they were.
- A negative tolerance, a stray quote and a split amount are refused. `SetMandates` changes nothing when it answers `TOO_LARGE`.
- `update-bundle` brings no replaced key back, and reaches every node that its machine runs. `govern upgrade` waits for every sequencer.
- The console warns of a deal that has been offered already, keeps repeating holds and cancellations after their page is left, checks decimals before each send, and lists what an offer has moved.
- A real disk that is put back among old ones halts the log, and `resume-log` keeps its commits.
- Damage to a sequencer's latest writes no longer passes for a torn write.
- A sequencer never deletes its copies of overwritten entries, which are now named `overwritten-FIRST-LAST`, and a full disk keeps them too.
- `resume-log` brings back another governor's changes however much later it is run, and changes of more than 4 MiB.
- While half of four or six sequencers are away, one that comes back needs a witness, unless something was committed without the absent ones. On a whole disk that is the object store or every participant's nodes. On an empty or old disk, or if a survivor lags, it is the participants. This guards against a replaced machine that still runs, and an unseen snapshot.
- Slow name look-ups do not halt the ledger. A leader that the mediators or most participants cannot reach gives way.
- A rolling restart does not make the ledger's time leap.
- Twins name an offer by its reference, so a confirmed hold or cancellation reaches it at both. `govern upgrade` ends stranded timers and mends twins that have drifted. An offer that they have matched or settled differently is put on hold, and raises the new alarm `OFFERS_DIFFER`.
- After `resume-log`, a cancelled offer stays cancelled, and a hold that was lost with the upgrade stays a hold. A twin that is restoring is waited for. Neither a replaced object store nor a lost party costs a member its consent or its service.
- An extension always reaches the counterparty first, and expiries reach it at thousands a second. A cancellation that was too late is not shown as a withdrawal.
- An amendment, a request to cancel or a grant takes effect at most once, and never over a change that its caller had not seen. Amendments and `CancelOffer` take a `change_id`, `SetMandates` takes `as_of`, and a token that may only act can read a revision with `before_change`. The libraries, the command line, the console and the gateway give these by themselves.
- A grant without a total no longer ends the count of a mandate that keeps its expiry.
- No token's or member's quota, twin of an older release, replica that is cut off, abandoned offset, expired exchange or crowd of repeats keeps a party from holding, cancelling or revoking.
- `AmendOffer` takes `withdraw_cancellation`, which keeps a hold that the offer had before the request.
- A refusal at an expiry that a library or the command line chose is final. They close the id with the new field `close_if_refused`.
- The gateway knows a repeated message even after its state is lost. A change of an offer no longer puts back a deadline that a calendar has moved.
- Sealing a trade, `redeem` and `import` name no party or instrument to the node.
- A look-up that decides an amount, and `GetPublicKeys`, first catch up with the log. The gateway follows new decimals at once.
- A node refuses a gRPC field that it does not know, and the libraries send none to an earlier release that would pass over it.
- A repeated change, `offset()` and a later page are never from before what the client has seen.
- A token that may only act is shown no legs, memos, contracts or prices.
- An interrupted `submit`, `issue` or `redeem` names its id and expiry. `--reference` takes no flag for its value.
- `mandate list` and a running `updates` show the present decimals.
- A page token works only for its own listing. `HISTORY_PRUNED` names an offset that works. A trade stays listed in flight after the timeout is shortened, and an exact read lists no later account.
- Python's `instruct` and `coordinate` take a date as `settle_by`, and Java takes a host with an underscore.
- A stream of updates no longer uses its token's budget once it has been read.
- A CSV file with a row above its header, or with short rows between stray quotes, is refused, and no longer loses them. Headings and addresses of several lines, and lines that end with a carriage return alone, are read.
- The feed no longer doubles a balance when two feeds take a party on, and repairs one that was doubled. Lost history costs only its own rows, and a running feed waits for a restore.
- The gateway follows no link in its inbox or outbox, loses no claimed file in a power cut, and keeps its outbox private.
- After `VOID`, the gateway carries out a cancellation or hold that is sent again, and a lost instruction that was held or cancelled begins again on hold. Pending cancellations get their final answer, and a close in the lost time has its statements, also in `statement`.
- A gateway with a new state confirms only what moves, keeps its ids, sends the statements that it has missed, learns a repo's type from its repeat, and starts on pruned history.
- A party that the gateway's token had lacked gets what it has missed. Holds and cancellations pass instructions that are over quota. A repeat is not rejected for a BIC that has changed.
- The feed fills in offers that a feed of format 4 passed over, shares its tables with one, keeps a bank's foreign keys, asks every twin for history, and works in a published database and under any default isolation. It verifies a remote database's certificate by default.
- The receipt of a netted trade has version 5, so that older programs refuse it and store no false one.
- A deadline that an earlier close has cut comes back with the close, as far as its party gave it. A repeat may not give an earlier close. A resumed log keeps a lost extension.
- An empty calendar keeps closed days' statements, and extending a closed day is refused whatever was listed since. `GetCalendar` has at most 4,096 `days`, and older ones in `earlier_days`. A moved opening no longer alleges an offer twice.
- A closed day's fails stay as they were at its close: whole despite later parts, without unmatched offers, with same-day trades and what expires at the close, and by the latest of the sides' dates. `InstructionStatus` has `due_dates`, `unmatched_until` and `instructed_legs`, and `ListInstructions` takes `include_ending`.
- A CSV statement says when its day is not over, and has no formula after a semicolon or a tab.
- `offers list --date`, the console and Python count a night to the next business day. A repeat may name a date that has become a holiday. A side without a date is not bound to the cash cut-off by its own legs.
- An instruction gets its next attempt after changes of the registry in quick succession.
- A member that is down no longer holds up a node's payments, allegements and rings with other members, and an instruction is alleged while its attempt waits for a silent node. A node sends 200 allegements a second to silent members, and makes no further release to a silent coordinator until it is back.
- Neither saving for a batch nor the pause after an abort outlasts a counterparty's deadline or the day's cut-off.
- A ring is netted beside receipts that are not due or never come, behind many larger fails, with long memos, and on a day that was brought forward.
- A node seals a pending plain trade again if keys are rotated before it reaches the log.
- A bundle or an update lists no party but those of its own machine's participants.
- `void-proposals` also voids a signed retirement or reinstatement. An abandoned proposal does not undo a later change to decimals, an ISIN or a BIC.
- `rekey-sequencer` also renews the pins in an admission's update.
- `run` does not try a wrong PIN again, even if the node's log cannot be written.
- `up` does not wait for a retired sequencer. If a node fails, it leaves the others running, except after `PORT_IN_USE`.
- The sequencers of a lost site can be moved, and a health port moves with its replica. A move during a halt can always be announced, and the old process of a second move blocks no restart.
- `retire-sequencer` fails if the replicas cannot take the order. A folder's marker does not stop `rekey-archive`.
- After `VOID`, a gateway that has kept its state lifts no later hold for a release that is sent again, under any id. The release still withdraws a request to cancel.
- An instruction that matched an offer without a date can be sent again after `VOID` or a lost state.
- A hold or cancellation that became void before the upgrade is carried out when it is sent again.
- The gateway shuts an outbox that is open to all users.
- A running feed waits if its schema or database is dropped, and a feed starts on tables over which a dump was restored.
- The repair of a doubled balance allows for later gaps.
- The feed and `harbourline receipt` keep a receipt in the version that the node gave.
- Old copies of the sequencers' disks from before a ledger's first start are noticed, and so is damage to the last write before a loss of power. Each write with submissions takes two syncs for that.
- A participant keeps earlier states on its own disk, so it can follow `resume-log` although the object store was lost. A 404 without `NoSuchKey` does not pass for a missing object.
- Of two processes with one `backup.replica`, only the later takes or deletes backups. Under format 4, a late deletion takes no promised backup, but after damage or a start on an old disk new parts take twice the room.
- `OFFERS_DIFFER` also names an offer that lacks a cancellation which its node had reported. `HOLDS_DEFERRED` names holds that were lost with the upgrade from format 4.
- After `resume-log`, a retried release, extension or grant undoes no later change, and a hold on what was held already survives. A replica whose machine was suspended does not grant or release over a later change.
- If the ledger has lost an instruction that was held or cancelled by any way, the gateway begins it again on hold. `UNKNOWN_OFFER` says so in `withheld_at`.
- No quota holds up a revocation in the console, a deadline that is given as a date, or a hold or cancellation in the gateway.
- A withdrawn request to cancel always reaches the counterparty. Its deadline follows its day's close even while its node is down. Two matched offers expire together, and each shows `counterparty_settle_by`.
- While a coordination stands, any other expiry is a conflict, and a repeat with none keeps its time. A conflict names the amended deadline. A new deadline that passes on its way gives `TOO_LATE`.
- An instruction after a pruned commit gets that outcome. `GetTrade` says `REFUSED` of a closed id, and never `PENDING` of an instruction that is out of time to a caller that gives its expiry.
- A high instruction keeps what it collects: from later high ones, in flight, after a part and after a suspension. It collects nothing while it is suspended, or once a side has cancelled. An offer keeps its age after a part or an amendment.
- Released instructions settle in the order of their priorities, and cash that is saved for netting goes to no lower one. Offers to a member that is down hold up no others.
- The netting agent hears of a trade only if every party has opted in. The coordinator's node learns which sides have. A token that may only act sees no terms of an offer.
- A trade that ends at a counterparty's deadline at the close is a fail of that day alone. A new calendar leaves a closed day's fails as they were, and their legs are sorted.
- A `VOID` sorts after all that it voids, and before all that is told in its place. No batch of a stream ends at an abandoned offset.
- The gateway's files are whole after a power cut. It sends statements after a rehearsal and to a party that a token adds, and matches an offer without a date at any hour.
- The console sends dates by the present calendar, and shows a counterparty's earlier deadline.
- A mediator that was away needs no object store, and a large trade gets through a slow uplink. A sequencer that is behind ends no member for its keys, and a large snapshot does not hold up the leader.
- Several sequencers can be moved during one halt, even if none answers. `found` refuses a ledger whose log a member or the archive has, and `govern upgrade` a `cluster.toml` that lacks a sequencer. `down` and `run` stop the object server last.
- A trade does not expire at a deadline that had been extended, and every side hears of an expiry. Java's `exchange` sends the changes of one instruction in their order.
- A restarted gateway keeps a lost instruction's hold, and a date that is rehearsed twice gets statements twice.
- At twins, a coordination that fails or whose client hangs up no longer blocks a correction with a fresh expiry.
- While a coordination with an expiry is open, a coordination or its coordinator's own instruction with a settle-by time gets `ID_CONFLICT`.
- After `resume-log`, a request to cancel that had been withdrawn comes back as a hold, and cancels nothing. Withdrawing again lifts it.
- After `resume-log`, no retry of a lost release or extension undoes a change that followed it, even if it has only a `change_id`. An amended instruction or offer that is given again goes on from its last revision, and is on hold if it was.
- A change that succeeds because all is already as it asks uses up its `change_id`, so no repeat of it lifts a later hold.
- If one of more than two sides cancels, the others see the new obstacle `KIND_SIDE_CANCELLED`, and do not expire at a deadline that the coordinator has since extended.
- A receiver's extension takes effect only together with word to its counterparty, even if the offer is paired meanwhile.
- What was cancelled before `resume-log` stays cancelled even if it expires before its node is back.
- At a distant twin, an earlier deadline no longer conflicts with a change that was answered just before it.
- An issuer is told when an instruction ends by its party's earlier deadline, and so learns its id.
- A refusal at the end of a span closes the id, in the command line, Python and Java.
- Java's `toString` hides memos. The Java build now uses `maven-antrun-plugin`.
- Under format 4, a late twin stores the same changes as a build of format 4 did.
- A low payment no longer overtakes a released normal one, whoever gave the date, and however lately another has given way. Released instructions without a priority keep their order too.
- An offer to deliver outlives an offer to receive that expired before it was answered.
- An offer that matched while the close was brought forward follows the close back.
- The deadline of a side that has cancelled follows the close, and so does the later of a party's two deadlines.
- `import`, `add-parties` and `add-instruments` refuse a file in which stray quotes hide a known name, even in a row that lacks a cell, and take an address of two lines before a host.
- Of two console users who send one deal at once, the later is held back before anything is sent. The console uses a new call, `AnnounceEntry`.
- The console keeps a send in doubt after a retryable refusal or a revoked token, since a browser may have sent it twice.
- Statements count an expiry to the same day for every side: a third side, a counterparty whose node fails after it has brought its deadline forward, and a match in flight over the close. They list what is left after a part that settles past its deadline.
- A cancellation that `resume-log` lost keeps its time at every replica, for good, and through a second loss. A calendar that is played again keeps the closed days before it.
- A gateway that has lost its state denies a void release under its old id. With `--all`, it rejects requests for a party that its token may not read.
- Releases and priorities no longer use a token's quota for holds. The libraries read their revision with `before_ordinary_change`.
- The copy of an earlier hold no longer replaces a later priority in the gateway.
- An exact read with `with_emptied` lists an account that had only lots, if it was first used under format 6.
- If the object store is lost with the log, members come back however long the surviving sequencer had been down, and after damage to their store or without hard links.
- A participant with a full disk recovers after `resume-log`, after a return to format 5, and when its twin has traded on.
- A segment that is lost from the middle of the archive raises `ARCHIVE_GAP` at once, or is uploaded again.
- A hold or cancellation that missed its offer under format 5 is made again.
- A sequencer that is moved off a shared machine leaves its neighbours there. A move during a halt keeps `node.toml`. `status` on any bundle finds a moved sequencer.
- An overtaken change that lists several names undoes no correction.
- A released member that cannot write, or is down, keeps its envelopes within half of `spare_bytes`.
- A step of a sequencer's clock, while another is away, no longer stops ordering for seconds.
- With three or five sequencers, an election that needs the participants' word gets it at once, so starved survivors go on between their stalls.
- When most sequencers start, the log keeps a deposed leader's last entries if no successor has ordered anything, since they may have been committed on disks that are now old.
- A sequencer that was cut off during a start of all no longer makes a later election look like one among old disks, unless the candidate has restarted since.
- `govern move-sequencer` announces a move that was made during a halt even while another sequencer is away or retired.
- A leader that waits for the members to vouch for its log or its time gives way if they reach only its followers, as after a move during a halt.
- Java's `exchange` makes no retried hold after its release, and sends its first calls before it reads any revision. Python takes a hold to a twin of format 5.
- `import` waits for its token's quota, and its `--consent` replaces no mandate that is granted meanwhile.
- Secrets open although two machines made a shared token's key at once. `label-store` as root leaves the store to its owner, and `govern upgrade` names an old object server.

## Format 5

### Added

- [Offers](../docs/integrate/offers.md) match on their terms, under each side's own reference, and may settle in parts. The console enters and finds them.
- Instructions and offers take [a settlement date, a hold and a priority](../docs/integrate/dates.md), and can be amended. Governance sets a calendar of business days.
- [Netting](../docs/integrate/netting.md) settles chains and rings among sides that opt in, and a single trade can be funded net. Netted trades share an offset.
- [`harbourline iso20022`](../docs/integrate/iso20022.md) takes sese.023, 020 and 030 from a folder or over HTTPS, and sends statuses, confirmations, allegements and statements.
- A [Java client](../docs/integrate/clients.md) has the same rules for retries and twins as the others. The Python client has a method for every JSON call, and the JSON API can give a listing in columns.
- Parties and instruments are [added from CSV files](../docs/integrate/directory.md), with equities, decimals, ISINs and BICs. `GetRegistry` looks names up, and it and `GetBalances` can give pages.
- [`import`](../docs/integrate/import.md) loads opening positions, and [`statement`](../docs/integrate/statements.md) reports a business date.
- `FollowAllUpdates` and `feed --all` follow all of a node's parties on one stream. `Exchange` also carries amendments, cancellations and offers.
- Nodes are replaced one at a time from format 5 on, and `status` shows which format each runs.
- A ledger may have three to six sequencers. A new one gets four, or six and three mediators over [three sites](../docs/operate/sites.md).
- `scripts/package` builds a Debian package.
- The leader exports its admission levels, and the delays behind them.
- `ListTradesById` finds a trade without its submitter.
- `CERTIFICATE_EXPIRING` and `TOKEN_EXPIRING` warn ahead, and `SEQUENCERS_DIFFER` names a node that has missed the ledger's growth.
- Python's `settle_by` also takes a `timedelta`.
- `trace` and `bench` have [workloads](../docs/develop/workloads.md) with a central counterparty, bursts, wide markets, opening waves, members that are down, and sites.

### Speed and availability

- A trade takes a third fewer bytes in the log, and an instructed one over 40% fewer.
- A busy participant shares the work of its core and its API among several threads, and may stage 64 MiB. A coordinator that is also a side logs one message when its two calls arrive together.
- Under overload, all nodes refuse the same share of trades early, and work with time to spare waits if its call is marked `patient`. Early verdicts work at every load, so run a mediator at each site.
- Only a participant's quicker twin sends attempts, and one that lags causes no refusals. A short stall gets time to drain before trades are refused.
- A command starts about 40 ms sooner.
- Six sequencers survive a lost site and one more restart, on any disk. Each site is sent one copy of the log, and members' reconnections are damped.
- Sequencers serve members on separate threads, and a leader keeps the lead while it refills a follower.
- `status` names the command that ends a cold start's halt, and two false alarms of `LOG_LOST` and `LOG_ABANDONED` are gone.
- The Python client keeps its connections and asks for pages ahead, so reads and listings are many times as fast.
- The archive's backlog waits on disk, and `ARCHIVE_FAILING` says for how long it can.
- A member that has waited long for a dead sequencer adds no further pause before it reconnects.
- No restart waits for a suspended member whose archive has been released.

### Fixed: lost data

- A busy or forbidding object store does not count as damaged. Nothing is deleted or passed over for being unreadable: the node reports `OBJECT_UNREADABLE` and waits.
- Four or six sequencers lose no commit when one runs on from a snapshot of its memory, while the others' disks are whole.
- Putting back half of four or six sequencers' disks after an election raises `LOG_LOST`, and keeps their commits.
- `resume-log` keeps the last commits of a lone disk, and all that the archive holds.
- A sequencer's disk that the log went on without is turned away and left whole, and damaged segments are set aside with the alarm `LOG_DAMAGED`.
- A sequencer that has room keeps overwritten entries that may be the last copy of a commit, and raises `LOG_DAMAGED`. After snapshots of memory, it keeps only the latest eight copies, with no alarm.
- From `govern upgrade` on, a late deletion in the object store cannot take a part that a backup needs, and a missing anchor raises an alarm.

### Fixed: wrong answers

- The JSON API reads numbers exactly or refuses them, and refuses a repeated key.
- A funded, matched instruction is tried before its deadline. One that can never settle expires, and one that a suspension holds up says so.
- Small instructions cannot starve a large one. A new instruction may wait up to 1.5 s for an older one that was overtaken.
- A trade that overload held up ends as `OVERLOADED_UNTIL_DEADLINE`, though on a starved machine a few still end as `EXPIRED`.
- Most of the participants can veto a leap of the ledger's time.
- A caller's own calls in progress no longer shut out its cancellations, holds and revocations.
- A repeat with another span is refused, however small the difference, and so is an earlier expiry for a coordination that a twin holds.
- A taken lot label no longer aborts a trade at its sides after its coordination has ended.
- An issuer is no longer told that a spent mandate is unused.
- `REFUSED` is final at every twin, and a cancelled instruction's id answers `CANCELLED`.
- Twins agree on a rotation's keys after a fork or an admission, and a member with new keys serves again after `resume-log`.
- `reconciliation` lists and counts the holdings that it has not compared.
- Files may be UTF-8 with a byte order mark, or UTF-16. `verify` tells a damaged file from a forgery.
- The console keeps a mandate's other terms when one is amended, warns of a deal that is entered twice, guards against stray clicks, and marks lost answers and stale figures.

### Fixed: outside services

- The feed honours each of libpq's settings or refuses it by name. It passes over standbys, works behind PgBouncer, and takes a renewed token.
- Streams pass through nginx.
- Buckets with Object Lock or without bulk deletion work, and a renewed key is read again.
- Tokens may name parties in scopes or nested claims, and need no `kid`.
- A PKCS#11 module may choose its own nonce.
