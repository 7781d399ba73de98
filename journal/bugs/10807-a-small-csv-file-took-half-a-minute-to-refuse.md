# 10807: a small CSV file took half a minute to refuse

**Who found it.** An independent, model-run test of access and bad input.

**How it showed.** 13,000 lines that each leave a quote open cost `offers book` over 20 s.

**The cause.** Each line was tried as the header by reading a row from there, which ran to the end of the first 64 KiB. The check for rows above the header did the same.

**The fix.** Both read at most 64 lines ahead. The header that is chosen is then read in full. A quote above it that is still open after 64 lines refuses the file, since it may hide a row.
The finder's remedy, to try only the line itself, would have lost headings of two lines (bug 2801).

**Which test shows it.** `open_quotes_before_the_header_are_followed_for_a_bounded_number_of_lines`.

**What it cost.** A header must name its required columns within its first 64 lines.
