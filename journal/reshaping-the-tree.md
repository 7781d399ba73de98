# Reshaping the tree in one step

**The problem.** `ledger`, which is plain data, linked 188 packages, with tokio and an S3 client among them. The participant's core had 31 files in one folder, and the sequencer's replica 30.
Types had names such as desk, errand, dossier, diary and door. Several lines of work were about to branch off, and a move made after that would conflict with all of them.

**Why a script.** The fixes for lost data had to merge first, and they changed over a hundred of the files that were to move. A patch would have gone stale within minutes.
The script was tried on the tree three times while those fixes landed, and needed a few new lines each time. It is in `scripts/reshape` at `08f331ef`, and was removed once applied.

| commit | step |
| --- | --- |
| `aef62bcb` | The crates `base`, `link` and `participant-node` are new, `gateway` is `json-api`, and the feature `lab` has the simulator and the driver. `ledger` links 37 packages. |
| `30bc0e9c` | Each feature of the participant, the sequencer and the stream has a folder. |
| `29bc02fb` | About 40 types have the field's names, and so do their variables and comments. `names.py` in the script maps the old words, which older entries of this journal use. |
| `08f331ef` | The manual is sorted by reader, and the journal by kind. |

## How it worked, and what went wrong

- **Paths.** It flattened each `use`, made every path absolute, mapped it, and wrote it again. A module that a test reached through `use super::*` was the one case that it missed.
- **Visibility.** Making every `pub(crate)` of the participant `pub` would have been one line, and would have hidden dead code for good. The script read the compiler's errors instead, and widened only the items that they named.
- **Manifests.** Inferring dependencies from `name::` in the source dropped `hex`, which only a serde attribute names, and `rustls-webpki`, whose library has another name. It also took `futures::stream` for our `stream`.
- **Names.** Each rename had a pattern for the files that it applied to. The danger is a variable that takes a neighbour's name and still compiles, so the script listed every function that had both names. There were six, and in each the two had different types.

## The evidence that nothing changed

The recorded logs and digests of formats 4 and 5 are untouched, and only `declarations.txt` was blessed. The saved format-4 cluster opens. `simulate --skip 820000 --seeds 140`, whose digest stands for every event of every run, gave `6e105f18697c36bc37662678cf4d9ebc` both at `b83ed151` and at `4b2fcb1e`.

## Where it departs from the plan

- `ledger::Term` keeps its name. The manual sends Rust programs to the client library, whose calls take a `Term`, and users would gain nothing by the break.
- The older Python files still cite pages by their former paths, such as `docs/recovery.md`, except for the two that read a page.
- `participant` still links tokio through `backup`, for `Periods` and two functions that record progress, and its files still import each other in a circle. Typed accessors for its state must mend both.
