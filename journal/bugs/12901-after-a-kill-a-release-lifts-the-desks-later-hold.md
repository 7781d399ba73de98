# 12901: after a kill, a gateway's release lifts the desk's later hold

**It is open, and no fix has been tried.**

**Who found it.** An independent test of the second fixes of format 8. Format 7 has it too.

**How it shows.** The gateway is killed between a hold's call and its answer. A release is put into the inbox, and the desk holds the sale 3 s later. After the restart the release lifts that hold.

**The cause.** The repeated hold changes nothing, and the gateway takes the revision in its answer, which is the desk's, for its own.

**A likely remedy.** Note the offer's revision in the task before a hold is sent, as a cancellation does.

**Which test shows it.** Its script, which is expected to fail.
