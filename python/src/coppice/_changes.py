"""The calls that change the tree, alone or in a transaction."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import IO, Any, Generic, TypeVar

from ._bridge import MAX_BODY, Bridge
from ._errors import fail_exit, failed, is_refusal
from ._files import Stream, access, buffered
from ._looks import note_move
from ._records import TreePath, Version, directory_text, number, path_text, version_of, version_text

Result = TypeVar("Result")


class Changes(ABC, Generic[Result]):
    """On a Client, each call commits and returns its version. In a Transaction it returns None.

    Whatever is removed or replaced goes to the trash. The directories that lead to a new file, a copy or the
    destination of a move are made as needed. `seen` refuses a change, with ConflictError, if anything at or
    beneath the path has changed since that version.
    """

    _bridge: Bridge
    _tx = ""

    @abstractmethod
    def _result(self, version: int) -> Result: ...

    def _change(self, op: str, **arguments: Any) -> Result:
        version = self._bridge.ask(op, tx=self._tx, commits=not self._tx, **arguments)
        if op == "move":
            self._moved(arguments["to"], version)
        return self._result(version)

    def _moved(self, to: str, version: int) -> None:
        note_move(self._bridge.servers, to, version)

    def _stream(self, path: str, replace: bool, seen: int | None = None) -> Stream:
        return Stream(self._bridge, path, tx=self._tx, replace=replace, seen=seen)

    def write_bytes(
        self, path: TreePath, data: bytes | bytearray | memoryview, *, replace: bool = True, seen: int | None = None
    ) -> Result:
        """Makes a file, which appears whole or not at all."""
        view = memoryview(data).cast("B")
        if len(view) <= MAX_BODY:
            return self._change("put", body=view, path=path_text(path), replace=replace, seen=number(seen))
        with self._stream(path_text(path), replace, number(seen)) as stream:
            stream.write(view)
            stream.save()
        return self._result(stream.version)

    def write_text(self, path: TreePath, text: str, *, replace: bool = True, seen: int | None = None) -> Result:
        """Is `write_bytes` of the text in UTF-8."""
        return self.write_bytes(path, text.encode(), replace=replace, seen=seen)

    def mkdir(self, path: TreePath, *, parents: bool = False, exist_ok: bool = False) -> Result:
        """Makes a directory. `exist_ok` implies `parents`, as in `mkdir -p`."""
        return self._change("mkdir", path=directory_text(path), parents=parents, replace=exist_ok)

    def symlink(self, target: str, path: TreePath, *, replace: bool = False) -> Result:
        return self._change("symlink", path=path_text(path), to=path_text(target), replace=replace)

    def move(self, source: TreePath, to: TreePath, *, replace: bool = False) -> Result:
        """Gives a file or directory a new full path, in one step at any size."""
        return self._change("move", path=path_text(source), to=path_text(to), replace=replace)

    def copy(self, source: TreePath, to: TreePath, *, at: Version | None = None, replace: bool = False) -> Result:
        """Clones a file or directory, as it is or as it was at a version. No data is copied."""
        version = version_of(source) if at is None else version_text(at)
        path = directory_text(source, any_version=True)
        return self._change("copy", path=path, to=path_text(to), at=version, replace=replace)

    def remove(self, path: TreePath, *, seen: int | None = None, force: bool = False) -> Result:
        """Removes a file or symlink; with `force`, even one that is being written."""
        return self._change("remove", path=path_text(path, any_version=bool(seen)), seen=number(seen), force=force)

    def rmdir(self, path: TreePath) -> Result:
        """Removes an empty directory."""
        return self._change("rmdir", path=directory_text(path))

    def remove_tree(self, path: TreePath, *, seen: int | None = None, force: bool = False) -> Result:
        """Removes a directory with all that is in it.

        Without `seen` or `force` it looks first, removes only what it saw, and raises ConflictError if the
        directory, or something in it, was moved there during the last minute.
        """
        return self._change("remove_tree", path=path_text(path, any_version=bool(seen)), seen=number(seen), force=force)

    def create_version(self, name: str, path: TreePath = "/", *, version: int | None = None) -> Result:
        """Keeps a directory, and nothing else, under a name: as this change leaves it, or as in an earlier version."""
        return self._change(
            "name", name=name, path=directory_text(path, any_version=bool(version)), version=number(version)
        )

    def release_version(self, name: str) -> Result:
        return self._change("release", name=name)


@dataclass
class AwaitedFile:
    """Stands in a transaction for a file that is written elsewhere, and joins when it is closed."""

    name: str
    transaction: "Transaction"
    closed: bool = False
    lost: bool = False


class Transaction(Changes[None]):
    """Changes that take effect in order and in one version, or not at all. A `with` block commits at its end."""

    version: int | None = None
    """The version that it made, once it is committed."""

    def __init__(self, bridge: Bridge) -> None:
        self._bridge = bridge
        self._streams: list[Stream | AwaitedFile] = []
        self._at_end: dict[str, Callable[[], None]] = {}  # These tidy local files, by their names.
        self._unsettled: set[object] = set()  # This has an item for each call that is under way, or was cut short.
        self._moved_to: list[str] = []
        self._channel = bridge.take()
        self._tx = self._channel.ask("begin")
        self._has_steps = False
        self._ended = False

    def __enter__(self) -> "Transaction":
        return self

    def __exit__(self, *raised: object) -> None:
        self._fail_exit(raised)
        if failed(raised) or self._ended:
            self.discard()
        else:
            self.commit()

    def _fail_exit(self, raised: tuple[object, ...]) -> None:
        if self._has_steps and not self._channel.closed:
            fail_exit(raised, "a transaction")

    def _result(self, version: int) -> None:
        if self._ended:
            raise ValueError("the transaction has ended")

    def _moved(self, to: str, version: int) -> None:
        self._moved_to.append(to)

    def _added(self, op: str, **arguments: Any) -> None:
        """Is told of each step that has joined the transaction."""

    def _spoil(self) -> None:
        """Fails the commit, because a call has added only some of its steps."""
        self._unsettled.add(object())

    @contextmanager
    def _adding(self, op: str, **arguments: Any) -> Iterator[None]:
        """Surrounds the sending of a step. Nobody knows whether an interrupted one has joined, so the commit fails."""
        call = object()
        self._unsettled.add(call)
        try:
            yield
        except Exception as failure:
            if is_refusal(failure):
                self._unsettled.remove(call)
            raise
        self._has_steps = True
        self._added(op, **arguments)
        self._unsettled.remove(call)

    def _change(self, op: str, **arguments: Any) -> None:
        with self._adding(op, **arguments):
            super()._change(op, **arguments)

    def _stream(self, path: str, replace: bool, seen: int | None = None) -> Stream:
        stream = super()._stream(path, replace, seen)
        stream.saving = lambda: self._adding("put", path=path)
        self._streams.append(stream)
        return stream

    def _await_file(self, path: str) -> AwaitedFile:
        file = AwaitedFile(path, self)
        self._streams.append(file)
        return file

    def open(self, path: TreePath, mode: str = "w", encoding: str | None = None, **text: str | None) -> IO[Any]:
        """Opens a new file, with the mode w or x. It joins the transaction when it is closed."""
        if access(mode) not in ("w", "x"):
            raise ValueError(f"a transaction opens files only with the mode w or x, and not {mode!r}")
        return buffered(self._stream(path_text(path), "w" in mode), mode, encoding=encoding or "utf-8", **text)

    def require_unchanged(self, path: TreePath, seen: int) -> None:
        """Fails the transaction if anything at or beneath the path has changed since a version."""
        self._change("guard", path=directory_text(path, any_version=True), version=number(seen))

    def commit(self) -> int:
        """Returns the version that has the changes."""
        try:
            self._result(0)
            for stream in self._streams:
                if not stream.closed:
                    raise ValueError(f"{stream.name} is still open, so nothing was committed")
                if stream.lost:
                    raise ValueError(f"{stream.name} was not closed, so nothing was committed")
            if self._unsettled:
                raise ValueError("a call was cut short or is still under way, so nothing was committed")
            self.version = int(self._channel.ask("commit", commits=True))
            for to in self._moved_to:
                super()._moved(to, self.version)
            return self.version
        finally:
            self.discard()

    def discard(self) -> None:
        """Ends the transaction, and drops its changes unless they are committed."""
        self._ended = True
        self._streams.clear()
        self._channel.close()
        while self._at_end:
            _name, tidy = self._at_end.popitem()
            tidy()
