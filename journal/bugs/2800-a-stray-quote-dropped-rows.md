# 2800: a stray quote dropped rows of an import

**Who found it.** An independent, model-run test of `85bf3a9d` that began from public bug reports.

**How it showed.** A note began with a quote that it never closed, and a note three rows on had a quoted word. The rows between were taken for part of the first note. `import` issued two positions of five, and exited with 0.

**The cause.** `csv_core` never reports an error. It ends a quoted cell at any lone quote, and adds what follows to that cell. We noticed an open quote only if it ran to the end of the file.

**The fix** has two rules, in the reader that `import`, `add-parties` and `add-instruments` share.

1. A cell that begins with a quote has all of its text within the quotes, as RFC 4180 demands. This also refuses `"1"2,500`, which was read as 12.
2. That is not enough. If the later note *ends* with a quote, as in `3.5"`, the file is sound CSV with one long cell. So a cell is also refused if, without its quotes, its first line and a later one would each be wide enough for a row.

| option | verdict |
| --- | --- |
| Refuse every line break in a cell (argued). | Spreadsheets save addresses and notes in that way. |
| Refuse a later line with enough separators to reach the columns that are read (written). | It would refuse `1 High Street, Leeds` under two columns. A stray quote stands in an unused column, so the line must reach one of those too. |

**Which test shows it.** `a_stray_quote_swallows_no_row_whatever_quotes_follow_it`, with seven kinds of later quote.

**What it cost.** A sound cell of several lines, one of which has as many separators as a row, is now refused, with its line and the remedy.
