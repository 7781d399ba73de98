# 4100: stray quotes gave a row without an amount the next one

**Found by** a model-run reading of the fix of [3902](3902-an-address-before-a-currency-was-refused.md).

**How it showed.** Of the lines `a,"North,XS1,` and `b,Smith",XS1,200`, `import` issued 200 to `a` and nothing to `b`.

**Cause.** If a quoted cell's first line was no whole row, its last line was taken to complete it, whatever that named.

**Fix.** A line also counts as a row if what stands within the quotes would put a known name in its own column: an owner, an instrument,
an ISIN, a host or a kind. For that, the first line may have empty cells. Every earlier reason to refuse a file stays.

**Test.** `stray_quotes_join_no_rows_of_which_one_lacks_a_cell` in `crates/input/src/csv.rs` failed without it.

**Cost.** A note of several lines is refused if one of them has such a name in just that place. The message says to take the line break out.
Two torn rows with no known name between their quotes are, byte for byte, one sound row, and are read so.
