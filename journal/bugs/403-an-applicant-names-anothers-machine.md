# 403: an applicant that named an existing machine was handed that machine's secrets

**How it showed.** An applicant called its machine by another's name. The folder that `govern` named for it held that machine's seeds and its sequencer's key, and `govern show` had not mentioned the machine.

**Cause.** It is that of [114](114-the-folder-to-copy.md): the folder was the machine's whole bundle.

**Fix.** The folder for a newcomer is made afresh for each node, from a fixed list of the files that governance issues. An object server's is another folder, even on the same machine.
`govern show` names each machine of an application with its address and site, and the nodes that already run there.

**Tests.** `an_applicant_that_names_anothers_machine_is_shown_to_and_gets_only_its_own_files` in `harbourline/tests/machines.rs`.

**Cost.** None. Sharing a machine is still allowed. Which nodes are there comes from the governor's own `cluster.toml`, which may be out of date, but the machine's name is always shown.

**With the fix taken out.** The test fails when the command names the machine's whole bundle again.
