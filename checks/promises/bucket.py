"""As much of S3 as a node uses, over the cluster's own object store, with reads as slow as is asked."""

import contextlib
import http.server
import re
import threading
import time
from urllib.parse import parse_qs, unquote, urlsplit

NAME = "ledger"
PIECE_S = 0.2  # Each piece waits for the interpreter, so many small ones would be far slower than was asked.


class SlowBucket(http.server.ThreadingHTTPServer):
    def __init__(self, folder, seconds_for, admit=lambda size: True, throttles=lambda file: False):
        """`seconds_for(file)` is how long it takes to send all of that object. Its bytes flow steadily meanwhile.

        `admit(size)` is asked before a read is answered. It may wait, and if it says no the answer is an error.
        `throttles(file)` says whether a read of that one object gets 503, while all else is served.
        """
        super().__init__(("127.0.0.1", 0), _Handler)
        self.folder, self.seconds_for, self.admit, self.line = folder, seconds_for, admit, threading.Lock()
        self.throttles = throttles
        threading.Thread(target=self.serve_forever, daemon=True).start()

    @contextlib.contextmanager
    def holding_the_backups_of(self, cluster, node, prefix="backups"):
        """The node, which must be down, uses this bucket once it is started. It is killed at the end."""
        file = cluster.home(node) / "node.toml"
        original = file.read_text()
        (cluster.home(node) / "keys/bucket.key").write_text("anybody:anything")
        store = f'kind = "s3"\nbucket = "{NAME}"\nprefix = "{prefix}"\ncredentials = "keys/bucket.key"\n'
        store += f'endpoint = "http://127.0.0.1:{self.server_port}"'
        file.write_text(re.sub(r'kind = "directory"\npath = .*', store, original))
        yield
        cluster.kill(node)
        file.write_text(original)
        self.shutdown()

    def handle_error(self, request, address):
        pass  # A node that is killed hangs up.


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, wbufsize = "HTTP/1.1", -1

    def log_message(self, *words):
        pass

    def _file(self):
        return self.server.folder / unquote(urlsplit(self.path).path).removeprefix(f"/{NAME}").lstrip("/")

    def _body(self):
        return self.rfile.read(int(self.headers.get("content-length", 0)))

    def _answer(self, status, body=b"", seconds_a_byte=0, **headers):
        if self.command == "GET" and not self.server.admit(len(body)):
            status, body, headers = 503, b"", {}
        self.send_response(status)
        headers |= {"content-length": len(body), "etag": '"1"', "last-modified": self.date_time_string()}
        for header in headers.items():
            self.send_header(*header)
        self.end_headers()
        size = max(4096, int(PIECE_S / seconds_a_byte) if seconds_a_byte else len(body))
        for start in range(0, len(body) if self.command != "HEAD" else 0, size):
            piece = body[start : start + size]
            if seconds_a_byte:
                with self.server.line:
                    time.sleep(len(piece) * seconds_a_byte)
            self.wfile.write(piece)
            self.wfile.flush()

    def _list(self, query):
        prefix, after = (query.get(name, [""])[0] for name in ("prefix", "start-after"))
        rows, folders = [], set()
        for file in sorted((self.server.folder / prefix).rglob("*")):
            key = str(file.relative_to(self.server.folder))
            with contextlib.suppress(OSError):
                if not file.is_file() or key <= after or "#" in key:
                    continue
                if "delimiter" in query and "/" in key[len(prefix) :]:
                    folders.add(key[: key.index("/", len(prefix)) + 1])
                    continue
                size, date = file.stat().st_size, "2020-01-01T00:00:00.000Z"
                rows.append(
                    f"<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>{date}</LastModified></Contents>"
                )
        rows += [f"<CommonPrefixes><Prefix>{folder}</Prefix></CommonPrefixes>" for folder in sorted(folders)]
        self._answer(200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode())

    def do_GET(self):
        if "list-type" in (query := parse_qs(urlsplit(self.path).query)):
            return self._list(query)
        if self.server.throttles(self._file()):
            return self._answer(503, b"<Error><Code>SlowDown</Code></Error>")
        try:
            data = self._file().read_bytes()
        except OSError:
            return self._answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        pace = self.server.seconds_for(self._file()) / max(1, len(data))
        if not (span := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("range", ""))):
            return self._answer(200, data, pace)
        first, last = int(span[1]), min(int(span[2] or len(data)), len(data) - 1)
        self._answer(206, data[first : last + 1], pace, **{"content-range": f"bytes {first}-{last}/{len(data)}"})

    do_HEAD = do_GET

    def do_PUT(self):
        file, data = self._file(), self._body()
        if self.headers.get("if-none-match") == "*" and file.exists():
            return self._answer(412)
        file.parent.mkdir(parents=True, exist_ok=True)
        staged = self.server.folder.parent / f"upload-{threading.get_ident()}"
        staged.write_bytes(data)
        staged.rename(file)
        self._answer(200)

    def do_DELETE(self):
        self._file().unlink(missing_ok=True)
        self._answer(204)

    def do_POST(self):
        """Deletes many objects at once."""
        keys = re.findall("<Key>(.*?)</Key>", self._body().decode())
        for key in keys:
            (self.server.folder / key).unlink(missing_ok=True)
        rows = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        self._answer(200, f"<DeleteResult>{rows}</DeleteResult>".encode())
