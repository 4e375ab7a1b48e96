"""The client's own calls, and its life under threads, forks and signals."""

import errno
import gc
import itertools
import multiprocessing
import os
import pickle
import random
import signal
import socket
import struct
import subprocess
import sys
import zipfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Thread
from types import FrameType
from typing import Any

import fsspec
import pytest

import coppice
from coppice import Client
from coppice._bridge import Channel

LARGE = random.Random(1).randbytes(9 << 20)


def test_a_run_is_published_named_deleted_and_brought_back(tree: Client, top: str, name: str) -> None:
    run = f"{top}/run"
    events = tree.watch(run)
    tree.write_many({f"{top}/draft/{i // 100}/{i}": b"%d" % i for i in range(10_000)})
    published = tree.move(f"{top}/draft", run)
    named = tree.create_version(name, run)
    assert [(v.version, v.path) for v in tree.versions() if v.name == name] == [(named, run)]
    removed = tree.remove_tree(run, seen=published)
    assert [(e.type, e.version) for e in itertools.islice(events, 2)] == [("move", published), ("remove", removed)]
    assert [(d.path, d.after) for d in tree.diff(name, path=run)] == [(run, None)]
    assert tree.at(name).read_text(f"{run}/99/9999") == "9999"

    *_parents, made, moved, gone = tree.log(f"{run}/0/0")
    assert (made.path, moved.source) == (f"{top}/draft/0/0", f"{top}/draft")
    assert (gone.type, gone.who, gone.machine) == ("remove", "admin", socket.gethostname())
    (item,) = tree.trash(f"{run}/0/0")
    assert (item.path, item.who, item.entry.files) == (run, "admin", 10_000)
    tree.undelete(item, f"{top}/again")
    tree.restore(run, name)
    tree.release_version(name)
    assert sum(entry.kind == "file" for entry in tree.walk(top)) == 20_000
    tree.remove(f"{run}/0/7")
    tree.undelete(f"{run}/0/7")
    assert tree.read_text(f"{run}/0/7") == "7"


REFUSALS: list[tuple[type[Exception], str, Callable[[Client, str], object]]] = [
    (FileNotFoundError, "missing", lambda t, d: t.open(f"{d}/missing")),
    (FileNotFoundError, "missing", lambda t, d: t.open(f"{d}/missing", "r+")),
    (FileNotFoundError, "missing", lambda t, d: t.mkdir(f"{d}/missing/child")),
    (FileNotFoundError, "missing", lambda t, d: t.move(f"{d}/missing", f"{d}/new/place")),
    (FileNotFoundError, "missing", lambda t, d: t.upload("missing", f"{d}/new/place")),
    (coppice.ExpiredError, "no version", lambda t, d: t.at("mistyped").exists(d)),
    (FileExistsError, "file", lambda t, d: t.open(f"{d}/file", "x")),
    (FileExistsError, "file", lambda t, d: t.write_bytes(f"{d}/file", LARGE, replace=False)),
    (FileExistsError, "file", lambda t, d: t.write_many([(f"{d}/file", b"x")] * 20_000, replace=False)),
    (FileExistsError, "exists", lambda t, d: t.mkdir(d, parents=True)),
    (IsADirectoryError, "directory", lambda t, d: t.open(d, "w")),
    (IsADirectoryError, "directory", lambda t, d: t.remove(d)),
    (NotADirectoryError, "file", lambda t, d: t.listdir(f"{d}/file")),
    (OSError, "not empty", lambda t, d: t.rmdir(d)),
    (OSError, "cycle", lambda t, d: t.move(d, f"{d}/inside")),
    (OSError, "cannot be changed", lambda t, d: (t.at(t.version()) / d / "file").unlink()),
    (coppice.ConflictError, "precondition", lambda t, d: t.remove_tree(d, seen=1)),
    (coppice.ConflictError, "precondition", lambda t, d: t.write_text(f"{d}/file", "", seen=1)),
    (ValueError, "in version", lambda t, d: t.remove(t.at(t.version()) / d / "file")),
    (ValueError, "in version", lambda t, d: t.read_text(t.at(t.version()) / d / "file")),
    (ValueError, "in version", lambda t, d: t.download(t.at(t.version()) / d / "file", os.devnull)),
    (ValueError, "is empty", lambda t, d: t.upload("", f"{d}/all")),
    (ValueError, "open file", lambda t, d: t.download(f"{d}/file", "/dev/./stdout")),
    (ValueError, "open file", lambda t, d: t.upload("/dev/./fd/1", f"{d}/file", replace=True)),
    (ValueError, "from 1", lambda t, d: t.remove_tree(d, seen=0)),
    (ValueError, "empty", lambda t, d: t.remove_tree(f"{d}/")),
    (ValueError, "start with /", lambda t, d: t.write_text("relative", "")),
    (ValueError, "a number, a name", lambda t, d: t.at("")),
    (ValueError, "mode", lambda t, d: t.open(f"{d}/file", "rw")),
    (ValueError, "force", lambda t, d: t.remove_tree(d, force="no")),  # type: ignore[arg-type]
    (LookupError, "encoding", lambda t, d: t.open(f"{d}/file", "w", encoding="none")),
    (TypeError, "NoneType", lambda t, d: t.remove_tree(None)),  # type: ignore[arg-type]
    (PermissionError, "denied", lambda t, d: Client(token="wrong")),
    (ValueError, "HOST:PORT", lambda t, d: Client("")),
]


