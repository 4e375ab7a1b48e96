"""Stands in front of an S3 server on loopback. Usage: gateway.py HOST:PORT UPSTREAM FILE.

While FILE holds "one-a-second PATTERN", each key takes one matching request a second, and more get 429.
While it holds "small-bodies", a body over 1 MiB gets 413.
"""
import http.client
import http.server
import re
import sys
import time
from collections.abc import Sequence
from pathlib import Path

(host, port), upstream, rules = sys.argv[1].split(":"), sys.argv[2].split("//")[1], Path(sys.argv[3])
written: dict[str, float] = {}


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def answer(self, status: int, data: bytes, headers: Sequence[tuple[str, str]] = ()) -> None:
        self.send_response(status)
        for name, value in headers:
            if name.lower() not in ("transfer-encoding", "connection", "date", "server"):
                self.send_header(name, value)
        if not any(name.lower() == "content-length" for name, _ in headers):
            self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(data)

    def serve(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        rule, _, pattern = rules.read_text().strip().partition(" ")
        if rule == "small-bodies" and len(body) > 1 << 20:
            return self.answer(413, b"<html>413 Request Entity Too Large</html>")
        key = f"{self.command} {self.path}".split("?")[0]
        limited = rule == "one-a-second" and re.search(pattern, key)
        if limited and time.time() < written.get(key, 0) + 1:
            return self.answer(429, b"<Error><Code>SlowDown</Code></Error>")
        link = http.client.HTTPConnection(upstream)
        link.request(self.command, self.path, body or None, dict(self.headers))
        reply = link.getresponse()
        if limited and reply.status == 200:
            written[key] = time.time()
        self.answer(reply.status, reply.read(), reply.getheaders())

    do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = serve


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 256


Server((host, int(port)), Handler).serve_forever()
