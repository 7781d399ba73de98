# Bugs, by mechanism

`scripts/journal-index` writes this page. A bug's mechanism is in [mechanisms.toml](mechanisms.toml), where a model has sorted the titles by their words, so some could as well stand elsewhere.
Those that are marked as open are among the [known issues](../../README.md#known-issues).

## The tests and the simulator (41)

- [294: a replay metered a process that had ended](294-replay-meters-a-process-that-has-ended.md)
- [501: the simulator judged only what a replica had applied](501-the-simulator-judges-the-commit-index.md)
- [502: the simulator excused failures, and its default left most kinds of run out](502-the-simulator-excused-failures.md)
- [503: the simulator never drew the faults that mattered](503-faults-that-were-never-drawn.md)
- [504: the simulator failed sound runs in four ways](504-the-simulator-failed-sound-runs.md)
- [505: the outside check excused too much](505-the-outside-check-excused-too-much.md)
- [506: tests that could fail by chance, or hang](506-tests-that-fail-by-chance.md)
- [550: the simulated disk could tear a write that had been synced](550-simulated-disk-forgets-a-sync.md)
- [601: two races in the outside check](601-two-races-in-the-outside-check.md)
- [663: a replay searched and signalled a process that had ended](663-a-replay-used-an-old-process-id.md)
- [682: the simulator failed sound runs with a full object store in two ways](682-sound-runs-with-a-full-store.md)
- [935: the simulator's operator did not follow the guide where no witness could vouch](935-halts-for-want-of-a-witness.md)
- [1130: the simulator forgot what a swapped disk had acknowledged](1130-the-simulator-forgot-a-swapped-disk.md)
- [1142: the simulator forbade what the fix of 628 requires](1142-the-simulator-forbade-what-628-requires.md)
- [1331: the simulator took half of the disks for most](1331-half-of-the-disks-taken-for-most.md)
- [1333: a simulated node stopped renewing its hold](1333-a-simulated-node-stopped-renewing-its-hold.md)
- [1334: the simulator forgot that a fork names its parting](1334-the-simulator-forgot-that-a-fork-names-its-parting.md)
- [1411: the witness waited for a ring of which one trade was never instructed](1411-the-witness-awaited-a-broken-ring.md)
- [1490: a replay took other parties' trades for a breach](1490-a-replay-took-other-parties-for-a-breach.md)
- [1526: the simulator's model of mandates forgot lost revocations](1526-the-model-forgot-lost-revocations.md)
- [2060: the simulator could excuse a committed entry](2060-the-simulator-doubted-committed-entries.md)
- [2061: simulated nodes repeated lost revocations only beside offers](2061-simulated-nodes-did-not-repeat-revocations.md)
- [2062: failing seeds that passed only as the dice shifted](2062-seeds-that-passed-as-the-dice-shifted.md)
- [2063: rules of the simulator that were widened for a seed](2063-rules-that-were-widened-for-a-seed.md)
- [2064: three bounds in the tests of admission levels were relaxed](2064-bounds-on-admission-were-relaxed.md) **(open)**
- [2065: expected failures had become tests that allow the fault](2065-expected-failures-that-allowed-the-fault.md)
- [2066: the check of known issues could not fail](2066-the-check-of-known-issues-could-not-fail.md)
- [2067: the outside check was changed after it had failed](2067-the-outside-check-was-changed-after-it-failed.md)
- [2068: changes with no test of their own](2068-changes-with-no-test-of-their-own.md)
- [2069: R12 wanted a fail for a cancelled instruction](2069-r12-wanted-a-fail-for-a-cancelled-instruction.md)
- [2070: the simulator crossed no bound, and kept features apart from faults](2070-the-simulator-crossed-no-bound.md)
- [4420: new seeds of the simulator fail](4420-new-seeds-of-the-simulator-fail.md)
- [6800: a test's heartbeat was malformed](6800-a-tests-heartbeat-was-malformed.md)
- [8204: checks that had become weaker](8204-checks-that-had-become-weaker.md)
- [8300: the witness missed a main account's first opening](8300-the-witness-missed-a-main-accounts-first-opening.md)
- [8500: a test took a log that was still there for a restored forgery](8500-a-test-took-a-kept-log-for-a-restored-forgery.md)
- [8600: a test of the archive had two minutes, and did not say so](8600-a-test-of-the-archive-had-two-minutes.md)
- [8602: a test believed a leader that had been deposed](8602-a-test-believed-a-deposed-leader.md)
- [9401: the witness forgot a high offer beside a frozen one](9401-the-witness-forgot-a-high-offer-beside-a-frozen-one.md)
- [9403: the witness let a frozen instruction collect](9403-the-witness-let-a-frozen-instruction-collect.md)
- [12890: a simulated issuer was to cancel after the run had ended](12890-a-simulated-issuer-was-to-cancel-after-the-run-had-ended.md)

## The console (26)

- [280: the console said "Not accepted" of a trade that had committed](280-the-console-said-not-accepted-of-a-commit.md)
- [281: the console could not revoke a mandate at a node that lagged](281-the-console-could-not-revoke-at-a-node-that-lagged.md)
- [283: the console forgot the id of a send that it could not confirm](283-the-console-forgot-an-unconfirmed-id.md)
- [702: the console took another trade under the same id for the answer to an unconfirmed send](702-another-trade-settled-an-unconfirmed-id.md)
- [964: a second click revoked the next mandate](964-buttons-slid-under-the-pointer.md)
- [965: one deal, entered by both banks, settled twice](965-one-deal-entered-twice.md)
- [969: side by side dropped an equal leg, and showed a leak that was none](969-side-by-side-dropped-a-leg.md)
- [978: six tabs of the demo starved each other](978-six-tabs-starved-each-other.md)
- [978: small wrong answers at the edge](978-small-wrong-answers-at-the-edge.md)
- [2016: two users who sent one deal at once got no warning](2016-two-users-who-sent-one-deal-at-once-got-no-warning.md)
- [2707: a forgotten price was no near miss](2707-a-forgotten-price-was-no-near-miss.md)
- [2950: two banks matched one deal twice](2950-two-banks-matched-one-deal-twice.md)
- [2951: a hold vanished with its page](2951-a-hold-vanished-with-its-page.md)
- [2953: the console sent an amount by old decimals](2953-the-console-sent-by-old-decimals.md)
- [2954: the list of offers hid what had moved](2954-the-list-of-offers-hid-what-had-moved.md)
- [2957: the console showed a neighbouring date](2957-the-console-showed-a-neighbouring-date.md)
- [3428: a slip in the quantity still settled twice](3428-a-slip-in-quantity-settled-twice.md)
- [3429: the console stopped repeating a revocation after ten seconds](3429-a-revocation-lapsed-in-the-console.md)
- [3430: a near miss showed a neighbouring date](3430-a-near-miss-showed-a-neighbouring-date.md)
- [3624: the console extended an offer to the old close](3624-the-console-extended-an-offer-to-the-old-close.md)
- [3630: a token's quota blocked a revocation in the console](3630-a-tokens-quota-blocked-a-revocation-in-the-console.md)
- [4026: a browser's own second try struck an unconfirmed send](4026-a-browsers-own-second-try-struck-an-unconfirmed-send.md)
- [5110 to 5112: the console said more than the node had](5110-the-console-said-more-than-the-node-had.md)
- [5111: two banks that both submitted one deal settled it twice](5111-two-banks-both-submitted-one-deal.md)
- [5113 to 5116: the console left its user without a way on](5113-the-console-left-its-user-without-a-way-on.md)
- [11100 to 11107: the console misled about accounts, sums and duplicates](11100-the-console-misled-about-accounts.md)

## Files that people write, and imports (45)

- [201: a repeated command said `REFUSED` of a trade that had committed](201-a-repeat-said-refused-of-a-commit.md)
- [202: a replica that was cut off expired every command](202-a-cut-off-replica-expired-every-command.md)
- [313: no command ended a halt without the dead sequencer's address](313-no-way-on-without-the-dead-sequencers-address.md)
- [872: a command whose reader had gone exited with 0](872-a-closed-pipe-meant-success.md)
- [873: a command that had made up its id invited a second payment](873-advice-that-would-pay-twice.md)
- [958: a genuine receipt with a byte order mark was called no receipt](958-files-as-editors-save-them.md)
- [1260: an edited import issued twice](1260-an-edited-import-issued-twice.md)
- [1261: an unquoted separator cut an amount short](1261-an-unquoted-separator-cut-an-amount.md)
- [1263: consent overloaded its own node](1263-consent-overloaded-its-own-node.md)
- [1480: guesses at an amount's shape let others through](1480-guesses-at-an-amounts-shape.md)
- [1511: consent could not be repeated after the import](1511-consent-could-not-be-repeated.md)
- [2011: spaces hid a comma within an amount](2011-spaces-hid-a-comma-within-an-amount.md)
- [2800: a stray quote dropped rows of an import](2800-a-stray-quote-dropped-rows.md)
- [2801: sound CSV files were refused for a false reason](2801-sound-csv-files-were-refused.md)
- [2802: a fund's units were imported a thousand times too small](2802-units-with-decimals.md)
- [2900: an import at a lagging twin issued a hundredth of a position](2900-an-import-issued-a-hundredth.md)
- [3020: half a day in CSV passed for the whole](3020-half-a-day-in-csv-passed-for-the-whole.md)
- [3220: rows above the header were dropped](3220-rows-above-the-header-were-dropped.md)
- [3221: a stray quote still swallowed short rows](3221-a-stray-quote-swallowed-short-rows.md)
- [3222: an address of two lines was refused](3222-an-address-of-two-lines-was-refused.md)
- [3321: `import --consent` named other holders to its node](3321-consent-named-other-holders.md)
- [3480: stray quotes gave a holder the next row's amount](3480-stray-quotes-gave-a-holder-the-next-rows-amount.md)
- [3481: a row of two lines above the header was dropped](3481-a-row-of-two-lines-above-the-header-was-dropped.md)
- [3482: `add-parties` refused an ordinary address](3482-add-parties-refused-an-ordinary-address.md)
- [3800: a stray quote after an amount swallowed its row](3800-a-stray-quote-after-an-amount-swallowed-its-row.md)
- [3902: an address before a currency and a value was refused](3902-an-address-before-a-currency-was-refused.md)
- [4021: lowering a mandate on the command line prolonged it](4021-lowering-a-mandate-on-the-command-line-prolongs-it.md)
- [4022: an import's consent replaced a mandate](4022-an-imports-consent-replaces-a-mandate.md)
- [4024: an import never got on under a token's quota](4024-an-import-never-gets-on-under-a-tokens-quota.md)
- [4100: stray quotes gave a row without an amount the next one](4100-stray-quotes-gave-a-row-without-an-amount-the-next-one.md)
- [4101: an address before a host was refused](4101-an-address-before-a-host-was-refused.md)
- [4204: a description that names a currency was refused](4204-a-description-that-names-a-currency-was-refused.md)
- [4207: an import of many issuers never ended under a quota](4207-an-import-for-many-issuers-hangs-under-a-tokens-quota.md)
- [4460: an import that had granted mandates said that nothing was changed](4460-an-import-that-had-granted-mandates-said-that-nothing-was-changed.md)
- [4468: a command that is killed names no id](4468-a-command-that-is-killed-names-no-id.md)
- [4499: an import for one large issuer hangs under a token's quota](4499-an-import-for-one-large-issuer-hangs-under-a-tokens-quota.md)
- [4502: a description with a currency and a year is refused](4502-a-description-with-a-currency-and-a-year-is-refused.md)
- [9302: a booking and an import's check did not wait for their node](9302-a-booking-did-not-wait-for-its-node.md)
- [9303: claims were refused just after the record time](9303-claims-were-refused-just-after-the-record-time.md)
- [10401: consent to an import gave none, and said that it was done](10401-consent-to-an-import-gave-none-and-said-done.md) **(open)**
- [10701: a file in Windows-1252 was booked twice](10701-a-file-in-windows-1252-was-booked-twice.md)
- [10703: a comma in the cash was booked as a note](10703-a-comma-in-the-cash-was-booked-as-a-note.md)
- [10709: a column that was to be ignored was read](10709-a-column-that-was-to-be-ignored-was-read.md)
- [10711: a calendar that opened at 9:00 was refused](10711-a-calendar-that-opened-at-9-00-was-refused.md)
- [10807: a small CSV file took half a minute to refuse](10807-a-small-csv-file-took-half-a-minute-to-refuse.md)

## The ISO 20022 gateway and the feed (100)

- [286: a feed could choose a frozen host again and again](286-a-feed-kept-choosing-a-frozen-host.md)
- [325: a feed never caught up under a quota, and waited for a frozen database for ever](325-a-feed-never-caught-up.md)
- [Bugs 959, 971, 973 and 975: how the feed reaches its database](959-the-feed-and-libpq.md)
- [1513: the ISO 20022 example could not use an installed binary](1513-the-example-could-not-use-an-installed-binary.md)
- [2401: a link in the inbox deleted other files](2401-a-link-in-the-inbox-deleted-other-files.md)
- [2403: the feed lacked offers after the upgrade](2403-the-feed-lacked-offers-after-the-upgrade.md)
- [2405: a new gateway stopped at pruned history](2405-a-new-gateway-stopped-at-pruned-history.md)
- [2406: confirmations were lost while a token lacked a party](2406-confirmations-were-lost-while-a-token-lacked-a-party.md)
- [2407: two feeds doubled a balance](2407-two-feeds-doubled-a-balance.md)
- [2410: a void cancellation was confirmed and the trade settled](2410-a-void-cancellation-was-confirmed-and-the-trade-settled.md)
- [2411: the old feed could not be put back](2411-the-old-feed-could-not-be-put-back.md)
- [2413: a power cut lost claimed files](2413-a-power-cut-lost-claimed-files.md)
- [2414: a close during a lost log wedged the gateway](2414-a-close-during-a-lost-log-wedged-the-gateway.md)
- [2416: a repo was confirmed as a trade](2416-a-repo-was-confirmed-as-a-trade.md)
- [2805: the gateway refused a large token](2805-the-gateway-refused-a-large-token.md)
- [2807: a published database kept a lost trade](2807-a-published-database-kept-a-lost-trade.md)
- [2808: sound instructions were rejected for a false reason](2808-sound-instructions-were-rejected-for-a-false-reason.md)
- [2809: feeds that started together ended under repeatable read](2809-feeds-that-started-together-ended-under-repeatable-read.md)
- [3021: a new state repeated confirmations under new ids](3021-a-new-state-repeated-confirmations-under-new-ids.md)
- [3022: a lost second took all history out of the feed](3022-a-lost-second-took-all-history-out-of-the-feed.md)
- [3023. A resent release lifted a later hold after a lost state](3023-a-resent-release-lifted-a-later-hold-after-a-lost-state.md)
- [3024: a new state skipped the statements of a close](3024-a-new-state-skipped-the-statements-of-a-close.md)
- [3026: a feed that ran during a restore doubled the books](3026-a-feed-that-ran-during-a-restore-doubled-the-books.md)
- [3027: a pending cancellation was never answered after void](3027-a-pending-cancellation-was-never-answered-after-void.md)
- [3030: an older feed ends when others net](3030-an-older-feed-ends-when-others-net.md)
- [3031: a foreign key stopped the feed's upgrade](3031-a-foreign-key-stopped-the-feeds-upgrade.md)
- [3032: a feed skipped history that the other twin had](3032-a-feed-skipped-history-that-the-other-twin-had.md)
- [3320: the gateway priced by decimals that were a second old](3320-the-gateway-priced-by-old-decimals.md)
- [3420: a void instruction no longer matches an undated offer](3420-a-void-instruction-no-longer-matches-an-undated-offer.md)
- [3421: a new state rejects an instruction that matched an undated offer](3421-a-new-state-rejects-an-instruction-that-matched-an-undated-offer.md)
- [3422: a void hold from before the upgrade is confirmed and settles](3422-a-void-hold-from-before-the-upgrade-is-confirmed-and-settles.md)
- [3423: a running feed ends when a restore drops its tables](3423-a-running-feed-ends-when-a-restore-drops-its-tables.md)
- [3424: a feed that met a restore never starts again](3424-a-feed-that-met-a-restore-never-starts-again.md)
- [3425: the feed's repair makes a right balance wrong](3425-the-feeds-repair-makes-a-right-balance-wrong.md)
- [3427: a new state repeats the last release's statements under new ids](3427-a-new-state-repeats-the-last-releases-statements-under-new-ids.md)
- [3431: a release sent again after void lifts a later hold](3431-a-release-sent-again-after-void-lifts-a-later-hold.md)
- [3433: an outbox from before the upgrade stays open to all](3433-an-outbox-from-before-the-upgrade-stays-open-to-all.md)
- [3434: a withdrawn cancellation stood again after `VOID`](3434-a-withdrawn-cancellation-stood-again-after-void.md)
- [3436: a new feed stores receipts that format 5 refuses](3436-a-new-feed-stores-receipts-that-format-5-refuses.md)
- [3620: an instruction before the opening never matched an undated offer](3620-an-instruction-before-the-opening-never-matched-an-undated-offer.md)
- [3622: `VOID` sorted after the confirmations that stand](3622-void-sorted-after-the-confirmations-that-stand.md)
- [3623: a void release lifted a hold from after the loss](3623-a-void-release-lifted-a-hold-from-after-the-loss.md)
- [3629: a new state rejected a repeat whose date was a holiday](3629-a-new-state-rejected-a-repeat-whose-date-was-a-holiday.md)
- [3632: a lost instruction forgot a hold that the gateway had not read](3632-a-lost-instruction-forgot-a-hold-that-the-gateway-had-not-read.md)
- [3820: an instruction that precedes an undated offer does not match it](3820-an-instruction-that-precedes-an-undated-offer-does-not-match-it.md)
- [3821: a feed did not wait for the restore of its offers](3821-a-feed-did-not-wait-for-the-restore-of-its-offers.md)
- [3862: a power cut left empty messages in the outbox](3862-a-power-cut-left-empty-messages.md)
- [3945: with a new state, a void release lifted a later hold](3945-with-a-new-state-a-void-release-lifts-the-hold-of-a-lost-instruction.md)
- [4025: a gateway instructed for a party that it does not serve](4025-a-gateway-instructs-for-a-party-that-it-does-not-serve.md)
- [4206: undated offers and offers for today paired crosswise](4206-an-undated-trade-and-one-for-today-pair-crosswise-and-both-expire.md)
- [4464: a new state confirms an open repo as a trade](4464-a-new-state-confirms-an-open-repo-as-a-trade.md)
- [4466: the feed records no gap for a pruned offer that never settled](4466-the-feed-records-no-gap-for-a-pruned-offer-that-never-settled.md)
- [4469: a new state repeats what format 5 sent after a void under new ids](4469-a-new-state-repeats-what-format-5-sent-after-a-void-under-new-ids.md)
- [4470: a new state takes another date for a repeat](4470-a-new-state-takes-another-date-for-a-repeat.md)
- [4471: an outbox of another user stays open to all](4471-an-outbox-of-another-user-stays-open-to-all.md)
- [4472: a new state takes a Saturday for a repeat of Monday](4472-a-new-state-takes-a-saturday-for-a-repeat-of-monday.md)
- [4473: with a new state, a void release under a new id lifts a hold](4473-with-a-new-state-a-void-release-under-a-new-id-lifts-a-hold.md)
- [4493: a node of format 5 tells no gateway of a lost hold](4493-a-node-of-format-5-tells-no-gateway-of-a-lost-hold.md)
- [5050: semt.017 called an instructed delivery against payment free](5050-semt-017-called-an-instructed-dvp-free.md)
- [5051: semt.018 omitted a pending instruction](5051-semt-018-omitted-a-pending-instruction.md)
- [5080: the feed took passing failures for final ones, and the reverse (5081, 5090, 5091)](5080-the-feed-took-passing-failures-for-final-ones.md)
- [5092: a waiting feed made the restore fail](5092-a-waiting-feed-made-the-restore-fail.md)
- [10305: a coupon stopped the gateway after a resumption](10305-a-coupon-stopped-the-gateway-after-a-resumption.md)
- [10400: the TxId of a move between own accounts was taken again](10400-the-txid-of-a-move-was-taken-again.md)
- [10402: in files of many, a stale status came last](10402-a-stale-status-came-last.md)
- [10403: a bad message in a file swallowed good ones](10403-a-bad-message-in-a-file-swallowed-good-ones.md)
- [10404: moves between own accounts were rejected for a wait](10404-moves-were-rejected-for-a-wait.md)
- [10406: a feed of all parties wrote every event for every party again](10406-the-feed-wrote-every-event-for-every-party-again.md)
- [10407: the feed lacked for ever what a feed of format 6 had passed over](10407-the-feed-lacked-what-an-earlier-feed-had-passed-over.md)
- [10408: an event from before the gateway's replacement was never told](10408-an-event-from-before-the-gateways-replacement-was-never-told.md)
- [10413: after a kill, a repeat was read without its mark](10413-after-a-kill-a-repeat-was-read-without-its-mark.md)
- [10414: a TxId was accepted again for another account](10414-a-txid-was-accepted-again-for-another-account.md)
- [10704: a message of a file was dropped in silence](10704-a-message-of-a-file-was-dropped-in-silence.md)
- [10707: a sub-account with a party's name was refused](10707-a-sub-account-with-a-partys-name-was-refused.md)
- [10710: two issuers' events had one id in ISO 20022](10710-two-issuers-events-had-one-id.md)
- [10712: a dump from before the upgrade, restored in place, stopped the feed](10712-a-dump-from-before-the-upgrade-stopped-the-feed.md)
- [10713: an envelope from JAXB was refused](10713-an-envelope-from-jaxb-was-refused.md)
- [10801: a small file exhausted the gateway's memory](10801-a-small-file-exhausted-the-gateways-memory.md)
- [10803: a file of holds needed 150 times its size](10803-a-file-of-holds-needed-150-times-its-size.md)
- [10804: another member's coupons exhausted a gateway's memory](10804-another-members-coupons-exhausted-a-gateways-memory.md)
- [10806: files of bad messages exhausted the gateway's memory](10806-files-of-bad-messages-exhausted-the-gateways-memory.md)
- [11000: a proxy's passing `UNIMPLEMENTED` ended the gateway and the feed](11000-a-proxys-unimplemented-ended-the-gateway.md)
- [12102: the outbox over HTTPS listed a later file before an earlier one](12102-the-outbox-listed-a-later-file-before-an-earlier-one.md)
- [12103: moves that waited for one issuer stopped the whole gateway](12103-moves-that-waited-for-one-issuer-stopped-the-gateway.md)
- [12104: a hold waited for another party's release with the same TxId](12104-a-hold-waited-for-another-partys-release.md)
- [12105: a token's quota kept holds out of the gateway's HTTPS](12105-a-tokens-quota-kept-holds-out-of-https.md)
- [12106: holds were rejected at a token's renewal](12106-holds-were-rejected-at-a-tokens-renewal.md)
- [12107: behind one address, the gateway and the feed lost events](12107-behind-one-address-the-connectors-lost-events.md)
- [12109: a release that waited in the gateway lifted a later hold](12109-a-release-that-waited-lifted-a-later-hold.md)
- [12111: requests for statements kept holds in the inbox](12111-requests-for-statements-kept-holds-in-the-inbox.md)
- [12390: a statement's order or a bad file held up the whole inbox](12390-a-statement-or-a-bad-file-held-up-the-inbox.md)
- [12600: a release was denied for a hold from before the upgrade](12600-a-release-was-denied-for-a-hold-from-before-the-upgrade.md)
- [12601: a release over HTTPS lifted a hold that was posted after it](12601-a-release-over-https-lifted-a-later-hold.md)
- [12602: a move that waited could not be cancelled, and settled later](12602-a-move-that-waited-could-not-be-cancelled.md)
- [12603: a release behind a frozen offer's instruction was denied](12603-a-release-behind-a-frozen-offers-instruction-was-denied.md)
- [12604: a waiting move stopped another party's TxId](12604-a-waiting-move-stopped-another-partys-txid.md)
- [12605: a kill during a claim let a release lift a later hold](12605-a-kill-during-a-claim-let-a-release-lift-a-later-hold.md)
- [12606: after a kill, releases behind cancellations were denied](12606-after-a-kill-releases-behind-cancellations-were-denied.md)
- [12607: a sound message in an envelope is rejected](12607-a-sound-message-in-an-envelope-is-rejected.md) **(open)**
- [12901: after a kill, a gateway's release lifts the desk's later hold](12901-after-a-kill-a-release-lifts-the-desks-later-hold.md)

## Old formats under new code (34)

- [1270: a verifier of format 4 refuses the keys that this release exports](1270-an-old-verifier-refuses-new-keys.md)
- [1320: a hold was lost together with the upgrade](1320-a-hold-was-lost-with-the-upgrade.md)
- [2041: `govern upgrade` went ahead past sequencers that did not answer](2041-an-upgrade-went-past-silent-sequencers.md)
- [2500: an old client exported a false receipt](2500-an-old-client-exported-a-false-receipt.md)
- [2504: an older node dropped a hold](2504-an-older-node-dropped-a-hold.md)
- [3225: a repeated offer was refused after the upgrade, and settled](3225-a-repeated-offer-was-refused-after-the-upgrade-and-settled.md)
- [3400: the repair of twins undid a confirmed amendment](3400-the-repair-of-twins-undoes-a-confirmed-amendment.md)
- [3401: the repair of twins cancelled an offer that nobody had cancelled](3401-the-repair-of-twins-cancels-an-offer-that-nobody-cancelled.md)
- [3402: a funded part from before the upgrade was never made](3402-a-funded-part-from-before-the-upgrade-is-never-made.md)
- [3426: a party that came back after the upgrade got all again](3426-a-party-that-came-back-after-the-upgrade-got-all-again.md)
- [3432: an allegement from before the upgrade could not be matched](3432-an-allegement-from-before-the-upgrade-could-not-be-matched.md)
- [3442: `resume-log` dropped changes at a sequencer of format 5](3442-resume-log-dropped-changes-at-format-5.md)
- [3464. The upgrade forgot the ids of changes](3464-the-upgrade-forgot-the-ids-of-changes.md)
- [3465. An old revocation stopped a grant before the upgrade](3465-an-old-revocation-stopped-a-grant-before-the-upgrade.md)
- [3730: the upgrade trusted an outdated list of sequencers](3730-the-upgrade-trusted-an-outdated-list-of-sequencers.md)
- [3731: a late census reused offers' numbers](3731-a-late-census-reused-offer-numbers.md)
- [3869: every format's package had one version](3869-every-package-had-one-version.md)
- [4030: Python did not take a hold to a twin of format 5](4030-python-does-not-take-a-hold-to-a-twin-of-format-5.md)
- [4041: earlier states filled the disk of an older build](4041-earlier-states-filled-the-disk-of-an-older-build.md)
- [4046: `govern upgrade` passed over an old object server](4046-govern-upgrade-passes-over-an-old-object-server.md)
- [4480: twins that have drifted miss a cancellation before the upgrade](4480-twins-that-have-drifted-miss-a-cancellation-before-the-upgrade.md)
- [4482: a build that is put back ignores a deferred hold](4482-a-build-that-is-put-back-ignores-a-deferred-hold.md)
- [4484: a node of format 5 passes over a library's as_of](4484-a-node-of-format-5-passes-over-a-librarys-as-of.md)
- [4485: a hold without an id takes no revision before the upgrade](4485-a-hold-without-an-id-takes-no-revision-before-the-upgrade.md)
- [4486: a restart gives a grant a false conflict before the upgrade](4486-a-restart-gives-a-grant-a-false-conflict-before-the-upgrade.md)
- [5001: the upgrade stalled a member with a large book](5001-the-upgrade-stalled-a-member-with-a-large-book.md) **(open)**
- [10415: the changelog lacked a near miss's new name](10415-the-changelog-lacked-a-near-misss-new-name.md)
- [10500: the upgrade halted if the object store stopped first](10500-the-upgrade-halted-if-the-store-stopped-first.md)
- [10501: `--previous` kept members from vouching](10501-previous-kept-members-from-vouching.md)
- [10509: after `resume-log` had put format 7 in force, a small burst stayed too small](10509-a-resumed-log-left-a-small-burst-too-small.md)
- [10510: the upgrade lowered a quota that was just given](10510-the-upgrade-lowered-a-quota-that-was-just-given.md)
- [10513: members under `--previous` handed back no lost suspension](10513-members-under-previous-handed-back-nothing.md)
- [12700: the upgrade vouched against a member that had crashed](12700-the-upgrade-vouched-against-a-member-that-had-crashed.md)
- [13403: after the upgrade, a third side's date still makes the claims differ](13403-after-the-upgrade-a-third-sides-date-makes-the-claims-differ.md) **(open)**

## Consent after a lost log (49)

- [216: a rotation that was made again after `resume-log` aborted a sound trade](216-a-rotation-made-again.md)
- [260: a change of mandates that was made again started a total afresh twice](260-a-total-started-afresh-twice.md)
- [282: after `resume-log`, a replica confirmed a grant that its twin then revoked](282-a-grant-was-answered-and-then-undone.md)
- [415: after `resume-log`, revoked mandates, retired keys and removed governors counted again](415-what-was-taken-back-counted-again.md)
- [481: a restart made a node forget that it had lost its records of revocations](481-a-restart-hid-that-both-records-were-lost.md)
- [482: an old disk's journal of revocations outranked a damaged copy in the object store](482-an-old-disk-outranked-a-damaged-copy.md)
- [483: a damaged journal of revocations passed for whole](483-a-damaged-journal-passed-for-whole.md)
- [484: a listing showed a revocation before it had been kept](484-a-listing-showed-a-revocation-too-soon.md)
- [701: a revocation could reach the store and never the journal](701-a-revocation-was-stored-before-it-was-journalled.md)
- [760: a node that had restarted showed a revocation before it had been kept](760-a-restarted-node-showed-a-revocation-too-soon.md)
- [917: a lost claim of keys was not made again once its offset had been passed](917-a-lost-claim-whose-offset-was-passed.md)
- [2001: what was taken back is lost with every copy](2001-what-was-taken-back-is-lost-with-every-copy.md) **(open)**
- [2355: a hold became a cancellation after `resume-log`](2355-a-hold-becomes-a-cancellation-after-resume-log.md)
- [2358: the ledger waited for ever for a wiped twin's word](2358-the-ledger-waited-for-a-wiped-twin.md)
- [2650: a twin that was busy repeating was taken for absent](2650-a-busy-twin-was-taken-for-absent.md)
- [2651: a revocation was confirmed before it had a copy](2651-a-revocation-was-confirmed-before-it-had-a-copy.md)
- [2653: a cancelled offer was matched after `resume-log`](2653-a-cancelled-offer-is-matched-after-resume-log.md)
- [2703: an amended offer lost its age in matching](2703-an-amended-offer-lost-its-age-in-matching.md)
- [2850: the remainder of an offer lost its place](2850-the-remainder-of-an-offer-lost-its-place.md)
- [3028: a client could not hold or cancel after `resume-log`](3028-a-client-could-not-hold-or-cancel-after-resume-log.md)
- [3240: a cancelled offer of a lost party stopped its member](3240-a-cancelled-offer-of-a-lost-party-stops-its-member.md)
- [3244: a twin that was restoring was taken for absent](3244-a-twin-that-is-restoring-is-taken-for-absent.md)
- [3403: a cancelled offer has expired after `resume-log`](3403-a-cancelled-offer-has-expired-after-resume-log.md)
- [3404: a pause of the store had a restoring twin taken for absent](3404-a-pause-of-the-store-has-a-restoring-twin-taken-for-absent.md)
- [3461. A retried release lifted a hold after `resume-log`](3461-a-retried-release-lifted-a-hold-after-resume-log.md)
- [3601: a hold on what was held was lost by `resume-log`](3601-a-hold-on-what-was-held-was-lost-by-resume-log.md)
- [3602: a hold that was made again took a lost revision](3602-a-hold-that-was-made-again-took-a-lost-revision.md)
- [3603: a retried extension undid an earlier deadline after `resume-log`](3603-a-retried-extension-undid-an-earlier-deadline-after-resume-log.md)
- [3604: a retried grant undid a revocation after `resume-log`](3604-a-retried-grant-undid-a-revocation-after-resume-log.md)
- [3627: a cancelled trade was a fail after `resume-log`](3627-a-cancelled-trade-was-a-fail-after-resume-log.md)
- [3904: two withdrawn requests cancelled a trade after `resume-log`](3904-two-withdrawn-requests-cancelled-a-trade.md)
- [3940: an instruction that a restart took up forgot its lost hold](3940-an-instruction-that-a-killed-gateway-resumes-forgets-its-lost-hold.md)
- [3947: a cancelled trade was a fail after a second `resume-log`](3947-a-cancelled-trade-is-a-fail-after-a-second-resume-log.md)
- [4043: a released member was lost to a full disk](4043-a-released-member-was-lost-to-a-full-disk.md)
- [4103: a closed statement depended on the journal of retractions](4103-a-closed-statement-depended-on-the-journal-of-retractions.md)
- [4495: a released member that outgrows the spare room is lost](4495-a-released-member-that-outgrows-the-spare-room-is-lost.md) **(open)**
- [5004: cancellations made a member with a slow disk silent](5004-cancellations-made-a-member-with-a-slow-disk-silent.md)
- [7200: a request to cancel outlasted its lost withdrawal](7200-a-request-to-cancel-outlasted-its-lost-withdrawal.md)
- [7201: an attempt that met a frozen side was called contended](7201-an-attempt-that-met-a-frozen-side-was-called-contended.md)
- [8201: a lost first freeze allowed debits](8201-a-lost-first-freeze-allows-debits.md)
- [10503: a revoked mandate paid after a resumption and an upgrade](10503-a-revoked-mandate-paid-after-a-resumption-and-an-upgrade.md)
- [10507: a frozen instruction could not be given again with its present controls](10507-a-frozen-instruction-could-not-be-given-as-it-stood.md)
- [10508: `ACCOUNTS_FROZEN` was late by a second for each thousand parties](10508-the-alarm-for-frozen-accounts-was-late.md)
- [10511: a lost freeze was on no list](10511-a-lost-freeze-was-on-no-list.md)
- [12000: trades expired for good while an issuer had yet to reopen](12000-trades-expired-while-an-issuer-had-yet-to-reopen.md)
- [12004: a repeat that was refused had thawed its offer](12004-a-refused-repeat-had-thawed-its-offer.md)
- [12701: the upgrade froze the mandates of a member that had joined after an old resumption](12701-the-upgrade-froze-the-mandates-of-a-later-member.md)
- [12800: trades expired while an issuer had yet to reopen, if `resume-log` was the upgrade](12800-trades-expired-when-resume-log-was-the-upgrade.md)
- [12802: an issuer's reopenings reached the owners one at a time](12802-reopenings-reached-the-owners-one-at-a-time.md)

## Resuming a lost log (77)

- [106: `resume-log` lost commits from before the offset that it named](106-resume-log-names-the-wrong-offset.md)
- [107: `resume-log` passed over the archive](107-resume-log-passes-over-the-archive.md)
- [108: `resume-log` preferred an old disk to real ones](108-disk-put-back-is-given-up.md)
- [109: `resume-log` called commits lost that it kept](109-resume-log-calls-kept-commits-lost.md)
- [110: after `resume-log`, members with whole disks and backups never served again](110-resumed-log-strands-every-member.md)
- [120: a second disaster brought back a history that was given up](120-second-disaster-brings-a-history-back.md)
- [124: an order rested on what the archive had held when the replica started](124-an-order-rested-on-an-old-look.md)
- [128: copies from just after an order vouched for themselves](128-a-resumed-log-vouched-for-itself.md)
- [129: `resume-log` said that a void order had succeeded](129-a-void-order-was-said-to-have-succeeded.md)
- [130: disks with a void order took true segments out of the archive](130-a-void-order-destroyed-archived-segments.md)
- [131: a void order lost commits from before the offset of the next one](131-a-void-order-lost-commits-before-the-next-offset.md)
- [133: a disk with half of an order was neither repaired nor refused](133-half-of-an-order.md)
- [139: after a fork with a slow clock, `resume-log` named far too early an offset](139-a-fork-with-a-slow-clock-names-too-early-an-offset.md)
- [142: the offset that `resume-log` proposed rose before the order](142-the-offset-rose-after-the-dry-run.md)
- [165: a disk with a resumption that never took effect outranks the real ones](165-a-stray-resumption-outranks-the-real-disks.md)
- [166: a history that was given up comes back if the log is resumed while the store is away](166-a-history-comes-back-while-the-store-is-away.md)
- [185: after `resume-log`, a slow replica deleted the first segment of the new history](185-a-slow-replica-deletes-the-first-segment-after-a-resumption.md)
- [207: the receipt of a commit that was given up still verified](207-a-receipt-of-a-commit-that-was-given-up.md)
- [244: a fork with a slow clock left a segment that stopped the archive](244-a-fork-leaves-a-foreign-segment.md)
- [250: a claim of keys was given up, and its replica never made it again](250-a-claim-of-keys-was-given-up.md)
- [341: a resumed log did not reach the replicas with old disks](341-a-resumed-log-does-not-reach-old-disks.md)
- [375: the log halted again just after `resume-log`](375-resume-log-halts-again.md)
- [381: the survivors of a disaster were slow to raise the alarm](381-survivors-were-slow-to-raise-the-alarm.md)
- [382: a disk with a resumption that never took effect was not refused](382-a-disk-with-a-stray-resumption-never-catches-up.md)
- [397: after `resume-log`, a counterparty without room stopped another member](397-a-laggard-stops-a-repetition.md)
- [398: a rotation that came back after `resume-log` left its member without a backup](398-a-replayed-rotation-strands-a-member.md)
- [552: `resume-log` named an offset before what a disk held](552-an-offset-before-what-a-disk-holds.md)
- [620: an object store that was swapped in the middle of an order stopped the archive](620-a-swapped-store-stops-the-archive.md)
- [621: a fork with a slow clock undid revocations](621-a-fork-with-a-slow-clock-undid-revocations.md)
- [622: a real disk that turned up after an unnoticed fork was overwritten in silence](622-a-real-disk-was-overwritten-in-silence.md)
- [626: after a fork with a slow clock, a lost offset was not known to be abandoned](626-a-lost-offset-that-the-kept-branch-has-passed.md)
- [627: if only a member knows of a fork with a slow clock, it is told to give up too much](627-a-member-alone-knows-of-a-fork.md)
- [681: a backup that had been given up was named as the anchor, and a second disaster lost the member](681-an-abandoned-backup-as-the-anchor.md)
- [700: a sound anchor was given up for a damaged one](700-a-damaged-backup-became-the-anchor.md)
- [720: `resume-log` denied an order that had been obeyed](720-a-repeated-order-was-told-of-nothing.md)
- [721: a resumed log can have trades before its offset that no client was told of](721-a-resumed-log-keeps-what-was-never-committed.md)
- [722: a preview of `resume-log` could report a loss of everything](722-a-preview-reported-success.md)
- [724: a client of old disks could miss the trades of the real branch](724-a-client-of-old-disks-misses-the-real-branch.md)
- [810: a position does not say where a branch began that was started twice](810-a-branch-that-was-started-twice.md)
- [876: `resume-log` blamed the disks of a ledger that was running](876-resume-log-blamed-sound-disks.md)
- [896: an older copy of the object store made an order look void](896-an-older-store-made-an-order-look-void.md)
- [898: a lone disk gives up its last commits](898-a-lone-disk-gives-up-its-last-commits.md)
- [899: a repeated revocation undid a grant that was on its way at the order](899-a-repetition-revoked-a-later-grant.md)
- [910: a member of a lost branch halted the log again after every order](910-a-member-halted-the-log-after-every-order.md)
- [913: the offsets of a deposed leader's last entries were never in doubt](913-a-deposed-leaders-offsets-are-never-in-doubt.md)
- [914: the earlier runs of a lost branch were not given up](914-earlier-runs-of-a-lost-branch.md)
- [915: a note from before an order was taken to have had the archive](915-a-note-from-before-an-order.md)
- [916: a claim of keys at an offset in doubt was not searched for again](916-a-claim-of-keys-in-doubt.md)
- [924: a backup of a lost branch could become the anchor](924-a-lost-backup-became-the-anchor.md)
- [930: an order with slow clocks put the log ten seconds ahead](930-an-order-with-slow-clocks-put-the-log-ahead.md)
- [940: one member could halt the log again after every order](940-one-member-halted-the-log-after-every-order.md)
- [942: after a resumption, a member with new keys waited for its operator](942-a-member-waits-after-a-resumption.md)
- [961: `resume-log` gave up commits that the archive held](961-an-offset-rested-on-an-old-look.md)
- [2002: an upload that arrives after `resume-log`](2002-an-upload-that-arrives-after-resume-log.md)
- [2040: three branches of one term](2040-three-branches-of-one-term.md)
- [2103: `resume-log` failed after a large change](2103-resume-log-failed-after-a-large-change.md)
- [2450. A release that was given up lifted a later hold](2450-a-release-that-was-given-up-lifted-a-later-hold.md)
- [2503: a signed order survived `void-proposals`](2503-an-order-survived-void-proposals.md)
- [3040: another governor's change had lapsed when the log was resumed](3040-another-governors-change-had-lapsed.md)
- [3241: a resumed log dropped an extension](3241-a-resumed-log-dropped-an-extension.md)
- [3626: a resumed stream gave an offset that it called abandoned](3626-a-resumed-stream-gave-an-offset-that-it-called-abandoned.md)
- [3641: `resume-log` could not reach a moved sequencer](3641-resume-log-could-not-reach-a-moved-sequencer.md)
- [3643: `resume-log` on a new store stranded members that had kept their disks](3643-resume-log-on-a-new-store-stranded-members.md)
- [3840: a closed day's fail legs changed their order](3840-a-closed-days-fail-legs-changed-their-order.md)
- [3920: a full disk was never pruned after `resume-log`](3920-a-full-disk-was-never-pruned-after-resume-log.md)
- [4467: a close at an offset in doubt has no statement](4467-a-close-at-an-offset-in-doubt-has-no-statement.md)
- [4496: resume-log on a new store strands a member on a new disk](4496-resume-log-on-a-new-store-strands-a-member-on-a-new-disk.md)
- [4497: resume-log on a new store and an old disk strands all members](4497-resume-log-on-a-new-store-and-an-old-disk-strands-all-members.md)
- [6200: a count of resumptions came again](6200-a-count-of-resumptions-came-again.md)
- [8202: a governor's copy displaced a member's change](8202-a-governors-copy-displaced-a-members-change.md)
- [8203: a sequencer could revive a lapsed proposal](8203-a-sequencer-could-revive-a-lapsed-proposal.md)
- [8205: a member's old change displaced a governor's newer one](8205-a-members-old-change-displaced-a-governors-newer-one.md)
- [10310: one sub-account ended every stream with accounts at a resumed log](10310-one-sub-account-ended-streams-at-a-resumption.md)
- [10512: for 30 s after a resumption, the archive was the only copy](10512-the-archive-was-the-only-copy-after-a-resumption.md)
- [12201: the present governors could not resume the log, and a removed key could](12201-the-present-governors-could-not-resume-the-log.md)
- [12854: the present governors could not resume a log that nobody vouched for](12854-the-present-governors-could-not-resume-an-unvouched-log.md)
- [12855: the mediators waited for an upgrade that could not be repeated](12855-the-mediators-waited-for-an-upgrade-that-was-in-force.md)

## Sequencers' old disks and snapshots (62)

- [102: a replaced sequencer made a second majority](102-replaced-sequencer-makes-a-second-majority.md)
- [103: old disks went on when no witness answered](103-old-sequencer-disks-spend-cash-twice.md)
- [121: a machine that ran on from a snapshot voted at once](121-a-snapshot-with-memory-votes-at-once.md)
- [123: old disks that had committed a deposed leader's entries passed over the archive](123-old-disks-passed-over-the-archive.md)
- [135: a snapshot loses a commit that no witness in reach knows of](135-a-snapshot-that-no-witness-contradicts.md)
- [136: one machine that was put back halted the log with `LOG_LOST`](136-one-snapshot-halts-the-log.md)
- [137: a machine that was put back ended a second replica of five](137-a-snapshot-ends-a-second-replica.md)
- [140: old disks commit a deposed leader's last entries](140-old-disks-commit-a-deposed-leaders-entries.md)
- [141: a node that had read nothing vouched for old disks](141-an-empty-node-vouched-for-old-disks.md)
- [145: a deposed leader that woke went on with a follower that had been put back](145-a-deposed-leader-woke-beside-a-snapshot.md)
- [146: a slow election after the loss of the leader needed a witness](146-a-slow-election-needed-a-witness.md)
- [147: a candidate counted what witnesses had said before the election](147-old-words-of-witnesses-counted.md)
- [149: a leader that was put back stamped its lease twice, and was elected for that](149-a-leader-stamped-its-lease-twice.md)
- [171: a disk that was put back lost its last commits](171-a-disk-put-back-lost-its-last-commits.md)
- [240: a follower that had just started followed a leader that was put back](240-a-follower-that-started-followed-a-snapshot.md)
- [241: a snapshot of an earlier run halted the log](241-a-snapshot-of-an-earlier-run-halted-the-log.md)
- [242: a follower that was put back by a moment stayed behind](242-a-follower-put-back-by-a-moment.md)
- [243: old disks that brought a retirement back ended sound replicas](243-a-retirement-that-comes-back-ends-replicas.md)
- [290: the real object store does not halt sequencers that went on from old disks](290-the-real-store-does-not-halt-old-disks.md)
- [365: a leader stepped down while its only follower took a snapshot](365-a-leader-stepped-down-under-a-snapshot.md)
- [383: a robbed node on an old disk asked for a backup that need not exist](383-a-robbed-node-asked-for-too-late-a-backup.md)
- [386: a leader kept the lead for snapshots that never arrived](386-a-leader-stayed-for-snapshots-that-never-arrived.md)
- [628: a real disk is overwritten in silence if it has not marked the commits that are lost](628-an-unmarked-commit-is-overwritten.md)
- [640: sequencers that all ran on from snapshots asked no witness](640-all-machines-run-on-from-snapshots.md)
- [723: a snapshot that was stuck in its connection kept the leader from stepping down](723-a-stuck-snapshot-kept-the-lead.md)
- [780: four replicas of five waited for a witness](780-votes-in-touch-were-not-counted.md)
- [782: nobody could vouch for two replicas that had just started](782-no-witness-for-a-replica-that-had-just-started.md)
- [800: old disks vouched for themselves by what they archived](800-old-disks-vouched-for-themselves.md)
- [811: a log that had stalled made the store's note too old to vouch](811-a-stalled-log-outdated-the-stores-note.md)
- [820: a snapshot from the middle of the restart rule went on from old answers](820-a-snapshot-from-the-restart-rule.md)
- [821: sequencers that were all put back by under a second asked no witness](821-all-put-back-by-a-moment.md)
- [912: clients of old disks kept a deposed leader's last entries](912-clients-kept-a-deposed-leaders-entries.md)
- [986: a cold start waits for every sequencer](986-a-cold-start-waits-for-every-sequencer.md)
- [1190: two uncommitted tails beside a retired replica halt the log](1190-deposed-tails-beside-a-retired-replica.md)
- [1192: an old copy of a deposed leader's disk is turned away](1192-an-old-copy-of-a-deposed-leader.md)
- [1330: a snapshot misled an empty disk](1330-a-snapshot-misled-an-empty-disk.md) **(open)**
- [1332: a refill made the leader give way](1332-a-refill-made-the-leader-give-way.md)
- [1381: a tail was passed over, and then committed](1381-a-tail-was-passed-over-and-then-committed.md)
- [1465: a late append ended a replica that was being refilled](1465-a-late-append-ended-a-refill.md)
- [1466: half of the disks were put back after an election, and nothing raised the alarm](1466-half-the-disks-put-back-after-an-election.md)
- [1491: two starved sequencers of three hear no witness](1491-starved-survivors-hear-no-witness.md)
- [1530: a real disk was outvoted by old ones](1530-a-real-disk-was-outvoted-by-old-ones.md)
- [Bugs 1530 to 1533: five seeds of the last sweep](1530-five-seeds-of-the-last-sweep.md)
- [1532: a participant on an old disk deleted its anchor](1532-an-old-disk-deleted-its-anchor.md)
- [2090: copies from before a restart went unnoticed](2090-copies-from-before-a-restart-went-unnoticed.md)
- [2352: damage passed for a torn write](2352-damage-passed-for-a-torn-write.md)
- [2353: a store that was away vouches for old disks](2353-a-store-that-was-away-vouches-for-old-disks.md) **(open)**
- [3340: damage to the last write before a loss of power passed for a torn one](3340-damage-to-the-last-write-before-a-loss-of-power.md)
- [3341: copies from before a ledger's first start went unnoticed](3341-copies-from-before-the-first-start-go-unnoticed.md)
- [3342: a restart waits for a node that has lost its disk](3342-a-restart-waits-for-a-wiped-node.md)
- [3642: a moved leader waited for witnesses that could not find it](3642-a-moved-leader-waited-for-witnesses-that-could-not-find-it.md)
- [3680: a snapshot held up the event loop](3680-a-snapshot-held-up-the-event-loop.md)
- [4441: a real disk that is back just before old ones elect is outvoted](4441-a-real-disk-is-back-just-before-an-election.md)
- [5100: crashed members vouched for old disks](5100-crashed-members-vouched-for-old-disks.md)
- [6150: a revived tail passes for a lost commit](6150-a-revived-tail-passes-for-a-lost-commit.md)
- [9405: an old machine ended a healthy replica](9405-an-old-machine-ended-a-healthy-replica.md) **(open)**
- [9803: a cold start waits for a replica that dies before its first stamp](9803-a-cold-start-waits-for-a-replica-that-dies-before-its-first-stamp.md) **(open)**
- [10100 and 10504: a store that was only slow could not vouch](10100-a-slow-store-could-not-vouch.md)
- [10105: one full disk halted a cold start](10105-one-full-disk-halted-a-cold-start.md)
- [10700: a bucket with versions stopped vouching after days](10700-a-bucket-with-versions-stopped-vouching.md)
- [13500: a copy that was put back silenced the neighbours](13500-a-copy-put-back-silenced-the-neighbours.md)
- [13501: a member's folder showed who else had traded](13501-a-members-folder-showed-who-else-had-traded.md)

## Keys, governance and bundles (93)

- [112: a start with the old seed file restored a forged backup](112-backup-under-retired-keys-restored.md)
- [114: the folder that `govern` said to copy overwrote a rotated seed](114-the-folder-to-copy.md)
- [115: submitting an admission again deleted the member's only seed](115-an-admission-submitted-again.md)
- [116: two `new-keys` at once lost a seed](116-two-new-keys-at-once.md)
- [117: a rotation to keys that no node had could not be undone](117-a-rotation-to-keys-that-nobody-has.md)
- [173: a late message of a retired replica sets the time back](173-a-retired-replica-sets-the-time-back.md)
- [180: a waiver gave up legs that an honest node had](180-a-waiver-gave-up-legs-of-a-node-that-was-down.md)
- [217: after a theft, an instruction showed as failed although its legs had committed](217-failed-although-its-legs-committed.md)
- [287: a seed file lost its access control list](287-a-seed-file-lost-its-access-control-list.md)
- [314: a routine rotation stranded a node that then lost its disk](314-routine-rotation-strands-a-wiped-node.md)
- [327: `sudo harbourline new-keys` stopped the node](327-new-keys-under-sudo.md)
- [328: a retirement was confirmed before it was saved](328-retirement-is-confirmed-before-it-is-saved.md)
- [376: a rotation strands a node that has just been restored](376-rotation-strands-a-node-that-has-just-been-restored.md)
- [384: a robbed node stopped for votes that it did not need](384-a-robbed-node-stopped-for-votes-that-it-did-not-need.md)
- [403: an applicant that named an existing machine was handed that machine's secrets](403-an-applicant-names-anothers-machine.md)
- [405: a removed governor retired a sequencer](405-removed-governor-retires-a-sequencer.md)
- [412: a thief could crash a node for ever](412-decoys-overflow-the-attempts.md)
- [413: a thief made thousands of commits that each needed a waiver](413-a-waiver-for-each-commit.md)
- [417: a stolen `api.key` or `node.key` held for ever](417-stolen-tls-keys.md)
- [424: the parties of a node shared one sealing key](424-parties-shared-a-sealing-key.md)
- [426: a former governor read later names](426-a-former-governor-reads-later-names.md)
- [427: the archive's key could not be replaced](427-the-archives-key-cannot-be-replaced.md)
- [460: spare records brought a sequencer's stolen key back](460-spare-records-bring-a-stolen-key-back.md)
- [465: a forged backup that a node was restored from gets a voucher](465-a-restored-forgery-gets-a-voucher.md)
- [680: a backup that was under way as new keys were made got no voucher](680-a-backup-under-way-got-no-voucher.md)
- [703: a seed file was given its folder's access control list](703-a-seed-file-got-its-folders-list.md)
- [740: a thief's open connection outlasted a sequencer's new key](740-a-thiefs-connection-outlasted-the-key.md)
- [741: the addresses that a thief had announced outlasted a sequencer's new key](741-a-thiefs-addresses-outlasted-the-key.md)
- [746: a file that was left over kept the archive's key from being replaced](746-a-leftover-file-kept-the-archives-key.md)
- [748: a file from an earlier replacement brought a stolen archive key back](748-an-older-leftover-brought-a-stolen-key-back.md)
- [761: a damaged catalog cost the earlier backups their vouchers](761-a-damaged-catalog-cost-earlier-backups-their-vouchers.md)
- [763: a rotation during a restore stranded a node that had no record](763-a-rotation-during-a-restore-strands-a-node.md)
- [874: `rekey-archive` took a stalled sequencer for stopped](874-a-stalled-sequencer-passed-for-stopped.md)
- [875: keys that were in force already were reported as new](875-old-keys-were-reported-as-new.md)
- [892: a waiver does not free a robbed node while a member withholds its answer](892-a-waiver-waits-for-a-hostile-member.md) **(open)**
- [893: a backup was promised although its voucher had been refused](893-a-backup-without-its-voucher-was-promised.md)
- [920: a sequencer's key that had been replaced was certified again](920-a-replaced-key-was-certified-again.md)
- [922: a repeated waiver was reported as made](922-a-repeated-waiver-was-reported-as-made.md)
- [923: `rekey-archive` took a sequencer with a replaced key for stopped](923-a-sequencer-with-a-replaced-key-passed-for-stopped.md)
- [970: with an expired API certificate, all was well](970-credentials-that-run-out.md)
- [975: a renewed key of the object store was not read](975-a-renewed-store-key-was-not-read.md)
- [977: `wrap-keys` failed on a module that demands a zeroed nonce](977-a-module-that-chooses-its-nonce.md)
- [993: with a million instruments, each change of the registry stopped commits for 2 s](993-a-large-registry-stalled-trades.md)
- [1220: sequencers write the whole registry](1220-sequencers-write-the-whole-registry.md)
- [1230: the old process of a moved replica ended a sound one](1230-a-moved-replicas-old-process-ended-a-sound-one.md)
- [1341: a coordinator that allowed netting never released again after a rotation](1341-coordinator-idle-after-rotation.md)
- [1391: two offers for one date did not match if its opening moved between them](1391-a-moved-opening-parts-two-offers.md)
- [1467: a newcomer applied a rotation of its keys without looking for their fate](1467-a-newcomer-applied-a-rotation-unclaimed.md)
- [1512: the Debian package took a user's keys along](1512-the-package-took-a-users-keys.md)
- [2100: the sequencers of a lost site could not be moved](2100-a-lost-sites-sequencers-could-not-be-moved.md)
- [2105: a move during a halt could never be announced](2105-a-move-during-a-halt-deadlocked.md)
- [2107: an outdated registry ended a member](2107-an-outdated-registry-ended-a-member.md)
- [2108: a retirement was confirmed that no replica had taken](2108-a-retirement-that-nobody-took.md)
- [2109: the old process of a second move blocked restarts](2109-an-old-process-blocked-restarts.md)
- [2306: a pending trade was dropped by a rotation](2306-a-pending-trade-was-dropped-by-a-rotation.md)
- [2502: an abandoned proposal undid a later correction](2502-an-abandoned-proposal-undid-a-correction.md)
- [2506: `update-bundle` brought a replaced key back](2506-an-update-brought-a-replaced-key-back.md)
- [2507: an admission dropped the tenants' quotas](2507-an-update-dropped-an-operators-settings.md)
- [2509: a sequencer that was moved as the manual says could not start](2509-a-moved-sequencer-could-not-start.md)
- [2511: `run` tried a wrong PIN again if the log was unwritable](2511-run-tried-a-wrong-pin-again.md)
- [2810: a folder's marker stopped `rekey-archive`](2810-a-folder-marker-stopped-rekey-archive.md)
- [2853: an offer left its date when the opening moved](2853-an-offer-left-its-date.md)
- [2902: every bundle listed every party](2902-bundles-listed-every-party.md)
- [2905: fresh keys from a lagging twin refuted a genuine receipt](2905-fresh-keys-refuted-a-genuine-receipt.md)
- [3242: an admission's update brought replaced keys back](3242-an-admissions-update-kept-replaced-keys.md)
- [3488: a first move's file overrode the second move](3488-a-first-moves-file-overrode-the-second-move.md)
- [3628: a repeated allegement lost its date when the opening moved](3628-a-repeated-allegement-lost-its-date-when-the-opening-moved.md)
- [3640: two sequencers that were moved during a halt never met](3640-two-sequencers-moved-during-a-halt-never-met.md)
- [3732: an overtaken list of names undid a correction](3732-an-overtaken-list-of-names-undid-a-correction.md)
- [3864: a move during a halt sorted before older updates](3864-a-move-during-a-halt-sorted-first.md)
- [3865: no sequencer could be moved when none answered](3865-no-move-when-no-sequencer-answered.md)
- [3866: new sequencers missed a renewal of the bucket's key](3866-new-sequencers-missed-a-renewed-key.md)
- [3867: a move off a shared machine takes its neighbours along](3867-a-move-takes-its-neighbours-along.md)
- [3900: a mismatched coordination blocked its correction at twins](3900-a-mismatched-coordination-blocked-its-correction.md)
- [3921: a move during a halt could not be announced while another sequencer was away](3921-a-move-during-a-halt-could-not-be-announced.md)
- [4040: `status` on a bundle lost a moved sequencer](4040-status-on-a-bundle-lost-a-moved-sequencer.md)
- [4044: a thief's copy has the log pruned past the real node](4044-a-thiefs-copy-has-the-log-pruned-past-the-real-node.md) **(open)**
- [4045: machines that wrapped their keys at once could not open them](4045-twins-that-wrap-together-make-two-keys-of-one-label.md)
- [4048: a mediator finds no moved sequencer](4048-a-mediator-finds-no-moved-sequencer.md)
- [4221: a second move to one host stopped the first replica](4221-a-second-move-to-one-host-stopped-the-first.md)
- [4222: the old machine ran a moved sequencer again](4222-the-old-machine-ran-a-moved-sequencer-again.md)
- [4440: `update-bundle` skipped a moved sequencer's former neighbours](4440-update-bundle-skipped-former-neighbours.md)
- [4462: a passing failure of a hardware token was kept until a restart](4462-a-passing-failure-of-a-hardware-token-was-kept-until-a-restart.md)
- [4489: a payment gets a date that governance passes over](4489-a-payment-gets-a-date-that-governance-passes-over.md)
- [4491: a sealed trade is dropped after a rotation](4491-a-sealed-trade-is-dropped-after-a-rotation.md)
- [9400: a claim of keys waited for its own node to read](9400-a-claim-of-keys-waited-for-its-own-node.md)
- [10392: a governor and an issuer took a holding for nothing](10392-a-governor-and-an-issuer-took-a-holding-for-nothing.md)
- [12202: a thief's coupon outlasted the rotation](12202-a-thiefs-coupon-outlasted-the-rotation.md)
- [12203: a move that was cut short left the replica in its old bundle](12203-a-move-that-was-cut-short-left-the-replica-in-its-old-bundle.md)
- [12204: a governor's removal could not be run again](12204-a-governors-removal-could-not-be-run-again.md)
- [12205: a lapsed order was said to lack signatures](12205-a-lapsed-order-was-said-to-lack-signatures.md)
- [12206: a moved sequencer ignored later moves in its own file](12206-a-moved-sequencer-ignored-later-moves-in-its-file.md)
- [12207: a twin that took the wrapped seed ended at the rotation](12207-a-twin-that-took-the-wrapped-seed-ended-at-the-rotation.md)

## Backups, the archive and the object store (100)

- [105: an altered archive made a party show a committed trade as aborted](105-altered-archive-splits-a-trade.md)
- [111: a backup's object that could not be read was never replaced](111-an-unreadable-part-is-never-replaced.md)
- [122: one member that was down held the whole archive](122-a-member-that-is-down-holds-the-archive.md)
- [125: two replicas stay halted after an outage of the object store](125-a-halt-outlasts-the-stores-outage.md)
- [132: the real object store passed for an older copy, and halted nobody](132-the-real-store-passed-for-an-older-copy.md)
- [138: a pruning of a full archive that was cut short looked like a gap](138-a-pruning-cut-short-looks-like-a-gap.md)
- [144: old heartbeats put a follower that had been paused in touch](144-old-heartbeats-put-a-follower-in-touch.md)
- [163: an upload took the archive's reserve back before pruning had used it](163-an-upload-took-the-reserve-back.md)
- [164: time that was made up made the object store's last note look old](164-time-that-was-made-up-outdated-the-stores-note.md)
- [175: a replaced object store forgot a twin's longer history](175-a-replaced-store-forgets-the-longer-history.md)
- [194: a twin deleted the backup that stood in for a replica's anchor](194-a-twin-deletes-what-stood-in-for-an-anchor.md)
- [206: a read of a receipt condemned a sound store](206-a-receipt-condemned-a-sound-store.md)
- [220: a node pruned history that no client had had a chance to read](220-history-pruned-before-it-could-be-read.md)
- [284: a restart made a replica forget which backups were its own](284-a-restart-forgot-which-backups-were-its-own.md)
- [285: older records put a timeout or a sequencer's address back into the cluster's file](285-older-records-put-a-setting-back.md)
- [302: a node that restored was sent no trades](302-restored-issuer-gets-no-trades.md)
- [304: a full archive was never pruned](304-full-archive-is-never-pruned.md)
- [305: the archive crowded out the backups that would have let it be pruned](305-archive-crowds-out-backups.md)
- [306: sequencers whose disks had filled during an outage of the store freed nothing when it was back](306-full-sequencer-disks-halt-for-good.md)
- [307: pruning fell behind without bound or alarm](307-pruning-falls-behind.md)
- [308: a leader without the object store kept the lead](308-leader-without-the-store.md)
- [311: a loss of power at the object server made the sequencers refuse it as an older copy](311-unsynced-mark-condemns-the-object-store.md)
- [317: a dead twin's hold never lapsed once backups failed](317-dead-twins-hold-stops-backups-for-good.md)
- [318: a restored replica filled the quota for good](318-a-restored-replica-fills-its-quota-for-good.md)
- [319: one empty segment ended pruning](319-one-empty-segment-ends-pruning.md)
- [320: one wrong bit in a segment stranded a twin](320-damaged-segment-strands-a-twin.md)
- [321: a damaged marker halted the ledger](321-damaged-marker-halts-the-ledger.md)
- [323: a sound node could not start while the object store was away](323-sound-node-needs-the-store-to-start.md)
- [324: a shorter history freed nothing on a full disk](324-full-disk-is-not-cured-by-shorter-history.md)
- [329: an object server that failed while it labelled a new store never finished](329-half-labelled-store-stays-unlabelled.md)
- [345: a store that had just been labelled again passed for an older copy](345-a-new-label-passes-for-an-older-copy.md)
- [361: after the decision timeout is shortened, a restored replica promises too much](361-a-shorter-timeout-promises-too-much.md)
- [367: a full archive left a hole where a member reads back its votes](367-a-hole-where-votes-are-read-back.md)
- [377: a replica's old machine made the object store look like an older copy](377-an-old-machine-made-the-store-look-old.md)
- [385: a replica with an old store waited for a backup that nobody had](385-an-old-store-waits-for-a-backup-that-nobody-has.md)
- [393: a sequencer that was started on a full disk ended](393-sequencer-ends-when-started-on-a-full-disk.md)
- [401: one request with no credentials killed the object server](401-stranger-crashes-the-object-server.md)
- [404: a counterparty could make an instruction and a mandate irrevocable](404-irrevocable-instructions.md)
- [414: one tenant used up the object server's inodes](414-tenant-uses-up-the-inodes.md)
- [416: whoever was on the path could pretend that a backup was stored](416-forged-answers-of-the-object-server.md)
- [419: a tenant could fill the object server's memory](419-a-tenant-fills-the-object-servers-memory.md)
- [421: a tenant that hung up got round the object server's bounds](421-a-tenant-hangs-up.md)
- [423: a deletion that was repeated took a later backup](423-a-deletion-was-repeated.md)
- [428: a planted catalog stopped the tidying of backups](428-a-planted-catalog-stopped-the-tidying.md)
- [430: a repeated deletion raced with a put](430-a-repeated-deletion-raced-with-a-put.md)
- [470: a member that wrote faster than the object store had others' trades refused](470-one-member-fills-the-backlog.md)
- [495: a second restart pruned history that no client had had a chance to read](495-a-second-restart-pruned-unread-history.md)
- [602: a full archive stayed full](602-a-full-archive-stayed-full.md)
- [604: an object server logged a routine refusal as an error](604-a-refused-put-was-logged-as-an-error.md)
- [704: a backup that was taken at a start held the whole log while the store was full](704-a-backup-at-a-start-held-the-whole-log.md)
- [745: a put that was repeated replaced a later object](745-a-put-was-repeated.md)
- [762: the first backup after a twin's held the whole log while the store was full](762-a-backup-after-a-twins-held-the-whole-log.md)
- [831: tidying deleted an anchor whose catalog was damaged](831-tidying-deleted-a-damaged-anchor.md)
- [832: a deletion that lands late takes the anchor](832-a-late-deletion-takes-the-anchor.md)
- [833: a restart kept a full store full](833-a-restart-kept-a-full-store-full.md)
- [850: a pruning that must delete before its marker looks like a gap](850-deleting-before-the-marker-looks-like-a-gap.md)
- [891: the sequencer and the object store can tell that a member revokes or cancels](891-a-revocation-can-be-told-from-other-notices.md) **(open)**
- [925: an anchor whose catalog was missing at a start was not reported](925-a-missing-anchor-is-not-reported-after-a-start.md)
- [926: a deletion that lands late takes a part that has been stored again](926-a-late-deletion-takes-a-part-that-was-stored-again.md)
- [928: a missing anchor that no catalog recorded was not reported after a start](928-an-anchor-that-no-catalog-records.md)
- [950: an object store that was busy counted as damaged](950-a-busy-store-counted-as-damaged.md)
- [974: a bucket with Object Lock took no upload, and some servers no deletion](974-a-bucket-with-object-lock.md)
- [985: a minute without the object store stopped all trades](985-a-minute-without-the-store.md)
- [1461: a follower tried to upload a segment that had left its memory](1461-a-follower-uploaded-an-outline.md)
- [2003: a hole in the middle of the archive raises no alarm](2003-a-hole-in-the-archive-raises-no-alarm.md)
- [2004: an empty 404 passed for a missing object](2004-an-empty-404-passed-for-a-missing-object.md)
- [2104: a mediator that was away needed the object store](2104-a-mediator-that-was-away-needed-the-store.md)
- [2301: `HISTORY_PRUNED` named an offset that failed](2301-history-pruned-named-an-offset-that-failed.md)
- [3009: the same legs as a pruned trade were a conflict](3009-the-same-legs-as-a-pruned-trade-were-a-conflict.md)
- [3228: a change of priority put a deadline back](3228-a-change-of-priority-put-a-deadline-back.md)
- [3243: all consent was withdrawn long after the store was replaced](3243-all-consent-is-withdrawn-long-after-the-store-was-replaced.md)
- [3405: a paused replica took its restoring twin for absent](3405-a-paused-replica-takes-its-restoring-twin-for-absent.md)
- [3441: others spoke for a wiped node whose backup knew more](3441-others-spoke-for-a-wiped-nodes-backup.md)
- [3681: an unanswered upload waited 17 minutes](3681-an-unanswered-upload-waited-17-minutes.md)
- [3735: a backlog that exceeds the store's room stops trades](3735-a-backlog-exceeds-the-stores-room.md)
- [3860: two replicas with one number deleted each other's backups](3860-two-replicas-with-one-number-deleted-backups.md)
- [3863: the object server was stopped before the sequencers](3863-the-object-server-was-stopped-first.md)
- [4042: a twin with a full disk never came back](4042-a-twin-with-a-full-disk-never-came-back.md)
- [4047: `label-store` as root shut the sequencers out of the archive](4047-label-store-as-root-shuts-the-sequencers-out-of-the-archive.md)
- [4220: earlier states left a restore no room](4220-earlier-states-left-a-restore-no-room.md)
- [4224: ordering stays halted although the object store is back](4224-a-store-that-comes-back-does-not-end-a-bare-quorums-halt.md)
- [4500: altered bytes in the archive raise no alarm](4500-altered-bytes-in-the-archive-raise-no-alarm.md)
- [5002: a wiped node stalled over its open instructions](5002-a-wiped-node-stalled-over-its-open-instructions.md)
- [5085: a variable overrode the store's endpoint](5085-a-variable-overrode-the-stores-endpoint.md)
- [5086: a store that takes no more notes raised no alarm](5086-notes-failed-in-silence.md)
- [8901: the decider gave up on a slow backup](8901-the-decider-gave-up-on-a-slow-backup.md)
- [8902: a node was ready 44 s behind the log](8902-a-node-was-ready-44-seconds-behind.md)
- [9100: damage stayed unseen until the backups were lost](9100-damage-stayed-unseen-until-the-backups-were-lost.md)
- [9404: the scrub of a growing backup never came round](9404-the-scrub-never-came-round.md)
- [9800: pruning failed another replica's job, which raised `ARCHIVE_FAILING`](9800-pruning-failed-another-replicas-job.md)
- [9801: an object that was deleted from `kept/` raised no alarm](9801-a-deleted-kept-object-raised-no-alarm.md) **(open)**
- [10101: the archive's budget turned an outage of the store into a lasting halt](10101-the-budget-turned-an-outage-into-a-halt.md)
- [10102: full sequencer disks stayed full after restarts](10102-full-disks-stayed-full-after-restarts.md)
- [10506: `status` said that trades settle while all were refused](10506-status-said-that-trades-settle.md)
- [10608: a coupon that pays later stops all pruning](10608-a-coupon-that-pays-later-stops-all-pruning.md) **(open)**
- [12480: a full object server was reported as a lack of privileges](12480-a-full-object-server-spoke-of-privileges.md)
- [12850: a day of grace filled the spare room, and stranded an absent member](12850-a-day-of-grace-stranded-an-absent-member.md)
- [12851: a restart filled the spare room with what an absent member had](12851-a-restart-filled-the-spare-room.md)
- [12852: a new leader refused every trade below the budget's mark](12852-a-new-leader-refused-every-trade-below-the-mark.md)
- [12856: two full disks that lag never free themselves](12856-two-full-disks-that-lag-never-free-themselves.md) **(open)**

## Dates, deadlines and statements (74)

- [781: a candidate's questions made each of its elections fail](781-a-candidate-voided-its-own-canvass.md)
- [871: `--settle-by` passed over a time's zone](871-a-time-zone-was-passed-over.md)
- [1262: a closed statement gained fails](1262-a-closed-statement-gained-fails.md)
- [1481: cash was saved across the day's cut-off](1481-cash-was-saved-across-the-cut-off.md)
- [1520: undecided batches made a party's gross trades fail](1520-an-undecided-batch-held-up-gross-trades.md)
- [2013: offers for one date never matched](2013-offers-for-one-date-never-matched.md)
- [2210: a fail was no longer failing once its day left the calendar](2210-a-fail-was-no-longer-failing.md)
- [2211: a repeat conflicted after its day was extended](2211-a-repeat-conflicted-after-its-day-was-extended.md)
- [2213: a funded trade paused through the cut-off](2213-a-funded-trade-paused-through-the-cut-off.md)
- [2356: a span passes for a repeat of another deadline](2356-a-span-passes-for-a-repeat-of-another-deadline.md)
- [2604: a ring was not tried behind 20,000 larger fails](2604-a-ring-was-not-tried-behind-20000-larger-fails.md) **(open)**
- [2700: a later part shrank a fail](2700-a-later-part-shrank-a-fail.md)
- [2701: an unmatched offer was a fail](2701-an-unmatched-offer-was-a-fail.md)
- [2702: a same-day fail was listed a day late](2702-a-same-day-fail-was-listed-a-day-late.md)
- [2704: Python took no date as a deadline](2704-python-took-no-date-as-a-deadline.md)
- [2709: a statement at the close lacked its fails](2709-a-statement-at-the-close-lacked-its-fails.md)
- [2803: an extended day settled the next day's trades](2803-an-extended-day-settled-the-next-days-trades.md)
- [2804: a new calendar booked a closed day again](2804-a-new-calendar-booked-a-closed-day-again.md)
- [3025: a trade was a fail before its date](3025-a-trade-was-a-fail-before-its-date.md)
- [3029: an allegement made up a date that never matched](3029-an-allegement-made-up-a-date-that-never-matched.md)
- [3060: a withdrawn close ended trades](3060-a-withdrawn-close-ended-trades.md)
- [3061: an extension of a closed day was confirmed](3061-an-extension-of-a-closed-day-was-confirmed.md)
- [3062: an empty calendar forgot closed days](3062-an-empty-calendar-forgot-closed-days.md)
- [3063: a repeat with an earlier close was taken](3063-a-repeat-with-an-earlier-close-was-taken.md)
- [3201: a low payment went first if the payee gave the date](3201-a-low-payment-went-first-if-the-payee-gave-the-date.md)
- [3202: a ring was not netted on a day that was brought forward](3202-a-ring-was-not-netted-on-a-day-that-was-brought-forward.md)
- [3203: a lifted hold bound a side to the cut-off](3203-a-lifted-hold-bound-a-side-to-the-cut-off.md)
- [3223: a moved opening alleged an offer twice](3223-a-moved-opening-alleged-an-offer-twice.md)
- [3224: kept days outgrew a calendar](3224-kept-days-outgrew-a-calendar.md)
- [3226: offers due at night were under no date](3226-offers-due-at-night-were-under-no-date.md)
- [3227: a repeat was refused on a new holiday](3227-a-repeat-was-refused-on-a-new-holiday.md)
- [3435: a party that a token added got no statements](3435-a-party-that-a-token-added-got-no-statements.md)
- [3483: a counterparty's deadline at the close was a fail of two days](3483-a-counterpartys-deadline-at-the-close-was-a-fail-of-two-days.md)
- [3484: an empty calendar changed a closed day's fails](3484-an-empty-calendar-changed-a-closed-days-fails.md)
- [3485: a withdrawn close ended the trades of a node that was down](3485-a-withdrawn-close-ended-the-trades-of-a-node-that-was-down.md)
- [3486: a close in the past listed its expiries on the next day](3486-a-close-in-the-past-listed-its-expiries-on-the-next-day.md)
- [3487: a day that was listed again kept its withdrawn close](3487-a-day-that-was-listed-again-kept-its-withdrawn-close.md)
- [3502: a ring of five was not netted beside later fails](3502-a-ring-of-five-was-not-netted-beside-later-fails.md)
- [3621: no statements came after a rehearsal](3621-no-statements-came-after-a-rehearsal.md)
- [3625: a payment after the last listed day got a closed date](3625-a-payment-after-the-last-listed-day-got-a-closed-date.md)
- [3631: a token's quota blocked an earlier deadline given as a date](3631-a-tokens-quota-blocked-an-earlier-deadline-given-as-a-date.md)
- [3841: an empty calendar forgets a rehearsal's closed days](3841-an-empty-calendar-forgets-a-rehearsals-closed-days.md)
- [3842: a third party's deadline at the close was a fail of two days](3842-a-third-partys-deadline-at-the-close-is-a-fail-of-two-days.md)
- [3941: an instruction for a holiday passed for a repeat](3941-a-repeat-with-a-holiday-as-its-date-is-accepted.md)
- [3946: a date that was rehearsed twice got no second statements](3946-a-date-that-is-rehearsed-twice-gets-no-second-statements.md)
- [3960: a low payment with its own date overtook a released one](3960-a-low-payment-with-its-own-date-overtook-a-released-one.md)
- [3980: a deadline that was told after the close was a fail of two days](3980-a-deadline-that-is-told-after-the-close-is-a-fail-of-two-days.md)
- [3981: a calendar that was played again dropped a day that had closed](3981-a-replayed-calendar-drops-a-day-that-had-closed.md)
- [4001: a withdrawn close ended an offer that matched under it](4001-a-withdrawn-close-ended-an-offer-that-matched-under-it.md)
- [4002: a remainder that expired behind a part was no fail](4002-a-remainder-that-expires-behind-a-part-is-no-fail.md)
- [4005: a cancelled side's deadline did not follow its close](4005-a-cancelled-sides-deadline-did-not-follow-its-close.md)
- [4007: a party with two deadlines outlived the close](4007-a-party-with-two-deadlines-outlived-the-close.md)
- [4028: a refusal at the end of a span was not final](4028-a-refusal-at-the-end-of-a-span-was-not-final.md)
- [4102: a match in flight over the close was missing from the buyer's fails](4102-a-match-in-flight-over-the-close-was-missing-from-the-buyers-fails.md)
- [4104: an expiry that a node passes on late is a fail of two days](4104-an-expiry-that-a-node-passes-on-late-is-a-fail-of-two-days.md)
- [4321: a halt over the close makes a fail of two days](4321-a-halt-over-the-close-makes-a-fail-of-two-days.md)
- [4401: a match just before the close was a fail of the seller alone](4401-a-match-just-before-the-close-was-a-fail-of-the-seller-alone.md) **(open)**
- [4494: a cancelled trade is a fail at a replica without its record](4494-a-cancelled-trade-is-a-fail-at-a-replica-without-its-record.md)
- [5000: moving a day stalled a member with a large book](5000-moving-a-day-stalled-a-member-with-a-large-book.md) **(open)**
- [5101: a late holiday gave a payment two value dates](5101-a-late-holiday-gave-a-payment-two-value-dates.md)
- [6500: two offers for one offset never matched](6500-two-offers-for-one-offset-never-matched.md)
- [6650: an instruction that comes late shows an opening that had been moved](6650-a-late-instruction-shows-an-opening-that-was-moved.md)
- [7000: an offer's span counted from the node's offset](7000-an-offers-span-counted-from-the-nodes-offset.md)
- [7402: a ring's batches never reached the log](7402-a-rings-batches-never-reached-the-log.md)
- [7500: a closed day was given other hours, and the command succeeded](7500-a-closed-day-was-given-other-hours-without-a-word.md)
- [7501: a first calendar was refused for a false reason](7501-a-first-calendar-was-refused-for-a-false-reason.md)
- [9902: deadlines that fall together take the whole core](9902-deadlines-that-fall-together-take-the-whole-core.md) **(open)**
- [9903: a day that was moved at the last minute took quadratic time](9903-a-day-moved-at-the-last-minute-took-quadratic-time.md)
- [10003: a trade settled before its settlement date](10003-a-trade-settled-before-its-date.md)
- [10004: an extended day ended the trade of a node that went down](10004-an-extended-day-ended-a-trade.md)
- [10302 to 10304: claims left out trades, differed between the sides, or guessed](10302-claims-left-out-trades-or-guessed.md)
- [10390: a coupon that no leg holds stayed due, and a payment ended after `ID.255`](10390-a-coupon-that-no-leg-holds-stayed-due.md) **(open)**
- [10391: returning one unit stranded the rest of a matured holding](10391-returning-one-unit-stranded-the-rest-of-a-holding.md)
- [12801: a late cancellation denied the claim on a coupon that was paid](12801-a-late-cancellation-denied-the-claim-on-a-paid-coupon.md)

## Priorities and netting (58)

- [215: a larger instruction took new funds ahead of smaller ones](215-larger-instruction-jumps-the-queue.md)
- [991: a batch with time to spare starved the trades that had none](991-a-burst-starves-other-trades.md) **(open)**
- [1281: a high priority filled the log with recounts, and was never released](1281-high-priorities-recount-without-end.md)
- [1340: the netting agent could hold any id at an issuer's node](1340-agent-holds-guessed-id.md)
- [1401. An instruction went on after a hundredth attempt that had crossed a batch](1401-a-batch-hid-the-hundredth-attempt.md)
- [1402. `GetTrade` did not show that a batch held a trade](1402-a-batch-was-not-shown-in-flight.md)
- [1440: a stream of small deliveries starved a large one](1440-small-deliveries-starved-a-large-one.md)
- [1452: a funded instruction expired behind an overtaken one](1452-a-funded-instruction-expired-behind-an-overtaken-one.md)
- [1525: a high priority behind another was said to wait for its next attempt](1525-a-blocked-high-priority-named-the-wrong-obstacle.md)
- [2014: a blocked priority named the wrong obstacle](2014-a-blocked-priority-named-the-wrong-obstacle.md)
- [2050: cash was saved past the payee's deadline](2050-cash-was-saved-past-the-payees-deadline.md)
- [2200: a low payment took what a high offer collected after a part](2200-a-low-payment-took-what-a-high-offer-collected-after-a-part.md)
- [2205: a low payment overtook a high one when a suspension ended](2205-a-low-payment-overtook-a-high-one-when-a-suspension-ended.md)
- [2209: a low payment took the cash that a node was saving](2209-a-low-payment-took-the-cash-that-a-node-was-saving.md)
- [2605: rings with long memos never settled](2605-rings-with-long-memos-never-settled.md)
- [2851: a later high instruction took collected funds](2851-a-later-high-instruction-took-collected-funds.md)
- [2854: a suspended high instruction blocked payments](2854-a-suspended-high-instruction-blocked-payments.md)
- [2904: a ring with two bulk issues never settled](2904-a-ring-with-two-bulk-issues-never-settled.md)
- [3004: a low payment took the cash of a high one in flight](3004-a-low-payment-took-the-cash-of-a-high-one-in-flight.md)
- [3007: a coordinator's instruction undid its amended priority](3007-a-coordinators-instruct-undoes-its-amended-priority.md)
- [3200: a ring was never netted beside other waiting receipts](3200-a-ring-was-never-netted-beside-other-waiting-receipts.md)
- [3204: a high instruction of a cancelled trade blocked payments](3204-a-high-instruction-of-a-cancelled-trade-blocked-payments.md)
- [3500: a low payment overtook when its coordinator was back](3500-a-low-payment-overtook-when-its-coordinator-was-back.md)
- [3501: a side that instructed later saved past the coordinator's deadline](3501-a-side-that-instructed-later-saved-past-the-coordinators-deadline.md)
- [3660: the netting agent heard of a trade that one side kept from it](3660-the-netting-agent-heard-of-a-trade-that-one-side-kept-from-it.md)
- [3736: a member that never votes aborts its batches](3736-a-member-that-never-votes-aborts-its-batches.md) **(open)**
- [3942: a priority undid that of a hold which had passed it](3942-a-hold-with-a-priority-is-undone-by-the-priority-that-it-passed.md)
- [3944: a priority that two holds had passed was rejected](3944-a-priority-that-two-holds-have-passed-is-rejected.md)
- [3961: a low payment overtook within 3 s of a postponement](3961-a-low-payment-overtook-within-3-s-of-a-postponement.md)
- [4006: an extension that a pairing overtook was not told in time](4006-an-extension-that-a-pairing-overtook-was-not-told.md)
- [4023: a batch of priorities used up the quota for holds](4023-a-batch-of-priorities-uses-up-the-quota-for-holds.md)
- [4031: the copy of a hold replaced a later priority](4031-the-copy-of-a-hold-replaced-a-later-priority.md)
- [4205: low payments win when hundreds fall due at once](4205-at-a-busy-opening-low-payments-take-half-of-the-cash.md)
- [4303: a low payment overtakes while a high one is in flight](4303-a-low-payment-overtakes-while-a-high-one-is-in-flight.md)
- [5103: a restored trade was never netted](5103-a-restored-trade-is-never-netted.md)
- [8401: rings stayed open for minutes after links had failed](8401-rings-stayed-open-after-links-had-failed.md)
- [9901: the end of a suspension walked all high priorities](9901-the-end-of-a-suspension-walks-all-high-priorities.md)
- [10000: a low payment overtook a high one when an account opened](10000-a-low-payment-overtook-a-high-one-when-an-account-opened.md)
- [10001: a low purchase took a normal one's cash after a part](10001-a-low-purchase-took-a-normal-ones-cash-after-a-part.md)
- [10009: a ring through a party's own accounts was never netted](10009-a-ring-through-own-accounts-was-never-netted.md)
- [10306: a silent holder delayed the others' coupons](10306-a-silent-holder-delayed-the-others-coupons.md)
- [10602: freezes silenced a member with a middling book](10602-freezes-silenced-a-member-with-a-middling-book.md)
- [10603: an opened account stayed frozen for its instructions](10603-an-opened-account-stayed-frozen-for-its-instructions.md)
- [10604: freezes silenced a member whose book had settled](10604-freezes-silenced-a-member-whose-book-had-settled.md)
- [10606: one freeze stalled a node that was being restored](10606-one-freeze-stalled-a-node-that-was-being-restored.md)
- [10610: high priorities that were not all funded halted their node](10610-high-priorities-that-were-not-all-funded-halted-their-node.md)
- [10611: a book that was not all funded settled ever more slowly](10611-a-book-that-was-not-all-funded-settled-ever-more-slowly.md)
- [10612: an opening silences a seller whose offers allow parts](10612-an-opening-silences-a-seller-whose-offers-allow-parts.md) **(open)**
- [12003: a later delivery took the bonds when a node was back](12003-a-later-delivery-took-the-bonds-when-a-node-was-back.md)
- [12650: a later payment took the cash when an account opened](12650-a-later-payment-took-the-cash-when-an-account-opened.md)
- [12651: a suspended payment kept its cash while another account opened](12651-a-suspended-payment-kept-its-cash-while-another-account-opened.md)
- [12652: a suspension freed no cash while allegements trickled](12652-a-suspension-freed-no-cash-while-allegements-trickled.md)
- [12653: an issuer's freeze used up the holder's quota](12653-an-issuers-freeze-used-up-the-holders-quota.md)
- [12654: after the upgrade, a low payment passed a normal one that had been suspended](12654-after-the-upgrade-a-low-payment-passed-one-that-was-suspended.md)
- [12900: a small later payment takes the cash when an account opens](12900-a-small-later-payment-takes-the-cash-when-an-account-opens.md)
- [12902: the first lifting after the upgrade stops every low payment](12902-the-first-lifting-after-the-upgrade-stops-every-low-payment.md)
- [12903: after the upgrade, a later payment passes one that was suspended](12903-after-the-upgrade-a-later-payment-passes-a-suspended-one.md)
- [12904: a payment under two bars keeps its cash when one is lifted](12904-a-payment-under-two-bars-keeps-its-cash.md)

## Repeats and changes (90)

- [161: a suspension that the members had denied was never made up](161-a-denied-suspension-was-never-made-up.md)
- [288: a revocation reported success while its mandates stood](288-a-revocation-crossed-lost-keys.md)
- [289: the repeat of an instruction that had ended was sent again and again](289-an-ended-instruction-was-sent-again.md)
- [316: over its quota, a member could not revoke a mandate](316-revocation-over-quota.md)
- [392: cancellations and changes of mandates were refused as a quota was raised](392-overload-as-a-quota-was-raised.md)
- [411: a grantee that could only give measured the grantor's holdings](411-a-giver-measures-the-receiver.md)
- [480: a grantee that could only give still measured the grantor's holdings, by timing](480-a-giver-timed-the-receivers-room.md)
- [870: a member's id was taken for another member's name](870-an-id-was-taken-for-a-name.md)
- [963: lowering a mandate's total refilled it](963-amending-a-mandate-refilled-it.md)
- [976: Entra ID's and Keycloak's claims granted nothing](976-claims-as-providers-write-them.md)
- [1110: a short extension passed for a repeat](1110-a-short-extension-passed-for-a-repeat.md)
- [1200. An amendment said that it had not gone out, while part of its call was on its way](1200-amendment-denies-its-send.md)
- [1240. One release lifted two holds](1240-one-release-lifted-two-holds.md)
- [1250: a submitter's node could send hidden legs again under another id](1250-hidden-legs-under-another-header.md)
- [1370: an issuer was told that nothing of a spent mandate had been used](1370-an-issuer-is-told-that-nothing-was-used.md)
- [1380: a roster outlived its release](1380-a-roster-outlived-its-release.md)
- [1390: a repeated sese.023 was rejected while its instruction stood](1390-a-repeat-was-rejected-while-its-instruction-stood.md)
- [1450: a client's repeat of a release lifted a later hold](1450-a-repeated-release-lifted-a-later-hold.md)
- [1462: repeated probes made a link seem slow](1462-repeated-probes-made-a-link-seem-slow.md)
- [2010. A retried release lifted a later hold](2010-a-retried-release-lifted-a-later-hold.md)
- [2012. Lowering a mandate brought back a revoked one](2012-lowering-a-mandate-brought-back-a-revoked-one.md)
- [2214: a quota blocked the retry of a hold](2214-a-quota-blocked-the-retry-of-a-hold.md)
- [2300. A release that took effect was answered as refused](2300-a-release-that-took-effect-was-answered-as-refused.md)
- [2309. Amending a mandate refilled its total](2309-amending-a-mandate-refilled-its-total.md)
- [2354: a repeated instruction was rejected and settled](2354-a-repeated-instruction-was-rejected-and-settled.md)
- [2409: a hold waited behind instructions over quota](2409-a-hold-waited-behind-instructions-over-quota.md)
- [2415. A hold took effect again after its release](2415-a-hold-took-effect-again-after-its-release.md)
- [2451. The Java exchange retried a release over a later hold](2451-the-java-exchange-retried-a-release-over-a-later-hold.md)
- [2452. A retried request to cancel undid its withdrawal](2452-a-retried-request-to-cancel-undid-its-withdrawal.md)
- [2453: a repeat showed a cancelled order as open](2453-a-repeat-showed-a-cancelled-order-as-open.md)
- [2454. A release that was in force was sent again over a later hold](2454-a-release-that-was-in-force-was-sent-again-over-a-later-hold.md)
- [2456: a token's quota blocked a hold](2456-a-tokens-quota-blocked-a-hold.md)
- [2462: repeated holds were never answered](2462-repeated-holds-were-never-answered.md)
- [2464: a refused coordination blocked its id at twins](2464-a-refused-coordination-blocked-its-id-at-twins.md)
- [2505: a late twin refused a hold](2505-a-late-twin-refused-a-hold.md)
- [2652: a change of mandates was refused after it had revoked everything](2652-a-change-of-mandates-was-refused-after-it-had-revoked.md)
- [2705: the table of mandates showed cents as euros](2705-mandates-showed-cents-as-euros.md)
- [2708: a missing reference swallowed the hold](2708-a-missing-reference-swallowed-the-hold.md)
- [2711: an interrupted issue named no id](2711-an-interrupted-issue-named-no-id.md)
- [2812: Java refused a host with an underscore](2812-java-refused-a-host-with-an-underscore.md)
- [2852: one side ended a matched offer by taking its next id](2852-one-side-ends-a-matched-offer-by-its-next-id.md)
- [2952: withdrawing a request to cancel lifted an earlier hold](2952-withdrawing-a-request-to-cancel-lifted-an-earlier-hold.md)
- [2955: an offer that stood was "not accepted" when it was sent again](2955-a-repeated-offer-was-not-accepted.md)
- [3001: a repeat without a time ended a coordination early](3001-a-repeat-without-a-time-ended-a-coordination-early.md)
- [3002: a conflict named a deadline that had been amended away](3002-a-conflict-named-a-deadline-that-had-been-amended-away.md)
- [3462: a suspended replica granted over a later revocation](3462-a-suspended-replica-granted-over-a-later-revocation.md)
- [3463. Two kinds of hold took no revision](3463-two-kinds-of-hold-took-no-revision.md)
- [3466. A grant conflicted with a revocation that had been answered](3466-a-grant-conflicted-with-a-revocation-that-had-been-answered.md)
- [3600: a confirmed hold went with a request to cancel](3600-a-confirmed-hold-went-with-a-request-to-cancel.md)
- [3606: an amendment conflicts with one that was answered before it](3606-an-amendment-conflicts-with-one-that-was-answered-before-it.md)
- [3700: a late hold that also extended undid an earlier deadline](3700-a-late-hold-that-also-extended-undid-an-earlier-deadline.md)
- [3701: the Python client dropped a change's id for both twins](3701-the-python-client-dropped-a-changes-id-for-both-twins.md)
- [3702: an id that was refused for good read as unknown](3702-an-id-that-was-refused-for-good-read-as-unknown.md)
- [3733: a member that guesses an id learns that it has expired](3733-a-guessed-id-shows-that-it-has-expired.md)
- [3734: Java's `toString` shows a memo](3734-javas-to-string-shows-a-memo.md)
- [3901: a repeat with a settle-by time replaced a coordination](3901-a-settle-by-time-replaced-a-coordination.md)
- [3903: a retried release freed an instruction that was given again](3903-a-retried-release-freed-what-was-given-again.md)
- [3905: a withdrawal that was given again left the offer on hold](3905-a-repeated-withdrawal-left-a-hold.md)
- [3943: a hold with a deadline conflicted with its own Java exchange](3943-a-hold-with-a-deadline-conflicts-with-its-own-java-exchange.md)
- [4000: a repeat of a confirmed release lifted a later hold](4000-a-repeat-of-a-confirmed-release-lifted-a-later-hold.md)
- [4020: a Java exchange made a retried change after its successor](4020-a-java-exchange-makes-a-retried-change-after-its-successor.md)
- [4027: a Java exchange sent nothing until it had read every revision](4027-a-java-exchange-sends-nothing-until-it-has-read-every-revision.md)
- [4029: Java sent `close_if_refused` to a node that passed over it](4029-java-sends-close-if-refused-to-a-node-that-ignores-it.md)
- [4200: a release in a Java exchange lifted a later hold](4200-a-release-in-a-java-exchange-lifts-a-later-hold.md)
- [4201: a Java exchange sent a hold with a deadline last](4201-a-java-exchange-sends-a-hold-with-a-deadline-last.md)
- [4202: a repeated grant without a total refills it](4202-a-repeated-grant-without-a-total-refills-it.md)
- [4203: a repeat that hung up let another call oust a coordination](4203-a-repeat-that-hung-up-let-a-rival-in.md)
- [4223: a repeat of a lost and cancelled instruction settles](4223-a-lost-instruction-forgets-its-cancellation.md)
- [4300: a release behind a refused change in a Java exchange lifted a later hold](4300-a-release-behind-a-refused-change-in-a-java-exchange-lifted-a-later-hold.md)
- [4301: a hold at the head of a Java exchange waited for every revision](4301-a-hold-at-the-head-of-a-java-exchange-waited-for-every-revision.md)
- [4320: a release that preceded its offer lifts the offer's hold](4320-a-release-that-preceded-its-offer-lifts-the-offers-hold.md)
- [4402: a call that was turned away unguarded its repeat](4402-a-call-that-is-turned-away-unguards-its-repeat.md)
- [4463: a release behind a hold in a Java exchange lifts another's hold](4463-a-release-behind-a-hold-in-a-java-exchange-lifts-anothers-hold.md)
- [4483: a bare release that is delayed lifts a later hold](4483-a-bare-release-that-is-delayed-lifts-a-later-hold.md)
- [4487: a twin repeats a withdrawn request to cancel](4487-a-twin-repeats-a-withdrawn-request-to-cancel.md)
- [6351: a release of a coordination lifted a later hold](6351-a-release-of-a-coordination-lifted-a-later-hold.md)
- [7100: a cancellation was unknown behind a trade that settled](7100-a-cancellation-was-unknown-behind-a-trade-that-settled.md)
- [7101: a refused instruction kept a cancellation from closing the id](7101-a-refused-instruction-kept-a-cancellation-from-closing-the-id.md)
- [7300: a cancelled coordination was told of a mismatch](7300-a-cancelled-coordination-was-told-of-a-mismatch.md)
- [9200: a coordination that had ended its id was told of a conflict](9200-a-coordination-that-had-ended-its-id-was-told-of-a-conflict.md)
- [9300: each try of an account's setting cost quota](9300-each-try-of-a-setting-cost-quota.md)
- [10005: a stale amendment undid a later instruction's deadline or priority](10005-a-stale-amendment-undid-a-second-role.md)
- [10007: a stale hold with a priority undid a later priority](10007-a-stale-hold-undid-a-later-priority.md)
- [12100: Python's `exchange` filed a withdrawn cancellation again](12100-pythons-exchange-filed-a-withdrawn-cancellation-again.md)
- [12110: a grant or a release that waited for its line undid a later revocation or hold](12110-a-grant-that-waited-for-its-line-undid-a-revocation.md)
- [12750: a grant for a span undid a later revocation](12750-a-grant-for-a-span-undid-a-later-revocation.md)
- [12751: an exchange in camel case filed a withdrawn cancellation again](12751-an-exchange-in-camel-case-filed-a-cancellation-again.md)
- [13400: the gateway's release lifts a later hold that shared a revision](13400-a-release-lifts-a-later-hold-that-shared-a-revision.md) **(open)**
- [13401: one slow answer made an earlier change look later](13401-one-slow-answer-made-an-earlier-change-look-later.md)
- [13402: after a cold start, a release and a grant undid later changes](13402-after-a-cold-start-a-nodes-clock-ran-ahead-of-the-log.md)

## What sides tell each other (95)

- [208: after a pause, an instruction without an expiry got 3 s](208-an-instruction-got-three-seconds.md)
- [209: funded trades were told `EXPIRED` under overload](209-expiry-said-under-overload.md)
- [210: `OVERLOADED_UNTIL_DEADLINE` was said when a counterparty was only paused](210-overload-said-of-a-paused-counterparty.md)
- [211: `OVERLOADED_UNTIL_DEADLINE` was said when a stranger was over its quota](211-overload-said-of-a-strangers-quota.md)
- [292: `GetTrade` said `UNKNOWN` of a coordination that had been cancelled](292-cancelled-instruction-was-not-refused.md)
- [295: a coordinator was told `REFUSED`, and then `ABORTED`](295-refused-and-then-aborted.md)
- [296: late instructions keep an overload alive](296-late-instructions-keep-an-overload-alive.md)
- [303: one node that was down made funded instructions among healthy nodes expire](303-silent-node-strands-other-instructions.md)
- [315: over its quota, a member could not cancel an instruction](315-cancellation-over-quota.md)
- [390: under overload, instructions that were taken starved behind new ones](390-taken-instructions-starve-behind-new-ones.md)
- [408: a hostile side could shut its coordinator's node out](408-padded-parcel.md)
- [409: one parcel that had expired stopped all retries at the coordinator's node](409-lapsed-parcel.md)
- [662: a cancellation passed the instruction that its own node was keeping back](662-a-cancellation-passed-its-instruction.md)
- [666: `REFUSED` could still be followed by `ABORTED` when many instructions ended together](666-refused-and-aborted-behind-many-expiries.md)
- [743: the room for cancellations went beyond a member's quota](743-the-overdraft-went-beyond-the-quota.md)
- [927: a part that had been deleted could be needed again](927-a-deleted-part-can-still-be-needed-again.md)
- [941: on a starved machine, trades that an overload has held up are told that they expired](941-expiry-is-said-on-a-starved-machine.md) **(open)**
- [952: a changed deadline was accepted and ignored](952-a-changed-deadline-was-ignored.md)
- [955: a cancelled instruction "may have settled, or may yet"](955-a-cancelled-instruction-may-have-settled.md)
- [957: a funded, matched instruction was never tried, and expired](957-a-funded-instruction-was-never-tried.md)
- [960: `REFUSED`, and then committed](960-refused-and-then-committed.md)
- [962: a suspension was blamed on the other side](962-a-suspension-was-blamed-on-the-other-side.md)
- [967: a match that was made too early could never settle](967-a-match-made-too-early-was-stuck.md)
- [1111: sides waited for a call that had been refused for good](1111-sides-waited-for-a-refused-call.md)
- [Bugs 1140 and 1141: what was left of changed deadlines](1140-what-was-left-of-changed-deadlines.md)
- [1201. A trade shows as aborted at some sides, and as expired at its coordinator](1201-aborted-at-the-sides-and-expired-at-the-coordinator.md)
- [1241. An older allegement undid an extension](1241-an-older-allegement-undid-an-extension.md)
- [1280: a part that was funded and due waited for the whole quantity](1280-a-part-waits-for-the-whole.md)
- [1290: a caller's own calls in progress shut out its cancellations](1290-a-held-batch-shuts-out-retractions.md)
- [1410: a deadline that passed on its way conflicted with itself](1410-a-late-deadline-conflicted-with-itself.md)
- [1464: a party whose extension came late was never told of the expiry](1464-a-late-extension-was-never-answered.md)
- [1531: instructions stayed pending after a suspension](1531-instructions-stayed-pending-after-a-suspension.md)
- [2000: a mass expiry was judged as undecided](2000-a-mass-expiry-was-judged-as-undecided.md)
- [2051: a pause outlasted the coordinator's deadline](2051-a-pause-outlasted-the-coordinators-deadline.md)
- [2204: an offer that showed as unmatched could not be cancelled](2204-an-unmatched-offer-is-not-cancelled-while-the-counterparty-is-down.md)
- [2206: cancelled offers hid a member's later allegements](2206-cancelled-offers-hide-a-members-later-allegements.md)
- [2207: a coordinator never fetched a dropped allegement](2207-a-coordinator-never-fetches-a-dropped-allegement-so-a-ring-never-nets.md)
- [2208: an offer failed because its node was down](2208-an-offer-fails-because-its-node-was-down.md)
- [2212: an extended offer never matched after the buyer's node was down](2212-an-extended-offer-can-never-match-after-the-buyers-node-was-down.md)
- [2304: an instruction outlived its coordinator's time](2304-an-instruction-outlives-its-coordinators-time.md) **(open)**
- [2305: a cancellation that came after an expiry was not kept](2305-a-cancellation-after-an-expiry-was-not-kept.md)
- [2307: offers that both sides had extended expired at the old time](2307-offers-that-both-extended-expire-at-the-old-time.md)
- [2308: no allegement went out while an issuer was down](2308-no-allegement-went-out-while-an-issuer-was-down.md)
- [2310: an extended instruction waited for one that had expired](2310-an-extended-instruction-waits-for-one-that-has-expired.md)
- [2402: a part was confirmed twice](2402-a-part-was-confirmed-twice.md)
- [2408: a cancellation ended as pending](2408-a-cancellation-ended-as-pending.md)
- [2601: expiries reached a counterparty at 32 a second](2601-expiries-reach-a-counterparty-at-32-a-second.md)
- [2602: cancelled instructions stayed alleged, and matched](2602-cancelled-instructions-stay-alleged-and-match.md)
- [2603: beyond 16,384 offers, the wrong price was matched](2603-beyond-16384-offers-the-wrong-price-is-matched.md)
- [2606: identical offers beyond 16,384 stayed unmatched](2606-identical-offers-beyond-16384-stay-unmatched.md)
- [2607. Twins diverge, and a cancelled offer settles](2607-twins-diverge-and-a-cancelled-offer-settles.md)
- [2608: a member that was down made payments to others expire](2608-a-member-that-was-down-made-payments-to-others-expire.md)
- [2609: a member that was down held up allegements to others](2609-a-member-that-was-down-held-up-allegements-to-others.md)
- [2710: a matched offer named a deadline that did not count](2710-a-matched-offer-named-a-deadline-that-did-not-count.md)
- [2956: an offer showed a deadline that did not count](2956-an-offer-showed-a-deadline-that-did-not-count.md)
- [3000: a refused coordination committed at a lone node](3000-a-refused-coordination-committed-at-a-lone-node.md)
- [3003: a part was made although only the receiver was short](3003-a-part-is-made-although-only-the-receiver-is-short.md)
- [3005: a cancellation that was too late showed as a withdrawal](3005-a-cancellation-that-was-too-late-shows-as-a-withdrawal.md)
- [3006: a side that extended and cancelled ended the others early](3006-a-side-that-extends-and-cancels-ends-the-others-early.md)
- [3008: a page of offers at a lagging twin skipped rows](3008-a-page-of-offers-skipped-rows.md)
- [3011: a funded part was never made after the seller had spent some](3011-a-funded-part-is-never-made-after-the-seller-has-spent-some.md)
- [3205: an allegement outlived its expired instruction](3205-an-allegement-outlived-its-expired-instruction.md)
- [3605: an extension that crossed the match was not told](3605-an-extension-that-crossed-the-match-was-not-told.md)
- [3607: offers to a member that was down held up advices to others](3607-offers-to-a-member-that-was-down-held-up-advices-to-others.md)
- [3608: a deadline that passed on its way was answered as set](3608-a-deadline-that-passed-on-its-way-was-answered-as-set.md)
- [3609: a matched offer outlived the buyer's deadline](3609-a-matched-offer-outlived-the-buyers-deadline.md)
- [3737: an issuer reserved funds after an earlier deadline](3737-an-issuer-reserved-funds-after-an-earlier-deadline.md)
- [3760: a withdrawn request to cancel still counted](3760-a-withdrawn-request-to-cancel-still-counted.md)
- [3761: a coordinator kept a deadline that had been extended](3761-a-coordinator-kept-an-old-deadline.md)
- [3770: a side outlived a coordinator that had passed a cancellation on](3770-a-side-outlived-a-coordinator-that-had-passed-a-cancellation-on.md)
- [3771: a late coordinator waited beside an expired side](3771-a-late-coordinator-waited-beside-an-expired-side.md)
- [4003: an offer that expired unmatched ended the seller's](4003-an-offer-that-expired-unmatched-ended-the-sellers.md)
- [4004: sides expired at a deadline that their coordinator had extended](4004-sides-expired-at-a-deadline-that-had-been-extended.md)
- [4240: a cancellation that was passed on twice showed as an allegement](4240-a-cancellation-that-was-passed-on-twice-showed-as-an-allegement.md)
- [4302: a refused coordination commits](4302-a-refused-coordination-commits.md)
- [4322: an instruction that had been taken was reported as unavailable](4322-an-instruction-that-had-been-taken-was-reported-as-unavailable.md)
- [4481: a cancellation that hit the wrong offer is kept](4481-a-cancellation-that-hit-the-wrong-offer-is-kept.md)
- [4488: a failed replica's coordination blocks its twin](4488-a-failed-replicas-coordination-blocks-its-twin.md)
- [4492: an issuer reserves funds until it is told of an expiry](4492-an-issuer-reserves-funds-until-it-is-told-of-an-expiry.md)
- [4498: a rival ousts a coordination before its call has answered](4498-a-rival-ousts-a-coordination-before-its-call-has-answered.md)
- [5102: a side missed its counterparty's expiry](5102-a-side-misses-its-counterpartys-expiry.md)
- [7400: a direct upgrade lost a confirmed cancellation](7400-a-direct-upgrade-lost-a-confirmed-cancellation.md)
- [7401: a moved day showed its old opening again](7401-a-moved-day-showed-its-old-opening-again.md)
- [9804: a cancellation from before the coordination was not passed on](9804-a-cancellation-before-the-coordination-was-not-passed-on.md) **(open)**
- [10002: the deadline of a later coordination was not told](10002-a-later-coordinations-deadline-was-not-told.md)
- [10006: a cancellation that crossed its own coordination was not told](10006-a-cancellation-crossed-its-own-coordination.md)
- [10008: a seller's offer that had expired unmatched ended the buyer's](10008-a-sellers-expired-offer-ended-the-buyers.md)
- [10300: a lost seed stranded a coupon, or a bond's principal](10300-a-lost-seed-stranded-a-coupon.md)
- [10301: after a lost seed, a member's events and freezes stayed wrong](10301-a-lost-seed-left-events-and-freezes-wrong.md)
- [10307: a lot told a counterparty of a freeze](10307-a-lot-told-a-counterparty-of-a-freeze.md)
- [10309: the manual's remedy for a lost seed did nothing](10309-the-remedy-for-a-lost-seed-did-nothing.md)
- [12001: an issuer's openings reached their owner half a minute late](12001-an-issuers-openings-came-half-a-minute-late.md)
- [12002: a cancellation waited a minute behind cancelled offers](12002-a-cancellation-waited-behind-cancelled-offers.md)
- [12301: a lost seed hid an extension](12301-a-lost-seed-hid-an-extension.md)
- [13450: under load, the sides list different claims](13450-under-load-the-sides-list-different-claims.md) **(open)**

## Overload and quotas (43)

- [275: a client over its quota was sent away for more than 10 s](275-retry-after-a-quota.md)
- [293: a slow leader on a calm ledger passed for overload](293-a-slow-leader-passed-for-overload.md)
- [326: one member's slow link got a sender's unrelated trades refused](326-one-slow-link.md)
- [330: a restart of the sequencers refilled every quota](330-quota-after-restart.md)
- [366: a follower on a slow link took far longer to catch up than the link needs](366-a-follower-on-a-slow-link-catches-up-very-slowly.md)
- [370: a burst for a member that lags held up its sender's other trades](370-a-burst-holds-up-other-trades.md)
- [410: unread answers filled a node's memory](410-unread-answers-filled-memory.md)
- [418: open requests kept memory that no budget counted](418-open-requests-kept-memory.md)
- [422: a listing's memory had no bound](422-a-listing-had-no-bound.md)
- [425: reading counted against no quota](425-reading-has-no-quota.md)
- [491: a small envelope for a member that was down kept large ones in the sequencers' memory](491-a-small-envelope-kept-large-ones.md)
- [603: elections prolonged an overload](603-elections-prolong-an-overload.md)
- [660: a pace that had held up nothing was given as the reason for a refusal](660-a-strangers-pace-passed-for-overload.md)
- [661: the code of an old refusal changed after 64 further overloads](661-an-old-refusal-changed-its-code.md)
- [664: leaders that followed each other quickly kept an overload alive](664-leaders-hand-an-overload-on.md)
- [665: a stranger over its quota made a slow leader pass for overload again](665-a-strangers-quota-and-a-slow-leader.md)
- [890: a small quota can be exceeded by urgent submissions](890-a-small-quota-is-exceeded-by-revocations.md)
- [988: a storm of reconnections prolonged a restart](988-a-storm-of-reconnections.md)
- [990: beyond capacity, next to nothing committed in time](990-goodput-collapses-beyond-capacity.md) **(open)**
- [1144: one flood raised the ledger's level](1144-one-flood-raised-the-ledgers-level.md)
- [1322: an overloaded counterparty settled far less than it could](1322-an-overloaded-counterparty-collapsed.md)
- [2017: a standby counts as overloaded](2017-a-standby-counts-as-overloaded.md)
- [2106: a slow uplink was taken for silence](2106-a-slow-uplink-was-taken-for-silence.md)
- [2459: streams that had been read used up a token's budget](2459-streams-that-had-been-read-used-up-a-budget.md)
- [3682: a burst waited for idle entries](3682-a-burst-waited-for-idle-entries.md)
- [4540: the default quota let a member fill others' disks](4540-the-default-quota-lets-a-member-fill-others-disks.md)
- [8400: funded deliveries expired behind the window of turns](8400-funded-deliveries-expired-behind-the-window-of-turns.md)
- [8700: a reader that was catching up got a pace](8700-a-reader-that-was-catching-up-got-a-pace.md)
- [9500: a stall below capacity was followed by seconds of refusals](9500-a-stall-was-followed-by-seconds-of-refusals.md)
- [9501: the last few trades of a burst are late](9501-the-last-trades-of-a-burst-are-late.md)
- [9502: trades with a very slow member time out, and are not refused](9502-trades-with-a-very-slow-member-time-out.md) **(open)**
- [9600: a delivery was given a turn for funds that an attempt had taken](9600-a-delivery-was-given-funds-that-an-attempt-had-taken.md)
- [10103 and 10505, the node's share: an overload kept reads from catching up](10103-an-overload-kept-reads-from-catching-up.md)
- [10201: overload was blamed for a trade outside its hours](10201-overload-was-blamed-for-a-trade-outside-its-hours.md)
- [10393: an issuer's coupons use up a holder's quota](10393-an-issuers-coupons-use-up-a-holders-quota.md) **(open)**
- [10600: an offer without an instruction never named overload](10600-offers-never-named-overload.md)
- [10601: expiries for a member that was down shut out new instructions](10601-expiries-for-a-silent-member-shut-out-instructions.md)
- [10605: grants side by side get payments to the member refused](10605-grants-side-by-side-get-payments-refused.md) **(open)**
- [10609: a side without a settle-by time never named overload](10609-a-side-without-a-settle-by-time-never-named-overload.md)
- [12112: unread answers over HTTP/1.1 did not count against a token's quota](12112-unread-json-answers-did-not-count.md)
- [12752: reads use up the room that is kept for holds](12752-reads-use-up-the-room-that-is-kept-for-holds.md)
- [13150: jitter kept the ledger's level up, far below capacity](13150-jitter-kept-the-ledgers-level-up.md)
- [13451: overload is blamed for a third side's date](13451-overload-is-blamed-for-a-third-sides-date.md) **(open)**

## Elections, time and links (57)

- [104: time stayed behind after an outage](104-time-stayed-behind-after-an-outage.md)
- [113: a short stop destroyed a replica's longer history](113-a-restart-loses-the-longer-history.md)
- [119: a quiet ledger that lost every sequencer's disk could lose all of its commits](119-a-quiet-ledger-archives-nothing.md)
- [127: a follower kept a leader from ever ending its audit](127-a-follower-kept-an-audit-from-ending.md)
- [134: a follower whose machine was suspended took itself to be in touch](134-a-suspended-follower-takes-itself-to-be-in-touch.md)
- [148: the log's time jumped to the end of a lease](148-time-jumped-to-the-end-of-a-lease.md)
- [160: a follower that was behind deleted a checkpoint that it could not read](160-a-follower-that-is-behind-deletes-a-checkpoint.md)
- [162: a member that woke later than the sequencers traded at the old time](162-a-member-that-woke-late-traded-at-the-old-time.md)
- [170: a late message started the log in the past](170-a-late-message-set-the-time-back.md)
- [172: a leader that limped passed the lead round](172-a-limping-leader-passed-the-lead-round.md)
- [218: reconciliation stopped in silence](218-reconciliation-stopped-in-silence.md)
- [291: time stayed behind after the sequencers' machines were suspended](291-time-stays-behind-after-a-suspension.md)
- [301: a new leader never ended its check](301-a-new-leader-never-ends-its-check.md)
- [309: a leader whose entries got nowhere kept the lead](309-leader-whose-entries-get-nowhere.md)
- [310: a wiped sequencer never caught up](310-sequencer-never-catches-up.md)
- [312: one unreadable sector on one sequencer halted the ledger after a loss of power](312-unreadable-sector-halts-the-sequencers.md)
- [340: a stall of all replicas passed for one slow disk](340-a-shared-stall-passes-for-a-slow-disk.md)
- [368: `harbourline run` started a replaced sequencer again](368-a-replaced-sequencer-is-started-again.md)
- [380: a leader that could not commit kept the lead if one of its links was cut](380-a-stuck-leader-with-a-cut-link-keeps-the-lead.md)
- [407: one member could keep any node silent](407-costly-repeats.md)
- [551: a disk that turned up ended another replica](551-a-disk-that-turns-up-ends-another-replica.md)
- [600: a message's length told apart parties and instruments](600-sizes-tell-parties-apart.md)
- [605: a waiting call blamed the log for its own node's pause](605-a-call-blamed-the-log-for-its-own-pause.md)
- [641: a leader that had made entries twice was elected for them after a start](641-a-forked-leader-was-elected-after-a-start.md)
- [667: a busy member hung up on a leader that it had only not listened to](667-a-busy-member-hung-up-on-its-leader.md)
- [668: a mediator that waited for its own threads passed for silent](668-a-busy-mediator-passed-for-silent.md)
- [683: leaders that limped handed the lead back to a replica whose entries reached nobody](683-the-lead-went-back-to-a-narrow-link.md)
- [742: a node's first message showed the path who was calling](742-a-first-message-named-its-node.md)
- [840: a line of the log followed the error with which a node ended](840-a-line-of-the-log-followed-the-error.md)
- [Bugs 980 to 984: a lost site, and one more fault](980-a-lost-site-and-one-more-fault.md)
- [1191: a replica that had just started led by the clocks that it had heard](1191-a-new-run-leads-by-the-clocks-that-it-has-heard.md)
- [1335: a very late message halted the log just after a site's loss](1335-a-late-message-just-after-a-sites-loss.md)
- [1430: the sequencer's intake thread slept on unread sockets](1430-the-intake-thread-slept-on-unread-sockets.md)
- [1460: the ledger's time leapt to clocks that were all wrong](1460-time-leapt-to-clocks-that-were-all-wrong.md)
- [1463: a replica raised a false alarm by the last word of a lost leader](1463-a-false-alarm-by-a-lost-leaders-word.md)
- [1510: the example kept a backlog of 1 GiB](1510-the-example-kept-a-small-backlog.md)
- [1533: a step of a clock stopped three sequencers of four for seconds](1533-a-step-of-a-clock-stopped-three-of-four.md)
- [2015: a new leader forgot the participants' veto of a leap](2015-a-new-leader-forgot-the-veto-of-a-leap.md)
- [2101: slow name look-ups halted the ledger](2101-slow-name-look-ups-halted-the-ledger.md)
- [2102: a leader that no member reached kept the lead](2102-a-leader-that-no-member-reached-kept-the-lead.md)
- [2111: one slewed clock made the ledger's time leap](2111-one-slewed-clock-made-time-leap.md)
- [2311: a sequencer panicked when it was stopped](2311-a-sequencer-panicked-when-it-was-stopped.md)
- [2460: a minimum offset kept a call at a replica that was cut off](2460-a-minimum-offset-kept-a-call-at-a-cut-off-replica.md)
- [3440: a long absent sequencer could not come back empty](3440-a-long-absent-sequencer-cannot-come-back-empty.md)
- [3922: members were stranded if the surviving sequencer had been down](3922-members-were-stranded-by-a-sequencer-that-had-been-down.md)
- [5084: a name's second address is never tried](5084-a-names-second-address-is-never-tried.md)
- [7700: a leader that often freezes keeps the lead](7700-a-leader-that-often-freezes-keeps-the-lead.md)
- [7701: a follower that catches up holds up commits](7701-a-follower-that-catches-up-holds-up-commits.md)
- [8601: releasing kept envelopes was quadratic in the members](8601-releasing-kept-envelopes-was-quadratic.md)
- [9402: a front inherited the slow answer of the replica before it](9402-a-front-inherited-a-slow-answer.md)
- [9802: the members of a dead front stayed in another site](9802-a-dead-fronts-members-left-their-site.md)
- [10104: a leader that the mediators could not reach kept the lead](10104-a-leader-that-the-mediators-could-not-reach-kept-the-lead.md)
- [10205, 10206, and the node's share of 10901 and 10902: a cut-off replica passed on what it had last heard](10205-a-cut-off-replica-passed-on-what-it-had-last-heard.md)
- [10900, 10904, and the libraries' share of 10901 and 10902: clients went back to a cut-off replica](10900-clients-went-back-to-a-cut-off-replica.md)
- [10903: a slower line makes a site's members silent](10903-a-slower-line-makes-a-sites-members-silent.md) **(open)**
- [12753: clients went back to a replica that could not reach the leader](12753-clients-went-back-to-a-replica-without-a-leader.md)
- [12754: a client hung up on its own download](12754-a-client-hung-up-on-its-own-download.md)

## Calls, reads and the operator's tools (93)

- [101: a head was taken for a commit](101-a-head-taken-for-a-commit.md)
- [118: new folders were synced without their parent](118-folders-synced-without-their-parent.md)
- [143: spare envelopes were never read back if their room was full at one moment](143-a-full-spare-was-never-refilled.md)
- [203: the library said "this send did not go out" of a send that settled](203-not-sent-was-said-after-a-send.md)
- [204: a token that ran out hid a trade that had gone out](204-an-expired-token-hid-a-trade.md)
- [205: an issuer's read at a reported offset missed a commit before it](205-a-read-missed-a-commit.md)
- [212: `ListUpdates` ended early at a twin that lagged](212-a-listing-ended-early.md)
- [213: a balance in lots passed 2^63, and from 2^64 was shown wrong](213-balance-in-lots-past-the-limit.md)
- [214: a paused node answered `PENDING` and dropped the trade](214-a-pending-trade-was-dropped.md)
- [219: three smaller wrong answers](219-smaller-wrong-answers.md)
- [322: a node that started while its share hung answered nothing](322-a-hung-share-freezes-a-starting-node.md)
- [331: a disk that hung just after a hand-over](331-a-hung-disk-after-a-hand-over.md)
- [331: an abandoned backup under rotated keys stopped all tidying](331-abandoned-backup-outranks-new-ones.md)
- [331: an `admit` that was killed late said "is a member already"](331-an-admission-killed-late.md)
- [331: clocks that were ahead for one start](331-clocks-ahead-for-one-start.md)
- [331: `BACKUP_DAMAGED` was raised though nothing had harmed the store](331-false-backup-damaged.md)
- [331: `govern --dir BUNDLE` dropped `this_machine`](331-govern-in-a-bundle.md)
- [331: out of descriptors, a participant exited with `BAD_KEY_FILE`](331-out-of-descriptors.md)
- [331: one passing error in reading set a sound store aside](331-passing-read-error-condemns-a-store.md)
- [331: a replica whose object store hung kept its readers](331-readers-of-a-replica-whose-store-hangs.md)
- [331: a rescan crossed every tombstone in one step](331-rescan-crosses-every-tombstone.md)
- [331: "revoke all" failed beyond 10,000 instruments](331-revoke-all-was-too-large.md)
- [331: sixteen seeds that were never announced pushed out the pass that counts](331-seeds-that-were-never-announced.md)
- [331: an upload was given up after 30 s although it moved](331-slow-upload-is-given-up.md)
- [331: two untruths in the runbook](331-two-untruths-in-the-runbook.md)
- [402: a member on the same host passed for another's API](402-a-neighbour-passes-for-an-api.md)
- [406: a stranger filled a member's disk with trades that the member had rejected](406-a-stranger-fills-a-disk.md)
- [420: a token that held no longer kept its calls open](420-a-dead-token-kept-its-calls.md)
- [429: unread headers outlived their token](429-unread-headers-outlived-their-token.md)
- [488: a token's connections were not counted](488-connections-are-not-counted.md)
- [625: a second start overwrote a disk that had been turned away](625-a-second-start-overwrote-the-last-witness.md)
- [744: reads that had waited together were all answered together](744-reads-that-waited-together-passed-together.md)
- [747: a few unread headers on each of many connections outlived their token](747-few-headers-on-many-connections.md)
- [911: a member was sent back, and its clients were told nothing](911-lost-offsets-that-no-order-had-doubted.md)
- [921: a node in another PID namespace was taken for stopped](921-a-hidden-node-passed-for-stopped.md)
- [951: the JSON API committed something other than what was sent](951-json-is-read-exactly.md)
- [953: a trade that could never settle showed as waiting](953-a-dead-trade-showed-as-waiting.md)
- [954: `reconciliation` left out what it had not compared](954-holdings-not-compared.md)
- [956: a party that was not the issuer got an empty register](956-empty-answers-that-hid-ignorance.md)
- [966: "no such trade", of one that had committed](966-no-such-trade-of-one-that-had-committed.md)
- [968: a lost answer, a long amount and a stale rate](968-the-console-said-what-it-did-not-know.md)
- [972: behind nginx, a quiet stream gave neither updates nor an error](972-a-quiet-stream-behind-nginx.md)
- [987: the ledger waited for a member that had left](987-the-ledger-waited-for-a-member-that-had-left.md)
- [992: with 100,000 instruments, listing one more took 25 s](992-listing-a-security-was-quadratic.md)
- [1143: an open entry grew old](1143-an-open-entry-grew-old.md)
- [1193: a member that had flapped paused after every connection](1193-pauses-after-prompt-connections.md)
- [1321: calls were held for longer than programs expect](1321-calls-were-held-for-longer-than-programs-expect.md)
- [1395: a call that waited for its partner outlived its token and its patience](1395-a-paired-call-outlived-its-token.md)
- [1400. A credit that nobody had asked for measured a party's balance](1400-forged-credits-measured-a-balance.md)
- [1420: a member sat out its longest patience, and then paused as well](1420-a-pause-on-top-of-a-long-silence.md)
- [1451: a veto of a leap wore off](1451-a-veto-of-a-leap-wore-off.md)
- [2030: the dependencies had had no full audit](2030-dependencies-have-had-no-full-audit.md)
- [2031: a renumbered name made an honest trade malformed](2031-a-renumbered-name-made-an-honest-trade-malformed.md)
- [2032: one member or caller could slow others](2032-one-member-can-slow-others.md)
- [2033: a header that opens in two ways](2033-a-header-that-opens-in-two-ways.md)
- [2302: a trade in flight was not listed](2302-a-trade-in-flight-was-not-listed.md)
- [2303: an exact read listed a later account](2303-an-exact-read-listed-a-later-account.md)
- [2357: an instructed trade exceeds the limit on contracts](2357-an-instructed-trade-exceeds-the-limit-on-contracts.md)
- [2400: no failing status came after a restart of the node](2400-no-failing-status-came-after-a-restart-of-the-node.md)
- [2412: cash with another name moved unreported](2412-cash-with-another-name-moved-unreported.md)
- [2455: an exchange outlived its token](2455-an-exchange-outlived-its-token.md)
- [2457: a token that may only act read memos](2457-a-token-that-may-only-act-read-memos.md)
- [2458: a client's offset went back](2458-a-clients-offset-went-back.md)
- [2461: one listing took another's page token](2461-one-listing-took-anothers-page-token.md)
- [2463: a library's refusal was not final](2463-a-librarys-refusal-was-not-final.md)
- [2501: `up` killed a ledger that was settling](2501-up-killed-a-sound-ledger.md)
- [2510: a late twin told another history](2510-a-late-twin-told-another-history.md)
- [2806: a memo became a formula after a semicolon](2806-a-memo-became-a-formula-after-a-semicolon.md)
- [2811: a negative tolerance paid any price](2811-a-negative-tolerance-paid-any-price.md)
- [2901: a sealed trade told its node the names in its hidden legs](2901-a-sealed-trade-named-its-hidden-legs.md)
- [2903: a running `updates` kept old decimals](2903-a-running-updates-kept-old-decimals.md)
- [3010: a lagging twin said that an issuer issues nothing](3010-a-lagging-twin-said-that-an-issuer-issues-nothing.md)
- [3861: `found` began a ledger that had run again](3861-found-began-a-ledger-again.md)
- [3868: `reconciliation` succeeded without comparing](3868-reconciliation-succeeded-without-comparing.md)
- [4461: a change failed as unknown while one of its tries was still out](4461-a-change-failed-as-unknown-while-one-of-its-tries-was-still-out.md)
- [4465: an exact read omits an emptied account of lots](4465-an-exact-read-omits-an-emptied-account-of-lots.md)
- [4501: a token that may not read refills a total](4501-a-token-that-may-not-read-refills-a-total.md)
- [5003: a flood of calls starved streams, reads and cancellations](5003-a-flood-of-calls-starved-streams-and-reads.md)
- [5082: a proxy's 404 ended a Java stream](5082-a-proxys-404-ended-a-java-stream.md)
- [5083: waiting calls made the Java client dial 800 times](5083-waiting-calls-made-java-redial.md)
- [5087: Python took a very large request for an outage](5087-python-took-a-very-large-request-for-an-outage.md)
- [5088: after a stall, the node hung up on a client whose calls have deadlines](5088-a-stall-made-the-node-hang-up-on-a-client-with-deadlines.md)
- [5089: a fault of the token passed for a missing key](5089-a-fault-of-the-token-passed-for-a-missing-key.md)
- [7403: a read got an earlier offset than it asked for](7403-a-read-got-an-earlier-offset-than-it-asked-for.md)
- [8200: an opened account was unknown at a busy twin](8200-an-opened-account-was-unknown-at-a-busy-twin.md)
- [8900: a coordination that had gone out was told `NOT_READY`](8900-a-coordination-that-had-gone-out-was-told-not-ready.md)
- [9900: a hedged stream read again what its twin had brought](9900-a-hedged-stream-read-again-what-its-twin-had-brought.md)
- [10412: a statement never ends under a token's quota](10412-a-statement-never-ends-under-a-tokens-quota.md)
- [10607: whole listings use up a node's memory](10607-whole-listings-use-up-a-nodes-memory.md)
- [10800: a token that may only act read the register through a coupon](10800-a-token-that-may-only-act-read-the-register.md)
- [12101: Python took a proxy's JSON error for the node's refusal](12101-python-took-a-proxys-error-for-the-nodes.md)
- [12108: a gRPC deadline was answered `CANCELLED`, and the trade committed](12108-a-grpc-deadline-was-answered-cancelled.md)
- [12200: a restart on a full disk left a node down](12200-a-restart-on-a-full-disk-left-a-node-down.md)
