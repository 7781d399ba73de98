# 1513: the ISO 20022 example could not use an installed binary

**What happened.** With `HARBOURLINE=harbourline`, `examples/iso20022/run` ended with no message and no cluster, because its shell function of that name called itself. Without the variable,
the copy in the Debian package looked for the checkout's scripts. The tests give a full path, and so met neither.

**The fix.** The function calls the command. Outside a checkout, the script takes the binary on the `PATH`. We ran it both ways, the second from an installed package.
