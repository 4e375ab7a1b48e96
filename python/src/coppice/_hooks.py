"""Changes to classes of fsspec and pandas, which differ only for a file that is bound for a tree.

fsspec wraps a file after our code has returned it, and its wrappers close what they wrap without saying whether their
`with` block has raised. A part would so replace a whole file.
"""

import functools
import os
import shutil
import sys
import uuid
import warnings
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

from fsspec.compression import compr
from fsspec.core import OpenFile, OpenFiles, PickleableTextIOWrapper, get_compression
from fsspec.implementations.cached import (
    CachingFileSystem,
    LocalTempFile,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
)
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.implementations.zip import ZipFileSystem

from ._errors import fail_exit, failed
from ._files import Codec, RawFile, as_text, buffered, discard_if_failed, mark_byte_order


def _innermost(fs: Any) -> Any:
    while isinstance(fs, CachingFileSystem) or "fs" in getattr(fs, "__dict__", ()):
        fs = fs.fs
    return fs


def _is_ours(fs: Any) -> bool:
    return getattr(_innermost(fs), "protocol", None) == "coppice"


def _is_cached(file: Any) -> bool:
    """Tells whether a cache is to upload this local file to a tree."""
    return isinstance(file, LocalTempFile) and _is_ours(file.fs)


def _holds_changes(local: Any) -> bool:
    return not local.closed and local.coppice_saver == os.getpid()


def _copy_of(cache: Any, path: Any) -> str:
    return str(os.path.join(cache.storage[-1], cache._mapper(cache._strip_protocol(path))))


def _evict(copy: str) -> None:
    with suppress(FileNotFoundError):
        os.remove(copy)


def _later_eviction(copy: str) -> Callable[[], None]:
    """It does nothing in a forked child, whose parent may still need the copy."""
    owner = os.getpid()
    return lambda: _evict(copy) if os.getpid() == owner else None


def _abandon(local: Any) -> None:
    """Keeps a cache's local file from being uploaded. It stays open, since its wrappers will yet flush it."""
    if _holds_changes(local):
        _evict(local.fn)
    if local.coppice_awaited:
        local.coppice_awaited.closed = True
    local.autocommit, local.coppice_saver = False, None
    if not local.fh.closed:
        with open(os.devnull, "r+b") as nowhere:  # After a fork, that flush would go into the parent's file.
            os.dup2(nowhere.fileno(), local.fileno(), inheritable=False)


class _Cached(RawFile):
    """Makes a file of ours of the local one that a cache uploads when that is closed."""

    def __init__(self, local: Any) -> None:
        self.name, self.mode, self.size, self.lost = local.path, local.mode, 0, False
        self._local = local

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return int(self._local.tell())

    def write(self, data: Any) -> int:
        return int(self._local.write(data))

    def save(self) -> None:
        if self.lost:
            raise ValueError(f"a write to {self.name} was cut short")
        self._local.close()

    def holds_changes(self) -> bool:
        return _holds_changes(self._local)

    def spoil(self) -> None:
        self.lost = True

    def close(self) -> None:
        if not self._local.closed:
            _abandon(self._local)
            self._local.close()
        super().close()


class _Member(RawFile):
    """Makes a file of ours of a zip archive's member. No member can be taken back, so its discard is the archive's."""

    def __init__(self, archive: Any, member: Any, path: str) -> None:
        self.name, self.mode, self.size, self.lost = path, "wb", 0, False
        self.saves_archive = False
        self._archive, self._member, self._offset = archive, member, 0

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        try:
            count = int(self._member.write(data))
            self.size = self._offset = self._offset + count
            return count
        except BaseException:
            self.spoil()
            raise

    def save(self) -> None:
        if self.lost:
            raise ValueError(f"a write to {self.name} was cut short")
        self._member.close()
        if self.saves_archive:
            self._archive.close()
        self._archive = None  # fsspec saves an archive when nothing refers to it any more.

    def holds_changes(self) -> bool:
        if self._archive is None:
            return False
        beneath = self._archive.fo
        return _holds_changes(beneath) if _is_cached(beneath) else bool(beneath.file.holds_changes())

    def spoil(self) -> None:
        self.lost = True

    def close(self) -> None:
        archive, self._archive = self._archive, None
        if archive is not None:
            archive.coppice_lost = self.name
            _lose(archive.fo)
            for writer in self._member, archive.zip:
                with suppress(ValueError):  # Each writes its last bytes to the file that is closed.
                    writer.close()
        super().close()


