"""The calls that read, and paths in the style of pathlib. A view makes paths, and a path reads through its view."""

import os
from collections.abc import Iterator
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from pathlib import PurePosixPath
from typing import IO, Any

from ._bridge import Bridge
from ._changes import Changes
from ._errors import read_only
from ._files import RawFile, Reader, access, buffered
from ._records import Entry, TreePath, decode, directory_text, local_text, path_text, records

_ROOT = PurePosixPath("/")


class View:
    """Reads the tree at one version or, as a Client, at the newest. Symlinks are never followed."""

    def __init__(self, bridge: Bridge, at: str = "", unfinished: bool = False) -> None:
        self._bridge, self._at, self._unfinished = bridge, at, unfinished

    def __truediv__(self, path: str) -> "Path":
        return Path(self) / path

    def with_unfinished(self) -> "View":
        """Returns a view that reads what there is of a file which is being written, or whose writer died."""
        return View(self._bridge, self._at, unfinished=True)

    def version(self) -> int:
        """Returns the number of the version that the view sees now."""
        return int(self._bridge.ask("version", at=self._at))

    def stat(self, path: TreePath) -> Entry:
        return decode(
            Entry, self._bridge.ask("stat", path=directory_text(path, any_version=bool(self._at)), at=self._at)
        )

    def kind(self, path: TreePath) -> str | None:
        """Returns an entry's kind, or None if the path leads nowhere. Any other failure is raised."""
        try:
            return self.stat(path).kind
        except (FileNotFoundError, NotADirectoryError):
            return None

    def exists(self, path: TreePath) -> bool:
        return self.kind(path) is not None

    def scandir(self, path: TreePath = "/") -> Iterator[Entry]:
        """Yields a directory's entries in order of name, all from one version."""
        return records(
            Entry, self._bridge.answers("list", path=directory_text(path, any_version=bool(self._at)), at=self._at)
        )

    def listdir(self, path: TreePath = "/") -> list[str]:
        return [entry.name for entry in self.scandir(path)]

    def walk(self, path: TreePath = "/") -> Iterator[Entry]:
        """Yields all that is beneath a directory, depth first and from one version."""
        return records(
            Entry,
            self._bridge.answers(
                "list", path=directory_text(path, any_version=bool(self._at)), at=self._at, recursive=True
            ),
        )

    def read_bytes(self, path: TreePath, start: int | None = None, end: int | None = None) -> bytes:
        """Returns a file's bytes, or the slice [start:end] of them."""
        return self._read(path, start, end)[0]

    def _read(self, path: TreePath, start: int | None, end: int | None) -> tuple[bytes, int]:
        """Also returns the version that it has read, which is in the first frame."""
        pieces = self._bridge.answers(
            "read",
            path=path_text(path, any_version=bool(self._at)),
            at=self._at,
            unfinished=self._unfinished,
            offset=start,
            end=end,
        )
        version = next(pieces).result
        return b"".join(piece.body for piece in pieces), version

    def read_text(self, path: TreePath, encoding: str = "utf-8") -> str:
        return self.read_bytes(path).decode(encoding)

    def open(
        self,
        path: TreePath,
        mode: str = "r",
        encoding: str | None = None,
        errors: str | None = None,
        newline: str | None = None,
    ) -> IO[Any]:
        """Opens a file as the built-in `open` does. Text is UTF-8 by default.

        What is written is saved by `close`, or at the end of a `with` block that raised nothing.
        """
        raw = self._raw(path_text(path, any_version=bool(self._at)), access(mode))
        return buffered(raw, mode, encoding=encoding or "utf-8", errors=errors, newline=newline)

    def download(self, path: TreePath, local: str | os.PathLike[str], *, merge: bool = False) -> int:
        """Copies a file or directory to the local disk, as `coppice get -r` does, and returns the version read."""
        to = local_text(local)
        arguments = {"at": self._at, "unfinished": self._unfinished, "replace": merge}
        return int(
            self._bridge.ask("download", path=directory_text(path, any_version=bool(self._at)), local=to, **arguments)
        )

    def _raw(self, path: str, mode: str) -> RawFile:
        if mode != "r":
            raise read_only(path)
        return Reader(self._bridge, path, self._at, self._unfinished)

    def _writer(self, path: TreePath) -> Changes[int]:
        raise read_only(path)


def _matches(names: tuple[str, ...], parts: tuple[str, ...]) -> bool:
    """Matches a path with a pattern, in which "**" is any number of names. `PurePath.match` takes that for one."""
    if not parts:
        return not names
    if parts[0] == "**":
        return any(_matches(names[skipped:], parts[1:]) for skipped in range(len(names) + 1))
    return bool(names) and fnmatchcase(names[0], parts[0]) and _matches(names[1:], parts[1:])


@dataclass(frozen=True)
class Path:
    """A path in a view, as `tree / "runs/42"` makes it. It is no os.PathLike, which would pass for a local path."""

    view: View = field(repr=False)
    pure: PurePosixPath = _ROOT

    def __truediv__(self, name: str) -> "Path":
        return Path(self.view, self.pure / name)

    def __str__(self) -> str:
        return str(self.pure)

    def as_posix(self) -> str:
        return str(self)

    @property
    def name(self) -> str:
        return self.pure.name

    @property
    def stem(self) -> str:
        return self.pure.stem

    @property
    def suffix(self) -> str:
        return self.pure.suffix

    @property
    def parent(self) -> "Path":
        return Path(self.view, self.pure.parent)

    def stat(self) -> Entry:
        return self.view.stat(self)

    def exists(self) -> bool:
        return self.view.exists(self)

    def is_dir(self) -> bool:
        return self.view.kind(self) == "directory"

    def is_file(self) -> bool:
        return self.view.kind(self) == "file"

    def iterdir(self) -> Iterator["Path"]:
        return (self / entry.name for entry in self.view.scandir(self))

    def rglob(self, pattern: str) -> Iterator["Path"]:
        parts, any_kind = ("**", *PurePosixPath(pattern).parts), not pattern.endswith("/")
        if len(parts) == 1 or pattern.startswith("/") or ".." in parts:
            raise ValueError(f"{pattern!r} is no pattern of paths beneath a directory")
        beneath = (self / entry.path for entry in self.view.walk(self) if any_kind or entry.kind == "directory")
        return (path for path in beneath if _matches(path.pure.relative_to(self.pure).parts, parts))

    def open(self, mode: str = "r", **text: str | None) -> IO[Any]:
        return self.view.open(self, mode, **text)

    def read_bytes(self) -> bytes:
        return self.view.read_bytes(self)

    def read_text(self, encoding: str = "utf-8") -> str:
        return self.view.read_text(self, encoding).replace("\r\n", "\n").replace("\r", "\n")

    def write_bytes(self, data: bytes) -> int:
        return self.view._writer(self).write_bytes(self, data)

    def write_text(self, text: str, encoding: str = "utf-8") -> int:
        return self.write_bytes(text.encode(encoding))

    def mkdir(self, *, parents: bool = False, exist_ok: bool = False) -> int:
        return self.view._writer(self).mkdir(self, parents=parents, exist_ok=exist_ok)

    def rename(self, to: TreePath) -> "Path":
        self.view._writer(self).move(self, to)
        return self / path_text(to)

    def unlink(self) -> int:
        return self.view._writer(self).remove(self)

    def rmdir(self) -> int:
        return self.view._writer(self).rmdir(self)
