"""What the file system promises beyond fsspec's own suite. These tests need no library but fsspec."""

import asyncio
import errno
import gc
import gzip
import io
import os
import pickle
import random
import shutil
import subprocess
import sys
import tempfile
import zipfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir, nullcontext, suppress
from multiprocessing.pool import ThreadPool
from pathlib import Path
from threading import Event, Thread
from typing import Any
from unittest import mock

import fsspec
import pytest
from fsspec.generic import rsync
from fsspec.implementations.local import LocalFileSystem

import coppice
from coppice._bridge import PROGRAM


@pytest.fixture
def fs() -> Iterator[Any]:
    own = fsspec.filesystem("coppice", timeout=120, skip_instance_cache=True)
    with own.client:
        yield own


def contents(fs: Any, top: str) -> dict[str, bytes | None]:
    """Returns the bytes of each file beneath a directory, and None for each directory."""
    found = fs.find(top, withdirs=True, detail=True)
    files = {path: fs.cat_file(path) if info["type"] == "file" else None for path, info in found.items()}
    return {path[len(top) + 1 :]: data for path, data in files.items() if path != top}


@pytest.mark.parametrize("compression", [None, "gzip", "bz2", "xz", "zip"])
@pytest.mark.parametrize("mode", ["w", "wb", "xt", "a"])
def test_a_close_saves_and_nothing_else_does(fs: Any, top: str, mode: str, compression: str | None) -> None:
    data = b"part" if "b" in mode else "part"
    openers: list[Callable[[str], Any]] = [
        lambda path: fs.open(path, mode, compression=compression),
        lambda path: fsspec.core.OpenFile(fs, path, mode, compression).open(),
    ]
    for block in openers[0](f"{top}/raised"), fsspec.core.OpenFile(fs, f"{top}/raised too", mode, compression):
        with suppress(ZeroDivisionError), block as file:
            file.write(data)
            raise ZeroDivisionError
    for opener in openers:
        with pytest.warns(RuntimeWarning, match="never closed"):
            opener(f"{top}/dropped").write(data)
    fs.start_transaction()
    fs.touch(f"{top}/done")
    with pytest.warns(RuntimeWarning):
        fs.open(f"{top}/dropped", mode.replace("a", "w"), compression=compression).write(data)
    with pytest.raises(ValueError, match="nothing was committed"):
        fs.end_transaction()
    gc.collect()
    assert fs.ls(top) == []

    for number, opener in enumerate(openers):
        file = opener(f"{top}/{number}")
        file.write(data)
        file.close()
        if (mode, compression) != ("a", "zip"):  # That gives no archive on a local disk either.
            with fs.open(f"{top}/{number}", compression=compression) as saved:
                assert saved.read() == b"part"


def test_what_would_commit_too_early_is_refused(fs: Any, top: str) -> None:
    def nested() -> None:
        with fs.transaction:
            fs.touch(f"{top}/first")
            with fs.transaction:
                fs.touch(f"{top}/second")

    with pytest.raises(NotImplementedError, match="transaction"):
        fs.open(f"{top}/file", "wb", autocommit=False)
    with pytest.raises(ValueError, match="already"):
        nested()
    assert fs.ls(top) == []

    fs.start_transaction()
    fs.touch(f"{top}/outer")
    for inner in fs.start_transaction, nested:
        with pytest.raises(ValueError, match="already"):
            inner()
    fs.end_transaction()
    assert contents(fs, top) == {"outer": b""}


@pytest.mark.parametrize("within", [False, True])
@pytest.mark.parametrize("call", ["mv", "copy"])
def test_the_pairs_of_a_call_take_effect_in_order(fs: Any, top: str, call: str, within: bool) -> None:
    logs = [f"{top}/log.{i}" for i in range(1100, -1, -1)]  # They are too many for one batch.
    fs.pipe({log: log.encode() for log in logs[1:]})
    with fs.transaction if within else nullcontext():
        getattr(fs, call)(logs[1:], logs[:-1])
    assert fs.cat(logs[:-1]) == {to: log.encode() for log, to in zip(logs[1:], logs, strict=False)}
    with fs.transaction if within else nullcontext():
        getattr(fs, call)([logs[0], f"{top}/b"], [f"{top}/b", f"{top}/c"])
    assert fs.cat(f"{top}/c") == logs[1].encode()


@pytest.mark.parametrize("fill", ["mv", "copy", "put"])
@pytest.mark.parametrize("clear", ["mv", "rm"])
def test_a_transaction_plans_from_its_own_steps(fs: Any, top: str, tmp_path: Path, clear: str, fill: str) -> None:
    fs.pipe({f"{top}/current/a": b"old", f"{top}/new/a": b"new"})
    for name in "ab":
        (tmp_path / name).write_bytes(b"new")
    with fs.transaction:
        fs.pipe(f"{top}/new/b", b"new")
        if clear == "mv":
            fs.mv(f"{top}/current", f"{top}/old")
        else:
            fs.rm(f"{top}/current", recursive=True)
        getattr(fs, fill)(str(tmp_path) if fill == "put" else f"{top}/new", f"{top}/current", recursive=True)
    assert contents(fs, f"{top}/current") == {"a": b"new", "b": b"new"}


CREATES: list[Callable[[Any, str], object]] = [
    lambda fs, path: fs.put(__file__, path, mode="create"),
    lambda fs, path: fs.put_file(__file__, path, mode="create"),
    lambda fs, path: fs.touch(path, truncate=False),
    lambda fs, path: fs.open(path, "x").close(),
]


@pytest.mark.parametrize("create", CREATES)
def test_the_commit_decides_a_create(fs: Any, tree: coppice.Client, top: str, create: Callable[..., object]) -> None:
    fs.start_transaction()
    create(fs, f"{top}/claim")
    tree.write_text(f"{top}/claim", "first")
    with pytest.raises(FileExistsError):
        fs.end_transaction()
    with pytest.raises(ValueError, match="no transaction"):
        fs.end_transaction()
    assert tree.read_text(f"{top}/claim") == "first"


@pytest.mark.parametrize("named", [False, True])
@pytest.mark.parametrize("call", ["get", "copy", "cat", "cat_ranges", "sizes", "walk", "find"])
def test_a_call_reads_one_version(
    fs: Any, tree: coppice.Client, top: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, call: str, named: bool
) -> None:
    run = f"{top[1:]}@{top}/run" if named else f"{top}/run"
    paths = [f"{run}/{name}/out" for name in "abc"]
    sizes = iter(range(1, 10_000))
    tree.create_version(top[1:], top)

    def publish_and_take() -> Any:
        with tree.transaction() as tx:
            data = bytes(next(sizes))
            for name in "abc":
                tx.write_bytes(f"{top}/run/{name}/out", data)
            tx.release_version(top[1:])
            tx.create_version(top[1:], top)
        return take()

    for name in "abc":
        fs.makedirs(f"{top}/copy/run/{name}")
        (tmp_path / "run" / name).mkdir(parents=True)
    take = fs.client._bridge.take
    with monkeypatch.context() as patch:  # Another run is published before each request.
        patch.setattr(fs.client._bridge, "take", publish_and_take)
        patch.setattr("coppice.filesystem._THREADS", 1)
        match call:
            case "get":
                fs.get(run, str(tmp_path), recursive=True)
                found = [path.stat().st_size for path in tmp_path.rglob("out")]
            case "copy":
                fs.copy(run, f"{top}/copy", recursive=True)
                found = [entry.size for entry in tree.walk(f"{top}/copy") if entry.kind == "file"]
            case "cat":
                found = [len(data) for data in fs.cat(f"{run}/*/out").values()]
            case "cat_ranges":
                found = [len(data) for data in fs.cat_ranges(paths, 0, None)]
            case "sizes":
                found = fs.sizes(paths)
            case "find":
                found = [info["size"] for info in fs.find(run, maxdepth=2, detail=True).values()]
            case _:
                found = [info["size"] for *_, files in fs.walk(run, detail=True) for info in files.values()]
    assert found == found[:1] * 3 != []


