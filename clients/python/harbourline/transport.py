"""One request to a participant, and the move to its other replica when that fails."""

import json
import ssl
from collections.abc import Callable, Generator, Sequence
from contextlib import closing
from http.client import HTTPException, HTTPResponse, HTTPSConnection
from os import PathLike
from urllib.parse import urlsplit

from .messages import Json, Problem, parse

# A node that says nothing for this long is asked again, or its other replica is.
SILENCE_SECONDS = 10


def unavailable(what: str) -> Problem:
    advice = "The outcome is not known. Try again under the same id."
    return Problem("UNAVAILABLE", f"{what}. {advice}", retryable=True)


class Transport:
    """Each request has a connection of its own, so threads can share one of these."""

    def __init__(
        self, urls: Sequence[str], authority: str | PathLike[str], token: Callable[[], str]
    ) -> None:
        self._hosts = [urlsplit(url).netloc for url in urls]
        self._tls = ssl.create_default_context(cafile=authority)
        self._token = token
        self._replica = 0

    def lines(self, path: str, request: Json) -> Generator[Json, None, None]:
        """Yields each line of the answer. A call has one, and a stream has no last one."""
        replica, body = self._replica, json.dumps(request).encode()
        host = self._hosts[replica]
        headers = {"authorization": f"Bearer {self._token()}", "content-type": "application/json"}
        try:
            with closing(HTTPSConnection(host, timeout=SILENCE_SECONDS, context=self._tls)) as link:
                link.request("POST", path, body, headers)
                with link.getresponse() as response:
                    while True:
                        yield _read_line(response)
        except ssl.SSLCertVerificationError as error:
            what = f"{host} is not vouched for by the authority given ({error.verify_message})."
            raise Problem("INVALID_PROFILE", what) from None
        except (OSError, HTTPException) as error:
            self._move_on_from(replica)
            raise unavailable(f"{host} does not answer ({error})") from None
        except Problem as problem:
            if problem.code in ("NOT_READY", "UNAVAILABLE"):
                self._move_on_from(replica)
            raise

    def _move_on_from(self, replica: int) -> None:
        self._replica = (replica + 1) % len(self._hosts)


def _read_line(response: HTTPResponse) -> Json:
    try:
        line: Json = json.loads(response.readline())
    except ValueError:
        raise unavailable(f"The answer, of status {response.status}, broke off") from None
    if "error" in line:
        raise parse(Problem, line["error"])
    if response.status != 200:
        raise unavailable(f"Something other than the node answered, with {response.status}")
    return line
