"""Takes a cluster from one release to the next: upgrade.py OLD NEW DIR. See .ci/upgrade.

Clients of the old release write throughout. In the end the tree must have every write that was acknowledged, and none
that was refused. Each step waits for a condition, and none depends on how long anything takes.
"""
import collections
import concurrent.futures
import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import time
import urllib.request

old, new, work = sys.argv[1:]
env = dict(os.environ, AWS_EC2_METADATA_DISABLED="true", HOME=work, XDG_CACHE_HOME=work + "/cache")
cleanup = contextlib.ExitStack()
UNKNOWN = 8  # This is the exit code of a write that may have happened.


def run(binary, *args, data=b"", want=None):
    done = subprocess.run([binary, *args], input=data, env=env, capture_output=True, timeout=600)
    assert want is None or done.returncode == want, f"{args} exits with {done.returncode}: {done.stdout}{done.stderr}"
    return done


def wait_for(what, condition):
    print("waiting until", what, flush=True)
    deadline = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)


def start(argv, log):
    with open(log, "ab") as out:
        process = subprocess.Popen(argv, env=env, stdin=subprocess.DEVNULL, stdout=out, stderr=out)
    cleanup.callback(lambda: (process.kill(), process.wait()))
    return process


class Load:
    """Each worker puts a new file, and moves it if that was acknowledged."""

    def __init__(self):
        self.places, self.counts, self.stopping = {}, collections.Counter(), threading.Event()
        pool = concurrent.futures.ThreadPoolExecutor(4)
        self.workers = [pool.submit(self.work, worker) for worker in range(4)]
        cleanup.callback(self.stopping.set)

    @staticmethod
    def body(name):
        return name.encode() * (30_000 if name.endswith("0") else 10)

    def work(self, worker):
        for name in (f"{worker}-{i}" for i in itertools.count()):
            if self.stopping.is_set():
                return
            if self.step(name, None, "put", "put", "-", "/put/" + name):
                self.step(name, "put", "moved", "mv", "/put/" + name, "/moved/" + name)

    def step(self, name, before, after, *args):
        done = run(old, *args, data=self.body(name))
        self.places[name] = {0: [after], UNKNOWN: [before, after]}.get(done.returncode, [before])
        advised = b"coppice upgrade" in done.stderr
        self.counts["acknowledged" if done.returncode == 0 else "advised" if advised else "failed"] += 1
        return done.returncode == 0

    def wait_for(self, count, kind):
        goal = self.counts[kind] + count
        wait_for(f"{count} more writes are {kind}", lambda: self.counts[kind] >= goal)

    def check(self):
        self.stopping.set()
        for worker in self.workers:
            worker.result()
        run(new, "get", "-r", "/", work + "/copy", want=0)
        found = collections.defaultdict(list)
        for place in "put", "moved":
            for name in os.listdir(f"{work}/copy/{place}"):
                assert name in self.places and open(f"{work}/copy/{place}/{name}", "rb").read() == self.body(name), name
                found[name].append(place)
        for name, allowed in self.places.items():
            assert (found[name] or [None]) in ([place] for place in allowed), f"{name} is in {found[name]}, not {allowed}"


class Cluster:
    """The old release's `dev` runs the store and holds the ports. Its servers are replaced from here."""

    def __init__(self):
        tree = work + "/tree"
        start([old, "dev", "--dir", tree, "--port=0", "--store=calm"], work + "/dev.log")
        wait_for("the old cluster is up", lambda: os.path.exists(tree + "/env"))
        for line in open(tree + "/env"):
            name, value = line.strip().removeprefix("export ").split("=", 1)
            env[name] = value.strip("'")
        *self.servers, self.store = json.load(open(tree + "/cluster.json"))["processes"]
        self.running = []

    def crash(self):
        for server in self.servers:
            os.kill(server["pid"], signal.SIGKILL)
        wait_for("its servers are dead", lambda: open(work + "/dev.log").read().count("has ended") == len(self.servers))

    def stop(self):
        for process in self.running:
            process.terminate()
        for process in self.running:
            process.wait(300)

    def launch(self, binary):
        self.running = [start([binary, *server["argv"][1:]], server["log"]) for server in self.servers]

    def start(self, binary):
        self.launch(binary)
        wait_for("the cluster is whole", lambda: run(binary, "status", "--wait=1s").returncode == 0)

    def restart_store(self):
        """Ends the requests that are under way, and has the store count from nothing."""
        os.kill(self.store["pid"], signal.SIGKILL)
        wait_for("the store is dead", lambda: open(work + "/dev.log").read().count("has ended") > len(self.servers))
        start(self.store["argv"], work + "/store.log")
        wait_for("the store is up", lambda: self.store["address"] in open(work + "/store.log").read())

    def requests_to_store(self):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return json.load(direct.open(f"http://{self.store['address']}/_control/stats"))["by_verb"]


def main():
    cluster = Cluster()
    run(old, "ack", "replicated", want=0)  # The crash then leaves commits that only the register has.
    run(old, "mkdir", "/put", want=0)
    run(old, "mkdir", "/moved", want=0)
    load = Load()
    load.wait_for(60, "acknowledged")

    cluster.crash()
    cluster.start(new)
    load.wait_for(20, "advised")
    assert b"coppice upgrade" in run(new, "status", want=0).stdout
    assert run(new, "ls", "/moved", want=0).stdout == run(old, "ls", "/moved", want=0).stdout != b""

    cluster.stop()
    cluster.start(old)
    load.wait_for(60, "acknowledged")
    run(old, "fsck", want=0)
    run(new, "upgrade", want=5)

    cluster.stop()
    cluster.start(new)
    run(new, "upgrade", want=0)
    load.wait_for(60, "acknowledged")
    load.check()
    run(new, "gc", want=0)
    listing = run(new, "ls", "-R", "-l", "/", want=0).stdout
    os.mkdir(work + "/mnt")
    mount = start([old, "mount", "--disk-cache=0", work + "/mnt"], work + "/mount.log")
    try:
        wait_for("the old mount has started", lambda: "mounted on" in open(work + "/mount.log").read())
        assert sorted(os.listdir(work + "/mnt")) == ["moved", "put"]
        late = subprocess.run(["dd", "of=" + work + "/mnt/late"], input=b"by an old mount", capture_output=True, env={"LC_ALL": "C"})
        assert b"Read-only" in late.stderr, late
    finally:
        mount.terminate()
        mount.wait(300)
    if run(new, "stat", "/late").returncode == 0:  # A mount of format 6 is refused only after its create.
        assert run(new, "find", "/", "--unfinished", want=0).stdout == b"/late\n"
        run(new, "rm", "--force", "/late", want=0)

    cluster.stop()
    cluster.restart_store()
    cluster.launch(old)
    # Each exits when it learns the root. The last may be left without a quorum to learn it from.
    wait_for("the old servers exit", lambda: sum(bool(process.poll()) for process in cluster.running) >= 2)
    cluster.stop()
    assert sum("install a later release" in open(server["log"]).read() for server in cluster.servers) >= 2
    assert not cluster.requests_to_store(), cluster.requests_to_store()

    cluster.start(new)
    after = run(new, "ls", "-R", "-l", "/", want=0).stdout
    assert after == listing, set(after.splitlines()) ^ set(listing.splitlines())
    run(new, "fsck", "--data", want=0)
    print("nothing was lost:", dict(load.counts))


with cleanup:
    main()
