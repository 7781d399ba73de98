# 10701: a file in Windows-1252 was booked twice

**Who found it.** An independent, model-run test of files as people save them.

**How it showed.** `Zürich-1` was booked with U+FFFD in place of its umlaut. Saved as UTF-8 and run again, the row was booked a second time.

**The cause.** The CSV reader streamed bytes unchecked, "so that their parser can name the line", and then used `from_utf8_lossy`. The first files had only names, which refuse that letter. References do not.

**The fix.** The file is decoded once, by the same `input::decode` as every other, whose error now has the line. The whole file is refused, since its other rows may be misread too.
Checking each cell would have kept the stream, but the streaming decoder replaces half a pair of UTF-16 before any cell is seen.

**Which tests show it.** `a_file_that_is_no_text_is_refused_with_its_line`, `a_letter_in_another_encoding_is_never_replaced` and `a_row_is_never_booked_on_other_terms_than_its_file_has`.

Of 74 variants of a book as people save it, 45 gave the same result, and none was misread. The others were refused with their line and cause, or had no rows.

**What it cost.** The file's text is in memory beside its rows, and twice for a moment. A file with such a letter in a title or an unused column was read, and is now refused.
