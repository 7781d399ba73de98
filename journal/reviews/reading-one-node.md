# Reading one node with fresh eyes

**Each role's own start reads in one pass. The way there did not: 38 commands in one list, 21 modules in one folder, and no page that
followed a node.** We began at the README, left this journal shut, and followed each role from `init` to serving.

## What tripped the reader

| where | what was done |
| --- | --- |
| Nothing said that a node starts in `cluster`, whose name suggests the opposite | [ARCHITECTURE.md](../../ARCHITECTURE.md) follows a node, as it does a trade |
| `--help` and `commands/` were flat, and the code that commands share reached back into them | Five groups, the same in both (`0a32874`). Each command's own `--help` is as it was, byte for byte |
| `cluster` mixed the consortium's file, making folders and running processes | A folder for each (`e9e9dce`) |
| To *found* meant to write every node's keys, and also to give a sequencer its first entries. Governance used a `Founding` to admit a member | The first is to *provision* |
| The driver had a `Desk` and a `Site`. A participant has another desk, and a site is a data centre | `Context` and `Testbed` (`8016c21`) |
| Four copies of waiting for a stop signal, two of raising the limit on open files, and two ways to name a module's file | One of each (`f00c3b8`, `08c59d9`) |
| The tests had several copies each of starting a node, reading its log and loading a profile | One of each (`ebb32ac`) |
| Nothing checked the documents | A test follows every link, anchor and path, and looks for each entry in this journal's index (`b026270`). None was broken |

## A test that hung

After the reshaping, the test of a thief with old keys stood still for eight minutes, on a healthy cluster. The seed files showed that it
had not come to its rotation. The thief was waiting to read its own first note, and each other batch renewed its patience.

A link sends and subscribes on two connections, and this one asked for the log from its head on. If the note won that race, it was never
due to the reader. We opened 300 such links beside a witness that read everything, on a busy machine:

| | sequenced | skipped by its own sender's stream |
| --- | --- | --- |
| sends at once, as the test did | 300 | 11 |
| first waits to be told the head | 300 | 0 |

Nodes wait for the head before they send, so the mistake was the test's. It now waits too, and its wait for the note has a bound (`4b0d846`).

## Left as it is

- The restart rule's *passes* have nothing to do with a member's *pass*. Its module says so, and the model and the journal keep the word.
- The health probe writes its one line of HTTP by hand, and clap has no headings for commands, so twenty lines make them.
- `NodeError`, `ClusterError`, `ReplayError` and `Failure` are each a code, a sentence and whether to retry.
- The tests of recovery and of governance each keep their own trades flowing. They demand different things, and merging them would change both.
