# Importing positions, statements, and one feed

**The problem.** Moving 100,000 positions in from another system took 700 acts of governance, and a script of one's own. [The manual](../docs/integrate/import.md) describes the command.

## Making it safe to repeat

| option | verdict |
| --- | --- |
| One trade for each position, under an id made from its account (argued). | It is exact, but a million in two minutes is 8,300 trades a second through one issuer. |
| A file of progress beside the CSV (argued). | It is lost with the laptop, and then everything is issued again. |
| Compare with the present balances (argued). | A holder that has sold would be issued to again. |
| Batches of 64 under ids that hash their rows (built). | It is exact for the same rows in any order. One new row shifts every later batch, so it is not enough. |
| Never issue to an account that has ever been used (built, as well). | It covers edited files. The issuer's node already keeps a row for each such account, and `GetBalances` can now list the emptied ones. |

What neither covers is an edited file while a killed run's trades are still on their way. The total limit of the mandate that `--consent` grants stops that, and a wider mandate does not.
The ids that hash their rows have since given way to numbered series, which close that gap: see [bug 1260](bugs/1260-an-edited-import-issued-twice.md).

- **My first ids were plain hashes.** Every holder in a trade sees its id, and could have tested guesses at its neighbours' positions. They are keyed with the issuer's sealing key.
- **An id that expires is used again.** Taking the next would leave a hole, at which a later run would stop looking.
- **An aborted trade does not say which of its 64 legs lacked a mandate.** Halving batches would have found the line only after part of the file was in. So an issuer may now list what it has been granted for its own instruments, which its node stores anyway.
- **`1.000` is refused without `--decimal-mark`.** With a default of the point, a German file's thousand bonds would have been imported as one.

## Statements

A date runs from close to close, and not from its opening, since undated trades settle at night too. The command is a plain client. It reads the day's stream twice, so that it can print each section as it comes.

## One feed for all parties

A row of `progress` for each party would cost 100,000 updates in every transaction, so they share one. The danger is then a token that changes: a party that it adds would begin in the middle of its books.
So the feed lists its parties, and checks at each connection that a new one has no earlier history. It was not timed with many parties.

## Reconciliation

It compared about 200 positions a second, because it slept 50 µs for each row and counted some 70 rows for an account, in each direction. It now rests three times as long as it has worked.
It also read the whole directory for each page, and now keeps the parties by their hosts.

## What was measured

These are single runs of a quick build, with all nodes and the command on four cores of a very busy machine. The import was of a million positions, each in an instrument of its own, for 100,000 parties at two hosts.

| what | time | the command's memory |
| --- | --- | --- |
| `--consent`, at each host | 52 and 57 s | 123 MiB |
| the import, during which other payments waited 398 ms at most | 123 s | 125 MiB |
| the same again, which issued nothing | 66 s | 116 MiB |
| `balances` of all of them | 27 s | 65 MiB |
| reconciling 100,000 positions in both directions | 58 s, or 1,700 a second | |

Of 61 ways to save a small file, none that was taken changed the count of rows. Two ordinary ones are refused: lines that end with a carriage return alone, and exponents, with which a spreadsheet has usually rounded the amount.
