# Rows are counted, and not guessed

A CSV file with a cell of several lines is read only if its user gives the number of rows, and that number is right.

## The problem

A quote that opens in one row and closes in a later one makes one cell of all between them. The file is then sound CSV, and a holder's
position is dropped or given to another. An address of two lines is the same thing to a parser.

We tried to tell the two apart by whether the enclosed lines *read as rows*. That guess had 15 bugs, eight of them from its own fixes.
Each widening refused a sound file (3222, 3482, 3902, 4204, 4502), and each narrowing dropped a row (2800, 3221, 3480, 3800).
By the end it looked names up in the directory, and tried every length of the first and the last line.

## Why no guess can be right

`a,"North,1` and `b,Smith",1` on two lines, under `name,note,count`, are two rows with stray quotes, or one row with a note of two lines.
The bytes are the same. Only somebody who knows the source can say which.

## The options

| option | drops rows | refuses sound files | |
| --- | --- | --- | --- |
| Go on refining the guess | sometimes | sometimes | It had not converged after eight fixes |
| Refuse every line break in a cell | never | all with an address, with no way on but to edit the file | |
| Take what RFC 4180 takes | whenever two stray quotes meet | never | |
| **Ask for the number of rows** | only if the user gives the wrong number | until `--rows` is given | The source system knows it, and back offices keep such control totals anyway |

A file without such a cell needs nothing. A count that is given is checked in any case, so it also catches a file that was cut short.

## What went

The three judges of a line that each caller supplied, and `may_hide_rows`: about 90 lines, for 15 new. `govern add-parties` no longer
needs the registry to read its file.

## What it costs

A job that imported files with addresses must add an option, which the changelog says. The scripts of 3222, 3482, 3902 and 4204 give it now.
The first refusal does not say how many rows were read, so that nobody pastes that number back without looking.
