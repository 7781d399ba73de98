#!/usr/bin/env python3
"""As 4224, but the wait ends because the participant's absent twin comes back, with no order of the governors."""
import os
import runpy
from pathlib import Path

os.environ["WAY"] = "twin"
runpy.run_path(str(Path(__file__).with_name("4224-a-store-that-comes-back-does-not-end-a-bare-quorums-halt.py")))