def _lose(file: Any) -> None:
    """Closes a file of ours or of a cache without saving it, and fails its transaction."""
    if _is_cached(file):
        _Cached(file).close()
        if file.coppice_awaited:
            file.coppice_awaited.lost = True
    else:
        file.discard()
        file.file.lost = True


def _adopt(file: Any) -> Any:
    return buffered(_Cached(file), "wb") if _is_cached(file) else file


def _discard(layers: Iterable[Any], raised: tuple[object, ...]) -> bool:
    """Is `discard_if_failed` for layers among which a cache's file may be."""
    layers = list(layers)
    for local in layers:
        if failed(raised) and _is_cached(local) and not local.closed:
            if _holds_changes(local):
                fail_exit(raised, local.path)
            _abandon(local)
    return discard_if_failed(layers, raised)


def _discard_at_exit(kind: type[Any], layers_of: Callable[[Any], Iterable[Any]]) -> None:
    plain = kind.__exit__

    def leave(self: Any, *raised: object) -> Any:
        _discard(layers_of(self), raised)
        return plain(self, *raised)

    kind.__exit__ = leave


_plain_enter, _plain_exit_many, _plain_cached_open = OpenFile.__enter__, OpenFiles.__exit__, CachingFileSystem.open
_plain_begin_cached, _plain_upload = LocalTempFile.__init__, LocalTempFile.commit
_plain_open_many, _plain_close_archive = WholeFileCacheFileSystem.open_many, ZipFileSystem.close
_plain_cached_info, _plain_open_blocks = SimpleCacheFileSystem.info, CachingFileSystem._open
_plain_begin_many, _plain_open_member, _plain_drop_archive = (
    OpenFiles.__init__,
    ZipFileSystem.open,
    ZipFileSystem.__del__,
)


def _begin_cached(local: Any, fs: Any, path: Any, fn: str, mode: str = "wb", *args: Any, **kwargs: Any) -> None:
    """fsspec would write into the cache's one copy of the path, which readers and other writers may have open."""
    own = os.path.join(os.path.dirname(fn), uuid.uuid4().hex) if "w" in mode and _is_ours(fs) else fn
    _plain_begin_cached(local, fs, path, own, mode, *args, **kwargs)
    if own != fn:
        with suppress(FileNotFoundError):
            shutil.copymode(fn, own)
    local.coppice_copy = fn  # The file takes this one's place once it is uploaded.
    local.coppice_saver = os.getpid()  # Only this process may upload it to a tree.
    local.coppice_awaited = None
    if _is_ours(local.fs) and (fs := _innermost(local.fs))._intrans:
        local.coppice_awaited = fs.transaction.changes._await_file(local.path)


def _upload(local: Any) -> None:
    if not _is_cached(local):
        _plain_upload(local)
        return
    if local.coppice_saver != os.getpid():
        raise ValueError(f"{local.path} was discarded, or was opened by another process")
    awaited = local.coppice_awaited
    try:
        if awaited and awaited.transaction._ended:
            raise ValueError(f"{local.path} was not saved, since its transaction has ended")
        _plain_upload(local)
    except BaseException:
        _evict(local.fn)
        if not awaited:  # The tree may have been changed all the same.
            _evict(local.coppice_copy)
        raise
    os.replace(local.fn, local.coppice_copy)
    local.fn = local.coppice_copy
    if (fs := _innermost(local.fs))._intrans:
        fs.transaction.changes._at_end[local.fn] = _later_eviction(local.fn)
    if awaited:
        awaited.closed = True


def _cached_info(cache: Any, path: Any, **kwargs: Any) -> Any:
    """The simple cache shows a transaction its own files, but looks only in a transaction of its own."""
    if _is_ours(cache) and _innermost(cache)._intrans:
        copy = _copy_of(cache, path)
        if copy in cache.transaction.changes._at_end:
            return {"name": cache._strip_protocol(path), "size": os.path.getsize(copy), "type": "file"}
    return _plain_cached_info(cache, path, **kwargs)


