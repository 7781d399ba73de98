# 10009: a ring through a party's own accounts was never netted

**Who found it.** An independent, model-run test of the participant's core, on real processes.

**How it showed.** Three payments that all allowed netting stayed pending for good. One of them moved cash between two accounts of the party that coordinated it.

**The cause.** A coordinator said that all had opted in only if some other party was a side.

**The fix.** It says so for any coordination whose other sides have all opted in, even if there are none. That is only a message at another time, so no format changed.

**What it cost.** One message of the node to itself, for such a move that waits over half a second.

**Which tests show it.** The script 10009, and `a_ring_through_a_party_s_own_accounts_is_netted`.
