# 10605: grants side by side get payments to the member refused

**It is open, and no fix has been tried.**

**Who found it.** An independent test of the limits.

**How it shows.** Of 500 grants that one party made side by side, about 200 were done after 30 s, and most payments to it got `OVERLOADED`.

**The cause.** Every waiting call sends again after each change, past admission control.

**A likely remedy.** Queue one grantor's calls at the node, with revocations first.

**Which test shows it.** Its script, which is expected to fail.
