# 10703: a comma in the cash was booked as a note

**Who found it.** Two independent, model-run tests: one of the connectors, and one of files as people save them.

**How it showed.** `offers book` took `9950,75,` under `cash,note` as 9950 with the note 75, and `99,50,` under `cash,tolerance` as 99 with a tolerance of 50. Each row had a cell too many.

**The cause.** `check_width` let a wide row pass if all of its filled cells landed in known columns, on the guess that a piece of a number would then fail to parse. A note takes anything.

**The fix.** Every row that is wider than its header is refused, and the guess is gone. The same kind has a second case: a file that breaks off within its last row was booked with a
shortened quantity, and free of payment. A last row that has no line end and lacks a column that is read is now refused too.

**What stays.** `check_apart` was to be deleted as well. It cannot be, since a row may leave out its last cells, and `1, 500` under `amount,note` is then just as wide as its header
([2011](2011-spaces-hid-a-comma-within-an-amount.md)). Refusing every short row would end that, but spreadsheets write such rows, and files that are read today have them.

**The second fix.** That left `9950,75` under `cash,note`, with no comma after it. A `note` and a `common_id` take any text, as an unused column does, so a bare comma no longer parts a number from either
if the two read as one number. A row that ends with an empty cell is let pass: its writer leaves no cell out, so a split would have made it too wide. `no_text_is_the_rest_of_the_number_before_it` shows it.

`99,50` under `cash,tolerance` at a row's end is still 99 with a tolerance of 50, and so is a number before a `reference` of digits that a note follows. Those are just the rows that sound files have, so refusing them would refuse the manual's own form.

**Which tests show it.** `no_row_is_dropped_or_cut_short_in_silence` and `a_row_is_never_booked_on_other_terms_than_its_file_has`.

**What it cost.** A file whose rows end with a separator that its header lacks is now refused.
