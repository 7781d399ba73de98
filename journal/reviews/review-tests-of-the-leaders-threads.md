# A second reading of three changed tests of the sequencer

| change | verdict |
| --- | --- |
| The batching test expects a gap of 12 ms, and not 15 (`acf0d6dc`) | It is right, and as exact as before. The rule changed on purpose, from 2 ms × (44/16)² to 2 ms × (44/24)³. But the square lives on in `queueing_factor`, which that figure had covered. The test now asserts the factor too, and that there is no gap at 23 MB a second. The cube itself was argued, and not timed. |
| The pool's test of short turns uses a light log (`acf0d6dc`) | The change was needed, since a heavy log now moves connections however short the turns. But the tests were less strict. Nothing asserted the new rule, and the test of leaving and coming back used only a heavy log, so it no longer reached the rule for long turns. The first test now goes on to a heavy log, and the second runs with both. |
| The calls of the model of levels are patient (`83867855`) | It is as strict as before. `hold_patient_for` does exactly what `hold_for` did, and no bound moved. The promise is narrower, though: the model shows that a burst is never refused only for patient calls, as F22 and the manual now say. A test in `deferred_calls.rs` shows that others are refused sooner. No model sends a burst of those. |

`9ddc13a4` added a test to the model of levels, and changed none there.
