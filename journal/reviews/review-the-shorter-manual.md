# A second reading of the shorter manual, the package and the gateway's outbox

## The manual

We read each page of `6ccecffb` beside its [successor](../a-shorter-manual.md), and looked for each lost fact in `ledger.proto`, `--help`, the report's source and this journal. For the pages of
`72e20d23` we listed the names in backticks that are gone, and read the integrators' sentences that `6ccecffb` no longer had. The check of the promises gave thirteen further points.

| finding | examples | what we did |
| --- | --- | --- |
| The cut had made a sentence untrue. | A part waits 2 s from the match, and not from the shortage. A library in doubt can also say `INTERNAL`. Three sequencers cannot retire one. `BOOKS_DIFFER` can follow a waiver or a lie. | We mended it. |
| A promise, a limit or a format was gone. | A change of mandates without an expiry can take effect at any time. A leaked key signs for its own time. `sides` does not narrow a mandate. The fields of a JSON log line. | About 450 words went back. |
| An exact rule had no home. | The credit for votes, the links between sides, the feed's modes of TLS, the canaries that are skipped, and what the simulator checks. | It is now at the end of its decision's entry, in the old page's words. We did not check each constant against the code again. |

Netting now saves funds for up to 35 s, and the page still said 15.

## The commands

All ran outside the checkout, on loopback addresses.

| what | result |
| --- | --- |
| The image, and the chart | The unpacked image prints its version as user 65532. `helm lint` and `helm template` pass. Nothing ran under a container engine. |
| The systemd unit | It verifies, but named a path that the package does not use. No page mentioned the package, or the unit's user. It has not run under systemd. |
| Prometheus 2.42 | It scraped all 11 nodes, the rules' tests pass, and `MEMBER_SILENT` fired. |
| S3, with one SeaweedFS 4.18 server, and 15 nodes on 8 bundles | The ledger was founded, a wiped machine restored, and `label-store` worked. At the first start the new store gave the leader no answer for 13 s, while participants advised `label-store`. The ledger then went on by itself. |
| `bench --cluster` with three drivers, `impact` and `audit` | Every guarantee held while a sequencer was killed. |
| A lost seed, and `release-archive` after `PRUNING_HELD` | Both went as written. |
| `waive-legs` | We tried only the command, with no thief. It takes an offset such as 5, which waives nothing, and does not warn of that. |
| Format 4, then 5 with an admission and a rotation, then 4 with a wiped member, then `govern upgrade` | The balances were right, and an instruction from the first build settled at the end. |
| Replacing each node in turn with another build of format 5 | All 495 trades meanwhile committed, once each. |

## The package, the outbox and the seed of TLS

The package had bugs [1512](../bugs/1512-the-package-took-a-users-keys.md) and [1513](../bugs/1513-the-example-could-not-use-an-installed-binary.md). Its pages' links into the source and the journal lead nowhere.

The outbox held. Of 2,000 trades, each one's messages appeared in their order. With `--all`, every file was whole and in its own party's folder. Each of 1,500 instructions was answered under kills,
and again while `.drafts` was deleted or the outbox was renamed. Either of those two in the middle of a batch ends the gateway with `DATA_DIR_UNUSABLE`, and its next start loses nothing, so the page now says to
leave them alone. HTTPS lists no draft, and refuses another party's token. The check of load passed at 300 a second with three kills.

We sent 58 other spellings and encodings of a sese.023, a sese.030 and a sese.020. Forty were read as the original. The other 18 were empty, or had a code or a boolean that the schema forbids, and each rejection named the cause.

The TLS library's build reports that it has read the switch against jitter, and the gateway's trials ran on that build.

## Changed tests

Two hostile tests now share their loop of payments, and the simulator makes a side's instruction in one place. Their limits are the same, and so is the digest of 60 seeds.

We also read the changes to `quotas.py`, `rules_quotas.py`, `faults.py` and `upgrading.py` in `checks/promises`, and to the scripts 318 and 404. Each is as strict as before. The quota's window is the old one for calls
in turn, and the narrowest sound one for calls side by side. The episode of a restart strikes as many of three or five as it did, and now a majority of four or six. The others change only their set-up.
