"""Changes to classes of fsspec and pandas, which differ only for a file that is bound for a tree.

fsspec wraps a file after our code has returned it, and its wrappers close what they wrap without saying whether their
`with` block has raised. A part would so replace a whole file.
"""

import functools
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from fsspec.core import OpenFile, OpenFiles, PickleableTextIOWrapper
from fsspec.implementations.cached import CachingFileSystem, LocalTempFile

from ._errors import failed
from ._files import discard_layers, mark_byte_order


def _is_ours(fs: Any) -> bool:
    while isinstance(fs, CachingFileSystem) or "fs" in getattr(fs, "__dict__", ()):
        fs = fs.fs
    return getattr(fs, "protocol", None) == "coppice"


@contextmanager
def _discarding(layers: Iterable[Any], raised: tuple[object, ...]) -> Iterator[None]:
    """Surrounds the closing of a file's layers. If their block has raised, that saves nothing."""
    layers = list(layers) if failed(raised) else []
    discard_layers(layers)
    cached = [one for one in layers if isinstance(one, LocalTempFile) and not one.closed and _is_ours(one.fs)]
    for one in cached:
        one.autocommit = False
    try:
        yield
    finally:
        for one in cached:
            with suppress(FileNotFoundError):
                one.discard()


def _discard_at_exit(kind: type[Any], layers_of: Callable[[Any], Iterable[Any]]) -> None:
    plain = kind.__exit__

    def leave(self: Any, *raised: object) -> Any:
        with _discarding(layers_of(self), raised):
            return plain(self, *raised)

    kind.__exit__ = leave


_plain_enter, _plain_exit_many, _plain_cached_open = OpenFile.__enter__, OpenFiles.__exit__, CachingFileSystem.open


def _enter(opened: Any) -> Any:
    file = _plain_enter(opened)
    mark_byte_order(file)
    return file


def _exit_many(opened: Any, *raised: object) -> Any:
    """A cache uploads all the files of `fsspec.open_files` together, whatever has become of each."""
    if not (failed(raised) and opened.files and "r" not in opened.mode and _is_ours(opened.fs)):
        return _plain_exit_many(opened, *raised)
    with _discarding(opened.files, raised):
        return None


def _cached_open(fs: Any, path: Any, mode: str = "rb", *args: Any, **kwargs: Any) -> Any:
    """The end of a plain TextIOWrapper's block cannot be changed, so text gets fsspec's subclass of that."""
    if "b" in mode or "r" in mode or not _is_ours(fs):
        return _plain_cached_open(fs, path, mode, *args, **kwargs)
    text = {key: kwargs.pop(key, None) for key in ("encoding", "errors", "newline")}
    return PickleableTextIOWrapper(_plain_cached_open(fs, path, mode.replace("t", "") + "b", *args, **kwargs), **text)


@functools.cache
def _hook_handles(kind: Any) -> None:
    plain_init, plain_exit = kind.__init__, kind.__exit__

    def begin(self: Any, *args: Any, **kwargs: Any) -> None:
        plain_init(self, *args, **kwargs)
        mark_byte_order(self.handle)

    def leave(self: Any, *raised: object) -> Any:
        if not (failed(raised) and discard_layers(self.created_handles)):
            return plain_exit(self, *raised)
        with suppress(ValueError):  # A compressor writes its last bytes to the file that is closed.
            plain_exit(self, *raised)
        return None

    kind.__init__, kind.__exit__ = begin, leave


def adapt_pandas() -> None:
    """pandas opens bytes, and adds wrappers of its own. It is not imported for this, so call it at each open."""
    if kind := getattr(sys.modules.get("pandas.io.common"), "IOHandles", None):
        _hook_handles(kind)


def install() -> None:
    _discard_at_exit(OpenFile, lambda opened: opened.fobjects)
    _discard_at_exit(PickleableTextIOWrapper, lambda text: text.args[:1])
    _discard_at_exit(LocalTempFile, lambda file: [file])
    OpenFile.__enter__ = _enter
    OpenFiles.__exit__ = _exit_many
    CachingFileSystem.open = _cached_open