@pytest.mark.parametrize(("kind", "words", "call"), REFUSALS)
def test_a_refusal_changes_nothing(
    tree: Client, top: str, kind: type[Exception], words: str, call: Callable[[Client, str], object]
) -> None:
    version = tree.write_text(f"{top}/file", "kept")
    with pytest.raises(kind, match=words):
        call(tree, top)
    assert tree.stat(top).changed == version


def test_a_server_that_never_answers_is_unavailable() -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent, pytest.raises(coppice.UnavailableError):
        Client(f"127.0.0.1:{silent.getsockname()[1]}", timeout=0.2)


def test_files_stream_seek_and_change_in_place(tree: Client, top: str) -> None:
    path = f"{top}/large"
    with tree.open(path, "wb") as file:
        file.write(LARGE)
        assert not tree.exists(path)
    with tree.open(path, "rb") as old:
        with tree.open(path, "r+b") as file:
            file.seek(3)
            file.write(b"changed")
            file.truncate(12)
        with tree.open(path, "a") as file:
            file.write("end")
        assert tree.read_bytes(path) == LARGE[:3] + b"changed" + LARGE[10:12] + b"end"
        assert [tree.read_bytes(path, *ends) for ends in [(-3, None), (3, -5), (99, 100)]] == [b"end", b"changed", b""]
        old.seek(-10, os.SEEK_END)
        assert old.read(20) == LARGE[-10:]
        old.seek(0)
        assert old.read() == LARGE
    with tree.open(f"{top}/a.zip", "wb") as file, zipfile.ZipFile(file, "w") as archive:
        archive.writestr("inner", "text")
    with tree.open(f"{top}/a.zip", "rb") as file:
        assert zipfile.ZipFile(file).read("inner") == b"text"


def test_an_append_follows_a_truncation(tree: Client, top: str) -> None:
    path = f"{top}/log"
    tree.write_text(path, "rotated")
    with tree.open(path, "a") as log:
        with tree.open(path, "r+b") as rotation:
            rotation.truncate(0)
        log.write("line")
    assert tree.read_text(path) == "line"


def test_a_block_that_raises_saves_no_append_that_it_has_cut(tree: Client, top: str) -> None:
    path = f"{top}/table"
    tree.write_text(path, "old")

    def fail() -> None:
        with tree.open(path, "ab") as table:
            table.write(b"half a record,")
            table.truncate(table.tell() - 1)
            raise KeyError

    with pytest.raises(KeyError):
        fail()
    assert tree.read_text(path) == "old"


@pytest.mark.parametrize("mode", ["w", "wb", "a", "r+b"])
def test_only_a_deliberate_close_saves(tree: Client, top: str, mode: str) -> None:
    path, part = f"{top}/file", b"part" if "b" in mode else "part"
    tree.write_text(path, "whole")
    with suppress(ZeroDivisionError), tree.open(path, mode) as file:
        file.write(part)
        raise ZeroDivisionError
    with pytest.warns(RuntimeWarning, match="never closed"):
        tree.open(path, mode).write(part)
    gc.collect()
    assert tree.read_text(path) == "whole"


