# 4472: a new state takes a Saturday for a repeat of Monday

**Who found it.** A model's reading of the fix of bug 3941, which leaves it.

**How it showed.** If Monday opens on Friday evening, a gateway with a new state takes an instruction for the Saturday as the repeat of one for Monday.

**Why it stays.** No fix exists in the gateway. An offset stands only for the last date that opened at it. So the node shows the same as if the Saturday had been a business day whose opening Monday took over, and that true repeat must not be rejected (3629).

**Which test shows it.** Its script, which is expected to fail.
