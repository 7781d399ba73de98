"""One request to a participant, and the move to its other replica when that fails or is slow."""

import json
import ssl
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from os import PathLike
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .messages import Json, Problem, parse
from .pool import Pool
from .probes import Answer
from .selection import SLOWEST_SECONDS, Connection, Selection

# A node that says nothing for this long is asked again, or its other replica is.
SILENCE_SECONDS = 10
# A dial gets only this long if there is another replica to turn to.
DIAL_WITH_A_TWIN_SECONDS = 1

MAX_REQUEST_BYTES = 4 << 20

# OpenSSL's code for a certificate that the authority has issued, but for another name.
_NAME_MISMATCH = 62


def read_text(file: str | PathLike[str]) -> str:
    """Reads a file in UTF-8, or in UTF-16 as Windows saves it."""
    saved = Path(file).read_bytes()
    return saved.decode(json.detect_encoding(saved))


def _refuse_rounded(value: object) -> None:
    """From 2**53 on a float stands for several whole numbers, and `json` writes any of them."""
    if isinstance(value, dict | list | tuple):
        for item in value.values() if isinstance(value, dict) else value:
            _refuse_rounded(item)
    elif isinstance(value, float) and abs(value) >= 2**53:
        raise Problem("INVALID_REQUEST", "A float of 2**53 or more is not exact. Give an int.")


def encode(request: Json) -> bytes:
    _refuse_rounded(request)
    body = json.dumps(request).encode()
    # The node would hang up before it had all of it, which looks like an outage.
    if len(body) >= MAX_REQUEST_BYTES:
        raise Problem("TOO_LARGE", "A request has at most 4 MiB.")
    return body


def server_name(party: str, participant: str | None) -> str:
    """The name that only the certificate of this party's node has. Members may share a host."""
    owner = f"participant-{participant}" if participant else f"party-{party}"
    return f"{owner}-api.harbourline.invalid"


def unavailable(what: str) -> Problem:
    advice = "The outcome is not known. Try again under the same id."
    return Problem("UNAVAILABLE", f"{what}. {advice}", retryable=True)


def may_be_outdated(problem: Problem) -> bool:
    """Whether the node does not know the call or one of its fields, as a later release might."""
    signs = "No call has this path", "is not one of its fields", "is not a field of this call"
    return problem.code == "INVALID_REQUEST" and any(it in problem.message for it in signs)


class _Link(HTTPSConnection):
    """Dials `host`, and sends nothing unless the certificate there has `name`."""

    def __init__(self, host: str, name: str, tls: ssl.SSLContext, timeout: float) -> None:
        super().__init__(host, timeout=timeout, context=tls)
        self._name, self._tls = name, tls

    def connect(self) -> None:
        HTTPConnection.connect(self)
        self.sock = self._tls.wrap_socket(self.sock, server_hostname=self._name)


class InColumns(dict[str, Any]):
    """A request whose answer may have its lists as columns, which are far quicker to read."""


class NotDialled(Problem):
    """The code is UNAVAILABLE, but no node can have seen this request."""

    def __init__(self, what: str) -> None:
        super().__init__("UNAVAILABLE", unavailable(what).message, retryable=True)