def test_a_name_shows_only_what_it_keeps(fs: Any, top: str, name: str) -> None:
    fs.pipe({f"{top}/run/a": b"a", f"{top}/beside": b"b"})
    fs.client.create_version(name, f"{top}/run")
    with pytest.raises(coppice.ExpiredError):
        fs.find(f"{name}@{top}")
    with pytest.raises(coppice.ExpiredError):
        fs.cat([f"{name}@{top}/run/a", f"{name}@{top}/beside"])


def test_a_released_name_is_no_missing_key(fs: Any, top: str, name: str) -> None:
    fs.pipe(f"{top}/0.0", b"chunk")
    fs.client.create_version(name, top)
    store = fs.get_mapper(f"{name}@{top}")
    assert (store.get("0.0"), store.get("0.1")) == (b"chunk", None)
    fs.client.release_version(name)
    calls: list[Callable[[], object]] = [
        lambda: store.get("0.0"),
        lambda: store.getitems(["0.0"], on_error="omit"),
        lambda: "0.0" in store,
        lambda: list(fs.walk(store.root)),
    ]
    for call in calls:
        with pytest.raises(coppice.ExpiredError, match="no version"):
            call()


def test_a_failed_transaction_names_what_other_threads_gave_it(fs: Any, top: str) -> None:
    fs.start_transaction()
    fs.pipe(f"{top}/mine", b"")
    with ThreadPoolExecutor() as pool:
        pool.submit(fs.pipe, f"{top}/theirs", b"").result()
    with pytest.warns(RuntimeWarning, match=r"1 changes by other threads.*/theirs"):
        fs.transaction.complete(commit=False)
    assert fs.ls(top) == []


@pytest.mark.parametrize("commit", [True, False])
@pytest.mark.filterwarnings("ignore:the transaction has failed")
def test_a_transaction_takes_the_work_that_it_hands_on_and_no_other(fs: Any, top: str, commit: bool) -> None:
    def write(name: str) -> None:
        with fs.open(f"{top}/{name}", "w") as out:
            out.write(name)

    def unrelated() -> None:
        begun.wait()
        for change in (
            lambda: write("stray"),
            lambda: fs.mv([f"{top}/old", f"{top}/x"], [f"{top}/stray", f"{top}/y"]),
            lambda: fsspec.filesystem("simplecache", fs=fs).open(f"{top}/stray", "wb"),
            lambda: new_pool.submit(write, "stray").result(),
            lambda: asyncio.run_coroutine_threadsafe(asyncio.to_thread(write, "stray"), loop).result(),
        ):
            with pytest.raises(OSError, match="another thread has a transaction"):
                change()
        early.close()

    write("old")
    begun, loop, early = Event(), asyncio.new_event_loop(), fs.open(f"{top}/early", "w")
    looping = Thread(target=loop.run_forever, daemon=True)
    looping.start()
    with ThreadPoolExecutor(2) as old_pool, ThreadPoolExecutor(1) as new_pool, ThreadPool(1) as other_pool:
        stranger = old_pool.submit(unrelated)
        old_pool.submit(int).result()
        fs.start_transaction()
        try:
            thread = Thread(target=write, args=["thread"])
            thread.start()
            thread.join()
            old_pool.submit(write, "old pool").result()
            new_pool.submit(write, "new pool").result()
            other_pool.map(write, ["other pool"])
            asyncio.run_coroutine_threadsafe(asyncio.to_thread(write, "coroutine"), loop).result()
        finally:
            begun.set()
        stranger.result()
        fs.transaction.complete(commit)
        new_pool.submit(write, "later").result()
    loop.call_soon_threadsafe(loop.stop)
    looping.join()
    loop.close()
    joined = {"thread", "old pool", "new pool", "other pool", "coroutine"} if commit else set()
    assert set(contents(fs, top)) == {"old", "early", "later"} | joined


@pytest.mark.parametrize("work", [int, lambda: 1 / 0], ids=["succeeds", "fails"])
def test_a_transaction_takes_the_callbacks_that_it_gives_to_older_pools(fs: Any, top: str, work: Any) -> None:
    """A future only logs the error of a callback, and the other pools hang after one."""
    refusals: list[OSError] = []

    def saving(name: str) -> Callable[[object], None]:
        def save(_: object) -> None:
            try:
                fs.pipe(f"{top}/{name}", b"")
            except OSError as refusal:
                refusals.append(refusal)

        return save

    with ThreadPoolExecutor(1) as executor, ThreadPool(1) as pool:
        executor.submit(int).result()
        with fs.transaction:
            added = Event()
            executor.submit(added.wait)
            executor.submit(work).add_done_callback(saving("future"))
            added.set()
            executor.shutdown()
            pool.apply_async(work, callback=saving("apply"), error_callback=saving("apply")).wait()
            pool.starmap_async(work, [()], 1, saving("map"), saving("map")).wait()
            assert fs.ls(top) == []
    assert refusals == []
    assert set(contents(fs, top)) == {"future", "apply", "map"}


def test_a_transaction_takes_no_change_of_an_unrelated_task(fs: Any, top: str) -> None:
    async def write(name: str) -> None:
        fs.pipe(f"{top}/{name}", b"")

    async def begin() -> None:
        fs.start_transaction()

    async def main() -> None:
        strangers = [asyncio.create_task(write("stray")), asyncio.create_task(asyncio.to_thread(fs.mkdir, f"{top}/d"))]
        with fs.transaction:
            await asyncio.gather(write("task"), asyncio.to_thread(fs.pipe, f"{top}/thread", b""))
            await write("own")
            for stranger in strangers:
                with pytest.raises(OSError, match="has a transaction"):
                    await stranger
        await asyncio.create_task(begin())  # A notebook runs each cell in a task of its own.
        await asyncio.create_task(write("next cell"))
        assert not fs.exists(f"{top}/next cell")
        fs.end_transaction()

    asyncio.run(main())
    assert fs.ls(top, detail=False) == [f"{top}/{name}" for name in ("next cell", "own", "task", "thread")]


def test_a_name_is_no_pattern_if_something_has_it(fs: Any, top: str, tmp_path: Path) -> None:
    fs.pipe({f"{top}/{name}": name.encode() for name in ("plate[1]/f", "plate1/f", "a[1]", "a1")})
    assert fs.cat(f"{top}/a[1]") == b"a[1]"
    fs.get(f"{top}/a[1]", f"{tmp_path}/a[1]")
    fs.put(f"{tmp_path}/a[1]", f"{top}/put")
    fs.copy(f"{top}/a[1]", f"{top}/copied")
    fs.mv(f"{top}/a[1]", f"{top}/moved")
    fs.rm(f"{top}/plate[1]", recursive=True)
    others = {"a1": b"a1", "plate1": None, "plate1/f": b"plate1/f"}
    assert contents(fs, top) == others | dict.fromkeys(["put", "copied", "moved"], b"a[1]")


def test_a_removal_whose_last_name_is_missing_is_refused(fs: Any, top: str) -> None:
    with pytest.raises(ValueError, match="slash"):
        fs.rm(f"{top}/", recursive=True)
    assert fs.exists(top)


def test_a_descriptors_name_means_the_callers_file(fs: Any, top: str) -> None:
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(b"mine")
        fs.put(f"/dev/fd/{file.fileno()}", f"{top}/out")
    ours, theirs = os.pipe()
    fs.client.download(f"{top}/out", f"/dev/fd/{theirs}")
    os.close(theirs)
    with open(ours, "rb") as pipe:
        assert pipe.read() == b"mine"


def test_swapped_files_have_other_keys(fs: Any, top: str) -> None:
    with fs.transaction:
        fs.pipe({f"{top}/a/genotype": b"AA", f"{top}/b/genotype": b"TT"})
    before = fs.ukey(f"{top}/a/genotype")
    fs.mv(f"{top}/a", f"{top}/aside")
    fs.mv(f"{top}/b", f"{top}/a")
    assert fs.ukey(f"{top}/a/genotype") != before


