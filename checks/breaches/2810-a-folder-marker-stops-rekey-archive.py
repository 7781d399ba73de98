#!/usr/bin/env python3
"""docs/operate/governance.md: after a theft of the archive's key, `harbourline rekey-archive` "rewrites the whole archive".

Here the bucket also has an empty object `archive/segments/`. Consoles and programs that copy buckets make such markers for folders, and some
servers make them by themselves. The nodes pass over it. But `rekey-archive` fails each time with an object that is "missing", and says to keep the
sequencers stopped and repeat it.

The cause: the object_store crate lists a marker without its last slash, so that no read finds it. `rekey` in
crates/sequencer/src/archive/rekeying.rs reads every name that is listed, and not only those that the archive gives. CONTROL=1 leaves out the marker."""
import http.server

from harness import *


class Bucket:
    """A small S3 server on loopback. `refusal(request, key)` may return a status and an error's code."""

    def __init__(self):
        bucket, self.objects, self.refusal, self.page = self, {}, lambda request, key: None, 1000

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, wbufsize, disable_nagle_algorithm, log_message = "HTTP/1.1", -1, True, lambda *_: None

            def serve(self):
                status, body, more = bucket.answer(self, self.rfile.read(int(self.headers.get("content-length", 0))))
                self.send_response(status)
                for header in {"content-length": len(body), "etag": '"1"', "last-modified": self.date_time_string(), **more}.items():
                    self.send_header(*header)
                self.end_headers(), self.wfile.write(body)

            do_GET = do_PUT = do_POST = do_DELETE = serve

        server = type("Server", (http.server.ThreadingHTTPServer,), {"request_queue_size": 256, "handle_error": lambda *_: None})(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.setting = f'objects = {{ kind = "s3", bucket = "b", endpoint = "http://127.0.0.1:{int(server.server_port)}", credentials = "/KEY" }}\n'

    def cluster(self, participants, settings):
        c = Cluster(participants, self.setting + settings, sequencers=4)
        open(c.root + "/key", "w").write("first:secret")  # noqa: SIM115
        for path in (f"{c.dir}/nodes/{node}/node.toml" for node in c.nodes):
            text = open(path).read()  # noqa: SIM115
            open(path, "w").write(text.replace('"/KEY"', f'"{c.root}/key"'))  # noqa: SIM115
        return c

    def answer(self, request, body):
        url, error = urllib.parse.urlsplit(request.path), lambda status, code: (status, b"<Error><Code>%s</Code></Error>" % code.encode(), {})
        key, query = urllib.parse.unquote(url.path)[3:], dict(urllib.parse.parse_qsl(url.query))
        if refusal := self.refusal(request, key):
            return error(*refusal)
        if request.command == "PUT":
            self.objects[key] = body
            return 200, b"", {}
        if request.command != "GET":
            [self.objects.pop(it, None) for it in re.findall("<Key>(.*?)</Key>", body.decode()) or [key]]
            return (204, b"", {}) if key else (200, b"<DeleteResult><Deleted><Key>k</Key></Deleted></DeleteResult>", {})
        if "list-type" in query:
            prefix, sizes = query.get("prefix", ""), {name: len(it) for name, it in list(self.objects.items())}
            cut = lambda name: prefix + "".join(name[len(prefix):].partition("/")[:2]) if "delimiter" in query else name
            names = sorted(it for it in {cut(it) for it in sizes if it.startswith(prefix)} if it > query.get("continuation-token", ""))
            sizes = {k: v for k, v in sizes.items() if "delimiter" not in query or k == prefix or not k.endswith("/")}
            file = "<Contents><Key>%s</Key><Size>%d</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            text = "".join(file % (it, sizes[it]) for it in names[:self.page] if it in sizes)
            text += "".join(f"<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>" for it in names[:self.page] if it not in sizes)
            text += f"<NextContinuationToken>{names[self.page - 1]}</NextContinuationToken>" if names[self.page:] else ""
            return 200, b"<ListBucketResult>%s</ListBucketResult>" % text.encode(), {}
        if (data := self.objects.get(key)) is None:
            return error(404, "NoSuchKey")
        if "range" not in request.headers:
            return 200, data, {}
        first, last = map(int, request.headers["range"][6:].split("-"))
        part = data[first:last + 1]
        return (206, part, {"content-range": f"bytes {first}-{int(first + len(part) - 1)}/{len(data)}"}) if part else error(416, "InvalidRange")


def scenario():
    bucket = Bucket()
    c = bucket.cluster({"central-bank": 1}, "[retention]\narchive_ms = 1000\n")
    c.up()
    c.traffic(20, legs=1, stop=lambda: any(it.startswith("archive/segments/") for it in list(bucket.objects)))
    if not os.environ.get("CONTROL"):
        bucket.objects["archive/segments/"] = b""
    c.settle("central-bank", "before", leg("central-bank", "central-bank", 1, kind="KIND_ISSUE"))
    c.kill(*c.nodes)
    said = [c.cli("rekey-archive", c.dir + "/nodes/sequencer-0/node.toml", check=False)]
    if "error[" in said[0]:
        said.append(c.cli("rekey-archive", c.dir + "/nodes/sequencer-0/node.toml", check=False))
    if "error[" in said[-1]:
        raise Broken("the command fails however often it is repeated: " + said[-1].splitlines()[0])
    for number in 1, 2, 3:
        shutil.copy(c.dir + "/nodes/sequencer-0/keys/archive.key", f"{c.dir}/nodes/sequencer-{number}/keys/archive.key")
    c.up()
    c.settle("central-bank", "after", leg("central-bank", "central-bank", 1, kind="KIND_ISSUE"))
    return "the archive has its new key"


run(scenario)
