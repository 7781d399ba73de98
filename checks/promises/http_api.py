"""The same calls as JSON over HTTP. Answers become the same messages, so that every rule judges them too."""

import http.client
import json
import os
import re
import ssl
import time
from urllib.parse import urlencode

import grpc
from google.protobuf import json_format

# Format 6 has these fields, and `proto/` no longer does. Any other that it lacks is an error.
DROPPED = {"withheld_at", "former_openings"} if "PROMISES_OLD_BUILD" in os.environ else set()


class HttpError(grpc.RpcError):
    """Has the node's `problem`, or else the `name` that gRPC would give to a failure of the transport."""

    def __init__(self, name=None, problem=None, status=None):
        self.name, self.problem, self.status = name, problem, status


def path_of(method):
    """docs/api.md: a call's path follows from its name. Returns it, and whether the call is a read."""
    first, *rest = (word.lower() for word in re.findall("[A-Z][a-z]*", method))
    if first in ("get", "list", "follow"):
        return "/v1/" + "-".join(rest) + ("/stream" if first == "follow" else ""), True
    return "/v1/" + "-".join([first, *rest]), False


def _query(fields, prefix=""):
    for name, value in fields.items():
        if isinstance(value, dict):
            yield from _query(value, f"{prefix}{name}.")
        else:
            yield prefix + name, json.dumps(value) if isinstance(value, bool) else value


class Call:
    """One call on a connection of its own. A stream's lines are its items."""

    def __init__(self, address, trust, method, request, token, timeout, answer_type, in_query):
        self.answer_type, self.deadline, self.response = answer_type, time.time() + timeout, None
        self.connection = http.client.HTTPSConnection(address, timeout=timeout, context=trust)
        fields = json_format.MessageToDict(request, preserving_proto_field_name=True)
        path, reads = path_of(method)
        headers = {"authorization": f"Bearer {token}"} if token else {}
        self.request = ("POST", path, json.dumps(fields), headers | {"content-type": "application/json"})
        if reads and in_query:
            self.request = ("GET", f"{path}?{urlencode(list(_query(fields)))}", None, headers)

    def _read(self, whole):
        try:
            if time.time() > self.deadline:
                raise TimeoutError
            if not self.response:
                self.connection.request(*self.request)
                self.response = self.connection.getresponse()
            failed = self.response.status != 200
            text = self.response.read() if whole or failed else self.response.readline()
            if not (whole or failed or text.endswith(b"\n")):
                raise ConnectionError
        except (OSError, http.client.HTTPException) as failure:
            self.cancel()
            raise HttpError("DEADLINE_EXCEEDED" if isinstance(failure, TimeoutError) else "UNAVAILABLE") from failure
        answer = json.loads(text, object_hook=lambda it: {name: it[name] for name in it if name not in DROPPED})
        if "error" in answer:
            self.cancel()
            raise HttpError(problem=answer["error"], status=self.response.status if failed else None)
        return json_format.ParseDict(answer, self.answer_type())

    def whole(self):
        answer = self._read(whole=True)
        self.cancel()
        return answer

    def __iter__(self):
        return self

    def __next__(self):
        return self._read(whole=False)

    def cancel(self):
        self.connection.close()


def trusting(authority):
    return ssl.create_default_context(cafile=authority)