def test_hidden_totals_are_not_given_as_zero(fs: Any, tree: coppice.Client, top: str, name: str) -> None:
    fs.pipe(f"{top}/run/file", b"12345")
    tree.create_version(name, f"{top}/run")
    assert fs.du(f"{name}@{top}/run") == 5
    with pytest.raises(coppice.ExpiredError):
        fs.du(f"{name}@{top}")


@pytest.mark.parametrize("within", [False, True])
def test_private_stays_private(fs: Any, top: str, tmp_path: Path, within: bool) -> None:
    (tmp_path / "clinical").mkdir(0o700)
    (tmp_path / "clinical/calls").touch(0o600)
    fs.makedirs(f"{top}/merged/other")
    with fs.transaction if within else nullcontext():
        fs.put(str(tmp_path), f"{top}/run", recursive=True)
        fs.copy(f"{top}/run/", f"{top}/merged", recursive=True)
    for run in (f"{top}/run", f"{top}/merged"):
        assert [fs.info(f"{run}/{name}")["mode"] for name in ("clinical", "clinical/calls")] == [0o700, 0o600]


@pytest.mark.parametrize("within", [False, True])
@pytest.mark.parametrize(("end", "options"), [("/**/*.vcf", {}), ("/", {"recursive": True, "maxdepth": 5})])
def test_a_copy_of_some_files_keeps_their_directories_private(
    fs: Any, top: str, tmp_path: Path, end: str, options: dict[str, Any], within: bool
) -> None:
    (tmp_path / "run/clinical/deep").mkdir(parents=True)
    (tmp_path / "run/clinical").chmod(0o700)
    for name in "open.vcf", "clinical/deep/secret.vcf":
        (tmp_path / "run" / name).touch()
    with fs.transaction if within else nullcontext():
        fs.put(f"{tmp_path}/run{end}", f"{top}/run/", **options)
        fs.copy(f"{top}/run{end}", f"{top}/copy/", **options)
    fs.get(f"{top}/copy{end}", f"{tmp_path}/back/", **options)
    assert [fs.info(f"{top}/{run}/clinical")["mode"] for run in ("run", "copy")] == [0o700, 0o700]
    assert (tmp_path / "back/clinical").stat().st_mode & 0o777 == 0o700

    version, secret = fs.client.version(), f"{top}/run/clinical/deep/secret.vcf"
    fs.rm(f"{top}/run", recursive=True, force=True)
    fs.copy(f"{version}@{secret}", secret)
    assert [fs.info(f"{top}/run{below}")["mode"] for below in ("", "/clinical")] == [0o755, 0o700]


@pytest.mark.parametrize("size", [1, 9 << 20])
@pytest.mark.parametrize("call", ["put", "write_many", "copy", "mv"])
def test_a_long_write_never_makes_its_directory_again(
    fs: Any, tree: coppice.Client, top: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, call: str, size: int
) -> None:
    run, data = f"{top}/run", bytes(size)
    for name in "ab":
        (tmp_path / name).write_bytes(data)
        fs.touch(f"{top}/source/{name}")
    fs.mkdir(run)

    def commit_and_move(changes: coppice.Transaction, commit: Any = coppice.Transaction.commit) -> Any:
        version = commit(changes)
        if not tree.exists(f"{top}/done"):
            tree.move(run, f"{top}/done")
        return version

    def files() -> Iterator[tuple[str, bytes]]:
        yield f"{run}/a", data
        tree.move(run, f"{top}/done")
        yield f"{run}/new/b", data

    monkeypatch.setattr(coppice.Transaction, "commit", commit_and_move)
    monkeypatch.setattr("coppice.filesystem._BATCH_STEPS", 1)
    calls: dict[str, Callable[[], object]] = {
        "put": lambda: fs.put(f"{tmp_path}/", run, recursive=True),
        "write_many": lambda: fs.client.write_many(files()),
        "copy": lambda: fs.copy(f"{top}/source/*", run),
        "mv": lambda: fs.mv(f"{top}/source/*", run),
    }
    with pytest.raises((FileNotFoundError, coppice.ConflictError)):
        calls[call]()
    assert not fs.exists(run)


def test_a_new_log_follows_its_directory(fs: Any, top: str) -> None:
    with fs.open(f"{top}/current/log", "a") as log:
        log.write("first")
        fs.mv(f"{top}/current", f"{top}/done")
        fs.pipe(f"{top}/current/log", b"second")
    assert fs.cat(f"{top}/*/log") == {f"{top}/done/log": b"first", f"{top}/current/log": b"second"}


BLOCKS = [
    "fsspec.open(url, 'w') as file",
    "fsspec.open(url, 'w', compression='gzip') as file",
    "fsspec.open('simplecache::' + url, 'w') as file",
    "fsspec.open('simplecache::' + url, 'w', compression='gzip') as file",
    "fsspec.open_files(['simplecache::' + url], 'w') as (file,)",
    "fsspec.open('zip://member::' + url, 'w', zip={'mode': 'w'}) as file",
    "fsspec.open('zip://member::simplecache::' + url, 'w', zip={'mode': 'w'}) as file",
    "cache.open(path, 'w') as file",
    "fs.transaction, fs.open(path, 'w') as file",
]


def run_block(path: str, block: str, body: str) -> "subprocess.CompletedProcess[str]":
    program = f"""
import fsspec, os, signal, sys
path, url = "{path}", "coppice://{path}"
fsspec.config.conf["simplecache"] = dict(cache_storage=sys.argv[1])  # A child's exit would remove the default one.
fs, cache = fsspec.filesystem("coppice"), fsspec.filesystem("simplecache", target_protocol="coppice")
with {block}:{body}
"""
    with tempfile.TemporaryDirectory() as cache:
        return subprocess.run([sys.executable, "-c", program, cache], capture_output=True, text=True, check=False)


@pytest.mark.parametrize("block", BLOCKS)
def test_an_exit_within_a_block_saves_nothing_and_fails(fs: Any, top: str, block: str) -> None:
    body = """
    file.write("part")
    former = signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    try:
        signal.raise_signal(signal.SIGTERM)
    finally:
        signal.signal(signal.SIGTERM, former)"""
    ended = run_block(f"{top}/f", block, body)
    assert (fs.exists(f"{top}/f"), ended.returncode) == (False, 1)
    assert "was not saved" in ended.stderr


@pytest.mark.parametrize(
    ("block", "body", "saved"),
    [
        ("fs.transaction", "fs.touch(path)", False),
        ("fs.client.transaction() as tx", "tx.mkdir(path)", False),
        ("fs.client.transaction() as tx", "tx.mkdir(path); tx.commit()", True),
        ("fs.transaction", "fs.client.mkdir(path)", True),
        ("fsspec.open(url, 'w') as file", "file.close()", True),
        ("cache.open(path, 'w') as file", "file.close()", True),
        ("open(os.devnull)", "cache.open(path, 'w').write('dropped'); sys.exit(1)", False),
    ],
)
def test_an_exit_succeeds_only_if_all_is_saved(fs: Any, top: str, block: str, body: str, saved: bool) -> None:
    ended = run_block(f"{top}/f", block, f"{body}; sys.exit()")
    assert (fs.exists(f"{top}/f"), ended.returncode == 0) == (saved, saved), ended.stderr


def test_a_file_has_the_umask_of_its_open(fs: Any, top: str, tmp_path: Path) -> None:
    fs.pipe(f"{top}/public", b"")
    former = os.umask(0o077)
    try:
        file = fs.open(f"{top}/private", "wb")
        fs.get(f"{top}/public", tmp_path / "copy")
    finally:
        os.umask(former)
    fs.pipe(f"{top}/later", b"")
    file.close()
    assert [fs.info(f"{top}/{name}")["mode"] for name in ("private", "later")] == [0o600, 0o644]
    assert (tmp_path / "copy").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("size", [1, 9 << 20])