def test_a_transaction_is_all_or_nothing(tree: Client, top: str) -> None:
    def publish(seen: int) -> int | None:
        with tree.transaction() as tx:
            tx.require_unchanged(f"{top}/input", seen)
            tx.write_bytes(f"{top}/draft/large", LARGE)
            with tx.open(f"{top}/draft/notes") as file:
                file.write("done")
            tx.move(f"{top}/draft", f"{top}/run")
            tx.symlink("run", f"{top}/latest")
        return tx.version

    first = tree.write_text(f"{top}/input", "one")
    second = tree.write_text(f"{top}/input", "two")
    with pytest.raises(coppice.ConflictError):
        publish(first)
    unclosed = tree.transaction()
    with pytest.raises(ValueError, match="still open"), unclosed.open(f"{top}/part"):
        unclosed.commit()
    with pytest.raises(ValueError, match="has ended"):
        unclosed.mkdir(f"{top}/late")
    assert tree.transaction().commit() >= second
    assert tree.listdir(top) == ["input"]
    assert publish(second) == tree.stat(f"{top}/run/large").changed == tree.stat(f"{top}/latest").changed
    assert tree.read_bytes(f"{top}/run/large") == LARGE


def test_paths_hold_any_name_and_go_to_disk_and_back(tree: Client, top: str, tmp_path: Path) -> None:
    names = ["%41 ü+?#\n.txt", os.fsdecode(b"latin\xe9.txt"), "*"]
    for name in names:
        (tree / top / "run" / name).write_bytes(os.fsencode(name))
    with tree.snapshot() as before:
        (tree / top / "run").rename(f"{top}/moved")
        before.download(f"{top}/run", tmp_path / "run")
    tree.upload(tmp_path / "run", f"{top}/deep/back")
    assert {p.name: p.read_bytes() for p in (tree / top / "deep/back").iterdir()} == {n: os.fsencode(n) for n in names}
    assert len(list((tree / top).rglob("*.txt"))) == 4


@pytest.mark.filterwarnings("ignore:.*multi-threaded")
def test_threads_and_forks_share_a_client(tree: Client, top: str) -> None:
    def work(who: str) -> None:
        for i in range(3):
            tree.write_text(f"{top}/{who}", f"{who} {i}")
            assert tree.read_text(f"{top}/{who}") == f"{who} {i}"

    def child(who: str) -> None:
        assert reading.read() == LARGE[:200_000]
        with pytest.raises(coppice.UnavailableError, match="forked"):
            writing.close()
        work(who)

    tree.write_bytes(f"{top}/input", LARGE[:200_000])
    with (
        tree.open(f"{top}/input", "rb") as reading,
        tree.open(f"{top}/output", "w") as writing,
        ThreadPoolExecutor(32) as pool,
    ):
        tree.remove(f"{top}/input")
        writing.write("once")
        threads = pool.map(work, [f"thread{i}" for i in range(64)])
        children = [multiprocessing.get_context("fork").Process(target=child, args=[f"child{i}"]) for i in range(3)]
        for process in children:
            process.start()
        for process in children:
            process.join()
        assert [process.exitcode for process in children] == [0, 0, 0]
        assert len(list(threads)) == 64
        assert reading.read() == LARGE[:200_000]
    assert pickle.loads(pickle.dumps(tree)).read_text(f"{top}/output") == "once"


def test_the_death_of_the_child_leaves_only_a_write_in_doubt(top: str, monkeypatch: pytest.MonkeyPatch) -> None:
    send = Channel.send

    def send_to_the_dying(channel: Channel, *args: Any, **kwargs: Any) -> None:
        channel.process.send_signal(signal.SIGSTOP)
        os.waitpid(channel.process.pid, os.WUNTRACED)
        send(channel, *args, **kwargs)
        channel.process.kill()
        channel.process.wait()

    with Client() as tree:
        with monkeypatch.context() as patch:
            patch.setattr(Channel, "send", send_to_the_dying)
            with pytest.raises(coppice.OutcomeUnknownError):
                tree.mkdir(f"{top}/in-doubt")
            with pytest.raises(coppice.UnavailableError) as failure:
                tree.exists(top)
        assert failure.value.errno == errno.EPIPE
        assert tree.exists(top)


