"""The tree as an fsspec file system, for pandas, pyarrow, zarr, dask and their like.

A URL is coppice:///PATH, or coppice://VERSION@/PATH for a version's number or name. The version stays in the path
when the scheme is stripped, so no file system can take it for the live tree.
"""

import os
import posixpath
import re
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from glob import has_magic
from pathlib import Path
from typing import IO, Any

import fsspec
from fsspec.utils import stringify_path

from . import Client, Entry, Transaction, View
from ._bridge import MAX_BODY

_VERSIONED = re.compile(r"([^/]+)@(?:/(.*))?", re.DOTALL)
_THREADS = 32


def _side_by_side(work: Callable[..., Any], jobs: Iterable[Iterable[Any]]) -> list[Any]:
    with ThreadPoolExecutor(_THREADS) as pool:
        return list(pool.map(lambda job: work(*job), jobs))


class _Transaction(fsspec.transaction.Transaction):  # type: ignore[misc]
    """Commits all the changes of a `with fs.transaction` block in one version."""

    def __init__(self, fs: "CoppiceFileSystem") -> None:
        super().__init__(fs)
        self.changes = fs.client.transaction()

    def complete(self, commit: bool = True) -> None:
        self.fs._intrans, self.fs._transaction = False, None
        if commit:
            self.changes.commit()
        else:
            self.changes.discard()


