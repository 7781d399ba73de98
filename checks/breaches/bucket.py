"""A small S3 server on loopback, which can refuse chosen requests."""

import collections
import http.server
import os
import shutil
import tempfile
import threading
import urllib.parse
from collections.abc import Callable

from disaster import SEQUENCERS
from harness import CLUSTERS, Cluster

Answer = tuple[int, bytes, dict[str, str]]


def error(status: int, code: str) -> Answer:
    return status, f"<Error><Code>{code}</Code></Error>".encode(), {}


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, *_: object) -> None:
        """Nodes are killed in the middle of their requests."""


class Bucket:
    """`refusal` is given each key that is to be written, and may return an error's code."""

    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}
        self.puts: collections.Counter[str] = collections.Counter()
        self.refusal: Callable[[str], str | None] = lambda _: None
        self.folder = tempfile.mkdtemp(prefix="key-")
        CLUSTERS.append(self)
        bucket = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, wbufsize, disable_nagle_algorithm = "HTTP/1.1", -1, True

            def serve(self) -> None:
                status, body, more = bucket.answer(self, self.rfile.read(int(self.headers.get("content-length", "0"))))
                self.send_response(status)
                for header in {"content-length": str(len(body)), "etag": '"1"', "last-modified": self.date_time_string(), **more}.items():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_: object) -> None:
                pass

            do_GET = do_PUT = do_POST = do_DELETE = serve

        self.server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def close(self) -> None:
        shutil.rmtree(self.folder)

    def cluster(self, participants: dict[str, int]) -> Cluster:
        key = os.path.join(self.folder, "key")
        with open(key, "w") as file:
            file.write("id:secret")
        endpoint = f"http://127.0.0.1:{self.server.server_port}"
        return Cluster(participants, f'objects = {{ kind = "s3", bucket = "b", endpoint = "{endpoint}", credentials = "{key}" }}', sequencers=len(SEQUENCERS))

    def answer(self, request: http.server.BaseHTTPRequestHandler, body: bytes) -> Answer:
        url = urllib.parse.urlsplit(request.path)
        key, query = urllib.parse.unquote(url.path).removeprefix("/b/"), dict(urllib.parse.parse_qsl(url.query))
        if request.command == "PUT":
            if code := self.refusal(key):
                return error(400, code)
            self.objects[key] = body
            self.puts[key] += 1
            return 200, b"", {}
        if request.command != "GET":
            self.objects.pop(key, None)
            return 204, b"", {}
        if "list-type" in query:
            return 200, self.listing(query).encode(), {}
        if (data := self.objects.get(key)) is None:
            return error(404, "NoSuchKey")
        if "range" not in request.headers:
            return 200, data, {}
        first, last = map(int, request.headers["range"].removeprefix("bytes=").split("-"))
        part = data[first : last + 1]
        return (206, part, {"content-range": f"bytes {first}-{first + len(part) - 1}/{len(data)}"}) if part else error(416, "InvalidRange")

    def listing(self, query: dict[str, str]) -> str:
        prefix, sizes = query.get("prefix", ""), {name: len(it) for name, it in list(self.objects.items())}

        def cut(name: str) -> str:
            return prefix + "".join(name[len(prefix) :].partition("/")[:2]) if "delimiter" in query else name

        names = sorted({cut(it) for it in sizes if it.startswith(prefix) and it > query.get("start-after", "")})
        modified = "<LastModified>2027-01-01T00:00:00Z</LastModified>"
        text = "".join(f"<Contents><Key>{it}</Key><Size>{sizes[it]}</Size>{modified}</Contents>" for it in names if it in sizes)
        text += "".join(f"<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>" for it in names if it not in sizes)
        return f"<ListBucketResult>{text}</ListBucketResult>"
