# 10709: a column that was to be ignored was read

**Who found it.** An independent, model-run test of files as people save them.

**How it showed.** `--ignore-column Hold` booked the offers on hold. A heading with an apostrophe could not be ignored as it is written.

**The cause.** The option only excused headings that named no column, after the reader had bound the known ones, and it was compared with their escaped form.

**The fix.** The reader is given the ignored headings, and binds none of them. They are compared as written or as shown, in either case. Ignoring a required column is refused by name.

**Which tests show it.** `an_ignored_heading_names_no_column_however_it_is_spelt` and `a_row_is_never_booked_on_other_terms_than_its_file_has`.

**What it cost.** Nothing.
