# The outside check

Our tests are written by those who wrote the code, and share their misreadings. So the [promises](../docs/promises.md) are listed and checked by
somebody who may read the documents and `proto/`, and no source. The check is in Python, so that it cannot borrow a line from the nodes or from our own checker.

It first *records* what clients send and get back while nodes fail, and only then *judges* the record. So a rule that is corrected can be held against the
same record, and nobody needs to run again until it passes. Each rule is also shown a forged record, to prove that it can fail.

| what it found | why our own tests had not |
| --- | --- |
| A call got `NOT_READY`, which promises that nothing was sent, [after its send had gone out](a-send-that-went-out.md) | It was in the shell, and the simulator has its own copy of that loop |
| One id paid twice, once as an instruction with a settle-by time and once as a plain trade. A cancelled id could settle | The simulator handed each id in by one way only. Thousands of seeds had passed, and five planted bugs had been caught ([the story](life-of-an-instruction.md)) |

The second needed no fault at all: only a client that did what the documents allow, and the author had not thought of.

Its weakness is the same as ours. Its rules have been wrong too, and a rule that is changed after it failed needs a second reader. It cannot play a hostile
*node*, since that takes the wire format.
