# 3626: a resumed stream gave an offset that it called abandoned

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** Over 2,048 offers expired in lost time. A batch ended there, and the node refused to go on from it.

**The cause.** An expiry has its deadline as its offset, and a full page ends at its last change.

**The fix.** A page that fills up in abandoned time goes on to the end of that, whatever kind of news has filled it.

**Which test shows it.** `no_batch_ends_in_lost_time_however_much_expires_there`.

**What it cost.** All that expires in lost time is one batch, as all that expires at one instant is.
