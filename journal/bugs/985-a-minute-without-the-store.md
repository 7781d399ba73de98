# Bug 985: a minute without the object store stopped all trades

The archive's backlog was held in memory, and so was bounded at 1 GiB. It now [waits on disk](../the-backlog-on-disk.md). The tests are in `sequencer/src/tests/backlog.rs`.
