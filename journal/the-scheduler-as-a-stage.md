# The scheduler as a stage

**Decision:** the core only posts the scheduler news, and helpers do all of its work. A coordinator logs no release to itself for a first attempt, and does not open the view that it has just sealed.

## The problem, and how we knew

A counterparty's node must come under about 180 µs a trade, and its serial stage under 20. [The scheduler took 13 to 15 of those](the-bookkeeper.md), and its looks 44 to 57 on helpers.

Times on our machine vary twofold, so we counted instructions, with `callgrind` on a replay of 687 trades of a counterparty that kept up, in batches of 64. Nothing that a replay sends comes back,
so it makes 1.2 attempts a trade where a live node makes one.

**The roofline.** Nothing that the scheduler is told has an answer, and it decides only when something is sent. So the serial stage need do no more than pass on a pointer for each step.
An attempt needs five encryptions, five tags and about twenty hashes, which is about 25 thousand instructions.

## What each change gained

Figures are thousands of instructions a trade, at `c3f41562` and with these four changes alone. The rows had the same hash.

| change | what | before | after |
| --- | --- | --- | --- |
| The core posts news | the serial thread: deciding, and the scheduler | 47 and 30 | **34 and under 1** |
| Lists and turns are found by hash, an empty list reads no balance, and a list without netting reads no claims | giving turns | 18 | 9 |
| The root comes from the draft | making attempts | 140 | 113 |
| A coordinator spares its release | It changes the log, so a replay cannot show it | | |

The last saves each funded trade a contribution in the log, its check, its three rows and its timer, and one assessment.

The same replay was timed three times, alternately, on a busy machine. Figures are µs a trade.

| | before | after |
| --- | --- | --- |
| deciding | 20.0, 18.2, 17.4 | 14.3, 13.8, 10.1 |
| the scheduler, on the serial thread | 11.9, 9.7, 9.4 | **0.6, 0.4, 0.3** |
| the scheduler, on a helper, with the hearing of news | | 14.7, 13.9, 10.5 |
| looks | 52.9, 47.1, 46.3 | 43.1, 42.6, 32.7 |

**The serial aim of 3 µs is met, and that of 20 on helpers is missed by far.** The scheduler's own time has only moved, although it runs fewer instructions.

## The design

A helper's draft lists its news, and the core adopts the list whole. After a batch it posts them with a snapshot. The helper that takes that hears the news, gives the turns, and takes the looks itself,
so an attempt still leaves after one waking of a thread. A quiet node runs the same code on its one thread. The search for batches has left the thread that votes too.

Reports of looks used to wait for the next batch. A delivery that had to queue behind earmarks therefore had its turn a batch late, and now has it in the same pass.

**What it costs.** Earmarks follow a batch by the time that a helper takes to wake. A side that instructs in that moment may release ahead of one that waits. No vote depends on earmarks.

## The options

| option | finding |
| --- | --- |
| Only cheaper structures, as in the trial that halved the serial part | It leaves 7 µs there. Its hashes are in, for the helpers' sake |
| A thread of its own | One more waking between a receipt and its delivery. Argued, and not built |
| Check nothing before an attempt leaves | A parcel's keys may have lapsed since it was filed, and two sides may together issue too much. The node would then not know its own attempt, and repeat it ([409](bugs/409-lapsed-parcel.md)). So it still opens the others' parcels, for 12 thousand where the whole view took 46 |
| Spare every coordinator's release | One that has had a turn and cannot send must leave its waitlist, and only the log can do that. With controls, a twin learns from the release that the funds are promised |
| Hand the core's assessment to the look | Reading and assessing are 39 of the looks' 159 thousand. But a freeze changes an assessment without touching its case, so a second place would have to know all that can. Not built |

## What is left

| what | evidence | what to try |
| --- | --- | --- |
| An attempt is 93 thousand instructions | Encrypting is 29, the tree 24 and the other side's parcel 10. The pairs' ciphers have been made cheaper since | The leaves are hashed twice, and the tag's key and the terms' are derived for each attempt |
| Appointments are in trees of 80-byte keys | Putting and striking are 10 thousand | A number for each open case |
| A case that changes while its attempt is on its way is assembled again | By reading. An allegement does that to each trade that is slower than 0.5 s, so just when the node is behind | Tell the look until when an attempt is out |
