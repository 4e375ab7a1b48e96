"""File objects. Each holds a channel, at whose other end the SDK has the file open."""

import codecs
import errno
import io
import os
import warnings
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from pathlib import PurePosixPath
from typing import IO, TYPE_CHECKING, Any, cast

from ._bridge import MAX_BODY, PIECE, Bridge
from ._errors import fail_exit, failed, is_refusal

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

_BUFFER = 64 << 10  # This is the unit in which the SDK fetches and checks. It reads ahead by itself.
_MAX_FILE = 1 << 50


class RawFile(io.RawIOBase):
    """A file whose changes are saved only by `save`. Closing it drops any others."""

    after_close: Callable[[], None] | None = None

    def __init__(self, bridge: Bridge, path: str, mode: str) -> None:
        self.name, self.mode = path, mode + "b"
        self.size = 0
        self.lost = False  # Its changes are gone, though nobody discarded them.
        self._offset = 0
        self._bridge = bridge
        self._channel = bridge.take()

    def tell(self) -> int:
        return self._offset

    def save(self) -> None:
        raise io.UnsupportedOperation("not writable")

    def holds_changes(self) -> bool:
        """In a forked process it does not, since they are the parent's."""
        return self.writable() and not self._channel.closed

    def spoil(self) -> None:
        """Makes every later write and save fail. After a write that was cut short, nobody knows what the file holds."""
        self._channel.close()
        self.lost = True

    def close(self) -> None:
        if hasattr(self, "_channel"):
            self._channel.close()
        if self.after_close and not self.closed:
            self.after_close()
        super().close()


class Stream(RawFile):
    """A new file that is written from start to end, and appears when it is saved."""

    def __init__(self, bridge: Bridge, path: str, **arguments: Any) -> None:
        super().__init__(bridge, path, "w")
        self.version = 0
        self.saving: Callable[[], AbstractContextManager[None]] = nullcontext  # The save is made within this.
        self._commits = not arguments["tx"]
        self._channel.send("put", path=path, more=True, **arguments)
        if arguments.get("follows"):
            self._channel.receive()  # The bridge has found the directory.

    def writable(self) -> bool:
        return True

    def write(self, data: "ReadableBuffer") -> int:
        view = memoryview(data).cast("B")
        try:
            for start in range(0, len(view), PIECE):
                self._channel.send("", view[start : start + PIECE], more=True)
            self.size = self._offset = self._offset + len(view)
            return len(view)
        except BaseException:
            self.spoil()
            raise

    def save(self) -> None:
        with self.saving():
            self.version = self._channel.ask("", commits=self._commits)


class _Seekable(RawFile):
    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        starts = {os.SEEK_SET: 0, os.SEEK_CUR: self._offset, os.SEEK_END: self.size}
        if whence not in starts or not 0 <= starts[whence] + offset <= _MAX_FILE:
            raise OSError(errno.EINVAL, "there is no such offset", self.name)
        self._offset = starts[whence] + offset
        return self._offset

    def readinto(self, buffer: "WriteableBuffer") -> int:
        view = memoryview(buffer).cast("B")
        start = self._offset
        try:
            self._channel.send("read", offset=start, end=start + len(view))
            count: int = self._channel.receive(into=view).result
            self._offset = start + count
            return count
        except BaseException:
            self._offset = start  # The buffer above takes it that a read which fails has not moved.
            raise

    def readall(self) -> bytes:
        start = self._offset
        try:
            return b"".join(iter(lambda: self.read(min(MAX_BODY, max(0, self.size - self._offset))), b""))
        except BaseException:
            self._offset = start
            raise


class Reader(_Seekable):
    """A file as it was at one version, whatever happens to its path later."""

    def __init__(self, bridge: Bridge, path: str, at: str, unfinished: bool) -> None:
        super().__init__(bridge, path, "r")
        self.size, self._version = self._channel.ask("open", path=path, at=at, unfinished=unfinished)

    def readinto(self, buffer: "WriteableBuffer") -> int:
        if not self._channel.ready:  # It was lost to a fork or an interrupt, or with the child.
            channel = self._bridge.take()
            channel.ask("open", path=self.name, at=str(self._version), unfinished=True)
            self._channel = channel
        return super().readinto(buffer)


class Editor(_Seekable):
    """A file that is changed in place, or appended to."""

    def __init__(self, bridge: Bridge, path: str, mode: str) -> None:
        super().__init__(bridge, path, mode)
        self._appends = mode.startswith("a")
        self.size = self._channel.ask("edit", path=path, parents=self._appends)
        self._offset = self.size if self._appends else 0

    def writable(self) -> bool:
        return True

    def write(self, data: "ReadableBuffer") -> int:
        piece = memoryview(data).cast("B")[:MAX_BODY]
        try:
            self.size = self._channel.ask("append" if self._appends else "write", piece, offset=self._offset)
            self._offset = self.size if self._appends else self._offset + len(piece)
            return len(piece)
        except BaseException as failure:
            if not is_refusal(failure):
                self.spoil()
            raise

    def truncate(self, size: int | None = None) -> int:
        self.size = self._channel.ask("truncate", offset=self._offset if size is None else size)
        return self.size

    def save(self) -> None:
        self._channel.ask("save", commits=True)


