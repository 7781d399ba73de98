# One kind of instruction

**All attempts share the instruction's id, the first release travels with the instruction, and the state is a stored row that the core steps.**
This replaces [the first design](life-of-an-instruction.md).

## The problem

An instruction with a settle-by time took four rounds of the log before its request: filing, alleging, releasing, assembling. Each step after the first
came from a diary that took 64 looks in 100 ms. With 20 participants the median was 1.2 s at 600 trades a second, and at 1,000 a third never settled, with no call
told `OVERLOADED`. Each attempt had an id of its own, so an issuer saw `t3~1` abort and `t3~2` commit. The state was worked out at each read from six tables, so
nothing could be pushed, and an expiry was silent. A ready side renewed its release every minute, and every open instruction had entries in three maps in memory.

## One id for many attempts

| option | | why, or why not |
| --- | --- | --- |
| Keep `ID~n`, and strip it in the API | argued | Every read of an id would walk up to 100 rows, and the two kinds would still meet in every check |
| A number in the header and in the parcels | argued | Nodes count on their own, and one that misses an attempt is out of step for ever. Receipts would change |
| **A parcel says how far its node had read** | built at `e85138d` | Chosen. A confirmer takes it only if the last attempt that it met is no later. Nobody has to agree on a count, and the header and receipts are as they were |

That nobody sees an id aborted and then committed needs no agreement either. A node that shows an abort keeps the id taken, and every later commit that concerns it needs its approval.

## When to make the first attempt

| option | | why, or why not |
| --- | --- | --- |
| After matching, as before | built at `42bf009` | Two more messages from each side, and two more rounds |
| At once, whatever the funds | argued | It is the cheapest, but each abort tells the others that somebody was short |
| **At once, if the side's own holdings cover it** | built at `e85138d` | Chosen. A short side sends no legs, so there is no attempt to observe. Legs that differ cost one attempt, which makes no update |

Funds can still leave after a release. The vote then says `POSTPONED` for every kind of shortage, so not even the other nodes are given a cause, although they can guess it.
A short side alleges after the same 0.5 s as any other, or the timing would give it away. A coordination that waits costs one message to the coordinator's own node,
beside the sides' and not after them. One that fails at once still saves that message, because the peak must not pay for it.

## A million that wait

- **A release lasts until the settle-by time.** It used to lapse each minute, for fear of key rotations. Now a rotation starts a scan, and only the releases that it touches are made again.
- **Waitlists are on the disk**, one for each account, smallest need first, with the first 128 in memory. So are the timers, and the index of allegements.
- **The core does not wake them.** One credit could then cost a batch a million steps. The diary hands out turns instead, and the state changes when a turn's message comes back.
- **Turns are counted against the balance.** The first design feared that one absent counterparty would then hold up the rest. So a turn counts for 250 ms at most, and each that runs out doubles how far the balance may be overbooked.
- **A window replaces the cap.** The door alone lets a reader's line reach 0.3 s before it acts, which is already more than other trades may wait. So the number of turns out grows while they are decided promptly, and shrinks when they are not.

Dates and holds fit the same frame: a date is one more timer of a life, a hold one more notice that amends it, and a priority goes in front of the need in a waitlist's key.

## What it costs

[performance.md](runs-on-one-machine.md#instructions-that-wait) has the figures and the commands. The code did not shrink, as we had hoped it would. The participant, `ledger` and `seal`
gained about 500 lines in all: the second kind of id, the claims and the working out of a state are gone, but the changes, the waitlists, the timers and the window are new.

We later searched for what the single life cycle had left dead or doubled, and found little: an unused comparison, a life's own alarm and revision, and three copies of the grouping of notices by host (`6574a59`).
That saved no lines on balance. [Overload and the allowance for contributions](instructions-under-overload.md) then added about 500 more.

The simulator's count of instructions that settled by the way that fails at once was about 4 in 200 seeds, since the way that waits nearly always claimed the id first.
The other way now gets a head start in two of five mixed plans, which makes it 384, and the test asks for more than 40.

## What went wrong

"Prompt" was at first a fixed 80 ms (`e85138d`). On a machine with a load of 100 on 32 cores, where ordinary trades took 61 ms at the median, `scripts/waiting BINARY DIR 100000 0.2`
settled only 53,212 before their deadline, at about the rate of the smallest window. The same would happen between distant sites. It is now 120 ms, or twice the fastest turn if that is more (`c94ab3c`).
Under a like load the same command then settled all 100,000 in 22 s, and other trades' p99 went from 153 ms to 160.

`GetTrade` at first said `REFUSED` to any side whose instruction had ended. But the submitter can still send another trade under the id, whose abort that side is then shown, and the checker
rightly called that two outcomes. Only the submitter's node can say `REFUSED`, as before.

The simulator now follows every party's changes and compares the last with the status. In its first 500 seeds that found two states that changed with nobody told. A release lapsed at
the coordinator before its side had alleged (seed 5000000028), so a release that lapses now has its coordination looked at again. And a rotation made releases unusable, which turned a mismatched
coordination into a pending one (seed 12000000037), so those now count for the state until they are replaced.

Every instruction now claims its id, so one that has expired cannot be given again. That was the exception to "final", and we chose to drop it. A client that relied on it must take a new id.
