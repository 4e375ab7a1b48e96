"""The body of the check beside it."""

import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import boto3

SIZES = [24, 64, 65, 4000, 70_000, 1_500_000, 9_000_000]
work = Path(sys.argv[1])
s3 = boto3.client("s3", endpoint_url=sys.argv[2], region_name="us-east-1")
dice = random.Random(int(os.environ["SEED"]))
needles: dict[bytes, str] = {}


def run(*words: str, data: bytes = b"") -> subprocess.CompletedProcess[bytes]:
    return subprocess.run(["coppice", *words], input=data, capture_output=True, check=False)


def coppice(*words: str, data: bytes = b"") -> str:
    done = run(*words, data=data)
    if done.returncode != 0:
        print("cannot tell:", *words, done.stderr.decode())
        sys.exit(2)
    return done.stdout.decode()


def secret(path: str, size: int) -> bytes:
    data = dice.randbytes(size)
    for at in (0, size // 2 - 8, size - 16):
        needles[data[at : at + 16]] = f"{path}, {size} bytes"
    return data


class Patient:
    """One file, and all the paths that it has had."""

    def __init__(self, number: int) -> None:
        self.path = f"/cohort/P{number}"
        self.paths = {self.path}
        self.clones: list[str] = []

    def on(self, mount: str) -> Path:
        return work / mount / self.path[1:]

    def content(self) -> bytes:
        return secret(self.path, dice.choice(SIZES))

    def put(self) -> None:
        coppice("put", "--replace", "-", self.path, data=self.content())

    def write(self) -> None:
        self.on("a").write_bytes(self.content())

    def upload(self) -> None:
        s3.put_object(Bucket="cohort", Key=Path(self.path).name, Body=self.content())

    def append(self) -> None:
        with self.on("b").open("ab") as file:
            file.write(secret(self.path, dice.choice(SIZES[:4])))

    def displace(self) -> None:
        first = os.open(self.on("a"), os.O_WRONLY | os.O_TRUNC)
        os.write(first, self.content())
        os.fsync(first)
        self.on("b").write_bytes(self.content())
        try:
            os.write(first, secret(self.path, 24))
            os.close(first)
        except OSError:
            pass  # It is told that its output has gone to the trash.

    def undelete(self) -> None:
        coppice("rm", self.path)
        coppice("trash", "restore", self.path)

    def move(self) -> None:
        coppice("mv", self.path, self.path + "m")
        self.path += "m"
        self.paths.add(self.path)

    def clone(self) -> None:
        self.clones.append(f"{self.path}c{len(self.clones)}")
        coppice("cp", self.path, self.clones[-1])

    def erase(self) -> None:
        for path in [self.path, *self.clones]:
            coppice("rm", path)
        for path in [*self.paths, *self.clones]:
            for line in coppice("--json", "trash", "list", path).splitlines():
                coppice("trash", "empty", json.loads(line)["id"])


def audit_until(wanted: Callable[[int, str], bool]) -> None:
    """Repeats the audit while the history passes."""
    for _ in range(40):
        done = run("gc", "--audit")
        if wanted(done.returncode, done.stderr.decode()):
            return
        if done.returncode != 5:
            break
        time.sleep(3)
    sys.exit(f"BUG: the audit exits with {done.returncode}: {done.stderr.decode()}")


def found() -> list[str]:
    """Searches the store's directory and the servers' disks."""
    holders = []
    for file in (work / "tree").rglob("*"):
        try:
            data = file.read_bytes() if file.is_file() else b""
        except FileNotFoundError:
            continue
        holders += [f"{file.relative_to(work)} has {what}" for needle, what in needles.items() if needle in data]
    return holders


coppice("mkdir", "/cohort")
genome = dice.randbytes(3_000_000)
coppice("put", "-", "/cohort/genome", data=genome)
neighbours = {f"/cohort/P{number}n": dice.randbytes(dice.choice(SIZES[:4])) for number in range(40)}
for name, bytes_of in neighbours.items():
    coppice("put", "-", name, data=bytes_of)
patients = [Patient(number) for number in range(8)]
for patient in patients:
    dice.choice([patient.put, patient.write, patient.upload])()
for _ in range(4):
    for p in patients:
        dice.choice([p.put, p.write, p.upload, p.append, p.displace, p.undelete, p.move, p.clone])()
    time.sleep(dice.choice([0, 3]))
last = patients[0]  # It ends as a chunk with a few bytes after it, and is restored.
coppice("put", "--replace", "-", last.path, data=secret(last.path, 1_500_000))
with last.on("a").open("ab") as end:
    end.write(secret(last.path, 24))
last.undelete()
patients[1].displace()

with (work / "b/cohort/genome").open("rb") as job:
    job.read(100)
    while "pin" not in coppice("lease", "list"):
        time.sleep(0.2)
    if not found():
        print("cannot tell: the search does not find the bytes")
        sys.exit(2)
    for patient in patients:
        patient.erase()
    audit_until(lambda code, said: code == 5 and "the pin of version" in said)
audit_until(lambda code, _: code == 0)

deadline = time.monotonic() + 90 * int(os.environ.get("SLOWER", "1"))
while left := found():
    in_bucket = any(holder.startswith("tree/store") for holder in left)
    if in_bucket or time.monotonic() > deadline:
        sys.exit("BUG: the audit has succeeded, and\n" + "\n".join(sorted(set(left))))
    time.sleep(3)
for name, bytes_of in (neighbours | {"/cohort/genome": genome}).items():
    if run("cat", name).stdout != bytes_of:
        sys.exit(f"BUG: {name} has changed")
