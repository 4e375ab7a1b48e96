"""The client, which joins reads and changes, and adds history and the trash."""

import errno
import math
import os
import warnings
from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress

from ._anchors import Anchors
from ._bridge import MAX_BODY, Bridge
from ._changes import Changes, Transaction
from ._errors import UnavailableError
from ._files import Editor, RawFile, Stream
from ._records import (
    Difference,
    Event,
    NamedVersion,
    TrashItem,
    TreePath,
    Version,
    decode,
    directory_text,
    local_text,
    number,
    path_text,
    records,
    version_text,
)
from ._view import View


class Client(View, Changes[int]):
    """A connection to a tree. It may be shared by threads, used after a fork, and pickled, token included.

    What is not given comes from COPPICE_SERVER, COPPICE_TOKEN (or COPPICE_TOKEN_FILE) and, for TLS, COPPICE_CA.
    A call fails when nothing has moved for `timeout` seconds. With None it waits through any outage.
    """

    def __init__(
        self,
        server: str | Sequence[str] | None = None,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout: float | None = 30,
    ) -> None:
        if timeout is not None and not 0.001 <= timeout < math.inf:
            raise ValueError("the timeout must be a positive number of seconds, or None")
        given = {"SERVER": server, "TOKEN": token, "CA": None if ca is None else os.fspath(ca), "TOKEN_FILE": None}
        environment = {}
        for name, value in given.items():
            value = os.environ.get(f"COPPICE_{name}", "") if value is None else value
            text = value if isinstance(value, str) else ",".join(value)
            environment[f"COPPICE_{name}"] = os.path.abspath(text) if text and name in ("CA", "TOKEN_FILE") else text
        if not environment["COPPICE_SERVER"].strip() or "/" in environment["COPPICE_SERVER"]:
            raise ValueError("COPPICE_SERVER, or `server`, must give the servers as HOST:PORT, with commas between")
        super().__init__(Bridge(environment, timeout or 0))
        try:
            self.version()
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the connection. Files and transactions that are still open are not saved."""
        self._bridge.close()

    def _result(self, version: int) -> int:
        return version

    def _writer(self, path: TreePath) -> "Client":
        return self

    def _raw(self, path: str, mode: str) -> RawFile:
        if mode == "r":
            return super()._raw(path, mode)
        if mode not in ("w", "x"):
            return Editor(self._bridge, path, mode)
        # The commit decides, but a caller should hear of a mistake before it has written everything.
        with suppress(PermissionError):
            kind = self.kind(path)
            if kind == "directory" or (kind and mode == "x"):
                code = errno.EEXIST if mode == "x" else errno.EISDIR
                raise OSError(code, os.strerror(code), path)
        return Stream(self._bridge, path, tx="", replace=mode == "w", follows=True)

    def transaction(self) -> Transaction:
        return Transaction(self._bridge)

    def write_many(self, files: Mapping[str, bytes] | Iterable[tuple[str, bytes]], *, replace: bool = True) -> int:
        """Makes any number of files, thousands at a time and in any order, and returns the newest version made.

        After a failure some may be there. To publish them all at once, write them elsewhere and `move` that.
        """
        newest, anchors = 0, Anchors()
        with self._bridge.lend() as channel:
            channel.send("put_many", replace=replace, more=True)
            for path, data in files.items() if isinstance(files, Mapping) else files:
                view = memoryview(data).cast("B")
                anchor = anchors.look_up(self._bridge, path_text(path))._asdict()
                if len(view) <= MAX_BODY:
                    channel.send("", view, path=path_text(path), more=True, **anchor)
                    continue
                with Stream(self._bridge, path_text(path), tx="", replace=replace, **anchor) as stream:
                    stream.write(view)
                    stream.save()
                newest = stream.version
            return max(newest, int(channel.ask("", commits=True)))

    def _upload_many(self, files: Mapping[str, str], replace: bool, anchors: Anchors) -> None:
        """Is `write_many` for small local files, which it takes by their absolute paths."""
        with self._bridge.lend() as channel:
            channel.send("put_many", replace=replace, more=True)
            for path, local in files.items():
                channel.send("", path=path, local=local, more=True, **anchors.of(path)._asdict())
            channel.ask("", commits=True)

    def upload(self, local: str | os.PathLike[str], path: TreePath, *, replace: bool = False) -> int:
        """Copies a local file or directory to a full path, as `coppice put -r` does. Files appear one by one."""
        return self._change("upload", path=path_text(path), local=local_text(local), replace=replace)

    def at(self, version: Version) -> View:
        """Returns a view of a version, given by its number, its name or a time."""
        return View(self._bridge, version_text(version))

    @contextmanager
    def snapshot(self) -> Iterator[View]:
        """Keeps the tree as it is now readable for the length of a `with` block."""
        channel = self._bridge.take()
        try:
            yield self.at(channel.ask("pin"))
            with suppress(UnavailableError):
                channel.ask("release")
        finally:
            channel.close()

    @contextmanager
    def _hold(self, at: str = "") -> Iterator[View]:
        """Is `snapshot` for one call. It commits no pin unless the block lasts some seconds."""
        with closing(self._bridge.take()) as channel:
            yield self.at(channel.ask("hold", at=at))

    def versions(self) -> list[NamedVersion]:
        return list(records(NamedVersion, self._bridge.answers("versions")))

    def diff(self, old: Version, new: Version | None = None, path: TreePath = "/") -> Iterator[Difference]:
        """Yields what differs at or beneath a path between two versions. The second is by default the newest."""
        to = "" if new is None else version_text(new)
        return records(
            Difference,
            self._bridge.answers("diff", path=directory_text(path, any_version=True), at=version_text(old), to=to),
        )

    def watch(self, path: TreePath = "/", *, after: int | None = None) -> Generator[Event, None, None]:
        """Yields each change at or beneath a path after a version, or after this call, in order and without end."""
        pages = self._bridge.answers("watch", path=directory_text(path, any_version=True), version=number(after))
        next(pages)  # The first page is empty, and comes once the feed has begun.
        return records(Event, pages)

    def log(self, path: TreePath, limit: int = 1000) -> list[Event]:
        """Returns who last changed, moved or removed a path or anything beneath it, the oldest first."""
        return [
            decode(Event, fields)
            for fields in self._bridge.ask("log", path=directory_text(path, any_version=True), limit=limit)
        ]

    def restore(self, path: TreePath, at: Version, *, seen: int | None = None, force: bool = False) -> int:
        """Puts a path back as it was in a version. What is there goes to the trash, guarded as in `remove_tree`."""
        return self._change(
            "restore", path=path_text(path, any_version=True), at=version_text(at), seen=number(seen), force=force
        )

    def trash(self, path: TreePath = "/") -> Iterator[TrashItem]:
        """Yields what was removed at or beneath a path, or took it along, the oldest first."""
        return records(TrashItem, self._bridge.answers("trash", path=directory_text(path, any_version=True)))

    def undelete(self, what: TreePath | TrashItem, to: TreePath | None = None) -> int:
        """Brings back an item of the trash, or undoes the last removal at a path. It replaces nothing.

        If other items from that path stay in the trash, or may have expired, or one loses rights, a
        `RuntimeWarning` says so.
        """
        place = "" if to is None else path_text(to)
        if isinstance(what, TrashItem):
            path = what.id
            version, left, shut, omitted = self._bridge.ask("undelete", commits=True, name=what.id, to=place)
        else:
            path = directory_text(what, any_version=True)
            version, left, shut, omitted = self._bridge.ask("undelete", commits=True, path=path, to=place)
        if shut:
            text = f"{shut} items from {path} are now shut to others: their directories may have been private"
            warnings.warn(text, RuntimeWarning, stacklevel=2)
        if omitted:
            subject = f"{left} other items from {path} stay in the trash" if left else path
            warnings.warn(f"{subject}: {omitted}", RuntimeWarning, stacklevel=2)
        return int(version)
