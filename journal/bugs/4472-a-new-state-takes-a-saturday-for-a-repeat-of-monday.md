# 4472: a new state takes a Saturday for a repeat of Monday

**Who found it.** A model's reading of the fix of bug 3941, which leaves it.

**How it showed.** If Monday opens on Friday evening, a gateway with a new state takes an instruction for the Saturday as the repeat of one for Monday.

**The cause.** An offset stood only for the last date that opened at it. So the node showed the same as if Monday had taken over the Saturday's opening, and no fix existed in the gateway.

**The fix.** [The offer keeps its date](../a-date-is-stored-as-a-date.md), and the gateway compares the digest of the message.

**Which test shows it.** Its script.
