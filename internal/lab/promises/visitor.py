"""Makes one call of the package for each line that it reads, and prints what came of it. See python.go."""

import base64
import json
import sys

import coppice

CODES = {
    FileNotFoundError: "NOT_FOUND",
    FileExistsError: "EXISTS",
    coppice.ConflictError: "CONFLICT",
    coppice.ExpiredError: "EXPIRED",
    coppice.UnavailableError: "UNAVAILABLE",
    coppice.OutcomeUnknownError: "UNKNOWN",
}


class Abandoned(Exception):
    """Ends a `with` block, which must then save nothing."""


def call(tree, way, path, data, seen):
    if way == "read_bytes":
        return tree.read_bytes(path)
    if way == "open rb":
        with tree.open(path, "rb") as file:
            return file.read(50) + file.read()
    if way == "version":
        return str(tree.version()).encode()
    if way == "write_bytes":
        tree.write_bytes(path, data, seen=seen or None)
    elif way in ("open wb", "open xb"):
        with tree.open(path, way[-2:]) as file:
            file.write(data[:50])
            file.flush()
            file.write(data[50:])
    elif way == "transaction":
        with tree.transaction() as tx:
            tx.write_bytes(path + ".draft", data, replace=False)
            tx.move(path + ".draft", path, replace=True)
    elif way == "remove":
        tree.remove(path)
    elif way == "abandon":
        try:
            with tree.open(path, "wb") as file:
                file.write(data)
                file.flush()
                raise Abandoned
        except Abandoned:
            pass
    else:
        raise NotImplementedError(way)
    return b""


tree = None
for line in sys.stdin:
    asked = json.loads(line)
    try:
        tree = tree or coppice.Client(timeout=float(sys.argv[1]))
        got = call(tree, asked["Way"], asked["Path"], base64.b64decode(asked["Data"] or ""), asked["Seen"])
        answer = {"Data": base64.b64encode(got).decode()}
    except Exception as failure:
        answer = {"Code": CODES.get(type(failure), "INTERNAL"), "Text": repr(failure)}
    print(json.dumps(answer), flush=True)
