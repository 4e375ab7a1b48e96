"""Prints the figures of docs/guide/python.md, for the cluster that COPPICE_SERVER names. It stores 1.5 GiB there."""

import os
import shutil
import subprocess
import tempfile
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager

import coppice
from coppice._bridge import PROGRAM

MIB = 1 << 20
SIZE = 256 * MIB


@contextmanager
def timed(what: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - start:.2f} s", flush=True)


def measure(tree: coppice.Client, top: str, local: str) -> None:
    with timed("publish 10,000 files"):
        tree.write_many((f"{top}/draft/{i // 100}/{i}", os.urandom(100)) for i in range(10_000))
        tree.move(f"{top}/draft", f"{top}/run")
    with timed("write, Go"):
        subprocess.run([PROGRAM, "put", local, f"{top}/go"], check=True)
    with timed("write, Python"), open(local, "rb") as source, tree.open(f"{top}/python", "wb") as file:
        shutil.copyfileobj(source, file, MIB)
    time.sleep(11)  # The hostile store hides a new object for up to 10 s.
    with timed("read, Go"):
        subprocess.run([PROGRAM, "cat", f"{top}/go"], stdout=subprocess.DEVNULL, check=True)
    with timed("read, Python"), tree.open(f"{top}/python", "rb") as file, open(os.devnull, "wb") as nowhere:
        shutil.copyfileobj(file, nowhere, MIB)
    tree.remove_tree(top, force=True)


if __name__ == "__main__":
    with coppice.Client() as client, tempfile.NamedTemporaryFile() as large:
        large.write(os.urandom(SIZE))
        large.flush()
        for _ in range(3):
            measure(client, f"/measure-{uuid.uuid4().hex}", large.name)
