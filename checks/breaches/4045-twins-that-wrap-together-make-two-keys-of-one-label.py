#!/usr/bin/env python3
"""hardware.md: after `wrap-keys` a node's files open with its token, which twins may share.

Two machines that share a new token run `wrap-keys` at the same moment, as a deployment tool would. Each makes an AES key under the same
label. A command that has succeeded, and has replaced the plain secrets, can leave files that the node cannot open.

Cause: `Pkcs11Token::wrap` looks for the key and then makes it, under a lock that is the machine's own. `find` then takes any one of the keys
with that label, and `unwrap` tries no other.

Needs SoftHSM. Each machine has its own copy of the module. With CONTROL=1 they wrap one after the other."""
import glob

from harness import *

TWINS = ["bank", "bank-1"]


def scenario():
    c = Cluster({"bank": 2})
    for trial in range(10):
        root = f"{c.root}/{trial}"
        os.makedirs(root + "/tokens")
        with open(root + "/softhsm2.conf", "w") as settings:
            settings.write(f"directories.tokendir = {root}/tokens\n")
        os.environ.update(SOFTHSM2_CONF=root + "/softhsm2.conf", HARBOURLINE_PIN="123456")
        subprocess.run(["softhsm2-util", "--init-token", "--free", "--label", "bank", "--pin", "123456", "--so-pin", "654321"], check=True, capture_output=True)
        for twin in TWINS:
            shutil.copytree(f"{c.dir}/nodes/{twin}/keys", f"{root}/{twin}")
            shutil.copy("/usr/lib/softhsm/libsofthsm2.so", f"{root}/{twin}.so")
        wrapping = {}
        for twin in TWINS:
            words = [BINARY, "wrap-keys", f"{root}/{twin}", "--module", f"{root}/{twin}.so", "--token", "bank"]
            wrapping[twin] = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            if os.environ.get("CONTROL"):
                wrapping[twin].wait()
        for twin in [twin for twin in TWINS if wrapping[twin].wait() == 0]:
            tries = [c.cli("unwrap-keys", f"{root}/{twin}", "--to", f"{root}/{twin}-plain-{n}", check=False) for n in range(5)]
            if failed := [said for said in tries if "error[" in said]:
                keys = len(glob.glob(root + "/tokens/*/*-*.object"))
                raise Broken(f"`wrap-keys` succeeded, the token has {keys} keys, and {len(failed)} of 5 tries to open the files failed: {failed[0][:40]}")
    return "all that was wrapped can be opened"


run(scenario)
