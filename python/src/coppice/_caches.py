"""Changes to fsspec's caches, which write a local file and upload it at its close. They differ only above a tree."""

import os
import shutil
import uuid
import warnings
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

from fsspec.core import PickleableTextIOWrapper
from fsspec.implementations.cached import (
    CachingFileSystem,
    LocalTempFile,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
)

from ._errors import fail_exit, failed
from ._files import RawFile, buffered, discard_if_failed

_WRITING = ".coppice-writing"  # This ends the name of the directory that each writer has in a cache.

_plain_begin_cached, _plain_upload = LocalTempFile.__init__, LocalTempFile.commit
_plain_open_many, _plain_open_blocks = WholeFileCacheFileSystem.open_many, CachingFileSystem._open
_plain_cached_info = SimpleCacheFileSystem.info


def innermost(fs: Any) -> Any:
    while isinstance(fs, CachingFileSystem) or "fs" in getattr(fs, "__dict__", ()):
        fs = fs.fs
    return fs


def is_ours(fs: Any) -> bool:
    return getattr(innermost(fs), "protocol", None) == "coppice"


def is_cached(file: Any) -> bool:
    """Tells whether a cache is to upload this local file to a tree."""
    return isinstance(file, LocalTempFile) and is_ours(file.fs)


def holds_changes(local: Any) -> bool:
    return not local.closed and local.coppice_saver == os.getpid()


def copy_of(cache: Any, path: Any) -> str:
    return str(os.path.join(cache.storage[-1], cache._mapper(cache._strip_protocol(path))))


def evict(copy: str) -> None:
    with suppress(FileNotFoundError):
        os.remove(copy)


def _copy_for(own: str) -> str:
    """Returns the copy whose place a writer's file takes once it is uploaded."""
    home, name = os.path.split(own)
    return os.path.join(os.path.dirname(home), name) if home.endswith(_WRITING) else own


def _remove_own(local: Any) -> None:
    evict(local.fn)
    if local.fn != local.coppice_copy:
        with suppress(OSError):  # A library may have left other files there.
            os.rmdir(os.path.dirname(local.fn))


def later_eviction(copy: str) -> Callable[[], None]:
    """It does nothing in a forked child, whose parent may still need the copy."""
    owner = os.getpid()
    return lambda: evict(copy) if os.getpid() == owner else None


def _abandon(local: Any) -> None:
    """Keeps a cache's local file from being uploaded. It stays open, since its wrappers will yet flush it."""
    if holds_changes(local):
        _remove_own(local)
    if local.coppice_awaited:
        local.coppice_awaited.closed = True
    local.autocommit, local.coppice_saver = False, None
    if not local.fh.closed:
        with open(os.devnull, "r+b") as nowhere:  # After a fork, that flush would go into the parent's file.
            os.dup2(nowhere.fileno(), local.fileno(), inheritable=False)


class Cached(RawFile):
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
        return holds_changes(self._local)

    def spoil(self) -> None:
        self.lost = True

    def close(self) -> None:
        if not self._local.closed:
            _abandon(self._local)
            self._local.close()
        super().close()


def adopt(file: Any) -> Any:
    return buffered(Cached(file), "wb") if is_cached(file) else file


def discard(layers: Iterable[Any], raised: tuple[object, ...]) -> bool:
    """Is `discard_if_failed` for layers among which a cache's file may be."""
    layers = list(layers)
    for local in layers:
        if failed(raised) and is_cached(local) and not local.closed:
            if holds_changes(local):
                fail_exit(raised, local.path)
            _abandon(local)
    return discard_if_failed(layers, raised)


