# 2066: the check of known issues could not fail

**Who found it.** A reading of the journal's reviews.

**What is mended.** Since `e950c1e7`, `checks/breaches/known-issues` exits with 1 if a script holds or cannot set up, and `scripts/test` runs the scripts of `steady.txt`. This entry records only a reading of that.

**What is not.** `scripts/test` does not run `known-issues`, so CI notices nothing about a bug that only a script shows. The script of 941 still depends on timing.
`checks/breaches/run` has since taken that check over, so that one command runs every script and holds each to what is due.
Of the reproductions from 950 to 993, the tree has only 986, 990 and 991.
