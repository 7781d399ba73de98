#!/usr/bin/env python3
"""docs/integrate/errors.md: PKCS11_KEY_MISSING means "The token lacks the key", and PKCS11_FAILED that the module "has failed".

A module over a network loses its link once, during C_Decrypt, and returns CKR_DEVICE_ERROR, as PKCS#11 allows of any call. The node says that the token
lacks its key, tells the operator to use another token, and says that trying again will not help. The next try works.

This puts the fault in front of SoftHSM, so it shows no real module.
Needs SoftHSM and a C compiler. CONTROL=1 puts the same fault into C_FindObjectsInit."""

import os
import subprocess

from harness import BINARY, Broken, Cluster, run, until
from services import CONTROL, last_error, spawn, write

MODULE = r"""
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
typedef unsigned long word;
static void *table[69];
static word fail() { return 0x30; }
word C_GetFunctionList(void ***list) {
    word failure = ((word (*)(void ***))dlsym(dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW), "C_GetFunctionList"))(list);
    *list = memcpy(table, *list, sizeof table);
    if (getenv("FAILING_ENTRY")) table[atoi(getenv("FAILING_ENTRY"))] = fail;
    return failure;
}
"""
FIND_OBJECTS_INIT, DECRYPT = 27, 35


def scenario() -> str:
    c = Cluster({"central-bank": 1}, sequencers=4)
    os.mkdir(c.root + "/tokens")
    os.environ.update(SOFTHSM2_CONF=write(c.root + "/softhsm2.conf", f"directories.tokendir = {c.root}/tokens\n"), HARBOURLINE_PIN="123456")
    subprocess.run(["softhsm2-util", "--init-token", "--free", "--label", "bank", "--pin", "123456", "--so-pin", "654321"], check=True, capture_output=True)
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", c.root + "/module.so"], input=MODULE.encode(), check=True)
    c.cli("wrap-keys", c.dir + "/nodes/central-bank/keys", "--module", c.root + "/module.so", "--token", "bank")
    env = dict(os.environ, FAILING_ENTRY=str(FIND_OBJECTS_INIT if CONTROL else DECRYPT))
    log = spawn(c, "first-try", [BINARY, "node", c.dir + "/nodes/central-bank/node.toml"], env=env)
    assert until(lambda: last_error(log) and c.processes["first-try"].poll() is not None, 30), log()
    c.up()
    if "PKCS11_FAILED" not in log():
        raise Broken("the token has the key, and the node said: " + " ".join(log()[log().index("error["):].replace(c.root, "").split()))
    return "the fault was reported as one"


run(scenario)