class _Saving(io.IOBase):
    """Saves a file when it is closed on purpose. One that is dropped, or left by an exception, may be only a part."""

    file: RawFile

    @property
    def size(self) -> int:
        return self.file.size

    def close(self) -> None:
        try:
            if not self.closed and self.writable():
                self._save()
        finally:
            self.discard()

    def _save(self) -> None:
        self.flush()
        self.file.save()

    def discard(self) -> None:
        """Closes the file without saving it."""
        self.file.close()

    def __exit__(self, *raised: object) -> None:
        discard_if_failed([self], raised)
        self.close()

    def __del__(self) -> None:
        lost = self.file.holds_changes()
        self.discard()
        if lost:
            self.file.lost = True
            warnings.warn(f"{self.file.name} was never closed, so it was not saved", RuntimeWarning, stacklevel=2)

    def _dealloc_warn(self, wrapper: object) -> None:
        """CPython calls this before a text wrapper that was dropped closes its file. `fsspec.open` adds such a one."""
        if type(wrapper).__module__ == "fsspec.core":
            self.__del__()


class _BufferedReader(_Saving, io.BufferedReader):
    pass


class _BufferedWriter(_Saving, io.BufferedWriter):
    @property
    def name(self) -> PurePosixPath:
        """If this were a string, pandas would take it for a local file's, and write parquet there instead."""
        return PurePosixPath(self.file.name)


class _BufferedRandom(_Saving, io.BufferedRandom):
    pass


class _Text(_Saving, io.TextIOWrapper):
    binary: _Saving

    def _save(self) -> None:
        self.flush()
        self.binary.close()

    def discard(self) -> None:
        self.binary.discard()


class _Outlet(io.RawIOBase):
    """Is what a compressor writes to. It cannot close the file, and drops what comes after that is discarded."""

    def __init__(self, binary: Any) -> None:
        self._binary = binary

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return int(self._binary.tell())

    def write(self, data: "ReadableBuffer") -> int:
        if not self._binary.closed:
            self._binary.write(data)
        return memoryview(data).nbytes

    def close(self) -> None:
        pass


class _Compressed(_Saving, io.BufferedIOBase):
    """Writes through a compressor. That alone would leave its file open when it is closed, and so unsaved."""

    def __init__(self, binary: _Saving, compressor: IO[bytes]) -> None:
        self.file, self.name, self.mode = binary.file, binary.file.name, binary.file.mode
        self._binary, self._compressor = binary, compressor
        self._offset = 0

    @property
    def closed(self) -> bool:
        return self.file.closed

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._offset

    def write(self, data: "ReadableBuffer") -> int:
        view = memoryview(data)
        self._compress(self._compressor.write, view)
        self._offset += view.nbytes
        return view.nbytes

    def flush(self) -> None:
        self._compress(self._compressor.flush)

    def _compress(self, call: Callable[..., object], *arguments: object) -> None:
        try:
            call(*arguments)
        except BaseException:
            if not self.closed:
                self.file.spoil()
            raise

    def _save(self) -> None:
        self._compressor.close()
        self._binary.close()

    def discard(self) -> None:
        self.file.close()
        self._compressor.close()


class Codec:
    """Stands in for one of fsspec's codecs. It differs only for a file of ours that is written."""

    def __init__(self, plain: Callable[..., Any], adopt: Callable[[Any], Any]) -> None:
        self._plain = plain
        self._adopt = adopt  # It returns a file of ours for another that is bound for a tree.

    def __call__(self, file: Any, *args: Any, **kwargs: Any) -> Any:
        ours = None if "r" in kwargs.get("mode", "r") else self._adopt(file)
        if isinstance(ours, _Saving):
            return _Compressed(ours, self._plain(_Outlet(ours), *args, **kwargs))
        return self._plain(file, *args, **kwargs)


def discard_if_failed(layers: list[Any], raised: tuple[object, ...]) -> bool:
    """Is for the end of a file's block, and takes its layers from the innermost out. Tells if it has discarded any."""
    ours = [layer for layer in reversed(layers) if isinstance(layer, _Saving)]
    if not ours or not failed(raised):
        return False
    if ours[0].file.holds_changes() or ours[0].file.lost:
        fail_exit(raised, ours[0].file.name)
    for layer in ours:
        layer.discard()
    return True


def access(mode: str) -> str:
    """Returns a mode without its letter for bytes or text."""
    rest = mode.replace("b" if "b" in mode else "t", "", 1)
    if rest not in ("r", "w", "x", "a", "a+", "r+"):
        raise ValueError(f"the mode must be r, w, x, a, a+ or r+, with b for bytes, and not {mode!r}")
    return rest


def buffered(raw: RawFile, mode: str, **text: Any) -> IO[Any]:
    kind = _BufferedReader if not raw.writable() else _BufferedRandom if raw.seekable() else _BufferedWriter
    binary = kind(raw, _BUFFER if raw.seekable() else PIECE)
    binary.file = raw
    return cast(IO[Any], binary) if "b" in mode else as_text(binary, **text)


def mark_byte_order(text: Any) -> None:
    """Starts a new file of ours in UTF-16 or UTF-32. CPython leaves the mark out if a file does not seek."""
    streams = isinstance(text, io.TextIOWrapper) and isinstance(text.buffer, _Saving) and not text.seekable()
    if streams and codecs.lookup(text.encoding).name in ("utf-16", "utf-32") and text.buffer.tell() == 0:
        text.buffer.write("".encode(text.encoding))


def as_text(binary: Any, **text: Any) -> IO[Any]:
    lines = _Text.__new__(_Text)
    lines.file, lines.binary = binary.file, binary  # They are needed even if the encoding is refused.
    try:
        # A wrapper that held text back would drop it if a later write were interrupted.
        io.TextIOWrapper.__init__(lines, binary, write_through=True, **text)
        mark_byte_order(lines)
    except BaseException:
        binary.discard()
        raise
    return lines