class CoppiceFileSystem(fsspec.AbstractFileSystem):  # type: ignore[misc]
    """Takes the options of `coppice.Client`, and `at`, the version of paths that give none. It caches nothing."""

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
        stripped = self._strip_protocol(path)
        if versioned := _VERSIONED.fullmatch(stripped):
            return self.client.at(versioned[1]), "/" + (versioned[2] or "")
        return self._view, stripped

    def _target(self, path: str) -> tuple[Client | Transaction, str]:
        view, plain = self._locate(path)
        client = view._writer(path)
        return self.transaction.changes if self._intrans else client, plain

    def _describe(self, asked: str, entries: Iterable[Entry]) -> list[dict[str, Any]]:
        versioned = _VERSIONED.fullmatch(self._strip_protocol(asked))
        return [
            {
                "name": f"{versioned[1]}@{entry.path}".rstrip("/") if versioned else entry.path,
                "type": "link" if entry.kind == "symlink" else entry.kind,
                "size": 0 if entry.kind == "directory" else entry.size,
                "mtime": entry.mtime_ns / 1e9,
                "mode": entry.mode,
                "islink": entry.kind == "symlink",
                "destination": entry.target,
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
        return View.kind(*self._locate(path)) == "file"

    def modified(self, path: str) -> datetime:
        return View.stat(*self._locate(path)).mtime

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        try:
            infos = self._describe(path, View.scandir(*self._locate(path)))
        except NotADirectoryError:
            infos = [self.info(path)]
        return infos if detail else [info["name"] for info in infos]

    def walk(
        self, path: str, maxdepth: int | None = None, topdown: bool = True, on_error: Any = None, **kwargs: Any
    ) -> Iterator[Any]:
        """By default it leaves out only what is absent or denied. The base class would do so in an outage too."""

        def pass_over(failure: OSError) -> None:
            if not isinstance(failure, FileNotFoundError | NotADirectoryError | PermissionError):
                raise failure

        yield from super().walk(path, maxdepth, topdown, on_error or pass_over, **kwargs)

    def find(
        self, path: str, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False, **_: Any
    ) -> Any:
        """Lists all that is beneath a path, from one version."""
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        view, plain = self._locate(path)
        view = self.client.at(view.version()) if view is self.client else view
        entries = [view.stat(plain)] if view.exists(plain) else []
        level, listing = entries, view.walk if maxdepth is None else view.scandir
        for _depth in range(maxdepth or 1):
            directories = [[entry.path] for entry in level if entry.kind == "directory"]
            if not directories:
                break
            level = [entry for found in _side_by_side(lambda d: list(listing(d)), directories) for entry in found]
            entries = entries + level
        wanted = sorted((e for e in entries if withdirs or e.kind != "directory"), key=lambda e: e.path)
        infos = {info["name"]: info for info in self._describe(path, wanted)}
        return infos if detail else list(infos)

    def du(self, path: str, total: bool = True, maxdepth: int | None = None, withdirs: bool = False, **_: Any) -> Any:
        if total and maxdepth is None and self.isdir(path):
            return View.stat(*self._locate(path)).size
        sizes = {name: info["size"] for name, info in self.find(path, maxdepth, withdirs, detail=True).items()}
        return sum(sizes.values()) if total else sizes

    def _open(self, path: str, mode: str = "rb", **_: Any) -> IO[Any]:
        opener, plain = self._locate(path) if mode == "rb" else self._target(path)
        return opener.open(plain, mode)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        return View.read_bytes(*self._locate(path), start, end)

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **kwargs: Any) -> Any:
        if isinstance(path, str) and not has_magic(path) and not (recursive and self.isdir(path)):
            return self.cat_file(path, **kwargs)

        def read(one: str) -> bytes | OSError:
            try:
                return self.cat_file(one, **kwargs)
            except OSError as failure:
                if on_error == "raise" and not (recursive and isinstance(failure, IsADirectoryError)):
                    raise
                return failure

        paths = self.expand_path(path, recursive=recursive)
        results = zip(paths, _side_by_side(read, zip(paths)), strict=True)
        return {one: result for one, result in results if on_error == "return" or isinstance(result, bytes)}

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **_: Any) -> None:
        changes, plain = self._target(path)
        changes.write_bytes(plain, value, replace=mode != "create")

    def pipe(self, path: Any, value: bytes | None = None, mode: str = "overwrite", **_: Any) -> None:
        if isinstance(path, dict) and not self._intrans:
            files = [(self._target(one)[1], data) for one, data in path.items()]
            self.client.write_many(files, replace=mode != "create")
        else:
            super().pipe(path, value, mode=mode)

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
        changes.remove(plain)

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None, force: bool = False) -> None:
        """Sends each path to the trash as one item. A directory is guarded as in `Client.remove_tree`."""

        def remove(one: str) -> None:
            changes, plain = self._target(one)
            (changes.remove_tree if recursive else changes.remove)(plain, force=force)

        if recursive and maxdepth is not None:
            paths = {one for one in self.expand_path(path, True, maxdepth) if not self.isdir(one)}
        else:
            paths = set(self.expand_path(path))
        _side_by_side(remove, ([one] for one in paths if paths.isdisjoint(map(str, Path(one).parents))))

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any) -> None:
        """Moves as mv(1) does. Each file or directory goes in one step, whatever its size."""
        if maxdepth is not None:
            raise ValueError("a directory is moved whole, so there can be no maxdepth")
        if isinstance(path2, list):
            pairs = list(zip(path1, path2, strict=True))
        elif self._strip_protocol(path1) == self._strip_protocol(path2):
            return
        else:
            sources, to = self.expand_path(stringify_path(path1)), self._strip_protocol(path2)
            into = sources != [self._strip_protocol(path1)] or str(path2).endswith("/") or self.isdir(to)
            pairs = [(one, posixpath.join(to, posixpath.basename(one)) if into else to) for one in sources]
        if len({to for _source, to in pairs}) < len(pairs):
            raise ValueError("two of the paths would be moved to the same place")

        def move(source: str, to: str) -> None:
            changes, plain = self._target(source)
            changes.move(plain, self._target(to)[1], replace=True)

        _side_by_side(move, pairs)

    # For copy, get and put, the base class works out which path goes where, and calls the method for one file
    # with each pair in turn. That would wait for a commit a file, so here those methods first only gather the pairs.
    def _pairs(self, plan: Callable[..., None], *args: Any, **kwargs: Any) -> list[tuple[str, str]]:
        pairs: list[tuple[str, str]] = []
        plan(*args, gather=pairs, **kwargs)
        return pairs

    def _is_whole_directory(self, pairs: list[tuple[str, str]]) -> bool:
        """Tells whether the first pair is a directory, and the others take all that is beneath it along."""
        if len(pairs) < 2 or not all(isinstance(path, str) for path in pairs[0]):
            return False
        (top, to), beneath = pairs[0], set(pairs[1:])
        if not all(str(one).startswith(top + "/") and new == to + str(one)[len(top) :] for one, new in beneath):
            return False
        entry = View.stat(*self._locate(top))
        return entry.files + entry.directories == len(beneath)

    def copy(self, *args: Any, **kwargs: Any) -> None:
        pairs = self._pairs(super().copy, *args, **kwargs)
        if not self._intrans and self._is_whole_directory(pairs):
            (view, source), (changes, to) = self._locate(pairs[0][0]), self._target(pairs[0][1])
            with suppress(FileExistsError):  # Then the two are merged, file by file.
                changes.copy(source, to, at=view._at or None)
                return
        _side_by_side(self.cp_file, pairs)

    def cp_file(self, path1: str, path2: str, gather: list[Any] | None = None, **_: Any) -> None:
        if gather is not None:
            gather.append((path1, path2))
        elif self.isdir(path1):
            self.makedirs(path2, exist_ok=True)
        else:
            (view, source), (changes, to) = self._locate(path1), self._target(path2)
            changes.copy(source, to, at=view._at or None, replace=True)

    def get(self, *args: Any, **kwargs: Any) -> None:
        pairs = self._pairs(super().get, *args, **kwargs)
        if self._is_whole_directory(pairs) and not os.path.lexists(pairs[0][1]):
            View.download(*self._locate(pairs[0][0]), pairs[0][1])
        else:
            _side_by_side(self.get_file, pairs)

    def get_file(self, rpath: str, lpath: Any = None, gather: list[Any] | None = None, **kwargs: Any) -> None:
        if gather is not None:
            gather.append((rpath, lpath))
        elif isinstance(lpath, str | os.PathLike) and self.isfile(rpath):
            Path(lpath).parent.mkdir(parents=True, exist_ok=True)
            View.download(*self._locate(rpath), lpath)
        else:
            super().get_file(rpath, lpath, **kwargs)

    def put(self, *args: Any, mode: str = "overwrite", **kwargs: Any) -> None:
        small, others = [], []
        for local, to in self._pairs(super().put, *args, **kwargs):
            if not self._intrans and os.path.isfile(local) and os.path.getsize(local) <= MAX_BODY:
                small.append((local, self._target(to)[1]))
            else:
                others.append((local, to, mode))
        _side_by_side(self.put_file, others)
        self.client.write_many(((to, Path(local).read_bytes()) for local, to in small), replace=mode != "create")

    def put_file(
        self, lpath: str, rpath: str, mode: str = "overwrite", gather: list[Any] | None = None, **kwargs: Any
    ) -> None:
        if gather is not None:
            gather.append((lpath, rpath))
        elif self._intrans or os.path.isdir(lpath):
            super().put_file(lpath, rpath, mode=mode, **kwargs)
        else:
            self.client.upload(lpath, self._target(rpath)[1], replace=mode != "create")
