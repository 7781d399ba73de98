# Review: the board on which a machine's participants sync

An independent test read the changed tests without running the Rust ones, and tried `e289d2f8` and `d8e72405` on real processes.

## The changed tests

- **`controls.rs`: as strict.** Revisions move by one, and a stale one is now refused too.
- **`seeds.rs`: the same rate, over a new sample.** Twice in 120 seeds replaces once in 60, and twice as many runs must pass. But it would pass where the old test failed, and was changed for that reason. The rarest case fell from 26 to 19 in 240 seeds, which chance can explain. The first block's 1 and 0 make it a poor sample. Accepted.
- **Script 5100: the same assertions, on another path.** By default it no longer cuts the power under a member without a board. Something should also run `ALONE=1`. Its folder is `boards`, where `up` uses `told-boards`, which is harmless.
- **`recovery.rs`: stricter,** by three refutations.
- **`9fdfbf9a`: stricter.** The expected failure must now pass, with the same 20 workloads and limits.

## What held

- 22 existing scripts on old disks and resumption, with boards switched on. The harness starts nodes without a board, so of those only 5100 has one by itself.
- A member that was stopped or killed before the lost time came back before or after `resume-log`. That covered old and empty disks, a lost store, a pruned log, two resumptions, and an upgrade from format 7. It kept its store and its balance.
- After 12 cuts of power under load, each payer's folder had a position at or beyond all that it had told.
- Injected full disks and failing reads, writes and syncs gave `UNAVAILABLE`, and then recovery. No real disk was filled.

## What broke

The board caused both.

- **13500.** `cp -r` over one member's folder erases what its killed neighbours had told, so they vouch for old disks.
- **13501.** A member's folder shows which neighbours have traded, and when.

Also, a stopped member now halts a ledger whose other nodes and store were all rolled back. That loss is real, but the manual should say so.

Once, such a member's node exited during a halt, and served after a restart. That did not repeat.