def test_an_interrupt_ends_one_call_and_a_crash_saves_nothing(tree: Client, top: str) -> None:
    script = f"""
import _thread, os, signal, threading, coppice
def interrupt_once(*_):
    signal.signal(signal.SIGINT, lambda *_: None)
    raise KeyboardInterrupt
def keep_pressing():  # Python misses a signal that comes just before it blocks.
    while not threading.Event().wait(0.1):
        os.killpg(0, signal.SIGINT)
signal.signal(signal.SIGINT, interrupt_once)
tree = coppice.Client()
events = tree.watch("{top}")
try:
    _thread.start_new_thread(keep_pressing, ())
    next(events)
except KeyboardInterrupt:
    tree.write_text("{top}/after", "")
file = tree.open("{top}/part", "wb")
file.write(bytes(3 << 20))
os.kill(os.getpid(), signal.SIGKILL)
"""
    # The bridge shares standard error, so this returns only once that has ended too.
    ended = subprocess.run([sys.executable, "-c", script], stderr=subprocess.PIPE, start_new_session=True, timeout=120)
    assert (ended.returncode, ended.stderr) == (-signal.SIGKILL, b"")
    assert tree.listdir(top) == ["after"]


def test_a_client_that_was_unpickled_in_an_outage_works_after_it(top: str) -> None:
    def pump(source: socket.socket, to: socket.socket) -> None:
        with suppress(OSError), to:
            while data := source.recv(1 << 16):
                to.sendall(data)

    def relay() -> None:
        host, _, port = os.environ["COPPICE_SERVER"].split(",")[0].rpartition(":")
        with suppress(OSError):
            while near := door.accept()[0]:
                if outage:
                    near.close()
                    continue
                far = socket.create_connection((host, int(port)))
                for ends in (near, far), (far, near):
                    Thread(target=pump, args=ends, daemon=True).start()

    def eventually(call: Callable[[], Any]) -> Any:
        for _ in range(100):
            with suppress(coppice.UnavailableError):
                return call()
        return call()

    outage = False
    with socket.create_server(("127.0.0.1", 0)) as door:
        Thread(target=relay, daemon=True).start()
        with eventually(lambda: Client(f"127.0.0.1:{door.getsockname()[1]}", timeout=1)) as first:
            pickled = pickle.dumps(first)
        outage = True
        with pickle.loads(pickled) as worker:
            with pytest.raises(coppice.UnavailableError):
                worker.exists(top)
            outage = False
            assert eventually(lambda: worker.exists(top))


@pytest.mark.parametrize("step", ["write", "copy", "mkdir"])
def test_a_transaction_does_not_make_a_moved_private_directory_again(
    tree: Client, top: str, tmp_path: Path, step: str
) -> None:
    tmp_path.chmod(0o700)
    tree.upload(tmp_path, f"{top}/run")
    tree.write_text(f"{top}/source", "secret")
    tx = tree.transaction()
    if step == "write":
        tx.write_text(f"{top}/run/out/calls", "secret")
    elif step == "copy":
        tx.copy(f"{top}/source", f"{top}/run/calls")
    else:
        tx.mkdir(f"{top}/run/out", exist_ok=True)
    tree.move(f"{top}/run", f"{top}/done")
    with pytest.raises(FileNotFoundError):
        tx.commit()
    with tree.transaction() as own:
        own.move(f"{top}/done", f"{top}/kept")
        own.write_text(f"{top}/done/notes", "")
    assert tree.listdir(top) == ["done", "kept", "source"]


def test_a_transaction_is_not_committed_without_a_file_that_was_never_closed(tree: Client, top: str) -> None:
    tx = tree.transaction()
    with pytest.warns(RuntimeWarning):
        tx.open(f"{top}/calls").write("all")
    tx.write_text(f"{top}/done", "")
    with pytest.raises(ValueError, match="calls was not closed"):
        tx.commit()
    assert tree.listdir(top) == []


