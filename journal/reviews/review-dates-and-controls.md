# A second reading of dates, the calendar and controls

## What broke

- [One release lifted two holds](../bugs/1240-one-release-lifted-two-holds.md), so a trade settled on a hold that had been confirmed.
- [An older allegement undid an extension](../bugs/1241-an-older-allegement-undid-an-extension.md), so a trade expired early.
- [Sides and coordinator showed different ends](../bugs/1201-aborted-at-the-sides-and-expired-at-the-coordinator.md). The simulator had found that.

## What held on a real cluster

- Both sides extended a held trade through JSON. After the first deadline, each repeat with that deadline and `GetTrade` said `PENDING`, and never `REFUSED`. A call that had waited throughout got the one commit.
- Times in seconds or milliseconds, a misspelt field, a hold of the wrong type and another party's token were all refused.
- By command line, a dated trade settled 0.16 s after the opening. One that was released between the cash cut-off and the close showed as failing, and settled 0.14 s after the next opening.
- Of 29 ways to save one calendar, 16 were read rightly and none was misread. The other 13 were refused, as they are not JSON, lack a number, or have dates in another form.
- The feed stored the obstacles of a date, a hold and a closed day. This was checked by hand, and has no test.

Hostile coordinators, a resumed log and format 4 were read, and their existing tests were run.

## Taking each rule out

Nineteen rules were disabled one at a time, and the tests of controls on the simulator's stage were run.

| rule | caught |
| --- | --- |
| The vote on a hold, on a date and hours, and on what a high priority needs | yes |
| The cash cut-off, and waking at a new calendar | yes |
| An extension's new release and kept contributions, and the revised allegement | yes |
| Repeating a lost hold, the read barrier, and a hold's wait for an attempt | yes |
| A high priority blocks, but only when matched, and one that is bypassed keeps its place | yes |
| The two fixes above | yes |
| A coordinator's hold stays when it instructs its own side | only by a test that this reading added |
| A twin's release counts as a turn | no, so a test was added afterwards |
| The core checks an amendment's revision | no. The call checks it first, and the sequencer takes one amendment for each revision |

## Changed tests

`workload/src/trace/tests/controls.rs` is as strict as before. It requires the two controls that now exist to be replayable, and the others to be refused by name.

The tests of bugs 295 and 666 asserted that the issuer's side fails while the coordinator is refused, which is bug 1201. They still assert that under format 4, and now also that the side expires under format 5.

## Left alone

By reading, a hold is not made again if a resumed log has lost both it and the upgrade from format 4. That was [mended later](../bugs/1320-a-hold-was-lost-with-the-upgrade.md).
