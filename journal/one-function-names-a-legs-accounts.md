# One function names a leg's accounts

`Account` is a type of `ledger`, and `Leg::account` alone says which one a leg debits or credits. No account has a *place* yet, which is a sub-account or a block. This entry settles how one will be encoded, so that whatever has none keeps its bytes.
Sub-accounts have since been [built](accounts-and-freezes.md) in this way.

## The problem

An account was the tuple `(Party, Instrument)`, private to the participant. Seven pieces of code made one from a leg or an offer, and most repeated the rule that an issue debits nothing and a redemption credits nothing:
`trade/needs.rs`, `trade/unsolicited.rs`, `matching/controls.rs`, `matching/offers.rs`, `netting/book.rs`, `schema/updates.rs` and `Leg::postings_of`. The design for custody had counted five.
With a place in `Leg`, each would still have compiled, and would have gone on using the main account. One that was missed would fund a client's debit from the custodian's balance.

## The function

| option | result |
| --- | --- |
| `accounts()` returns both | Most callers want one end, and would copy the other's names for nothing |
| A borrowed twin of `Account` | It copies nothing, but a place would have to be added to two types, and tables and maps want the owned one |
| **`account(Posting)` returns one end** | Chosen. `account_of(party, posting)` asks first whether the end is the party's, and then copies nothing in vain |

`account_of` goes by `Leg::side`, the party that must agree, and not by the account's owner. Today the two are one. For a block they differ, since its party in a leg is its controller.
An offer's account is that of the leg which would deliver it all. Beside the new file, the change adds 189 lines and deletes 166.

These do not ask the function, and whoever adds places must visit them:

| where | why |
| --- | --- |
| `NetChange::assert_conserves`, and the simulator's witnesses | They check the books against the legs by a rule of their own, so they would catch a wrong `Leg::account` |
| `MatchState::queue` | A side that needs nothing waits for its window under `Room` of its party's own account, which the leg need not move. That is a stored key |
| `Entry::new` in `netting/book.rs` | An issuer's leg moves none of its accounts, but has an empty move, by which its instrument counts as cash or not |
| Mandates | They are by party and instrument, under one total |
| `HOLDERS`, `Contract`, `ContractRun`, `Balance`, `Comparison`, `StatementPage::covers` | They spell out an owner and an instrument, and need the place too. Most take an `Account` apart by a full pattern, so the compiler will point there. `HOLDERS`, `Balance` and `covers` it will not |

## What was checked

Postcard writes a struct as it does a tuple, and the key has the same fields in the same order. Snapshots of format 7 were recorded before the change, with the simulator's test `formats`. After it, that log gave the same digests of votes, rows and files, and a fresh recording gave the same log.
The logs of formats 4 to 6 still give their own builds' bytes. The declarations differ by one line, the new struct.

Speed was not measured. A node now copies two names, of 24 bytes each, for an end of a leg that it then finds it does not store. It allocates nothing more.

## How a place will be encoded

A throwaway program tried these against the real `Leg`, names and postcard. It had 48 legs, 19 places and 480 accounts, whose names begin one another. A trade id stood in for the names of sub-accounts and blocks. Nothing of it ran in a node.

### In a leg

A leg is hashed into trees and receipts, and stored inside lists, so an old one must encode exactly as it did.

| option | result |
| --- | --- |
| Two more `Option` fields | 24 bytes for 22, and an old list of legs no longer decodes |
| A last field that may be missing, as `trailing` reads | Not tried. It works only at the end of a row, and a leg is followed by the next |
| The place inside the party's name | Not tried. In a compact message a party is a number of the directory, and `Dictionary::number` panics on any other name |
| **A fourth variant where the kind is written: `Placed(LegKind, Option<Place>, Option<Place>)`** | All 48 plain legs kept their bytes: spelled out, padded and compact. 19,152 placed ones came back whole in the middle of a list, and today's decoder refused each |

The variant exists only in the encoding, so `LegKind` keeps its three. It cannot nest. The decoder must refuse one without any place, so that a leg has one encoding, and a core must refuse any under a format that has no places, as an older build does.
A stored update's `Line` writes the same `LegKind`, so the variant serves there too, with the place spelled out.

Two costs showed up:

- **Length.** A compact leg of 13 bytes took nine other lengths, from 67 to 222, by which parts its places had. The sequencer would read that. So a placed leg must write both places whole, at one width. That a leg has places at all cannot be hidden while plain ones keep their bytes. 35 letters pack into 27 bytes, where the trial's ids took 49.
- **Memory.** `Leg` has 152 bytes, and an inline `Option<Place>` 88. So box the places, or every plain leg doubles.

### In a row's key

Today's key is `owner 00 instrument 00`, and three tables go on after it. Accounts must sort in memory as their keys do, since reconciliation pages by both. The order wanted is owner, place, instrument, with the main account first.

| option | pairs out of order, of 114,960 | result |
| --- | --- | --- |
| The full name as the owner, `a/c7 00` | 19,840 | `-` sorts before `/`, and digits before `:`, so other parties' rows come between one party's: 8 runs for 6 owners |
| The place after the instrument | 6,840 | 456 keys begin with another's, so a scan of the main account's lots would return its sub-accounts' too |
| `owner 01 place instrument 00` | 0 | Sound. But a scan by party finds only the main account, so reconciliation would pass over the rest in silence until it is changed |
| **`owner 00 FF place instrument 00`** | 0 | Chosen. No instrument begins with `FF`. A scan by party finds all of its accounts, and one of the main account ends at `FF`, however many follow |

The place is `sub 00 controller 00 block 00`, where a missing name is empty. Reads of the main account's balances must be given that end. `HOLDERS` appends `FF place` to its key, which nothing follows.

### In a value

An account is also written by postcard: in `Resource`, and so in the keys of waitlists, in page tokens and in reconciliation's statements. No name is empty, so **a placed account begins with an empty name, and then has its place, owner and instrument.**
All 480 came back whole, the plain ones had the tuple's bytes, and the tuple's decoder refused the others.

It failed with detached names, where a party is written as nothing and leaves no room for the mark. Honest nodes send statements spelled out, but a hostile one can number its own. So while names are detached, an account must be read in the plain form.
