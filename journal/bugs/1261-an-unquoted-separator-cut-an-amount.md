# Bug 1261: an unquoted separator cut an amount short

Under the header `owner,instrument,amount,note`, the row `registrar,FU,1,500.00,` imported one unit. The reader refused a row only if a *filled* cell lay beyond the header, and here the empty note had been pushed out.
A row with more cells than the header is now also refused if its last filled cell is in a column that is not read. `no_row_is_dropped_or_cut_short_in_silence` has the case.

A row that also leaves out its last separator has just as many cells as the header, and was still read as an amount and a note.
No count of cells can tell it from a sound row. So the import now joins an amount to the unread cell after it, and refuses the row if the two make a number.
That also refuses a sound `100,101.25` under `quantity,price`, with a message that says what to change. We chose that over guessing from the other rows, since a file may have only one.

A [second reading](../reviews/review-clients-and-small-fixes.md) found that `1,500.125` still passed if it had too many decimals. That is refused too.