def _begin_cached(local: Any, fs: Any, path: Any, fn: str, mode: str = "wb", *args: Any, **kwargs: Any) -> None:
    """fsspec would write into the cache's one copy of the path, which readers and other writers may have open."""
    own = fn
    if "w" in mode and is_ours(fs):
        home = os.path.join(os.path.dirname(fn), uuid.uuid4().hex + _WRITING)
        os.mkdir(home)
        own = os.path.join(home, os.path.basename(fn))  # A library that is given the name may go by its extension.
    _plain_begin_cached(local, fs, path, own, mode, *args, **kwargs)
    if own != fn:
        with suppress(FileNotFoundError):
            shutil.copymode(fn, own)
    local.coppice_copy = _copy_for(own)
    local.coppice_saver = os.getpid()  # Only this process may upload it to a tree.
    local.coppice_awaited = None
    if is_ours(local.fs) and (fs := innermost(local.fs))._intrans:
        local.coppice_awaited = fs._draft()._await_file(local.path)


def _upload(local: Any) -> None:
    if not is_cached(local):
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
        _remove_own(local)
        if not awaited:  # The tree may have been changed all the same.
            evict(local.coppice_copy)
        raise
    if "w" in local.mode:
        os.replace(local.fn, local.coppice_copy)
        _remove_own(local)
        local.fn = local.coppice_copy
        if (fs := innermost(local.fs))._intrans:
            fs.transaction.changes._at_end[local.fn] = later_eviction(local.fn)
    else:  # It was unpickled, and the first writer may yet upload the same local file.
        evict(local.coppice_copy)
    if awaited:
        awaited.closed = True


def _cached_info(cache: Any, path: Any, **kwargs: Any) -> Any:
    """The simple cache shows a transaction its own files, but looks only in a transaction of its own."""
    if is_ours(cache) and innermost(cache)._intrans:
        copy = copy_of(cache, path)
        if copy in cache.transaction.changes._at_end:
            return {"name": cache._strip_protocol(path), "size": os.path.getsize(copy), "type": "file"}
    return _plain_cached_info(cache, path, **kwargs)


def _wrapper_dropped(local: Any, wrapper: object) -> None:
    """CPython calls this before a text wrapper that was dropped closes its file."""
    if not is_cached(local) or local.closed or not isinstance(wrapper, PickleableTextIOWrapper):
        return
    lost = holds_changes(local)
    _abandon(local)
    if lost:
        if local.coppice_awaited:
            local.coppice_awaited.lost = True
        warnings.warn(f"{local.path} was never closed, so it was not saved", RuntimeWarning, stacklevel=2)


def passes_by(cache: Any, mode: str) -> bool:
    """A cache saves by putting its copy over the tree's file, which is right only for the mode w."""
    return "w" not in mode and mode.strip("bt") != "r" and is_ours(cache)


def _open_many(cache: Any, opened: Any, **kwargs: Any) -> Any:
    if passes_by(cache, opened.mode):
        raise ValueError(f"a cache opens several files only with the mode r or w, and not {opened.mode!r}")
    return _plain_open_many(cache, opened, **kwargs)


def _heed_create(kind: Any) -> None:
    """A cache's `pipe_file` drops the mode "create", or only looks before it writes. The commit has to decide."""
    plain = kind.pipe_file

    def pipe_file(cache: Any, path: Any, value: Any = None, mode: str = "overwrite", **kwargs: Any) -> None:
        if mode == "overwrite":
            plain(cache, path, value, **kwargs)
        elif not is_ours(cache):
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
    if "r" in mode and is_ours(cache):
        return cache.fs.open(cache._strip_protocol(path), mode, compression=cache.compression)
    return _plain_open_blocks(cache, path, mode, **kwargs)


def install() -> None:
    LocalTempFile.__init__, LocalTempFile.commit, LocalTempFile._dealloc_warn = _begin_cached, _upload, _wrapper_dropped
    WholeFileCacheFileSystem.open_many = _open_many
    SimpleCacheFileSystem.info = _cached_info
    _heed_create(CachingFileSystem)
    _heed_create(SimpleCacheFileSystem)
    CachingFileSystem._open = _open_blocks
