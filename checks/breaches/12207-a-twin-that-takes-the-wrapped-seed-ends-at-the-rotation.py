#!/usr/bin/env python3
"""O55, O60 (docs/operate/hardware.md, governance.md): "The module is called only as the node starts", a twin whose token has the same AES key
"can take the wrapped seed", and a rotation restarts no node.

Twins have their keys wrapped under one AES key. The PIN is there only while they start, or while `new-keys` runs. The twin takes the wrapped seed,
as the manual says. The rotation succeeds, and the twin ends with `MISSING_KEY`, which tells its operator to give it the seed file that it has.
A token that is out of reach just then should do the same.

Cause: `wrap_keys` (cluster/src/wrapping.rs) makes a data key for each folder, so the copied seed is under one that the running twin has never
opened. `Secret::read` (shell/src/secret.rs) must then call the module, and `reread_keys` (link/src/seed_file.rs) goes on without the file.

It needs SoftHSM. With CONTROL=1 the twin is given a plain copy, which is wrapped there."""

import os
import shutil
import subprocess
from pathlib import Path

from harness import BINARY, Broken, Cluster, run, until


def scenario():
    c = Cluster({"bank-a": 2}, sequencers=4)
    os.chdir(c.root)
    os.mkdir("tokens")
    Path("softhsm2.conf").write_text(f"directories.tokendir = {c.root}/tokens\n")
    Path("pin").write_text("123456\n")
    os.environ["SOFTHSM2_CONF"] = c.root + "/softhsm2.conf"
    subprocess.run(["softhsm2-util", "--init-token", "--free", "--label", "bank-a", "--pin", "123456", "--so-pin", "654321"], capture_output=True, check=True)
    first, twin = (f"{c.dir}/nodes/{node}/keys" for node in ("bank-a", "bank-a-1"))
    for keys in first, twin:
        c.cli("wrap-keys", keys, "--module", "/usr/lib/softhsm/libsofthsm2.so", "--token", "bank-a", "--pin-file", "pin")
    c.up()
    with open("bank-a.keys", "w") as file:
        subprocess.run([BINARY, "new-keys", c.dir + "/nodes/bank-a/node.toml"], stdout=file, check=True)
    if os.environ.get("CONTROL"):
        c.cli("unwrap-keys", first, "--to", "plain")
        shutil.copy("plain/seed", twin)
        c.cli("wrap-keys", twin)
    os.remove("pin")
    if not os.environ.get("CONTROL"):
        shutil.copy(first + "/seed", twin)
    rotate = "govern", "rotate-keys", "bank-a", "--to", "bank-a.keys"
    if "run `wrap-keys`" in c.cli(*rotate, check=False):
        # No node can open another folder's data key without the token, so the refusal's advice is followed.
        Path("pin").write_text("123456\n")
        c.cli("wrap-keys", twin)
        os.remove("pin")
    c.cli(*rotate)
    if until(lambda: c.processes["bank-a-1"].poll() is not None, 8):
        raise Broken("the twin has the new seed, and ended at the rotation with " + c.log("bank-a-1").splitlines()[-2])
    assert c.becomes_ready("bank-a-1", 10)
    return "both twins went on"


run(scenario)
