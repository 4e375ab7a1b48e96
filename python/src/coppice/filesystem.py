"""The tree as an fsspec file system, for pandas, pyarrow, zarr, dask and their like.

A URL is coppice:///PATH, or coppice://VERSION@/PATH for a version's number or name. The version stays in the path
when the scheme is stripped, so no file system can take it for the live tree.
"""

import copy
import errno
import os
import posixpath
import re
import threading
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from datetime import datetime
from glob import has_magic
from itertools import repeat
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import IO, Any, Self, cast

import fsspec
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import stringify_path

from . import Client, Entry, Transaction, View, _hooks
from ._anchors import Anchors
from ._bridge import MAX_BODY
from ._crew import Crew
from ._draft import Batch, Draft, Origin, Outline, Preview
from ._errors import ExpiredError, not_found
from ._files import access, as_text
from ._held import Held
from ._looks import Looks, SyncTarget, is_sweeping
from ._pairs import by_directory, expand, is_pattern, listed, outermost, pair_up, takes_all, unentered_links, ways_to
from ._records import local_text

_VERSIONED = re.compile(r"([^/]+)@(?:/(.*))?", re.DOTALL)
_THREADS = 32
# One commit of a call takes so many steps, or steps whose paths have so many bytes. Both are well within its limits.
_BATCH_STEPS = 1000
_BATCH_BYTES = 512 << 10
_OTHERS_TRANSACTION = (
    "another thread has a transaction on this file system, or another task of asyncio; to join it, start this work "
    "within the block; to stay apart, give the transaction a file system of its own, with skip_instance_cache=True"
)


def _side_by_side(work: Callable[..., Any], jobs: Iterable[Iterable[Any]]) -> list[Any]:
    with ThreadPoolExecutor(_THREADS) as pool:
        return list(pool.map(lambda job: work(*job), jobs))


def _batches(steps: Sequence[tuple[str, ...]]) -> Iterator[Sequence[tuple[str, ...]]]:
    start = size = 0
    for end, paths in enumerate(steps, 1):
        size += sum(len(os.fsencode(path)) for path in paths)
        if end in (len(steps), start + _BATCH_STEPS) or size >= _BATCH_BYTES:
            yield steps[start:end]
            start, size = end, 0


def _at_and_beneath(view: View, path: str, maxdepth: int | None) -> list[Entry]:
    entries = [view.stat(path)] if view.exists(path) else []
    level, listing = entries, view.walk if maxdepth is None else view.scandir
    for _depth in range(maxdepth or 1):
        directories = [[entry.path] for entry in level if entry.kind == "directory"]
        if not directories:
            break
        level = [entry for found in _side_by_side(lambda d: list(listing(d)), directories) for entry in found]
        entries = entries + level
    return entries


def _replaces(mode: str) -> bool:
    if mode not in ("overwrite", "create"):
        raise ValueError(f"the mode must be overwrite or create, and not {mode!r}")
    return mode == "overwrite"


def _put_step(changes: Client | Transaction, local: str, to: str, replace: bool) -> None:
    """Copies a local file, or makes a directory. What is new is no more open than the local entry."""
    if not os.path.isdir(local):
        changes._change("put", path=to, local=local, replace=replace)
    elif to != "/":
        changes._change("mkdir", path=to, local=local, replace=True)


@contextmanager
def _replacing(local: Path) -> Iterator[str]:
    """Yields a free path, whose entry then takes the place of a local one. A link there is not followed."""
    local.parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(dir=local.parent) as scratch:
        yield f"{scratch}/new"
        os.replace(f"{scratch}/new", local)


def _links_at(tops: set[Path], places: list[Path]) -> set[Path]:
    """Returns the places beneath local directories that are links, and fails if one there leads to a place.

    An earlier get may have made such a link, so whoever may write in the tree may have aimed it.
    """
    parents = {above for place in places for above in place.parents}
    links = {path for path in parents.union(places) if tops.intersection(path.parents) and path.is_symlink()}
    if crossed := links & parents:
        raise NotADirectoryError(errno.ENOTDIR, "the tree has a directory where this is a link", str(min(crossed)))
    return links


_hooks.install()