def test_a_file_that_an_append_makes_belongs_to_its_user(top: str) -> None:
    as_user = ["/usr/bin/unshare", "--map-user=1234", "--map-group=1234", sys.executable, "-c"]
    if subprocess.run([*as_user, ""]).returncode:
        pytest.skip("there are no user namespaces here")
    subprocess.run([*as_user, f"import coppice; coppice.Client().open('{top}/log', 'a').close()"], check=True)
    assert b'posix.uid="1234"' in subprocess.check_output(["coppice", "stat", f"{top}/log"])


def test_what_has_no_local_source_gets_its_makers_owner_and_umask(tree: Client, top: str) -> None:
    as_user = ["/usr/bin/unshare", "--map-user=1234", "--map-group=1234"]
    if subprocess.run([*as_user, sys.executable, "-c", ""]).returncode:
        pytest.skip("there are no user namespaces here")
    write = "import coppice, sys; coppice.Client().write_text(sys.argv[1], '')"
    for name, command, mode in [
        ("directory", ["coppice", "mkdir"], 0o700),
        ("link", ["coppice", "ln", "-s", "target"], 0o777),
        ("stream", ["coppice", "put", "-"], 0o600),
        ("text", [sys.executable, "-c", write], 0o600),
    ]:
        subprocess.run([*as_user, *command, f"{top}/{name}"], input=b"", umask=0o077, check=True)
        assert b'posix.uid="1234"' in subprocess.check_output(["coppice", "stat", f"{top}/{name}"])
        assert tree.stat(f"{top}/{name}").mode == mode


@pytest.mark.parametrize("mode", ["r+b", "a+b"])
def test_no_mode_reads_an_unfinished_file(tree: Client, top: str, tmp_path: Path, mode: str) -> None:
    (tmp_path / "lab").mkdir()
    with subprocess.Popen(["coppice", "mount", "--spool", tmp_path / "spool", tmp_path / "lab"]) as mount:
        try:
            while not (tmp_path / "lab").is_mount():
                with suppress(subprocess.TimeoutExpired):
                    ended = f"a mount ends with {mount.wait(0.05)} here"
                    if os.geteuid() == 0 and os.access("/dev/fuse", os.R_OK | os.W_OK):
                        pytest.fail(ended)
                    pytest.skip(ended)
            with open(f"{tmp_path}/lab{top}/calls", "wb", buffering=0) as writer:
                writer.write(b"half")
                os.fsync(writer)
                with tree.open(f"{top}/calls", mode) as file:
                    file.seek(0)
                    with pytest.raises(coppice.UnfinishedError):
                        file.read()
        finally:
            mount.terminate()


def test_a_path_means_what_it_did_to_its_caller(tree: Client, top: str, tmp_path: Path) -> None:
    (tmp_path / "runs/42").mkdir(parents=True)
    (tmp_path / "latest").symlink_to("runs/42")
    (tmp_path / "runs/sheet").write_text("meant")
    old = tree.at(tree.upload(f"{tmp_path}/latest/../sheet", f"{top}/sheet")) / top / "sheet"
    tree.write_text(f"{top}/sheet", "later")
    tree.copy(old, f"{top}/again")
    assert tree.read_text(f"{top}/again") == "meant"


def interrupted(line: int, call: Callable[..., object], *arguments: object) -> bool:
    """Makes a call with a Ctrl-C before the given one of the package's lines that it runs, if it runs so many."""
    lines = itertools.count()

    def trace(frame: FrameType, event: str, _argument: object) -> Any:
        # No signal is handled between the end of a `with` block and the release of its lock.
        if not frame.f_globals["__name__"].startswith("coppice.") or frame.f_code.co_name in ("take", "give_back"):
            return None
        if event == "line" and not collecting(frame) and next(lines) == line:
            raise KeyboardInterrupt
        return trace

    def collecting(frame: FrameType | None) -> bool:
        return frame is not None and (frame.f_code.co_name == "__del__" or collecting(frame.f_back))

    try:
        sys.settrace(trace)
        call(*arguments)
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(None)
    return False


