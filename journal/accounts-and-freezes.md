# Accounts and freezes

A party can open sub-accounts, and an owner or an issuer can freeze one (c691b0a0, 777b3862). [The manual](../docs/integrate/accounts.md) says what a user sees.
The encoding is [the one that was planned](one-function-names-a-legs-accounts.md), less the blocks. This entry has what was decided beyond it.

## The problem

A custodian had one account for each instrument, or had to have governance add a party for each client. Nobody could stop the debits of a holding but by suspending a whole party, in public.
Whatever is added must cost a ledger without accounts nothing, and must hold after a resumed log, of which nodes no longer keep a journal of retractions.

## Who enforces a freeze

| option | result |
| --- | --- |
| The state goes to both nodes, which check it alike, as mandates do | An issuer's freeze would wait for room at the holder's node, and an owner would have to tell every issuer of each account |
| **Each node checks its own party's settings** | Chosen. No trade commits without both nodes, so either one's no is enough. A setting is a note to self, and needs no other member |

An issuer's freeze is also told to the owner's node, by a reminder that is repeated until it is sequenced. That is for liveness alone: an owner's node that is not told releases 100 attempts in vain.
The core judges each setting when it is sequenced, and the call reads the verdict. So a replica that lags needs no barrier, and two twins cannot both take a closure and a credit.

`accounts::objection` returns at once unless a leg names a sub-account or the node has ever had a setting. Otherwise it makes up to three point reads for a leg, whatever the number of accounts.

## Waking what waits

The design asked for `review_collectors` at each change. That visits only instructions of high priority, so an opening woke no ordinary one.
An index from accounts to instructions would cost every instruction a row, with or without accounts. So a change of state walks the open instructions instead, 1,024 to a notice, and changes that come meanwhile share one more round.
Opening a new account starts no walk, since no call can have named it. The cost is that a member with a million open instructions takes a thousand notices to wake the last.

## A freeze that the log has lost

After `resume-log`, instructions, offers and mandates are frozen. That does not cover an account: its owner's own `submit`, or an instruction that is given again, would debit what a lost freeze had stopped.

| option | result |
| --- | --- |
| Nodes remember freezes, and repeat them | The design that was removed for holds. It fails whenever the node has lost its disk too |
| Every account and every instrument is frozen | **Chosen in the end** ([8201](bugs/8201-a-lost-first-freeze-allows-debits.md)). It was first turned down, since every party and issuer must then act after each resumption |
| A node that still has the lost freeze votes no | Twins may have read different parts of the lost history, and would vote differently on one request |
| Whatever has ever been set is frozen: an account whose owner has set it, and all holdings of an instrument whose issuer has set any | Built first, and wrong: it misses a party's very first freeze |
| Every instrument is frozen, and a main account waits only for the consent that its owner must give again anyway | Not sound for owners. Whoever has the ticket and trades for the party need not know what its compliance desk had frozen, and a freeze is there to stop just that caller |
| A node that has kept its disk, and finds no lost freeze there, reopens by itself | It cannot tell that its disk is an old copy, or that its lost twin had read further |
| A first freeze is answered only once the archive has it | It would take up to 30 s, and the archive can be lost too |

Freezing only what had been set left one case. Take two ledgers with the same kept log, in which an issuer has never set anything. In one, its first freeze was in the lost time. In the other it never freezes, and its holders have given their consent again.
No node whose disk is lost can tell them apart, so a rule stops both or neither. That was taken for a limit, but stopping both is a rule. A node that still has its abandoned store also lists the lost changes for its operator.

`models::accounts` has an owner or an issuer that has set nothing yet, calls that arrive any number of times, and two losses, in six entries. The rule holds, and a debit is found without any one of:
the freeze at a resumption; `as_of` against the last change; `as_of` against the resumption; that opening `*` lifts no freeze; that a party freezes again before it opens `*`; and the freeze of what was never set.

The step is one call for a party, whatever it owns and issues: `*` without an instrument writes one row, with which each account's and each holding's offset is compared.
One opening for each would have cost a registrar a million calls. A party that is added after the resumption must open `*` too, since it may be one whose admission was lost and made again by hand.
After a resumption, each debit costs its owner's node and its issuer's up to four point reads of small, hot tables. A log that was never resumed pays one more test of a field.

## What accounts cost

The aim was that a member with 100,000 accounts trades within 1.2 times the CPU of one with none. **It does from its main account, and does not from sub-accounts that are drawn at random.**

| the seller | its node's µs for a trade, in four rounds | against none, median of the rounds |
| --- | --- | --- |
| has no sub-accounts | 530, 547, 492, 482 | |
| has 100,000, and sells from its main account | 542, 605, 540, 575 | 1.10 |
| sells from any of the 100,000 | 740, 752, 697, 837 | 1.41 |

Each figure is of 4,000 pairs of offers from the example `offer_cost`, in turn on two clusters. The build was the tests' and the machine was busy, so only the ratios mean much. It is from before the books had a thread of their own.
A profile shows point reads of cold rows as the largest addition. Each assessment reads an account's two states again, which a filter of the accounts that have been frozen or closed would spare.

**It is known issue 9301,** whose script has both sellers trade side by side. With the profile `quick` at `6c8389d8`, on a busy machine, single late rounds gave 1.18 to 1.45, with a median of 1.38, and 1.01 from the main account.
The largest additions in a profile were still reads of the store's blocks. No cure was tried.

A first form of the script gave 1.01, and would have closed the issue. It booked 5,000 offers at once, and those of the seller without accounts all fell into one slot of its book, which raised its cost.

## Whether the checks would catch a fault

Each check was taken out in turn. Then the 30 tests of `simulator/tests/accounts` ran, and the first 15 of `ACCOUNT_SEEDS`. With every check in, those tests and 60 seeds pass.

| taken out | tests that fail | seeds that fail |
| --- | --- | --- |
| an owner's freeze | 12 | 12 |
| an issuer's freeze | 10 | 12 |
| a frozen account may be credited | 3 | 12 |
| only the issuer sets a holding | 1 | 12 |
| an opening needs `as_of` | 4 | 2 |
| a closure needs an empty account | 1 | 10 |
| a closure waits for undecided trades | 1 | 0 |
| an unopened account is refused | 1 | 0 |
| a freeze's answer waits for earlier debits | 1 | 1 |
| an opening wakes what waits | 6 | 2 |
| a resumption freezes accounts | 1 | 7 |
| a resumption freezes an issuer's holdings | 1 | 0 |
| net funding goes by the account | 0 | 6, as a node halts on its own invariant |
| a freeze is told to no third member | 0 | 11 |

The first seeds also showed that the search for canaries could not read notices from before a resumption, for memos either. It now can.

On real processes, a custodian with twins made 680 moves while it and the issuer froze and opened accounts 123 times. Meanwhile one twin, both twins, the issuer and a sequencer
were killed, three times with their disks. No move was sequenced during a freeze of its account, and all three stores had the balances that the answers gave.

## The edges

- The feed first was to ask each party for its changes. With `--all` that is a call for each of 100,000 parties in every batch, so the stream carries them. They are never pruned, so a gap loses none.
- A statement's new columns follow `time`, so that `reason` stays last.
- ISO's `OWNI` is a `submit` whose id is a hash of the `TxId`. The `TxId` travels in the memo, so a gateway without its state still confirms under it. One that is dated ahead or on hold is rejected, since a `submit` cannot wait.
- A full name can exceed ISO's 35 characters. Answers then give the sub-account's own name, which always fits.
- Names are spelt out and padded to 35 bytes, where 27 packed ones were planned. A search for canaries can then see them.