def test_what_a_link_takes_out_of_a_private_directory_is_private(fs: Any, top: str, tmp_path: Path, size: int) -> None:
    (tmp_path / "run").mkdir()
    for name, mode in ("private", 0o700), ("public", 0o755):
        (tmp_path / name).mkdir(mode)
        (tmp_path / name / "reads").write_bytes(bytes(size))
        (tmp_path / "run" / name).symlink_to(f"../{name}/reads")
    fs.put(tmp_path / "run", f"{top}/run", recursive=True)
    assert [(info["mode"], info["size"]) for info in fs.ls(f"{top}/run")] == [(0o600, size), (0o644, size)]


def test_a_listed_directory_is_copied_with_its_contents(fs: Any, top: str, tmp_path: Path) -> None:
    (tmp_path / "run/clinical").mkdir(0o700, parents=True)
    (tmp_path / "run/clinical/calls").write_text("calls")
    (tmp_path / "run").chmod(0o711)
    fs.put([tmp_path / "run"], [f"{top}/run"], recursive=True)
    fs.copy([f"{top}/run"], [f"{top}/copy"], recursive=True)
    fs.get([f"{top}/copy"], [tmp_path / "back"], recursive=True)
    assert (tmp_path / "back/clinical/calls").read_text() == "calls"
    assert [(tmp_path / name).stat().st_mode & 0o777 for name in ("back", "back/clinical")] == [0o711, 0o700]

    shutil.rmtree(tmp_path / "back/clinical")
    (tmp_path / "back/clinical").symlink_to("../run")
    with pytest.raises(NotADirectoryError):
        fs.get([f"{top}/copy"], [tmp_path / "back"], recursive=True)


@pytest.mark.parametrize("cache", ["simplecache::", "filecache::"])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_the_close_of_a_compressed_file_saves_it_through_a_cache(fs: Any, top: str, mode: str, cache: str) -> None:
    url = f"{cache}coppice://{top}/f"
    wrapped, path = fsspec.core.url_to_fs(url)
    openers: list[Callable[[], Any]] = [
        lambda: wrapped.open(path, mode, compression="gzip"),
        lambda: fsspec.open(url, mode, compression="gzip").open(),
    ]
    for number, opener in enumerate(openers):
        file = opener()
        file.write(b"%d" % number if "b" in mode else str(number))
        file.close()
        assert gzip.decompress(fs.cat_file(path)) == b"%d" % number


def test_a_copy_by_lists_keeps_directories_private(fs: Any, top: str, tmp_path: Path) -> None:
    (tmp_path / "clinical").mkdir(0o700)
    (tmp_path / "clinical/f").touch()
    fs.put([tmp_path / "clinical/f"], [f"{top}/put/clinical/f"])
    fs.copy([f"{top}/put/clinical/f"], [f"{top}/copy/clinical/f"])
    fs.get([f"{top}/copy/clinical/f"], [tmp_path / "get/clinical/f"])
    assert (tmp_path / "get/clinical").stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("code", [0, 3])
@pytest.mark.parametrize("block", BLOCKS)
def test_a_forked_child_may_exit_within_its_parents_block(fs: Any, top: str, block: str, code: int) -> None:
    body = f"""
    file.write("who")
    if (child := os.fork()) == 0:
        sys.exit({code})
    assert os.waitpid(child, 0)[1] == {code << 8} and not fs.exists(path)
    file.write("le")"""
    ended = run_block(f"{top}/f", block, body)
    assert ended.returncode == 0, ended.stderr
    data = fs.cat(f"{top}/f")
    if "zip://" in block:
        data = zipfile.ZipFile(io.BytesIO(data)).read("member")
    assert (gzip.decompress(data) if "gzip" in block else data) == b"whole"


def test_write_many_does_not_split_a_directory_that_it_has_made(fs: Any, top: str) -> None:
    def files() -> Iterator[tuple[str, bytes]]:
        for number in range(12):  # These are more than can be under way, so one has been answered by the end.
            yield f"{top}/run/{number}", bytes(8 << 20)
        fs.mv(f"{top}/run", f"{top}/done")
        yield f"{top}/run/last", b""

    with pytest.raises((FileNotFoundError, coppice.ConflictError)):
        fs.client.write_many(files())
    assert not fs.exists(f"{top}/run/last")


class Disk(LocalFileSystem):  # type: ignore[misc]
    """The local file system, with the lists and patterns that its own `mv` and `rm` lack."""

    def mv(self, path1: Any, path2: Any) -> None:
        if isinstance(path2, list):
            for source, to in zip(path1, path2, strict=True):
                super().mv(source, to)
        elif "*" in path1:
            for source in self.expand_path(path1):
                super().mv(source, f"{path2}/{os.path.basename(source)}")
        elif path1 != path2:
            to = f"{path2}/{os.path.basename(path1)}" if os.path.isdir(path2) else path2
            os.makedirs(os.path.dirname(to), exist_ok=True)
            os.rename(path1, to)

    def rm(self, path: Any, recursive: bool = False) -> None:
        super().rm(self.expand_path(path), recursive)


Call = tuple[str, list[Any], dict[str, Any]]


def random_call(rng: random.Random, there: dict[str, bytes | None]) -> Call:
    """Returns a method, its paths below the top, and its other arguments."""

    def directory() -> str:
        return "/".join(rng.choices(["d", "d e", "dü%41"], k=rng.randint(1, 2)))

    def file() -> str:
        return f"{directory()}/{rng.choice(['f.txt', 'f#2.txt', 'f@'])}"

    def old_file() -> str:
        return rng.choice([path for path, data in there.items() if data is not None] or [file()])

    def old_directory() -> str:
        return rng.choice([path for path, data in there.items() if data is None] or [directory()])

    data, between, slash = str(rng.random()), file(), rng.choice(["", "/"])
    calls: list[Call] = [
        ("pipe", [file()], {"value": data.encode(), "mode": rng.choice(["overwrite", "create"])}),
        ("write_text", [file()], {"value": data, "compression": rng.choice([None, "bz2", "xz"])}),
        ("touch", [file()], {}),
        ("makedirs", [directory()], {"exist_ok": True}),
        ("rmdir", [old_directory()], {}),
        ("rm", [[old_file(), old_file()]], {}),
        ("rm", [old_directory() + rng.choice(["", "/*"])], {"recursive": True}),
        ("put", [directory() + slash], {"recursive": True}),
        ("copy", [old_directory() + slash, directory()], {"recursive": True, "maxdepth": rng.choice([None, None, 1])}),
        ("mv", [old_directory(), directory()], {}),
    ]
    for method in ("mv", "copy"):
        calls += [
            (method, [old_file(), rng.choice([file(), old_directory()])], {}),
            (method, [[old_file(), between], [between, file()]], {}),
            (method, [old_directory() + "/*.txt", directory() + "/"], {}),
        ]
    return rng.choice(calls)


@pytest.mark.parametrize("seed", range(int(os.environ.get("RANDOM_SEEDS", "12"))))
def test_random_calls_act_as_on_a_local_disk(fs: Any, top: str, tmp_path: Path, seed: int) -> None:
    rng, disk, local, saved = random.Random(seed), Disk(auto_mkdir=True), f"{tmp_path}/tree", f"{tmp_path}/saved"
    disk.pipe({f"{tmp_path}/d/f.txt": b"put", f"{tmp_path}/d/d e/f@": b"put too"})
    os.mkdir(local)

    def make(on: Any, under: str, call: Call) -> None:
        method, names, options = call
        paths = [f"{under}/{n}" if isinstance(n, str) else [f"{under}/{one}" for one in n] for n in names]
        if method == "put":
            paths.insert(0, f"{tmp_path}/d")
        if method == "rm" and on is fs:
            options = {**options, "force": True}  # The guard would refuse what has just been moved.
        getattr(on, method)(*paths, **options)

    made = 0
    for _ in range(40):
        before, within, calls = contents(disk, local), rng.random() < 0.5, []
        shutil.copytree(local, saved)
        wanted = None
        with suppress(OSError):
            for _ in range(rng.randint(2, 5) if within else 1):
                call = random_call(rng, contents(disk, local))
                # On a disk, a copy into its own source reads what it has just written.
                if call[0] == "copy" and call[2] and os.path.commonpath(call[1]):
                    continue
                calls.append(call)
                make(disk, local, call)
            wanted = contents(disk, local)
        if wanted is None:  # The disk has refused, perhaps half way.
            shutil.rmtree(local)
            os.rename(saved, local)
            with suppress(OSError, ValueError), fs.transaction:
                for call in calls:
                    make(fs, top, call)
                raise ValueError("the block fails")
            assert contents(fs, top) == before, calls
            continue
        try:
            with fs.transaction if within else nullcontext():
                for call in calls:
                    make(fs, top, call)
        except ValueError as refusal:
            if "to the same place" not in str(refusal):
                raise
            wanted = before
            shutil.rmtree(local)
            os.rename(saved, local)
        else:
            made += 1
            shutil.rmtree(saved)
        assert contents(fs, top) == wanted, calls
    assert made >= 5


