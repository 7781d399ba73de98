# 3482: `add-parties` refused an ordinary address

**Found by** an independent, model-run test of the fix of [3221](3221-a-stray-quote-swallowed-short-rows.md), which caused it.

**How it showed.** A sound file was refused because a quoted address had the line `Boston, MA`.

**Cause.** Any two single words passed for a name and a host.

**Attempts that failed.** Three fixes in a row (3221, 3222 and 3480) told rows from addresses by their shape alone, and each either let a
row vanish or refused a sound file. The two have the same shape.

**Fix.** A line within quotes counts as a row only if it also names something that exists: a host, a kind of instrument, or for `import` an
owner.

**Test.** A case of `an_address_of_several_lines_is_read_wherever_it_stands` in `crates/input/src/csv.rs` fails without it. The script holds.

**Cost.** The commands reach the ledger before they read the file, so a bad file is reported only after that. A row that names nothing known,
and so could not have been taken anyway, passes for text if it lies between two stray quotes.
