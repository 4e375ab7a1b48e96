"""Changes to classes of fsspec and pandas, which differ only for a file that is bound for a tree.

fsspec wraps a file after our code has returned it, and its wrappers close what they wrap without saying whether their
`with` block has raised. A part would so replace a whole file.
"""

import functools
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

from fsspec.compression import compr
from fsspec.core import OpenFile, OpenFiles, PickleableTextIOWrapper, get_compression
from fsspec.implementations.cached import (
    CachingFileSystem,
    LocalTempFile,
)
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.implementations.zip import ZipFileSystem

from . import _archives, _caches, _helpers
from ._archives import Member, writes_archive
from ._caches import (
    adopt,
    copy_of,
    discard,
    evict,
    innermost,
    is_ours,
    later_eviction,
    passes_by,
)
from ._errors import failed
from ._files import Codec, as_text, buffered, mark_byte_order

_plain_enter, _plain_exit_many = OpenFile.__enter__, OpenFiles.__exit__
_plain_cached_open, _plain_open_member = CachingFileSystem.open, ZipFileSystem.open


def _discard_at_exit(kind: type[Any], layers_of: Callable[[Any], Iterable[Any]]) -> None:
    plain = kind.__exit__

    def leave(self: Any, *raised: object) -> Any:
        discard(layers_of(self), raised)
        return plain(self, *raised)

    kind.__exit__ = leave


def _enter(opened: Any) -> Any:
    file = _plain_enter(opened)
    mark_byte_order(file)
    if getattr(opened, "coppice_saves_archive", False):
        opened.fobjects[0].file.saves_archive = True
    return file


def _exit_many(opened: Any, *raised: object) -> Any:
    """A cache would upload all the files of `fsspec.open_files` before it has flushed them, and after an error too."""
    if not (opened.files and "r" not in opened.mode and is_ours(opened.fs)):
        return _plain_exit_many(opened, *raised)
    discard(opened.files, raised)
    for file in opened.files:
        file.close()
        if not (failed(raised) or file.coppice_awaited):  # A transaction may yet read the copy.
            evict(file.coppice_copy)
    return None


def _cached_open(fs: Any, path: Any, mode: str = "rb", *args: Any, **kwargs: Any) -> Any:
    if passes_by(fs, mode):
        evict(copy_of(fs, path))
        direct = fs.fs.open(fs._strip_protocol(path), mode, *args, **kwargs)
        direct.file.after_close = later_eviction(copy_of(fs, path))
        return direct
    ours = "w" in mode and is_ours(fs)
    if ours:
        adapt_codecs()
        adapt_pandas()
    if "b" in mode or not ours:
        return _plain_cached_open(fs, path, mode, *args, **kwargs)
    # The end of a plain TextIOWrapper's block cannot be changed, so text gets fsspec's subclass of that.
    text = {key: kwargs.pop(key, None) for key in ("encoding", "errors", "newline")}
    return PickleableTextIOWrapper(_plain_cached_open(fs, path, mode.replace("t", "") + "b", *args, **kwargs), **text)


def _open_member(archive: Any, path: Any, mode: str = "rb", *args: Any, **kwargs: Any) -> Any:
    if not writes_archive(archive, mode):
        return _plain_open_member(archive, path, mode, *args, **kwargs)
    adapt_codecs()
    adapt_pandas()
    codec = get_compression(path, kwargs.pop("compression", None))
    text = {key: kwargs.pop(key, None) for key in ("encoding", "errors", "newline")}
    member = _plain_open_member(archive, path, mode.replace("t", "").replace("b", "") + "b", *args, **kwargs)
    binary = buffered(Member(archive, member, path), "wb")
    if codec:
        binary = compr[codec](binary, mode="w")
    return binary if "b" in mode else as_text(binary, **text)


def _share_transactions(kind: Any) -> None:
    """Gives a wrapper the transaction of the tree beneath it. Its own would let changes through one by one."""

    def shared(plain: Callable[[Any], Any], ours: Callable[[Any], Any]) -> Callable[[Any], Any]:
        return lambda fs: ours(innermost(fs)) if is_ours(fs) else plain(fs)

    kind.transaction = property(shared(kind.transaction.fget, lambda fs: fs.transaction))
    kind.start_transaction = shared(kind.start_transaction, lambda fs: fs.start_transaction())
    kind.end_transaction = shared(kind.end_transaction, lambda fs: fs.end_transaction())


def adapt_codecs() -> None:
    """Has each of fsspec's compressors close a file of ours when it is closed itself.

    fsspec counts on a file being saved when it is collected, which ours never is. `fsspec.open` and the caching file
    systems add the compressor after our own code has returned, so its table is the one place that they all pass.
    """
    for name, codec in list(compr.items()):
        if name is not None and not isinstance(codec, Codec):
            compr[name] = Codec(codec, adopt)


@functools.cache
def _hook_handles(kind: Any) -> None:
    plain_init, plain_exit = kind.__init__, kind.__exit__

    def begin(self: Any, *args: Any, **kwargs: Any) -> None:
        plain_init(self, *args, **kwargs)
        mark_byte_order(self.handle)

    def leave(self: Any, *raised: object) -> Any:
        if not discard(self.created_handles, raised):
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
    _caches.install()
    _archives.install()
    _helpers.install()
    _discard_at_exit(OpenFile, lambda opened: opened.fobjects)
    _discard_at_exit(PickleableTextIOWrapper, lambda text: text.args[:1])
    _discard_at_exit(LocalTempFile, lambda file: [file])
    OpenFile.__enter__, OpenFiles.__exit__ = _enter, _exit_many
    CachingFileSystem.open, ZipFileSystem.open = _cached_open, _open_member
    _share_transactions(CachingFileSystem)
    _share_transactions(DirFileSystem)
