# Bug 992: with 100,000 instruments, listing one more took 25 s

The command checked that the consortium's records had every instrument of `cluster.toml`, by a linear search for each. It did the same for each host's parties.

A set would have cured the square, but every command would still have parsed and rewritten two files of a million entries, and the governor would have indexed, cloned and compared the whole directory for each draft.
So neither file lists instruments any more, and the driver asks a node for them. A governor scans the log's changes for the names that its draft concerns.

`one_command_lists_a_file_of_instruments_which_then_trade_and_are_found_by_isin` checks that the files do not grow. The times are in [A directory by the row](../a-directory-by-the-row.md).