def _wrapper_dropped(local: Any, wrapper: object) -> None:
    """CPython calls this before a text wrapper that was dropped closes its file."""
    if not _is_cached(local) or local.closed or not isinstance(wrapper, PickleableTextIOWrapper):
        return
    lost = _holds_changes(local)
    _abandon(local)
    if lost:
        if local.coppice_awaited:
            local.coppice_awaited.lost = True
        warnings.warn(f"{local.path} was never closed, so it was not saved", RuntimeWarning, stacklevel=2)


def _enter(opened: Any) -> Any:
    file = _plain_enter(opened)
    mark_byte_order(file)
    if getattr(opened, "coppice_saves_archive", False):
        opened.fobjects[0].file.saves_archive = True
    return file


def _begin_many(opened: Any, *args: Any, **kwargs: Any) -> None:
    """`fsspec.open` comes here with the archive that it has opened for one member, and that nobody else will close."""
    _plain_begin_many(opened, *args, **kwargs)
    if _writes_archive(opened.fs, opened.mode) and not hasattr(opened.fs, "coppice_listed"):
        opened.fs.coppice_listed = True  # A slice of the list comes here too.
        if len(opened) == 1:
            opened[0].coppice_saves_archive = True


def _exit_many(opened: Any, *raised: object) -> Any:
    """A cache would upload all the files of `fsspec.open_files` before it has flushed them, and after an error too."""
    if not (opened.files and "r" not in opened.mode and _is_ours(opened.fs)):
        return _plain_exit_many(opened, *raised)
    _discard(opened.files, raised)
    for file in opened.files:
        file.close()
        if not (failed(raised) or file.coppice_awaited):  # A transaction may yet read the copy.
            _evict(file.coppice_copy)
    return None


def _passes_by(cache: Any, mode: str) -> bool:
    """A cache saves by putting its copy over the tree's file, which is right only for the mode w."""
    return "w" not in mode and mode.strip("bt") != "r" and _is_ours(cache)


def _open_many(cache: Any, opened: Any, **kwargs: Any) -> Any:
    if _passes_by(cache, opened.mode):
        raise ValueError(f"a cache opens several files only with the mode r or w, and not {opened.mode!r}")
    return _plain_open_many(cache, opened, **kwargs)


def _cached_open(fs: Any, path: Any, mode: str = "rb", *args: Any, **kwargs: Any) -> Any:
    if _passes_by(fs, mode):
        _evict(_copy_of(fs, path))
        direct = fs.fs.open(fs._strip_protocol(path), mode, *args, **kwargs)
        direct.file.after_close = _later_eviction(_copy_of(fs, path))
        return direct
    ours = "w" in mode and _is_ours(fs)
    if ours:
        adapt_codecs()
        adapt_pandas()
    if "b" in mode or not ours:
        return _plain_cached_open(fs, path, mode, *args, **kwargs)
    # The end of a plain TextIOWrapper's block cannot be changed, so text gets fsspec's subclass of that.
    text = {key: kwargs.pop(key, None) for key in ("encoding", "errors", "newline")}
    return PickleableTextIOWrapper(_plain_cached_open(fs, path, mode.replace("t", "") + "b", *args, **kwargs), **text)


def _heed_create(kind: Any) -> None:
    """A cache's `pipe_file` drops the mode "create", or only looks before it writes. The commit has to decide."""
    plain = kind.pipe_file

    def pipe_file(cache: Any, path: Any, value: Any = None, mode: str = "overwrite", **kwargs: Any) -> None:
        if mode == "overwrite":
            plain(cache, path, value, **kwargs)
        elif not _is_ours(cache):
            plain(cache, path, value, mode=mode, **kwargs)
        elif not isinstance(cache, WholeFileCacheFileSystem):
            cache.fs.pipe_file(cache._strip_protocol(path), value, mode=mode)
        else:
            with (local := cache.open(path, "wb")) as file:
                local.kwargs["mode"] = mode  # These are the arguments of its upload.
                file.write(value)

    kind.pipe_file = pipe_file