class Transport:
    """Each request has a connection to itself while it lasts, so threads can share one of these."""

    def __init__(
        self,
        urls: Sequence[str],
        authority: str | PathLike[str],
        name: str,
        token: Callable[[], str],
        ticket: str | None = None,
    ) -> None:
        self._hosts = [urlsplit(url).netloc for url in urls]
        # Only comments can be other than ASCII. Given no text, `ssl` would trust the system's roots.
        certificates = read_text(authority).encode("ascii", "replace").decode() + "\n"
        self._tls = ssl.create_default_context(cadata=certificates)
        self._tls.sslsocket_class = Connection
        self._name = name
        self._token = token
        self._ticket = ticket
        # The replicas whose certificates have failed since any was last accepted.
        self._distrusted: set[int] = set()
        # Probes use the last request's, so that `token` is never called from another thread.
        self._headers: dict[str, str] = {}
        self._pools = [Pool() for _ in self._hosts]
        self._sent_ahead: dict[tuple[int, str, bytes], HTTPSConnection] = {}
        self._probing = [self._link(host, SLOWEST_SECONDS) for host in self._hosts]
        self._selection = Selection(len(self._hosts), self._probe, self._stop_probing)

    @property
    def has_twins(self) -> bool:
        return len(self._hosts) > 1

    @property
    def replica_count(self) -> int:
        return len(self._hosts)

    def lines(self, path: str, request: Json | bytes) -> Generator[Json, None, None]:
        """Yields each line of the answer. A call has one, and a stream has no last one.

        An exchange, whose `request` is its encoded lines, has one for each of those. Before them it
        yields an empty one once it has been sent, so that the node can begin while the caller does something else.
        """
        body, headers = request if isinstance(request, bytes) else encode(request), self._headers_for(request)
        self._selection.note_use()
        replica = self._selection.replica
        host = self._hosts[replica]
        try:
            link = self._sent_ahead.pop((replica, path, body), None) or self._send(replica, path, body, headers)
            if not path.endswith(("/stream", "/exchange")):
                yield self._receive(replica, link)
                return
            with closing(link):
                if path.endswith("/exchange"):
                    yield {}
                connection = link.sock
                with self._selection.awaiting(replica, connection):
                    response = link.getresponse()
                with response:
                    while True:
                        with self._selection.awaiting(replica, connection):
                            line = _read_line(response)
                        yield line
                        if self._selection.replica != replica:
                            raise unavailable(f"The client has left {host}")
        except ssl.SSLCertVerificationError as error:
            what = f"{host} is not vouched for by the authority given ({error.verify_message})."
            if error.verify_code == _NAME_MISMATCH:
                what = f"{host} is another member's API, or `participant` is wrong or missing"
            else:
                self._distrusted.add(replica)
            self._selection.move_on_from(replica)
            if len(self._hosts) > max(1, len(self._distrusted)):
                raise NotDialled(what) from None
            raise Problem("INVALID_PROFILE", what) from None
        except (OSError, HTTPException) as error:
            self._pools[replica].clear()
            self._selection.move_on_from(replica)
            raise unavailable(f"{host} does not answer ({error})") from None
        except Problem as problem:
            twin_may_have_it = problem.code == "HISTORY_PRUNED" and path.endswith("/stream")
            if problem.code in ("NOT_READY", "UNAVAILABLE") or twin_may_have_it or may_be_outdated(problem):
                self._selection.move_on_from(replica)
            raise

    @contextmanager
    def sending_ahead(self, path: str, request: Json) -> Iterator[None]:
        """Has the node begin on a read. Within this, `lines` takes up the answer to that same read."""
        key = self._selection.replica, path, json.dumps(request).encode()
        # If this fails, then `lines` sends the read itself, and reports what it meets.
        with suppress(Exception):
            self._sent_ahead[key] = self._send(*key, self._headers_for(request))
        try:
            yield
        finally:
            if unused := self._sent_ahead.pop(key, None):
                unused.close()

    def close(self) -> None:
        for pool in self._pools:
            pool.clear()

    def _send(self, replica: int, path: str, body: bytes, headers: dict[str, str]) -> HTTPSConnection:
        host = self._hosts[replica]
        link = self._pools[replica].take() or self._link(host, DIAL_WITH_A_TWIN_SECONDS if self.has_twins else SILENCE_SECONDS)
        with _closing_on_failure(link):
            if not link.sock:
                try:
                    link.connect()
                except ssl.SSLCertVerificationError:
                    raise
                except OSError as error:
                    raise NotDialled(f"{host} does not answer ({error})") from None
                link.sock.settimeout(SILENCE_SECONDS)
            self._distrusted.clear()
            with self._selection.awaiting(replica, link.sock):
                link.request("POST", path, body, headers)
        return link

    def _receive(self, replica: int, link: HTTPSConnection) -> Json:
        with _closing_on_failure(link), self._selection.awaiting(replica, link.sock), link.getresponse() as response:
            text = response.read()
        self._pools[replica].keep(link)
        return _understand(text, response)

    def _headers_for(self, request: Json | bytes) -> dict[str, str]:
        headers = {"authorization": f"Bearer {self._token()}", "content-type": "application/json"}
        if self._ticket:
            headers["harbourline-ticket"] = self._ticket
        if isinstance(request, InColumns):
            headers["accept"] = "application/vnd.harbourline.columns+json"
        self._headers = headers
        return headers

    def _link(self, host: str, timeout: float) -> HTTPSConnection:
        return _Link(host, self._name, self._tls, timeout)

    def _probe(self, replica: int) -> Answer | None:
        link, began = self._probing[replica], time.monotonic()
        try:
            link.request("POST", "/v1/offset", b"{}", self._headers)
            with link.getresponse() as response:
                answer = _read_line(response)
                response.read()
        except (OSError, HTTPException, Problem):
            link.close()
            return None
        return Answer(time.monotonic() - began, int(answer.get("lag_ms", 0)) / 1000, int(answer.get("offset", 0)))

    def _stop_probing(self) -> None:
        for link in self._probing:
            link.close()


@contextmanager
def _closing_on_failure(link: HTTPSConnection) -> Iterator[None]:
    try:
        yield
    except BaseException:
        link.close()
        raise


def _read_line(response: HTTPResponse) -> Json:
    return _understand(response.readline(), response)


def _understand(text: bytes, response: HTTPResponse) -> Json:
    try:
        line: Json = json.loads(text)
    except ValueError:
        raise unavailable(f"The answer, of status {response.status}, broke off") from None
    # A proxy may word its own errors in JSON too, and those say nothing of what the node has done.
    error = line.get("error") if isinstance(line, dict) else "not an object"
    if isinstance(error, dict) and {"code", "message", "retryable"} <= error.keys():
        raise parse(Problem, error)
    if error is not None or response.status != 200:
        raise unavailable(f"Something other than the node answered, with {response.status}")
    return line