class _Transaction(fsspec.transaction.Transaction):  # type: ignore[misc]
    """Commits all the changes of a `with fs.transaction` block in one version."""

    def __init__(self, fs: "CoppiceFileSystem") -> None:
        super().__init__(fs)
        self.changes = Draft(fs.client._bridge, Outline(), fs._looks)
        self.crew = Crew()
        self._entered = False

    def start(self) -> None:
        if self._entered:  # The end of the inner block would commit a part of the outer one.
            raise ValueError("the file system is in a transaction already")
        self._entered = True
        self.changes.thread = threading.current_thread()
        self.crew.gather()
        super().start()

    def __exit__(self, *raised: object) -> None:
        self.changes._fail_exit(raised)
        super().__exit__(*raised)

    def complete(self, commit: bool = True) -> None:
        self.fs._intrans, self.fs._transaction = False, None
        self.crew.dismiss()
        try:
            if commit:
                self.changes.commit()
            else:
                self.changes.discard()
        finally:
            if self.changes.version is None and (paths := self.changes.of_other_threads):
                text = f"the transaction has failed, with {len(paths)} changes by other threads, such as {paths[:10]}"
                warnings.warn(text, RuntimeWarning, stacklevel=3)


class CoppiceFileSystem(fsspec.AbstractFileSystem):  # type: ignore[misc]
    """Takes the options of `coppice.Client`, and `at`, the version of paths that give none. It caches nothing.

    A call reads one version, and its steps take effect in order. In a transaction, reads show the committed tree,
    while each change acts on what the changes before it have left. A transaction takes in the changes of its
    own thread or task, and of work that this hands to others. Until it ends, any other change fails with EBUSY.
    """

    protocol = "coppice"
    root_marker = "/"
    transaction_type = _Transaction

    def __init__(
        self,
        server: str | None = None,
        token: str | None = None,
        ca: str | None = None,
        timeout: float | None = 30,
        at: int | str | None = None,
        asynchronous: bool = False,  # zarr offers this to every file system, and wraps those that are not.
    ) -> None:
        super().__init__()
        self.client = Client(server, token, ca, timeout)
        self._view: View = self.client if at is None else self.client.at(at)
        self._is_live = at is None
        self._looks = Looks(self.client._bridge.servers)
        self._held: Held | None = None  # It is set within a call that reads more than once.

    def start_transaction(self) -> Any:
        """The base class would drop a transaction that is under way."""
        block = copy.copy(self.transaction)  # The caller may enter this, but not `self.transaction` again.
        self.transaction.start()
        return block

    def end_transaction(self) -> None:
        if not self._intrans:  # A second try after a failed commit would seem to succeed.
            raise ValueError("the file system is in no transaction")
        super().end_transaction()

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(one) for one in path]
        text = stringify_path(path).removeprefix("coppice://")
        if _VERSIONED.fullmatch(text):
            return re.sub("/+", "/", text).rstrip("/")
        return "/" + re.sub("/+", "/", text).strip("/")

    @classmethod
    def _parent(cls, path: str) -> str:
        stripped: str = cls._strip_protocol(path)
        return posixpath.dirname(stripped) or stripped

    def _locate(self, path: str) -> tuple[View, str]:
        view, plain = self._view, self._strip_protocol(path)
        if versioned := _VERSIONED.fullmatch(plain):
            view, plain = self.client.at(versioned[1]), "/" + (versioned[2] or "")
        return self._held.fixed(view, plain) if self._held else view, plain

    def _shows_live(self, path: str) -> bool:
        """Tells whether the program learns from a read of this path what the live tree has."""
        return self._is_live and self._strip_protocol(path).startswith("/") and not isinstance(self._view, Preview)

    def _note_read(self, path: str, version: int | None) -> None:
        if version and self._shows_live(path):
            self._looks.note_known(self._strip_protocol(path), version)

    def _listed_at(self, path: str, sweeping: bool = False) -> int:
        """Returns the version in which the program last saw the entry at a path that it has listed, or else 0."""
        version = self._looks.listed(path)
        with suppress(ExpiredError, PermissionError, ValueError):  # Nothing tells that the listing lacked it.
            if version and not self.client.at(version).exists(path):
                return 0
        return version and max(version, self._looks.known(path, sweeping))

    def _draft(self) -> Draft:
        """Returns the transaction that is under way, if the caller works for that.

        Another caller is refused. It may be a worker that the transaction feeds through a queue, so its change
        cannot be made apart from the transaction either.
        """
        transaction: _Transaction | None = self._transaction
        if transaction is None or not transaction.crew.has_caller():
            raise OSError(errno.EBUSY, _OTHERS_TRANSACTION)
        return transaction.changes

    def _target(self, path: str) -> tuple[Client | Transaction, str]:
        view, plain = self._locate(path)
        view._writer(path)  # It refuses any view but the client's own.
        return self._draft() if self._intrans else self.client, plain

    def _writable(self, path: str) -> str:
        return self._target(path)[1]

    def _showing(self, view: View) -> Self:
        """Returns a file system that only reads, and has this view for paths that give no version."""
        other = object.__new__(type(self))
        other.__dict__.update(self.__dict__, _view=view)
        return other

    @contextmanager
    def _one_version(self) -> Iterator[Self]:
        if self._held:
            yield self
            return
        with ExitStack() as stack:
            fs = self._showing(stack.enter_context(self.client._hold()) if self._view is self.client else self._view)
            fs._held = Held(self.client, stack)
            yield fs

    @contextmanager
    def _preview(self, one_version: bool) -> Iterator[tuple[Preview, Self]]:
        """Yields what a change is planned from, and a file system that shows it. One look need not fix a version."""
        outline = self._draft().outline if self._intrans else Outline()
        with self._one_version() if one_version else nullcontext(self) as fs:
            preview = Preview(fs._view, outline)
            yield preview, fs._showing(preview)

    def _in_order(self, preview: Preview, step: Callable[..., object], steps: Sequence[tuple[str, ...]]) -> Anchors:
        """Calls `step` with a transaction and each of `steps`. Unless they are very many, all take effect or none."""
        anchors = Anchors()
        if not self._intrans:
            for batch in _batches(steps):
                with Batch(self.client._bridge, preview.outline, self._looks, anchors) as changes:
                    for paths in batch:
                        step(changes, *paths)
            return anchors
        draft = self._draft()
        try:
            for paths in steps:
                step(draft, *paths)
        except BaseException:
            if len(steps) > 1:
                draft._spoil()
            raise
        return anchors

    def _describe(self, asked: str, entries: Iterable[Entry]) -> list[dict[str, Any]]:
        versioned = _VERSIONED.fullmatch(self._strip_protocol(asked))
        return [
            {
                "name": f"{versioned[1]}@{entry.path}".rstrip("/") if versioned else entry.path,
                # pyarrow would pass over a "link" in silence. The read of a "file" that is one fails.
                "type": "directory" if entry.kind == "directory" else "file",
                "size": 0 if entry.kind == "directory" else entry.size,
                "mtime": entry.mtime_ns / 1e9,
                "mode": entry.mode,
                "islink": entry.kind == "symlink",
                "destination": entry.target,
                "id": entry.id,  # `ukey` and `checksum` hash all this, and must differ for another file.
                "changed": entry.changed,
                "unfinished": entry.unfinished,
            }
            for entry in entries
        ]

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        return self._describe(path, [View.stat(*self._locate(path))])[0]

    # The base class's versions of these three take any failure, an outage too, for "no".
    def exists(self, path: str, **_: Any) -> bool:
        return View.exists(*self._locate(path))

    def isdir(self, path: str) -> bool:
        return View.kind(*self._locate(path)) == "directory"

    def isfile(self, path: str) -> bool:
        return View.kind(*self._locate(path)) in ("file", "symlink")

    def modified(self, path: str) -> datetime:
        return View.stat(*self._locate(path)).mtime

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        view, plain = self._locate(path)
        try:
            entries = list(View.scandir(view, plain))
        except NotADirectoryError:
            entries = [View.stat(view, plain)]
        else:
            if self._shows_live(path):
                self._looks.note_listing(plain, 1, entries[0].version if entries else view.version())
        infos = self._describe(path, entries)
        return infos if detail else [info["name"] for info in infos]

    def walk(
        self, path: str, maxdepth: int | None = None, topdown: bool = True, on_error: Any = None, **kwargs: Any
    ) -> Iterator[Any]:
        """By default it leaves out only what is absent or denied. The base class would do so in an outage too."""

        def pass_over(failure: OSError) -> None:
            if not isinstance(failure, FileNotFoundError | NotADirectoryError | PermissionError):
                raise failure

        with self._one_version() as fs:
            yield from super(CoppiceFileSystem, fs).walk(path, maxdepth, topdown, on_error or pass_over, **kwargs)

    def tree(self, *args: Any, **kwargs: Any) -> Any:
        with self._one_version() as fs:
            return super(CoppiceFileSystem, fs).tree(*args, **kwargs)

    def sizes(self, paths: Iterable[str]) -> list[int]:
        with self._one_version() as fs:
            return [fs.size(path) for path in paths]

    def expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any) -> list[str]:
        with self._one_version() as fs:
            return expand(fs, path, recursive, maxdepth)

    def find(
        self, path: str, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False, **_: Any
    ) -> Any:
        """Lists all that is beneath a path, from one version."""
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        with self._one_version() as fs:
            view, plain = fs._locate(path)
            entries = _at_and_beneath(view, plain, maxdepth)
        if self._shows_live(path):
            self._looks.note_listing(plain, maxdepth, int(view._at))
        wanted = sorted((e for e in entries if withdirs or e.kind != "directory"), key=lambda e: e.path)
        infos = {info["name"]: info for info in self._describe(path, wanted)}
        return infos if detail else list(infos)

    def du(self, path: str, total: bool = True, maxdepth: int | None = None, withdirs: bool = False, **_: Any) -> Any:
        if total and maxdepth is None and self.isdir(path):
            view, plain = self._locate(path)
            return view._bridge.ask("usage", path=plain, at=view._at)
        sizes = {name: info["size"] for name, info in self.find(path, maxdepth, withdirs, detail=True).items()}
        return sum(sizes.values()) if total else sizes

    def open(self, path: str, mode: str = "rb", *args: Any, **kwargs: Any) -> Any:
        """Opens a file as `Client.open` does. The base class's text files would save a part when they are dropped."""
        if self._intrans:
            kwargs["autocommit"] = True  # The file joins by itself. The base class would keep it from being dropped.
        if access(mode) == "r" or "b" in mode:
            return super().open(path, mode, *args, **kwargs)
        text = {key: kwargs.pop(key, None) for key in ("encoding", "errors", "newline")}
        return as_text(super().open(path, access(mode) + "b", *args, **kwargs), **text)

    def _open(self, path: str, mode: str = "rb", *, autocommit: bool = True, **_: Any) -> IO[Any]:
        if access(mode) == "r":
            opened = View.open(*self._locate(path), mode)
            self._note_read(path, cast(Any, opened).file._version)
            return opened
        if not autocommit and not self._intrans:
            raise NotImplementedError("to commit a file later than its close, open it within `with fs.transaction:`")
        _hooks.adapt_codecs()
        _hooks.adapt_pandas()
        changes, plain = self._target(path)
        return changes.open(plain, mode)

    def touch(self, path: str, truncate: bool = True, **_: Any) -> None:
        changes, plain = self._target(path)
        with self._preview(one_version=False) as (preview, _plan):
            if not truncate and preview.exists(plain):
                raise NotImplementedError("the time of a file that exists cannot be set")
        changes.write_bytes(plain, b"", replace=truncate)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        data, version = View._read(*self._locate(path), start, end)
        self._note_read(path, version)
        return data

    def cat_ranges(self, *args: Any, **kwargs: Any) -> Any:
        with self._one_version() as fs:
            return super(CoppiceFileSystem, fs).cat_ranges(*args, **kwargs)

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **kwargs: Any) -> Any:
        if isinstance(path, str) and not is_pattern(self, path) and not (recursive and self.isdir(path)):
            return self.cat_file(path, **kwargs)

        def read(one: str) -> bytes | OSError:
            try:
                return fs.cat_file(one, **kwargs)
            except OSError as failure:
                if on_error == "raise" and not (recursive and isinstance(failure, IsADirectoryError)):
                    raise
                return failure

        with self._one_version() as fs:
            paths = expand(fs, path, recursive)
            for one in paths:
                fs._locate(one)  # A missing version fails the call, whatever `on_error` says of single files.
            results = zip(paths, _side_by_side(read, zip(paths)), strict=True)
        return {one: result for one, result in results if on_error == "return" or isinstance(result, bytes)}

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **_: Any) -> None:
        changes, plain = self._target(path)
        changes.write_bytes(plain, value, replace=_replaces(mode))

    def pipe(self, path: Any, value: bytes | None = None, mode: str = "overwrite", **_: Any) -> None:
        if isinstance(path, dict) and not self._intrans:
            self.client.write_many(self._last_of_each(path.items(), mode), replace=_replaces(mode))
        else:
            super().pipe(path, value, mode=mode)

    def _last_of_each(self, writes: Iterable[tuple[str, Any]], mode: str) -> dict[str, Any]:
        """Returns the writes that would count if all were made in order. Those can be made in any order."""
        last: dict[str, Any] = {}
        for path, content in writes:
            plain = self._writable(path)
            if plain in last and not _replaces(mode):
                raise FileExistsError(errno.EEXIST, "it would be created twice", plain)
            last[plain] = content
        return last

    def mkdir(self, path: str, create_parents: bool = True, **_: Any) -> None:
        changes, plain = self._target(path)
        changes.mkdir(plain, parents=create_parents)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        changes, plain = self._target(path)
        if self._intrans or not (exist_ok and self.isdir(path)):
            changes.mkdir(plain, parents=True, exist_ok=exist_ok)

    def rmdir(self, path: str) -> None:
        changes, plain = self._target(path)
        changes.rmdir(plain)

    def rm_file(self, path: str) -> None:
        changes, plain = self._target(path)
        own = self._intrans and self._draft().outline.find(plain).origin != Origin("", plain)
        changes._change("remove", path=plain, listed=0 if own else self._listed_at(plain))

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None, force: bool = False) -> None:
        """Sends each path to the trash as one item. A directory is guarded as in `Client.remove_tree`.

        If this file system has listed a path, and a move has since put another entry there, that stays and the call
        fails with EBUSY. It may go once it has been listed or read, or if this process has moved it there.
        """

        def remove(changes: Transaction, one: str) -> None:
            # The guard looks at the committed tree, which lacks a file that this transaction has put there.
            own = preview.origin(one) != Origin(preview._at, one)
            own_file = own and preview.stat(one).kind != "directory"
            op = "remove_tree" if recursive and not own_file else "remove"
            if own or force:
                getattr(changes, op)(one, force=force)
            else:  # What has been moved there since the paths were listed or expanded must stay.
                expanded = int(preview._at or 0)
                changes._change(op, path=one, version=expanded, listed=listed_at.get(one) or expanded)

        asked = listed(path)
        given = [self._writable(one) for one in asked]
        if recursive and not force and any(one.endswith("/") and not has_magic(one) for one in asked):
            raise ValueError(f"{path} ends in a slash, as if its last name were missing; leave the slash out")
        shallow = recursive and maxdepth is not None
        shown = [one for one in given if not force and self._looks.listed(one) and not is_pattern(self, one)]
        versions = _side_by_side(self._listed_at, zip(shown, repeat(is_sweeping())))
        listed_at = dict(zip(shown, versions, strict=True))
        with self._preview(one_version=shallow or any(map(has_magic, given))) as (preview, plan):
            if shallow:
                paths = [one for one in expand(plan, asked, True, maxdepth, heed_slash=True) if not plan.isdir(one)]
            else:
                paths = outermost(expand(plan, asked, heed_slash=True))
            self._in_order(preview, remove, list(zip(paths)))

    def _empty(self, path: str) -> None:
        """Leaves an empty directory at a path. One that is there stays, and what is in it goes as by `rm`."""
        self.makedirs(path, exist_ok=True)
        with self._preview(one_version=False) as (preview, _plan):
            inside = list(preview.scandir(self._writable(path)))
        if inside:
            self._looks.note_listing(self._writable(path), 1, max(entry.version for entry in inside))
            self.rm([entry.path for entry in inside], recursive=True)

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any) -> None:
        """Moves as mv(1) does. Each file or directory goes in one step, whatever its size."""
        if maxdepth is not None:
            raise ValueError("a directory is moved whole, so there can be no maxdepth")
        sources = listed(path1)
        given = [self._writable(one) for one in sources]
        with self._preview(one_version=any(map(has_magic, given))) as (preview, plan):
            if isinstance(path2, list):
                pairs = list(zip(given, map(self._writable, path2), strict=True))
            elif self._strip_protocol(path1) == self._strip_protocol(path2):
                return
            else:
                sources, to = outermost(expand(plan, sources, heed_slash=True)), self._writable(path2)
                into = sources != [self._strip_protocol(path1)] or str(path2).endswith("/") or plan.isdir(to)
                pairs = [(one, posixpath.join(to, posixpath.basename(one)) if into else to) for one in sources]
            if len({to for _source, to in pairs}) < len(pairs):
                raise ValueError("two of the paths would be moved to the same place")
            self._in_order(preview, lambda changes, source, to: changes.move(source, to, replace=True), pairs)

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **_: Any,
    ) -> None:
        """Clones each directory whose destination is free, and merges the others file by file."""
        path1, path2 = (list(one) if isinstance(one, tuple) else one for one in (path1, path2))  # As from rsync.
        whole = takes_all(path1, recursive, maxdepth) and not isinstance(path2, list)

        def step(changes: Transaction, source: str, to: str) -> None:
            if on_error == "ignore" and not plan.exists(source):
                return
            if occupant := occupants.get(to):
                changes._change("anchor", anchor=to, anchorid=occupant)
            alone = len(pairs) == 1
            plan._copy_step(changes, source, to, whole=whole and to not in ways, alone=alone, replace=occupant != "")

        targets = path2 if isinstance(path2, list) else []
        occupants = {self._writable(to): to.occupant for to in targets if isinstance(to, SyncTarget)}
        with self._preview(one_version=recursive or not isinstance(path1, str) or has_magic(path1)) as (preview, plan):
            pairs = [(one, self._writable(to)) for one, to in pair_up(plan, path1, plan, path2, recursive, maxdepth)]
            ways = {to: one for one, to in ways_to(pairs, plan, path1, plan, path2)}
            if whole:
                pairs = by_directory(pairs, plan.exists)
            self._in_order(preview, step, [*((one, to) for to, one in ways.items()), *pairs])

    def cp_file(self, path1: str, path2: str, **_: Any) -> None:
        changes, to = self._target(path2)
        with self._preview(one_version=False) as (_preview, plan):
            self._note_read(path1, plan._copy_step(changes, path1, to, whole=False, alone=True))

    def _copy_step(
        self, changes: Client | Transaction, source: str, to: str, *, whole: bool, alone: bool, replace: bool = True
    ) -> int | None:
        """Copies one entry of a preview. One that is not alone in its call comes from the version of the plan."""
        view, plain = self._locate(source)
        kind, there = view.kind(plain), None
        with suppress(PermissionError):  # A token may allow the write and not the look.
            there = self._view.kind(to)
        if kind is None:
            raise not_found(source)
        if there == "directory":
            if kind != "directory":
                raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), to)
            return None
        if kind == "directory" and (there or not whole):
            model = view.model_of(plain) if isinstance(view, Preview) else {"at": view._at, "to": plain}
            return changes._change("mkdir", path=to, replace=True, **model)
        if not isinstance(view, Preview):
            origin = Origin(view._at, plain)
        else:
            origin = view.origin(plain) or Origin("", plain)
            if alone or not origin.at:
                origin = Origin("", plain)
        return changes.copy(origin.path, to, at=origin.at or None, replace=replace and kind != "directory")

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **_: Any,
    ) -> None:
        whole = takes_all(rpath, recursive, maxdepth) and not isinstance(lpath, list)
        disk = LocalFileSystem()

        def fetch(local: Any, source: str) -> None:
            reader = self if len(pairs) == 1 else fs  # Only a read of the newest version waits for an open file.
            if whole and not os.path.lexists(local) and reader.isdir(source):
                View.download(*reader._locate(source), local)
            elif posixpath.dirname(source) in sources and (entry := reader.info(source))["islink"]:
                with _replacing(Path(local)) as new:
                    os.symlink(entry["destination"], new)
            elif links and Path(local) in links:
                with _replacing(Path(local)) as new:
                    reader.get_file(source, new)
            else:
                reader.get_file(source, local)

        several = recursive or not isinstance(rpath, str) or has_magic(rpath)
        with self._one_version() if several else nullcontext(self) as fs:
            pairs = pair_up(fs, rpath, disk, lpath, recursive, maxdepth)
            sources = {source for source, _to in pairs} if recursive else set()
            links: set[Path] = set()
            if isinstance(lpath, str | os.PathLike) or (recursive and len(pairs) > len(lpath)):
                tops = {Path(disk._strip_protocol(top)) for top in listed(lpath)}
                pairs = [(source, disk._strip_protocol(to)) for source, to in pairs]
                links = _links_at(tops, [Path(to) for _source, to in pairs])
            count = len(pairs)
            callback.set_size(count)
            parents = set() if whole else set(map(posixpath.dirname, sources))
            for directory, local in ways_to(pairs, fs, rpath, disk, lpath) + [p for p in pairs if p[0] in parents]:
                fs.get_file(directory, local)
            if whole:
                pairs = by_directory(pairs, os.path.lexists)
            last = {local_text(to) if isinstance(to, str | os.PathLike) else to: one for one, to in pairs}
            _side_by_side(fetch, last.items())
        callback.relative_update(count)

    def get_file(self, rpath: str, lpath: Any = None, **kwargs: Any) -> None:
        view, plain = self._locate(rpath)
        by_name = isinstance(lpath, str | os.PathLike) and kwargs.get("outfile") is None
        kind = view.kind(plain) if by_name else None
        if kind not in ("file", "directory"):
            super().get_file(rpath, lpath, **kwargs)
            return
        Path(lpath).parent.mkdir(parents=True, exist_ok=True)
        if kind == "file":
            self._note_read(rpath, view.download(plain, lpath))
            return
        view._bridge.ask("download_directory", path=plain, at=view._at, local=local_text(lpath))
        os.makedirs(lpath, exist_ok=True)  # This fails if a file has the name.

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        mode: str = "overwrite",
        **_: Any,
    ) -> None:
        """Copies in as `Client.upload` does. Outside a transaction, the files appear one by one."""
        replace = _replaces(mode)
        if "" in listed(lpath):
            raise ValueError("the local path is empty")

        def step(changes: Transaction, local: str, to: str) -> None:
            if not local:
                changes.mkdir(to, exist_ok=True)
            elif local in links:
                changes.symlink(os.readlink(local), to, replace=replace)
            else:
                _put_step(changes, local, to, replace)

        def upload(to: str, local: str) -> None:
            anchor = anchors.of(to)._asdict() if os.path.isfile(local) else {}
            self.client._change("upload", path=to, local=local, replace=replace, **anchor)

        with self._preview(one_version=False) as (preview, plan):
            found = pair_up(LocalFileSystem(), lpath, plan, rpath, recursive, maxdepth)
            links = unentered_links([local for local, _to in found])
            ways = ways_to(found, LocalFileSystem(), lpath, self, rpath)
            ordered, files = [(local_text(local), self._writable(to)) for local, to in ways], []
            for local, to in found:
                os.stat(local)  # A source that is missing fails the call before it has changed anything.
                if self._intrans or os.path.isdir(local):
                    ordered.append((local_text(local), self._writable(to)))
                else:
                    files.append((to, local_text(local)))
            last = self._last_of_each(files, mode)
            callback.set_size(len(found))
            if len(found) > 1:
                parents = set(map(posixpath.dirname, last)) - {"/", *(to for _local, to in ordered)}
                ordered += (("", parent) for parent in sorted(parents))
            anchors = self._in_order(preview, step, ordered)
        small = {
            to: local for to, local in last.items() if os.path.isfile(local) and os.path.getsize(local) <= MAX_BODY
        }
        _side_by_side(upload, ((to, local) for to, local in last.items() if to not in small))
        self.client._upload_many(small, replace, anchors)
        callback.relative_update(len(found))

    def put_file(self, lpath: str, rpath: str, mode: str = "overwrite", **_: Any) -> None:
        changes, to = self._target(rpath)
        occupant = rpath.occupant if isinstance(rpath, SyncTarget) else None
        replace = _replaces(mode) and occupant != ""
        guard = {"anchor": to, "anchorid": occupant} if occupant else {}
        if self._intrans or os.path.isdir(lpath):
            if guard:
                changes._change("anchor", **guard)
            _put_step(changes, local_text(lpath), to, replace)
        else:
            self.client._change("upload", path=to, local=local_text(lpath), replace=replace, **guard)
