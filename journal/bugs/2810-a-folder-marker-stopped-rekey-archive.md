# 2810: a folder's marker stopped `rekey-archive`

**Who found it.** An independent test of `85bf3a9d` that began from public bug reports.

**How it showed.** With an empty object `archive/segments/` in the bucket, the command failed every time.

**The cause.** Such a marker is listed without its last slash, so reading the listed name finds nothing.

**The fix.** It passes over a folder's own marker, and over any other empty entry that no read finds. A missing object that was listed with content is still an error.

**Which test shows it.** `the_marker_of_a_folder_is_not_taken_for_an_object_to_put_under_a_new_key`. Its first version passed without the fix, since its store did not list the marker.

**What it cost.** Nothing.
