# 12000: trades expired for good while an issuer had yet to reopen

**Who found it.** An independent, model-run test of the core.

**How it showed.** After `resume-log`, two banks reopened and gave a funded trade again. The bond's issuer was slower. The trade never showed `KIND_FROZEN`, and expired after 100 attempts, with a day left.

**The cause.** Only the issuer's node knew that the resumption had frozen its holdings, and nobody was told of a reopening. So owners released, and each rejection counted.

**The fix.** After a resumption under format 8, an owner's node takes each holding for frozen until the issuer's says otherwise. That goes by the cursor which tells members of events, so it also reaches a newcomer, a member without room and one that lost its keys.
Only waiting instructions heed it. A vote that did would reject a trade that is submitted just after `reopen` has answered.

**A trap.** Only issuers' reopenings are told, since a member may have a million parties. But `*` covers what a party issues later, whose owners would wait for ever. So a listing has it told too.

**The option not taken.** Not counting such rejections would need no message. But a freeze looks like a shortage, and the whole market would go on making attempts.

**What it cost.** One table and one kind of notice. Every participant learns when an issuer reopens. A waiting trade settles one message later. A resumption under format 7 is left as it was, since its reopenings were never told.

**Which tests show it.** The script 12000, `an_instruction_waits_for_its_issuers_reopening_and_uses_up_no_attempt` and `nothing_waits_for_a_party_that_reopened_before_it_became_an_issuer`.
