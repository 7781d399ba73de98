# Bug 1263: consent overloaded its own node

`import --consent` for one holder of 12,000 positions failed four times out of four on an idle ledger, with `UNAVAILABLE` or `OVERLOADED`. The file that had been measured had ten positions for each holder.
The command sent twelve changes of a thousand mandates at once. Each change names the grantor's last one, so only one of them counts, and the node sends all the others again.

One holder's calls now take turns, and a call that finds no room is made again. `one_holder_consents_to_thousands_of_positions_in_one_run` failed without the fix.
