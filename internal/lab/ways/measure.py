"""Times each job through each way in, on a small input and on one ten times as large: measure.py [INPUT|JOB|WAY]...

It prints the table of journal/each-way-in.md, or the part that the arguments name. It needs a throw-away cluster in
COPPICE_SERVER, the Python packages coppice and fsspec, and on the PATH coppice, coppice-s3, ways (this folder's
program) and rclone.
"""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import uuid

import coppice

LIMIT = 20  # A job is stopped after this many seconds.

# An input gives its files' names and sizes for a scale of 1 or 10.
INPUTS = {
    "few": lambda k: [(f"{i // 10}/f{i}", 100) for i in range(10 * k)],
    "many": lambda k: [(f"{i // 100}/{i // 10}/f{i}", 100) for i in range(2000 * k)],
    "wide": lambda k: [(f"f{i}", 100) for i in range(2000 * k)],
    "deep": lambda k: [("d/" * i + f"f{i}", 100) for i in range(20 * k)],
    "big": lambda k: [("f7", k * 25 << 20)],
}

# A job works on {p} in the tree. {q} is a new path there, {l} a local directory, and {v} the name of a version.
JOBS = {
    "upload": dict(sdk="{l}", cli="put -r {l} {p}", python="t.upload('{l}', '{p}')", fsspec="put('{l}', '{p}', True)",
                   mount="cp -r {l} mnt{p}", s3="copy {l} :s3:{p}"),
    "download": dict(sdk="{l}", cli="get -r {p} {l}", python="t.download('{p}', '{l}')", fsspec="get('{p}', '{l}', True)",
                     mount="cp -r mnt{p} {l}", s3="copy :s3:{p} {l}"),
    "list": dict(sdk="-", cli="ls -lR {p}", python="list(t.walk('{p}'))", fsspec="find('{p}', detail=True)",
                 mount="ls -nR mnt{p}", s3="ls :s3:{p}"),
    "find": dict(sdk="-", cli="find {p} --name '*7'", python="list((t / '{p}').rglob('*7'))", fsspec="glob('{p}/**/*7')",
                 mount="find mnt{p} -name '*7'"),
    "du": dict(sdk="-", cli="du {p}", python="t.stat('{p}')", fsspec="du('{p}')", mount="du -s mnt{p}", s3="size :s3:{p}"),
    "copy": dict(sdk="{q}", cli="cp {p} {q}", python="t.copy('{p}', '{q}')", fsspec="copy('{p}', '{q}', True)",
                 mount="cp -r mnt{p} mnt{q}", s3="copy :s3:{p} :s3:{q}"),
    "move": dict(sdk="{q}", cli="mv {p} {q}", python="t.move('{p}', '{q}')", fsspec="mv('{p}', '{q}', True)",
                 mount="mv mnt{p} mnt{q}"),
    "remove": dict(sdk="-", cli="rm -r --force {p}", python="t.remove_tree('{p}', force=True)",
                   fsspec="rm('{p}', True, force=True)", mount="rm -r mnt{p}", s3="delete :s3:{p}"),
    # These come after each file has been removed by itself.
    "trash": dict(sdk="-", cli="trash list {p}", python="list(t.trash('{p}'))"),
    "log": dict(sdk="-", cli="log {p}", python="t.log('{p}')"),
    "diff": dict(sdk="{v}", cli="diff {v} {now} {p}", python="list(t.diff('{v}', None, '{p}'))"),
    "undelete": dict(sdk="-", cli="trash restore {p}", python="t.undelete('{p}')"),
}

WAYS = {
    "sdk": "ways {job} {p} %s",
    "cli": "coppice %s",
    "python": sys.executable + ' -c "import coppice; t = coppice.Client(); %s"',
    "fsspec": sys.executable + " -c \"import fsspec; fsspec.filesystem('coppice').%s\"",
    "mount": "%s",
    "s3": "rclone --config= --s3-provider=Other --s3-env-auth --s3-endpoint=http://{s3} --s3-no-check-bucket"
          " --fast-list --transfers=64 --checkers=64 %s",
}


def chosen(names):
    return [name for name in names if name in sys.argv] or list(names)


def seconds(command):
    """Returns how long a command takes, or None if it had to be stopped."""
    start = time.monotonic()
    process = subprocess.Popen("exec " + command, shell=True, stdout=subprocess.PIPE, start_new_session=True)
    try:
        process.communicate(timeout=LIMIT)
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        return None
    if process.returncode:
        sys.exit(f"{command} exits with {process.returncode}")
    return time.monotonic() - start


def prepare(tree, source, files):
    for name, size in files:
        os.makedirs(os.path.dirname(f".{source}/{name}"), exist_ok=True)
        with open(f".{source}/{name}", "wb") as file:
            file.write(os.urandom(size))
    tree.upload("." + source, source)


def measure(tree, s3, source, files, job, way):
    """Times a job on a clone of the input that is its own."""
    name = uuid.uuid4().hex
    words = dict(job=job, s3=s3, p=f"/ways/{name}", q=f"/ways/{name}-new", v="v" + name, l="." + source)
    if job != "upload":
        tree.copy(source, words["p"])
        words["l"] = "out"
    if job == "diff":
        tree.create_version(words["v"], words["p"])
    if "mount" not in JOBS[job]:
        for first in range(0, len(files), 2000):
            with tree.transaction() as tx:
                for file, _ in files[first:first + 2000]:
                    tx.remove(f"{words['p']}/{file}")
    taken = seconds((WAYS[way] % JOBS[job][way]).format(now=tree.version(), **words))
    shutil.rmtree("out", ignore_errors=True)
    return taken


def main(cleanup):
    def start(*argv):
        process = cleanup.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE))
        cleanup.callback(process.terminate)
        return json.loads(process.stdout.readline())

    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    os.environ.pop("AWS_CA_BUNDLE", None)  # rclone refuses it, and needs none on loopback.
    os.chdir(cleanup.enter_context(tempfile.TemporaryDirectory()))
    os.mkdir("mnt")
    tree = cleanup.enter_context(coppice.Client())
    start("coppice", "mount", "--json", "--spool", os.path.abspath("spool"), "mnt")
    s3 = start("coppice-s3", "--json", "--listen", "127.0.0.1:0")["address"]
    print("| input | job |", " | ".join(chosen(WAYS)), "|\n" + "|---" * (2 + len(chosen(WAYS))) + "|")
    for shape in chosen(INPUTS):
        sources = {f"/ways/{uuid.uuid4().hex}": INPUTS[shape](scale) for scale in (1, 10)}
        for source, files in sources.items():
            prepare(tree, source, files)
        for job in chosen(JOBS):
            cells = []
            for way in chosen(WAYS):
                times = []
                for source, files in sources.items() if way in JOBS[job] else []:
                    taken = measure(tree, s3, source, files, job, way)
                    times.append(f"{taken:.2f}" if taken else f"over {LIMIT}")
                    if not taken or taken > LIMIT / 5:
                        break
                cells.append(" / ".join(times))
            print(f"| {shape} | {job} |", " | ".join(cells), "|", flush=True)


with contextlib.ExitStack() as stack:
    main(stack)
