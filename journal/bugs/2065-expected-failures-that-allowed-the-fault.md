# 2065: expected failures had become tests that allow the fault

**Who found it.** A reading of the journal's reviews.

**What is mended.** 135, 898, 890, 891 and 892 each have a test again that demands the promise and is expected to panic with `known issue` and its number. 986 has a script that demands it.
The README has all six in bold, so the test in `documents.rs` ties them to it, and no test says `stated limit` any more. Earlier changes did this. This entry records only a reading of them.

**What is not.** The six bugs are open. CI does not run the script of 986.
