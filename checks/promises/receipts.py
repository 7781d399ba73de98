"""A client that exports receipts, and has `harbourline verify` judge them and copies that it has tampered with."""

import copy
import subprocess

from google.protobuf import json_format

from world import PARTIES, nodes_of

VERIFIED_AGAIN = 60


def _fields(message):
    """Yields (message, field) for every single value in it, however deep."""
    for field in message.DESCRIPTOR.fields:
        value = getattr(message, field.name)
        if not field.message_type:
            yield message, field.name
        else:
            for inner in value if field.is_repeated else [value]:
                yield from _fields(inner)


def tamper(receipt, rng):
    """Returns a copy with one value changed or one leg left out, and which."""
    forged = copy.deepcopy(receipt)
    if forged.legs and rng.random() < 0.05:
        del forged.legs[rng.randrange(len(forged.legs))]
        return forged, "a leg left out"
    message, name = rng.choice(list(_fields(forged)))
    value = getattr(message, name)
    if message.DESCRIPTOR.fields_by_name[name].is_repeated:
        value[-1:] = [rng.randbytes(32)]
        return forged, name
    if isinstance(value, bytes):
        value = value[:-1] + bytes([value[-1] ^ 1]) if value else b"x"
    elif isinstance(value, str):
        value = rng.choice([party for party in PARTIES if party != value]) if value in PARTIES else value + "x"
    else:
        value = (not value) if isinstance(value, bool) else (value + 1) % 3 if name == "kind" else value + 1
    setattr(message, name, value)
    return forged, name


class Receipts:
    def __init__(self, api, trading, reading):
        self.api, self.record, self.trading, self.reading = api, api.record, trading, reading
        self.kept = []

    def _verifies(self, receipt, keys):
        files = [self.api.cluster.dir / name for name in ("receipt.json", "keys.json")]
        for file, message in zip(files, (receipt, keys)):
            options = {"preserving_proto_field_name": True, "always_print_fields_with_no_presence": True}
            file.write_text(json_format.MessageToJson(message, **options))
        command = [self.api.cluster.binary, "verify", files[0], "--keys", files[1]]
        return subprocess.run(command, capture_output=True).returncode

    def _keys(self, rng, offset):
        """From any node, once it has read as far as the receipt's."""
        party = rng.choice(PARTIES)
        node = rng.choice(nodes_of(party))
        if self.api.call(node, party, "GetBalances", party=party, at=self.api.pb.ReadAt(at_least=offset))[0]:
            return self.api.call(node, party, "GetPublicKeys")[0]

    def _export(self, rng, key, party):
        submitter, trade_id = key.split("/")
        node, floor = rng.choice(nodes_of(party)), self.api.highest
        fields = {"party": party, "submitter": submitter, "trade_id": trade_id, "min_offset": floor}
        self.record.add("asked", key=key, party=party)
        receipt, error = self.api.call(node, party, "GetReceipt", **fields)
        if not receipt:
            return self.record.add("no_receipt", key=key, party=party, node=node, error=error, at_least=floor)
        names = ("requested_at", "committed_at", "leg_count", "instructed", "expires_at")
        seen = {name: getattr(receipt, name) for name in names} | {"root": receipt.root.hex()}
        seen |= {"legs": self.api.legs(leg.leg for leg in receipt.legs), "of": receipt.party}
        self.record.add("receipt", key=key, party=party, about=f"{receipt.submitter}/{receipt.trade_id}", **seen)
        now = self.api.call(node, party, "GetOffset")[0]
        if keys := now and self._keys(rng, now.offset):
            forged, change = tamper(receipt, rng)
            self.record.add("verified", key=key, change=None, exit=self._verifies(receipt, keys))
            self.record.add("verified", key=key, change=change, exit=self._verifies(forged, keys))
            self.kept.append((key, receipt))

    def export_on(self, rng):
        while not self.trading.stopping.wait(0.1):
            party = rng.choice(PARTIES)
            if recent := list(self.reading.recent[party])[-rng.choice([5, 2000]) :]:
                key = rng.choice(recent)
                for asker in (party, rng.choice(PARTIES)):
                    self._export(rng, key, asker)

    def close(self, rng):
        """Old receipts must still verify with the keys as they are after every rotation."""
        keys = self._keys(rng, self.api.highest)
        for key, receipt in rng.sample(self.kept, min(VERIFIED_AGAIN, len(self.kept))) if keys else ():
            self.record.add("verified", key=key, change=None, exit=self._verifies(receipt, keys))
