# 5113 to 5116: the console left its user without a way on

**Who found them.** An independent, model-run test of the console.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 5113 | A grant and an amendment went out at one click. Revoke was off the screen beside long totals | A grant asked only if it refilled a total. No figure in a table could wrap | Both first say in a sentence what they will do. Those columns wrap |
| 5114 | Cancel was always refused on an offer's instruction. Overview had no alleged offers | No answer said to which offer an instruction belongs | `offer_reference` does. The page leads to the offer, and has no Cancel. Overview lists what awaits the party |
| 5115 | A past last day or a long reference was refused after the send. "Not accepted" stood above "The outcome is not known" | The form checked only for business days. The advice of a check that failed was shown as that of the send | The form checks the last day, the reference and the smallest part. A failed check says that nothing was sent |
| 5116 | A search missed a reference with a space after it, and Trades found none. A settled send stayed "Not confirmed". A part showed no remainder | The form trimmed references, and the search did not. The list of sends was never looked up | Both searches try the text as typed and trimmed. Each send shows its state, and moves to "Ended since". An offer and its trades say what remains |

**What was rejected.** A send is not struck off when its id has an outcome, since that may be another entry's (702). The user still forgets it.

**Which tests show it.** `finding.rs`, and the tests of grants, amendments and unconfirmed sends, in a real browser. The new ones were not run on the old pages.
