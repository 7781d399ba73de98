"""Loads two gateways through their folders, kills them meanwhile, and checks every confirmation. `run` starts it."""

import json
import os
import random
import re
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

EXAMPLES = Path(__file__).parents[2] / "examples/iso20022"
CONFIRMATION = re.compile(r"<BizMsgIdr>(.*?)<.*<AcctOwnrTxId>(.*?)<.*<FaceAmt>(\d+)<.*\"EUR\">([\d.]+)<", re.DOTALL)
SAMPLES = {"bank-a": "buy.xml", "bank-b": "sell.xml"}
PATIENCE_S = 120


def command(binary: str, words: str) -> dict:
    return json.loads(subprocess.run([binary, *words.split(), "--json"], check=True, stdout=subprocess.PIPE).stdout)


def cpu_seconds(process: subprocess.Popen) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def write(folder: Path, quantities: list[int], rate: int, began: float) -> None:
    template = (EXAMPLES / SAMPLES[folder.name]).read_text()
    for name, value in [("TxId", "{0}"), ("FaceAmt", "{1}"), ('Amt Ccy="EUR"', "{1}.00")]:
        template = re.sub(f"<{name}>[^<]*", f"<{name}>{value}", template)
    for number, quantity in enumerate(quantities):
        if number % 20 == 0:
            time.sleep(max(0, began + number / rate - time.time()))
        with open(f"{folder}/inbox/{number:09}.xml", "wb", buffering=0) as file:
            file.write(template.format(number, quantity).encode())


def bank(binary: str, folder: Path, quantities: list[int], rate: int, began: float, kills: list[float]) -> dict:
    def start() -> subprocess.Popen:
        return subprocess.Popen([binary, "iso20022", folder, "--as", folder.name])

    ids: dict[int, str] = {}
    gateway, waits, messages, repeats, cpu, heard_at = start(), [], 0, 0, 0.0, began
    try:
        while len(ids) < len(quantities):
            assert time.time() < heard_at + PATIENCE_S, f"{len(quantities) - len(ids)} confirmations never came"
            time.sleep(0.1)
            if kills and began + kills[0] < time.time():
                kills, cpu = kills[1:], cpu + cpu_seconds(gateway)
                gateway.kill()
                gateway.wait()
                gateway = start()
            files = [f"{folder}/outbox/{it}" for it in os.listdir(folder / "outbox") if it.endswith(".xml")]
            messages += len(files)
            for file in files:
                if file.endswith("sese.025.xml") and ">ISSU<" not in (text := Path(file).read_text()):
                    ((message, reference, quantity, cash),) = CONFIRMATION.findall(text)
                    if reference.isdigit():
                        number, heard_at = int(reference), max(heard_at, written_at := os.stat(file).st_mtime)
                        assert (quantity, cash) == (f"{quantities[number]}", f"{quantities[number]}.00"), text
                        if number in ids:
                            assert ids[number] == message and "<PssblDplct>true" in text, text
                            repeats += 1
                        else:
                            ids[number] = message
                            waits.append(written_at - began - number / rate)
            # On some disks, deleting a file that has been synced waits for a millisecond.
            subprocess.run(["xargs", "-0rP16", "-n200", "rm"], check=True, input="\0".join(files).encode())
        cpu += cpu_seconds(gateway)
    finally:
        gateway.kill()
    waits.sort()
    return {
        "confirmed_per_s": round(len(ids) / (heard_at - began)),
        "wait_ms": {f"p{share}": round(1000 * waits[len(waits) * share // 100]) for share in (50, 99)},
        "messages_each": round(messages / len(ids), 1),
        "gateway_us_each": round(1e6 * cpu / len(ids)),
        "marked_repeats": repeats,
        "state_mb": (folder / "state/gateway.redb").stat().st_blocks >> 11,
    }


def main(binary: str, folder: Path, rate: int, seconds: int, kills: int = 0) -> None:
    # Small quantities are by far the commonest, so many trades are identical.
    quantities = [100 * min(10_000, int(random.paretovariate(0.5))) for _ in range(rate * seconds)]
    for party, issuer, instrument in [("bank-a", "central-bank", "EUR"), ("bank-b", "registrar", "XS0001")]:
        command(binary, f"mandate grant {issuer} {instrument} --limit {10**16} --as {party}")
        command(binary, f"issue {10**16} {instrument} --to {party} --as {issuer}")

    def bought() -> int:
        return int(command(binary, "balances XS0001 --as bank-a")["balances"][0]["amount"])

    before, began = bought(), time.time() + 2
    with ProcessPoolExecutor(4) as pool:
        runs = {}
        for party in SAMPLES:
            pool.submit(write, folder / party, quantities, rate, began)
            moments = sorted(random.uniform(0, seconds) for _ in range(kills))
            runs[party] = pool.submit(bank, binary, folder / party, quantities, rate, began, moments)
        figures = {party: run.result() for party, run in runs.items()}
    assert bought() - before == sum(quantities), "the ledger has moved more or less than was confirmed"
    print(f"{rate}/s for {seconds} s, {kills} kills:", json.dumps(figures))


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]), *map(int, sys.argv[3:]))