def test_rm_of_a_pattern_leaves_what_is_moved_there_meanwhile(
    fs: Any, top: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    fs.pipe({f"{top}/run/calls.vcf": b"old", f"{top}/rerun/calls.vcf": b"new"})
    in_order = type(fs)._in_order

    def after_a_swap(*arguments: Any) -> None:
        fs.client.move(f"{top}/run", f"{top}/aside")
        fs.client.move(f"{top}/rerun", f"{top}/run")
        in_order(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(type(fs), "_in_order", after_a_swap)
        with pytest.raises(OSError, match="moved there"):
            fs.rm(f"{top}/run/*")
    assert contents(fs, f"{top}/run") == {"calls.vcf": b"new"}
    fs.rm(f"{top}/run/*")
    assert contents(fs, f"{top}/run") == {}


def move_as_another(source: str, to: str) -> None:
    subprocess.run([PROGRAM, "mv", "--replace", source, to], check=True)


def swap(top: str) -> None:
    move_as_another(f"{top}/run", f"{top}/aside")
    move_as_another(f"{top}/rerun", f"{top}/run")


@pytest.mark.parametrize("within", [False, True])
@pytest.mark.parametrize("removal", ["rm", "rm_file"])
@pytest.mark.parametrize("listing", ["ls", "find", "glob", "walk"])
def test_a_removal_takes_only_what_was_listed(
    fs: Any, tree: coppice.Client, top: str, listing: str, removal: str, within: bool
) -> None:
    fs.pipe({f"{top}/run/calls.vcf": b"old", f"{top}/rerun/calls.vcf": b"new"})
    assert list(getattr(fs, listing)(f"{top}/run/*" if listing == "glob" else f"{top}/run"))
    swap(top)
    for _attempt in range(2):
        assert fs.isfile(f"{top}/run/calls.vcf")
        with pytest.raises(OSError, match="moved there"), fs.transaction if within else nullcontext():
            getattr(fs, removal)(f"{top}/run/calls.vcf")
    assert tree.read_bytes(f"{top}/run/calls.vcf") == b"new"


@pytest.mark.parametrize("since", ["ls", "cat", "open", "get", "cp", "cp_file", "mv", "pipe", "unlisted", "force"])
def test_a_removal_takes_what_its_program_knows_of(
    fs: Any, tree: coppice.Client, top: str, tmp_path: Path, since: str
) -> None:
    job = f"{top}/queue/{'other' if since == 'unlisted' else 'job'}"
    fs.pipe({f"{top}/queue/job": b"1", f"{top}/next": b"2", f"{top}/own": b"3"})
    fs.ls(f"{top}/queue")
    move_as_another(f"{top}/next", job)
    match since:
        case "ls":
            fs.ls(f"{top}/queue")
        case "cat":
            fs.cat(job)
        case "open":
            fs.open(job, "r").close()
        case "get":
            fs.get(job, str(tmp_path / "job"))
        case "cp" | "cp_file":
            getattr(fs, since)(job, f"{top}/done")
        case "mv":
            fs.mv(f"{top}/own", job)
        case "pipe":
            fs.pipe(job, b"4")
    fs.rm(job, force=since == "force")
    assert not tree.exists(job)


@pytest.mark.parametrize("removal", ["rm", "rm_file"])
@pytest.mark.parametrize("mover", ["client", "transaction", "thread", "directory", "file system"])
def test_a_removal_takes_what_its_process_has_moved(
    fs: Any, tree: coppice.Client, top: str, mover: str, removal: str
) -> None:
    old, new = f"{top}/run/calls.vcf", f"{top}/rerun/calls.vcf"
    fs.pipe({old: b"old", new: b"new", f"{top}/theirs": b"theirs"})
    fs.ls(f"{top}/run")
    match mover:
        case "client":
            tree.move(new, old, replace=True)
        case "transaction":
            with tree.transaction() as tx:
                tx.move(new, old, replace=True)
        case "thread":
            with ThreadPoolExecutor() as pool:
                pool.submit(tree.move, new, old, replace=True).result()
        case "directory":
            tree.move(f"{top}/run", f"{top}/aside")
            tree.move(f"{top}/rerun", f"{top}/run")
        case "file system":
            other = fsspec.filesystem("coppice", skip_instance_cache=True)
            with other.client:
                other.mv(new, old)
    getattr(fs, removal)(old)
    move_as_another(f"{top}/theirs", old)
    with pytest.raises(OSError, match="moved there"):
        getattr(fs, removal)(old)


def test_a_removal_leaves_what_came_behind_a_read(fs: Any, top: str) -> None:
    fs.pipe({f"{top}/run/calls.vcf": b"old", f"{top}/rerun/calls.vcf": b"new"})
    (path,) = fs.find(f"{top}/run")
    fs.cat(path)
    swap(top)
    with pytest.raises(OSError, match="moved there"):
        fs.rm(path)


def test_very_many_listings_do_not_end_a_guard(fs: Any, top: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("coppice._looks._MAX_PATHS", 2)
    fs.pipe({f"{top}/{directory}/calls.vcf": b"" for directory in ["run", "rerun", *"abc"]})
    fs.ls(f"{top}/run")
    swap(top)
    for directory in "abc":
        fs.rm(fs.ls(f"{top}/{directory}", detail=False))
    with pytest.raises(OSError, match="moved there"):
        fs.rm(f"{top}/run/calls.vcf")


@pytest.mark.parametrize("source", ["disk", "tree", "memory"])
@pytest.mark.parametrize("taken", ["removed", "replaced", "created"])
def test_rsync_takes_only_what_it_has_listed(
    fs: Any, tree: coppice.Client, top: str, tmp_path: Path, source: str, taken: str
) -> None:
    url = {"disk": f"file://{tmp_path}", "tree": f"coppice://{top}/source", "memory": f"memory://{top}"}[source]
    for name in ["same", "replaced", "created"]:
        with fsspec.open(f"{url}/{name}", "wb") as file:
            file.write(b"from the source")
    fs.pipe({f"{top}/run/same": b"from the source", f"{top}/run/removed": b"old", f"{top}/run/replaced": b"old"})
    fs.pipe(f"{top}/result", b"result")

    def size_after_a_move(info: Any) -> Any:
        """`rsync` asks for this between its listing and its changes."""
        if tree.exists(f"{top}/result"):
            tree.move(f"{top}/result", f"{top}/run/{taken}", replace=True)
        return info["size"]

    with pytest.raises(OSError, match=r"moved there|another entry|exists"):
        rsync(url, f"coppice://{top}/run", delete_missing=True, dest_field=size_after_a_move)
    assert tree.read_bytes(f"{top}/run/{taken}") == b"result"
    rsync(url, f"coppice://{top}/run", delete_missing=True)
    assert contents(fs, f"{top}/run") == dict.fromkeys(["created", "replaced", "same"], b"from the source")


@pytest.mark.parametrize("cache", ["", "simplecache::", "filecache::", "blockcache::"])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_block_that_raises_saves_nothing_through_fsspecs_wrappers(fs: Any, top: str, mode: str, cache: str) -> None:
    url, data = f"{cache}coppice://{top}/f", b"new" if "b" in mode else "new"
    wrapped, path = fsspec.core.url_to_fs(url)
    blocks: list[Callable[[], Any]] = [
        lambda: fsspec.open(url, mode),
        lambda: fsspec.open(url, mode).open(),
        lambda: fsspec.open(url, mode, compression="gzip"),
        lambda: wrapped.open(path, mode),
    ]
    if "b" in mode and cache != "blockcache::":  # In fsspec 2024.12, that cache cannot open several files.
        blocks.append(lambda: fsspec.open_files([url], mode))
    for block in blocks:
        fs.pipe_file(path, b"whole")
        for raises in True, False:
            with suppress(ZeroDivisionError), block() as file:
                (file[0] if isinstance(file, list) else file).write(data)
                if raises:
                    raise ZeroDivisionError
            assert (fs.cat_file(path) == b"whole") == raises


@pytest.mark.parametrize("encoding", ["utf-16", "utf-32", "utf-16-le", "utf-8-sig"])
def test_text_has_one_byte_order_mark(fs: Any, top: str, encoding: str) -> None:
    for number, opener in enumerate([fs.open, lambda *args, **text: fsspec.core.OpenFile(fs, *args, **text)]):
        for mode in "wa":
            with opener(f"{top}/{number}", mode, encoding=encoding) as file:
                file.write(mode)
        assert fs.cat_file(f"{top}/{number}") == "wa".encode(encoding)


def test_a_directory_keeps_its_shape_and_its_links(fs: Any, top: str, tmp_path: Path) -> None:
    for sample in "ab":
        (tmp_path / "run" / sample).mkdir(parents=True)
        (tmp_path / "run" / sample / "f").write_text(sample)
    (tmp_path / "run/link").symlink_to("a")
    with pytest.raises(ValueError, match="same place"):
        fs.put([tmp_path / "run"], f"{top}/flat", recursive=True)
    fs.put(tmp_path / "run", f"{top}/run", recursive=True)
    fs.copy(Path(f"{top}/run"), f"{top}/copy", recursive=True)
    assert fs.find(f"{top}/copy") == [f"{top}/copy/{path}" for path in ("a/f", "b/f", "link")]
    for _ in range(2):
        fs.get(f"{top}/copy/", tmp_path / "back", recursive=True)
        assert (tmp_path / "back/link/f").read_text() == "a"

    with pytest.raises(ValueError, match="link"):
        fsspec.open(f"simplecache::coppice://{top}/copy/link").open()
    fs.rm_file(f"{top}/copy/link")
    fs.pipe_file(f"{top}/copy/link/f", b"other")
    with pytest.raises(NotADirectoryError):
        fs.get(f"{top}/copy/", tmp_path / "back", recursive=True)
    assert (tmp_path / "back/a/f").read_text() == "a"


@pytest.mark.parametrize("size", [1, 1 << 20])
@pytest.mark.parametrize("below", ["f", "new/f"])
def test_an_open_file_never_makes_its_directory_again(fs: Any, top: str, below: str, size: int) -> None:
    run = f"{top}/run"
    fs.mkdir(run)
    with fs.open(f"{run}/{below}", "wb") as file:
        file.write(bytes(size))
        fs.mv(run, f"{top}/done")
    assert fs.du(top, total=False) == {f"{top}/done/{below}": size}

    fs.mkdir(run)
    with fs.open(f"{run}/{below}", "wb") as file:
        file.write(bytes(size))
        fs.rmdir(run)
        fs.mkdir(run)
    assert fs.size(f"{run}/{below}") == size

    with pytest.raises(FileExistsError, match=f"{run}/taken"), fs.open(f"{run}/taken", "xb"):
        fs.touch(f"{run}/taken")
    with pytest.raises(FileNotFoundError), fs.open(f"{run}/{below}", "wb"):
        fs.rm(run, recursive=True, force=True)
    assert not fs.exists(run)


@pytest.mark.parametrize("spelling", ["/got", "//got", "/got/.", "/out/../got/"])
@pytest.mark.parametrize("source", ["/", "/*"])
def test_get_follows_no_link_in_its_destination(fs: Any, top: str, tmp_path: Path, source: str, spelling: str) -> None:
    outside = tmp_path / "out/f"
    outside.parent.mkdir()
    outside.write_text("mine")
    fs.client.symlink(str(outside), f"{top}/file")
    fs.client.symlink(str(outside.parent), f"{top}/directory")
    fs.get(f"{top}/", tmp_path / "got", recursive=True)
    fs.rm_file(f"{top}/directory")

    fs.pipe({f"{top}/file": b"theirs", f"{top}/other": b""})
    fs.get(top + source, f"{tmp_path}{spelling}", recursive=True)
    assert (tmp_path / "got/file").read_text() == "theirs"
    fs.pipe_file(f"{top}/directory/f", b"theirs")
    with pytest.raises(NotADirectoryError):
        fs.get(top + source, f"{tmp_path}{spelling}", recursive=True)
    assert outside.read_text() == "mine"


def test_a_listed_file_is_copied_with_its_directory_too(fs: Any, top: str, tmp_path: Path) -> None:
    (tmp_path / "run").mkdir()
    (tmp_path / "run/f").write_text("f")
    sources = [tmp_path / "run", tmp_path / "run/f"]
    fs.put(sources, [f"{top}/once", f"{top}/once/f"], recursive=True, mode="create")
    fs.put(sources, [f"{top}/run", f"{top}/latest"], recursive=True)
    fs.copy([f"{top}/run", f"{top}/run/f"], [f"{top}/copy", f"{top}/latest"], recursive=True)
    fs.get([f"{top}/copy", f"{top}/copy/f"], [tmp_path / "back", tmp_path / "latest"], recursive=True)
    assert [(tmp_path / name).read_text() for name in ("back/f", "latest")] == ["f", "f"]


@pytest.mark.parametrize("source", [".", "./"])
def test_a_dot_means_the_contents(fs: Any, top: str, tmp_path: Path, source: str) -> None:
    (tmp_path / "f").write_text("new")
    with chdir(tmp_path):
        fs.put(source, top, recursive=True)
        fs.put(source, f"{top}/shallow/", recursive=True, maxdepth=1)
    assert contents(fs, top) == {"f": b"new", "shallow": None, "shallow/f": b"new"}


@pytest.mark.parametrize("call", ["rm", "shallow rm", "mv"])
def test_a_pattern_with_a_last_slash_takes_only_directories(fs: Any, top: str, call: str) -> None:
    fs.pipe({f"{top}/run/result": b"", f"{top}/run/tmp/scratch": b""})
    if call == "mv":
        fs.mv(f"{top}/run/*/", f"{top}/aside")
    else:
        fs.rm(f"{top}/run/*/", recursive=True, maxdepth=None if call == "rm" else 2)
    assert fs.find(f"{top}/run") == [f"{top}/run/result"]


@pytest.mark.parametrize("call", ["copy", "get", "put"])
def test_a_copy_of_a_pattern_with_a_last_slash_takes_files_too(fs: Any, top: str, tmp_path: Path, call: str) -> None:
    disk = LocalFileSystem(auto_mkdir=True)
    here, there = (disk, str(tmp_path)), (fs, top)
    (_, under), (target, to) = (here if call == "put" else there), (here if call == "get" else there)
    for on, at in here, there:
        on.pipe({f"{at}/run/result": b"", f"{at}/run/tmp/scratch": b""})
    getattr(fs, call)(f"{under}/run/*/", f"{to}/copy/", recursive=True)
    disk.copy(f"{tmp_path}/run/*/", f"{tmp_path}/plain/", recursive=True)
    assert contents(target, f"{to}/copy") == contents(disk, f"{tmp_path}/plain") == contents(fs, f"{top}/run")


@pytest.mark.parametrize("cache", ["", "simplecache::"])
def test_the_close_of_an_archive_saves_it(fs: Any, top: str, cache: str) -> None:
    for mode, names in ("w", ["w"]), ("a", ["w", "a"]):
        archive = fsspec.filesystem("zip", fo=f"{cache}coppice://{top}/f.zip", mode=mode)
        archive.pipe(mode, b"")
        archive.close()
        with fs.open(f"{top}/f.zip") as saved:
            assert zipfile.ZipFile(saved).namelist() == names


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
@pytest.mark.parametrize(("mode", "after"), [("ab", b"one two!"), ("r+b", b"!ne two"), ("xb", b"one two")])
def test_a_cache_replaces_a_file_only_with_w(fs: Any, top: str, kind: str, mode: str, after: bytes) -> None:
    cache = fsspec.filesystem(kind, fs=fs, skip_instance_cache=True)
    fs.pipe(f"{top}/stale", b"one")
    cache.cat(f"{top}/stale")
    for path in f"{top}/stale", f"{top}/unread":
        fs.pipe(path, b"one two")
        with suppress(FileExistsError), cache.open(path, mode) as file:
            file.write(b"!")
        assert fs.cat(path) == cache.cat(path) == after
        with pytest.raises(ValueError, match="cache"), fsspec.open_files([f"{kind}::coppice://{path}"], mode):
            pass


@pytest.mark.parametrize("kind", ["simplecache", "filecache", "blockcache", "dir"])
def test_a_wrappers_transaction_is_the_trees(fs: Any, top: str, kind: str) -> None:
    options, under = ({"path": top}, "") if kind == "dir" else ({}, f"{top}/")
    wrapper = fsspec.filesystem(kind, fs=fs, skip_instance_cache=True, **options)
    fs.pipe(f"{top}/old", b"")

    def change() -> None:
        with wrapper.open(f"{under}new", "wb") as file:
            file.write(b"new")
        wrapper.rm_file(f"{under}old")
        assert contents(fs, top) == {"old": b""}

    with suppress(ZeroDivisionError), wrapper.transaction:
        change()
        raise ZeroDivisionError
    with pytest.raises(FileNotFoundError):
        wrapper.open(f"{under}new")
    wrapper.start_transaction()
    change()
    wrapper.end_transaction()
    assert contents(fs, top) == {"new": b"new"}


def test_a_transaction_waits_for_a_caches_file(fs: Any, top: str) -> None:
    cache = fsspec.filesystem("simplecache", fs=fs, skip_instance_cache=True)
    with pytest.raises(ValueError, match="still open"), fs.transaction:
        late = cache.open(f"{top}/late", "wb")
    with pytest.raises(ValueError, match="has ended"):
        late.close()
    with fs.transaction:
        cache.pipe(f"{top}/large", bytes(9 << 20))
        with suppress(ZeroDivisionError), cache.open(f"{top}/raised", "wb"):
            raise ZeroDivisionError
    assert fs.du(top, total=False) == {f"{top}/large": 9 << 20}


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
@pytest.mark.parametrize("mode", ["wb", "r+b", "ab"])
def test_a_cache_shows_what_it_has_saved(fs: Any, top: str, kind: str, mode: str) -> None:
    cache, path = fsspec.filesystem(kind, fs=fs, skip_instance_cache=True), f"{top}/f"
    fs.pipe(path, b"old")
    with cache.transaction if mode == "wb" else cache.open(path, mode) as block:
        if mode == "wb":
            cache.pipe(path, b"new")
        else:
            block.write(b"new")
        cache.cat(path)
    assert cache.cat(path) == fs.cat(path) != b"old"


def test_the_simple_cache_shows_a_transaction_its_files(fs: Any, top: str) -> None:
    cache, index = fsspec.filesystem("simplecache", fs=fs, skip_instance_cache=True), f"{top}/index"
    with cache.transaction:
        for sample in b"a", b"b", b"c":
            cache.pipe(index, (cache.cat_file(index) if cache.exists(index) else b"") + sample)
            with suppress(ZeroDivisionError), cache.open(index, "wb"):
                raise ZeroDivisionError
    assert fs.cat(index) == b"abc"


@pytest.mark.parametrize("cache", ["", "simplecache::"])
@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_block_that_raises_saves_no_archive(
    fs: Any, top: str, mode: str, compression: str | None, cache: str
) -> None:
    url, data = f"{cache}coppice://{top}/f.zip", b"new" if "b" in mode else "new"
    blocks: list[Callable[[], Any]] = [
        lambda: fsspec.open(f"zip://member::{url}", mode, compression, zip={"mode": "w"}),
        lambda: fsspec.open(f"zip://member::{url}", mode, compression, zip={"mode": "w"}).open(),
        lambda: fsspec.filesystem("zip", fo=url, mode="w").open("member", mode, compression=compression),
    ]
    for block in blocks:
        fs.pipe_file(f"{top}/f.zip", b"whole")
        with suppress(ZeroDivisionError), block() as file:
            file.write(data)
            raise ZeroDivisionError
        del file
        gc.collect()
        assert fs.cat_file(f"{top}/f.zip") == b"whole"
        with block() as file:
            file.write(data)
        with fs.open(f"{top}/f.zip") as saved:
            member = zipfile.ZipFile(saved).read("member")
        assert (gzip.decompress(member) if compression else member) == b"new"


@pytest.mark.parametrize("cache", ["", "simplecache::"])
@pytest.mark.parametrize(("mode", "within"), [("w", False), ("w", True), ("a", False)])
@pytest.mark.parametrize("dropped", [False, True])
def test_an_archive_that_has_lost_a_member_fails(
    fs: Any, top: str, dropped: bool, mode: str, within: bool, cache: str
) -> None:
    with fs.open(f"{top}/f.zip", "wb") as file:
        zipfile.ZipFile(file, "w").close()
    before = contents(fs, top)
    wrapped, path = (fsspec.filesystem("simplecache", fs=fs, skip_instance_cache=True) if cache else fs), f"{top}/f.zip"
    if within:
        fs.start_transaction()
    archive = fsspec.filesystem(
        "zip", fo=fsspec.core.OpenFile(wrapped, path, "wb" if mode == "w" else "r+b"), mode=mode
    )
    archive.pipe("first", b"whole")
    if dropped:
        with pytest.warns(RuntimeWarning, match="never closed"):
            archive.open("second", "w").write("part")
    else:
        with suppress(ZeroDivisionError), archive.open("second", "wb"):
            raise ZeroDivisionError
    with pytest.raises(ValueError, match="closed"):
        archive.pipe("third", b"")
    with pytest.raises(ValueError, match="second"):
        archive.close()
    if within:
        with pytest.raises(ValueError, match="nothing was committed"):
            fs.end_transaction()
    assert contents(fs, top) == before


def test_a_members_block_saves_the_archive_that_was_opened_for_it(fs: Any, top: str) -> None:
    url = f"zip://member::coppice://{top}/f.zip"
    opened = fsspec.open(url, "wb", zip={"mode": "w"})
    with opened:
        pass
    assert fs.isfile(f"{top}/f.zip")
    fs.rm(f"{top}/f.zip")
    with pytest.raises(IsADirectoryError), fsspec.open(url, "wb", zip={"mode": "w"}):
        fs.mkdir(f"{top}/f.zip")

    several = fsspec.open_files(f"zip://*::coppice://{top}/g.zip", "wb", num=2, zip={"mode": "w"})
    for one in *several[:1], *several[1:]:
        with one:
            pass
    several.fs.close()
    with fs.open(f"{top}/g.zip") as saved:
        assert zipfile.ZipFile(saved).namelist() == ["0", "1"]


def test_the_block_cache_reads_the_tree(fs: Any, top: str) -> None:
    cache, path = fsspec.filesystem("blockcache", fs=fs, skip_instance_cache=True), f"{top}/f"
    for data in b"old", b"newer":
        fs.pipe(path, data)
        with cache.open(path, "r") as file:
            assert file.read(2) == data[:2].decode()
        assert (cache.cat(path), cache.cat_file(path, 1), cache.tail(path, 2)) == (data, data[1:], data[-2:])
    fs.pipe(path, gzip.compress(b"packed"))
    with fsspec.open(f"blockcache::coppice://{path}", blockcache={"compression": "gzip"}) as file:
        assert file.read() == b"packed"


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_each_writer_of_a_cache_has_a_file_of_its_own(fs: Any, top: str, tmp_path: Path, kind: str) -> None:
    cache, path = fsspec.filesystem(kind, fs=fs, cache_storage=str(tmp_path)), f"{top}/f"
    fs.pipe(path, b"old")
    with cache.open(path, "rb") as old, cache.open(path, "wb") as new:
        with cache.open(path, "wb") as rival:
            rival.write(b"a rival's")
        new.write(old.read().upper())
        new.flush()
        assert cache.cat(path) == fs.cat(path) == b"a rival's"
    with suppress(ZeroDivisionError), cache.open(path, "wb"):
        raise ZeroDivisionError
    assert cache.cat(path) == fs.cat(path) == b"OLD"
    assert len({file.name for file in tmp_path.iterdir()} - {"cache"}) == 1


@pytest.mark.parametrize("kind", ["simplecache", "filecache", "blockcache"])
def test_a_create_through_a_cache_replaces_nothing(fs: Any, top: str, kind: str) -> None:
    cache, path = fsspec.filesystem(kind, fs=fs, skip_instance_cache=True), f"{top}/f"
    cache.start_transaction()
    cache.pipe_file(path, b"late", mode="create")
    fs.client.write_bytes(path, b"first")
    with pytest.raises(FileExistsError):
        cache.end_transaction()
    with pytest.raises(FileExistsError):
        cache.pipe(path, b"second", mode="create")
    cache.pipe({f"{top}/free": b"new"}, mode="create")
    assert cache.cat([path, f"{top}/free"]) == {path: b"first", f"{top}/free": b"new"}


def test_a_cache_saves_each_of_several_files_once(fs: Any, top: str) -> None:
    with fsspec.open_files([f"simplecache::coppice://{top}/f"], "wb") as (file,):
        file.write(b"whole")
    assert fs.cat(f"{top}/f") == b"whole"
    assert len(fs.client.log(f"{top}/f")) == 1


def test_a_caches_writer_keeps_the_name_of_its_copy(fs: Any, top: str, tmp_path: Path) -> None:
    cache = fsspec.filesystem("simplecache", fs=fs, cache_storage=str(tmp_path), same_names=True)
    name = "f" * 251 + ".npy"
    with cache.open(f"{top}/{name}", "wb") as file:
        Path(file.name).with_name(name).write_bytes(b"by name")
    assert fs.cat(f"{top}/{name}") == (tmp_path / name).read_bytes() == b"by name"
    assert os.listdir(tmp_path) == [name]


def test_a_caches_writer_may_be_pickled(fs: Any, top: str, tmp_path: Path) -> None:
    cache, path = fsspec.filesystem("simplecache", fs=fs, cache_storage=str(tmp_path)), f"{top}/f"
    cache.pipe(path, b"old")
    first = cache.open(path, "wb")
    with pickle.loads(pickle.dumps(first)) as second:
        second.write(b"new")
    assert cache.cat(path) == b"new"
    first.close()
    assert fs.cat(path) == b"new"


WRAPPERS: dict[str, Callable[[Any], Any]] = {
    "plain": lambda fs: fs,
    "dir": lambda fs: fsspec.filesystem("dir", path="/", fs=fs),
    "simplecache": lambda fs: fsspec.filesystem("simplecache", fs=fs),
    "filecache": lambda fs: fsspec.filesystem("filecache", fs=fs),
}


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_a_mapper_is_cleared_or_fails(fs: Any, top: str, tmp_path: Path, wrapper: str) -> None:
    tmp_path.chmod(0o700)
    fs.put_file(str(tmp_path), f"{top}/private")
    store = WRAPPERS[wrapper](fs).get_mapper(f"{top}/private")
    fs.pipe({f"{top}/private/0.0": b"old", f"{top}/private/[1]/.zarray": b"old"})
    store.clear()
    assert contents(fs, f"{top}/private") == {}
    assert fs.info(f"{top}/private")["mode"] & 0o777 == 0o700

    fs.pipe(f"{top}/staged/deep/0.0", b"new")
    fs.mv(f"{top}/staged", f"{top}/moved")
    with pytest.raises(coppice.ConflictError):
        WRAPPERS[wrapper](fs).get_mapper(f"{top}/moved").clear()

    WRAPPERS[wrapper](fs).get_mapper(f"{top}/missing").clear()
    assert fs.isdir(f"{top}/missing")


def test_a_mapper_takes_no_refusal_for_a_missing_key(fs: Any, top: str) -> None:
    fs.pipe(f"{top}/key", b"kept")
    with pytest.raises(KeyError):
        del fs.get_mapper(top)["missing"]
    with pytest.raises(OSError, match=os.strerror(errno.EROFS) + "|version"):
        fs.get_mapper(f"{fs.client.version()}@{top}").pop("key")


@pytest.mark.parametrize("call", ["exists", "isdir", "isfile"])
@pytest.mark.parametrize("cache", ["simplecache", "filecache", "blockcache"])
def test_a_cache_takes_no_failure_for_no(fs: Any, top: str, cache: str, call: str) -> None:
    fs.pipe(f"{top}/file", b"")
    ask = getattr(fsspec.filesystem(cache, fs=fs), call)
    assert [ask(top), ask(f"{top}/file"), ask(f"{top}/missing")] == [call != "isfile", call != "isdir", False]
    with mock.patch.object(fs.client._bridge, "ask", side_effect=PermissionError), pytest.raises(PermissionError):
        ask(top)


def test_rsync_keeps_modes_and_hides_no_failure(fs: Any, top: str, tmp_path: Path) -> None:
    modes = {"": 0o755, "/private": 0o700, "/private/notes": 0o644, "/secret": 0o600}
    (tmp_path / "in/private").mkdir(parents=True)
    for name, mode in modes.items():
        Path(f"{tmp_path}/in{name}").touch()
        os.chmod(f"{tmp_path}/in{name}", mode)
    rsync(f"{tmp_path}/in", f"coppice://{top}/first")
    rsync(f"coppice://{top}/first", f"coppice://{top}/second")
    rsync(f"coppice://{top}/second", f"{tmp_path}/out")
    for name, mode in modes.items():
        assert fs.info(f"{top}/second{name}")["mode"] & 0o777 == mode
        assert os.stat(f"{tmp_path}/out{name}").st_mode & 0o777 & ~mode == 0

    fs.mkdir(f"{top}/blocked/secret")
    (tmp_path / "in/secret").write_text("longer")
    with pytest.raises(IsADirectoryError):
        rsync(f"{tmp_path}/in", f"coppice://{top}/blocked")


@pytest.mark.parametrize("part", [".coppice-run-0123456789abcdef", ".s3-upload-0.7-0a"])
def test_no_listing_comes_upon_a_part_of_a_task_or_an_upload(fs: Any, top: str, part: str) -> None:
    fs.pipe({f"{top}/in.csv": b"", f"{top}/{part}/out.csv": b""})
    assert fs.glob(f"{top}/**/*.csv") == fs.find(top, maxdepth=2) == fs.ls(top, detail=False) == [f"{top}/in.csv"]
    assert fs.find(f"{top}/{part}") == [f"{top}/{part}/out.csv"]


def test_a_transaction_makes_each_directory_once(fs: Any, top: str, tmp_path: Path) -> None:
    for number in range(5000):
        (tmp_path / f"{number}/out").mkdir(parents=True)
        (tmp_path / f"{number}/out/calls").touch()
    with fs.transaction:
        fs.put(str(tmp_path), f"{top}/samples", recursive=True)
        fs.mv(f"{top}/samples", f"{top}/done")
        fs.pipe(f"{top}/samples/0/calls", b"again")
    assert fs.client.stat(top).files == 5001