def _open_blocks(cache: Any, path: Any, mode: str = "rb", **kwargs: Any) -> Any:
    """Reads pass by the block cache. It needs fsspec's own kind of file, and would mix the blocks of two versions."""
    if "r" in mode and _is_ours(cache):
        return cache.fs.open(cache._strip_protocol(path), mode, compression=cache.compression)
    return _plain_open_blocks(cache, path, mode, **kwargs)


def _writes_archive(fs: Any, mode: str) -> bool:
    """Tells whether this mode writes a member of an archive that is bound for a tree."""
    if not isinstance(fs, ZipFileSystem) or fs.mode == "r" or "w" not in mode:
        return False
    return _is_cached(fs.fo) or isinstance(getattr(fs.fo, "file", None), RawFile)


def _open_member(archive: Any, path: Any, mode: str = "rb", *args: Any, **kwargs: Any) -> Any:
    if not _writes_archive(archive, mode):
        return _plain_open_member(archive, path, mode, *args, **kwargs)
    adapt_codecs()
    adapt_pandas()
    codec = get_compression(path, kwargs.pop("compression", None))
    text = {key: kwargs.pop(key, None) for key in ("encoding", "errors", "newline")}
    member = _plain_open_member(archive, path, mode.replace("t", "").replace("b", "") + "b", *args, **kwargs)
    binary = buffered(_Member(archive, member, path), "wb")
    if codec:
        binary = compr[codec](binary, mode="w")
    return binary if "b" in mode else as_text(binary, **text)


def _drop_archive(archive: Any) -> None:
    if not hasattr(archive, "coppice_lost"):
        _plain_drop_archive(archive)


def _close_archive(archive: Any) -> None:
    """fsspec would close the file beneath only when the archive is collected, which may be too late to save it."""
    if hasattr(archive, "coppice_lost"):
        raise ValueError(f"the archive was not saved, since its member {archive.coppice_lost} was left unfinished")
    _plain_close_archive(archive)
    if archive.mode != "r" and isinstance(archive.of, OpenFile) and _is_ours(archive.of.fs):
        archive.of.close()


def _share_transactions(kind: Any) -> None:
    """Gives a wrapper the transaction of the tree beneath it. Its own would let changes through one by one."""

    def shared(plain: Callable[[Any], Any]) -> Callable[[Any], Any]:
        return lambda fs: plain(_innermost(fs) if _is_ours(fs) else fs)

    kind.transaction = property(shared(kind.transaction.fget))
    kind.start_transaction, kind.end_transaction = shared(kind.start_transaction), shared(kind.end_transaction)


def adapt_codecs() -> None:
    """Has each of fsspec's compressors close a file of ours when it is closed itself.

    fsspec counts on a file being saved when it is collected, which ours never is. `fsspec.open` and the caching file
    systems add the compressor after our own code has returned, so its table is the one place that they all pass.
    """
    for name, codec in list(compr.items()):
        if name is not None and not isinstance(codec, Codec):
            compr[name] = Codec(codec, _adopt)


@functools.cache
def _hook_handles(kind: Any) -> None:
    plain_init, plain_exit = kind.__init__, kind.__exit__

    def begin(self: Any, *args: Any, **kwargs: Any) -> None:
        plain_init(self, *args, **kwargs)
        mark_byte_order(self.handle)

    def leave(self: Any, *raised: object) -> Any:
        if not _discard(self.created_handles, raised):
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
    LocalTempFile.__init__, LocalTempFile.commit, LocalTempFile._dealloc_warn = _begin_cached, _upload, _wrapper_dropped
    OpenFile.__enter__ = _enter
    OpenFiles.__init__, OpenFiles.__exit__ = _begin_many, _exit_many
    CachingFileSystem.open, CachingFileSystem._open = _cached_open, _open_blocks
    WholeFileCacheFileSystem.open_many = _open_many
    SimpleCacheFileSystem.info = _cached_info
    ZipFileSystem.open, ZipFileSystem.close, ZipFileSystem.__del__ = _open_member, _close_archive, _drop_archive
    _heed_create(CachingFileSystem)
    _heed_create(SimpleCacheFileSystem)
    _share_transactions(CachingFileSystem)
    _share_transactions(DirFileSystem)
