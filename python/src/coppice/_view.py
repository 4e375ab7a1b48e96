"""The calls that read."""

import os
from collections.abc import Iterator
from typing import IO, TYPE_CHECKING, Any

from ._bridge import Bridge
from ._errors import read_only
from ._files import RawFile, Reader, access, buffered
from ._path import Path
from ._records import Entry, TreePath, decode, directory_text, local_text, path_text, records

if TYPE_CHECKING:
    from ._client import Client


class View:
    """Reads the tree at one version or, as a Client, at the newest. Symlinks are never followed."""

    def __init__(self, bridge: Bridge, at: str = "", unfinished: bool = False) -> None:
        self._bridge, self._at, self._unfinished = bridge, at, unfinished

    def __truediv__(self, path: str) -> Path:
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
        except (FileNotFoundError, NotADirectoryError) as failure:
            if self._at and not (failure.filename or "").startswith("/"):
                raise  # It is the version that is missing.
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
        pieces = self._bridge.answers(
            "read",
            path=path_text(path, any_version=bool(self._at)),
            at=self._at,
            unfinished=self._unfinished,
            offset=start,
            end=end,
        )
        return b"".join(piece.body for piece in pieces)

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

    def _writer(self, path: TreePath) -> "Client":
        raise read_only(path)
