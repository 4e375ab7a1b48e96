"""The races of the script beside this file. Exits 1 if a file that was moved in during a delete is gone."""
import collections
import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Lock

WORK, RACES, SEED = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
URL, PORTS = f"http://127.0.0.1:{sys.argv[4]}", sys.argv[5:]
SIDE_BY_SIDE = 4

AWS = f"aws --endpoint-url {URL} s3"
RCLONE = f"rclone --config /dev/null --s3-provider Other --s3-env-auth --s3-endpoint {URL} --checkers 1 --transfers 1"
S3FS = f"s3fs lab $LOCAL -o url={URL},use_path_request_style,compat_dir,listobjectsv2,ensure_diskfree=1 && trap 'umount -l $LOCAL' EXIT"
# Each deletes the prefix $RUN, whose subdirectories are a, m and z. $LOCAL is an empty directory.
DELETES = {
    "aws s3 rm": f"{AWS} rm --recursive s3://lab/$RUN/",
    "a loop of aws s3 rm": f"for d in a m z; do {AWS} rm --recursive s3://lab/$RUN/$d/; done",
    "rclone delete": f"{RCLONE} delete :s3:lab/$RUN",
    "rclone purge": f"{RCLONE} purge :s3:lab/$RUN",
    "rclone sync": f"{RCLONE} sync --delete-during $LOCAL :s3:lab/$RUN",
    "rm -r on s3fs": f"{S3FS} && rm -rf $LOCAL/$RUN/a $LOCAL/$RUN",
}


def coppice(*words: str, env: dict[str, str] | None = None) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["coppice", *words, "--timeout", "2m"], capture_output=True, text=True, env=env, check=False)


def until(done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not done():
        assert time.monotonic() < deadline, "it took too long"
        time.sleep(0.02)


def listens(port: str) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", int(port))) == 0


class Nodes:
    """The processes that may be killed. Only one is down at a time."""

    def __init__(self) -> None:
        self.lock = Lock()
        self.log = (WORK / "log").open("a")
        self.servers = {p["address"]: p for p in json.loads((WORK / "tree/cluster.json").read_text())["processes"] if p["role"] == "server"}
        self.restarted: list[subprocess.Popen[bytes]] = []
        self.endpoints = {port: self.start_endpoint(port) for port in PORTS}

    def start_endpoint(self, port: str) -> subprocess.Popen[bytes]:
        argv = ["coppice-s3", "--listen", f"127.0.0.1:{port}"]
        process = subprocess.Popen(argv, stdout=self.log, stderr=self.log)
        until(lambda: listens(port))
        return process

    def kill_endpoint(self, port: str) -> None:
        self.endpoints[port].kill()
        self.endpoints[port].wait()
        self.endpoints[port] = self.start_endpoint(port)

    def committer(self) -> str:
        coppice("status", "--wait", "2m")
        return next(s["address"] for s in map(json.loads, coppice("status", "--json").stdout.splitlines()) if s.get("committing"))

    def kill_server(self, address: str) -> None:
        server = self.servers[address]
        os.kill(server["pid"], signal.SIGKILL)
        until(lambda: not listens(address.rpartition(":")[2]))
        self.restarted.append(subprocess.Popen(server["argv"], stdout=self.log, stderr=self.log))
        server["pid"] = self.restarted[-1].pid

    def end(self) -> None:
        for process in [*self.endpoints.values(), *self.restarted]:
            process.kill()


def race(number: int) -> tuple[str, str, str]:
    dice = random.Random(SEED * 100_000 + number)
    name, fault = list(DELETES)[number % len(DELETES)], dice.choice(["no fault", "an endpoint", "the committer"])
    top, local = f"/lab/{number}", WORK / f"local{number}"
    local.mkdir()
    assert coppice("cp", "/seed", top).returncode == 0
    token = json.loads(coppice("token", "create", f"race{number}", "--allow", "read,write,delete:/lab", "--json").stdout)["token"]
    key, secret = token.split(":")
    env = os.environ | {"RUN": f"{number}/run", "LOCAL": str(local), "AWS_ACCESS_KEY_ID": key, "AWS_SECRET_ACCESS_KEY": secret}
    source, target, kept = dice.choice([("result", "z/new", "z/new"), ("result", "z/1", "z/1"), ("batch", "z/batch", "z/batch/1")])
    with nodes.lock if fault != "no fault" else Lock():
        committer = nodes.committer() if fault == "the committer" else ""
        delete = subprocess.Popen(["bash", "-c", DELETES[name]], env=env, stdout=nodes.log, stderr=nodes.log)
        until(lambda: delete.poll() is not None or json.loads(coppice("stat", "--json", top).stdout)["files"] < files)
        if fault == "an endpoint":
            nodes.kill_endpoint(dice.choice(PORTS))
        elif committer:
            nodes.kill_server(committer)
    moved = coppice("mv", "--replace", f"{top}/{source}", f"{top}/run/{target}").returncode == 0 and delete.poll() is None
    delete.wait(600)
    if not moved:
        return name, fault, "too late"
    if coppice("cat", f"{top}/run/{kept}").stdout != "precious":
        print(f"LOST: {top}/run/{kept}, by {name}, with {fault}", flush=True)
        return name, fault, "LOST"
    return name, fault, "kept"


seed = {f"run/{d}/{n}": "old" for d, count in [("a", 30), ("m", 30), ("z", 3)] for n in range(count)} | {"result": "precious", "batch/1": "precious"}
for path, text in seed.items():
    (WORK / "seed" / path).parent.mkdir(parents=True, exist_ok=True)
    (WORK / "seed" / path).write_text(text)
files = len(seed)
assert coppice("put", "-r", str(WORK / "seed"), "/seed").returncode == 0
nodes = Nodes()
try:
    with ThreadPoolExecutor(SIDE_BY_SIDE) as pool:
        results = collections.Counter(pool.map(race, range(RACES)))
finally:
    nodes.end()
for (name, fault, result), count in sorted(results.items()):
    print(f"{name:20} {fault:14} {result:9} {count}")
sys.exit(any(result == "LOST" for _, _, result in results))