@pytest.mark.parametrize("size", [1 << 16, -1])
def test_reads_are_right_after_an_interrupt_at_any_line(tree: Client, top: str, size: int) -> None:
    tree.write_bytes(f"{top}/file", LARGE[:500_000])
    for line in itertools.count():
        with tree.open(f"{top}/file", "rb") as file:
            if not interrupted(line, file.read, size):
                break
            for offset in (file.tell(), 300_000, 5, 100_000):
                file.seek(offset)
                assert file.read(10) == LARGE[offset : offset + 10], line
    assert line > 10


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_an_interrupted_write_is_never_saved_twice(tree: Client, top: str, mode: str) -> None:
    for line in itertools.count():
        file = tree.open(f"{top}/{line}", mode)
        file.write(b"once")
        cut = interrupted(line, file.flush)
        try:
            file.close()
        except coppice.UnavailableError:
            assert cut
            assert not tree.exists(f"{top}/{line}")
        else:
            assert tree.read_bytes(f"{top}/{line}") == b"once"
        if not cut:
            break
    assert line > 10


def test_rglob_finds_what_pathlib_does(tree: coppice.Client, top: str, tmp_path: Path) -> None:
    (tmp_path / "lanes/1/lanes").mkdir(parents=True)
    for name in "a.bam", "lanes/.b.bam", "lanes/1/c.bam", "lanes/1/c.bai", "lanes/1/lanes/d.bam":
        (tmp_path / name).touch()
    tree.upload(tmp_path, f"{top}/run")
    for pattern in "*", "*/", "*.bam", "**/*.bam", "lanes/*.bam", "lanes/**/*.bam", "./[0-9]/**/**/?.ba?":
        found = [str(path.pure.relative_to(f"{top}/run")) for path in (tree / top / "run").rglob(pattern)]
        assert sorted(found) == sorted(str(path.relative_to(tmp_path)) for path in tmp_path.rglob(pattern)), pattern


def test_a_path_reads_text_as_pathlib_does(tree: coppice.Client, top: str) -> None:
    tree.write_bytes(f"{top}/sheet", b"a\r\nb\rc\n")
    assert (tree / top / "sheet").read_text() == "a\nb\nc\n"


def test_undelete_tells_of_what_stays_in_the_trash(tree: coppice.Client, top: str) -> None:
    for name in "results", "stub":
        tree.write_text(f"{top}/run/{name}", name)
        tree.remove_tree(f"{top}/run", force=True)
    with pytest.warns(RuntimeWarning, match="1 other"):
        tree.undelete(f"{top}/run")
    assert tree.listdir(f"{top}/run") == ["stub"]


def test_undelete_tells_of_the_rest_of_a_directory(tree: coppice.Client, top: str) -> None:
    tree.write_text(f"{top}/run/results", "results")
    with tree.transaction() as removal:
        removal.remove(f"{top}/run/results")
        removal.remove_tree(f"{top}/run", force=True)
    *_, directory = tree.trash(f"{top}/run")
    with pytest.warns(RuntimeWarning, match="1 other .* earlier"):
        tree.undelete(directory)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has POSIX ACLs")
def test_an_upload_warns_of_the_acls_that_it_drops(tree: coppice.Client, top: str, tmp_path: Path) -> None:
    source, anybody = tmp_path / "guarded", 0xFFFFFFFF
    source.write_text("secret")
    entries = [(0x01, 6, anybody), (0x02, 4, 7), (0x04, 0, anybody), (0x10, 4, anybody), (0x20, 0, anybody)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
    try:
        os.setxattr(source, "system.posix_acl_access", acl)
    except OSError as failure:
        pytest.skip(f"this file system takes no ACL: {failure}")
    fs = fsspec.filesystem("coppice")
    for upload in (
        lambda: tree.upload(source, f"{top}/file"),
        lambda: tree.upload(tmp_path, f"{top}/directory"),
        lambda: fs.put(str(tmp_path), f"{top}/put", recursive=True),
    ):
        with pytest.warns(RuntimeWarning, match="ACLs dropped: 1, .*guarded"):
            upload()
