"""Changes to fsspec's helpers that hide failures or drop modes. They differ only above a tree.

Other file systems seldom refuse a change. A tree does so for a quota, a token, a live writer or a recent move.
"""

import sys
from typing import Any

from fsspec import generic
from fsspec.implementations.cached import CachingFileSystem, SimpleCacheFileSystem
from fsspec.implementations.local import LocalFileSystem
from fsspec.mapping import FSMap

from ._caches import innermost, is_ours
from ._looks import SyncTarget

_plain_clear, _plain_delete = FSMap.clear, FSMap.__delitem__
_plain_copy_files, _plain_make_directories = generic.copy_file_op, generic.GenericFileSystem.make_many_dirs
_plain_copy = generic.GenericFileSystem.cp


def _clear(store: Any) -> None:
    """The root stays, with its mode, owner and quota."""
    if not is_ours(store.fs):
        _plain_clear(store)
        return
    fs, path = store.fs, store.root
    while fs is not innermost(fs):
        fs, path = fs.fs, fs._join(path) if "path" in fs.__dict__ else path
    fs._empty(path)


def _delete(store: Any, key: str) -> None:
    if not is_ours(store.fs):
        _plain_delete(store, key)
        return
    try:
        store.fs.rm(store._key_to_str(key))
    except store.missing_exceptions as failure:
        raise KeyError(key) from failure


def _ask_aloud(name: str, kinds: tuple[str, ...]) -> None:
    """A cache's `exists`, `isdir` and `isfile` take any failure, an outage too, for "no"."""
    plain = getattr(CachingFileSystem, name)

    def ask(cache: Any, path: Any, **kwargs: Any) -> bool:
        if not is_ours(cache):
            return bool(plain(cache, path, **kwargs))
        try:
            # Only the simple cache has files of its own to show. The others would list the whole directory.
            return (cache if isinstance(cache, SimpleCacheFileSystem) else cache.fs).info(path)["type"] in kinds
        except (FileNotFoundError, NotADirectoryError):
            return False

    setattr(CachingFileSystem, name, ask)


def _copy_one(source_fs: Any, source: str, target_fs: Any, target: str) -> None:
    """Copies a file, or makes a directory, with its mode. One side is a tree, and the other that or the local disk."""
    if isinstance(source_fs, LocalFileSystem):
        target_fs.put_file(source_fs._strip_protocol(source), target)
    elif isinstance(target_fs, LocalFileSystem):
        source_fs.get_file(source, target_fs._strip_protocol(target))
    else:
        target_fs.cp_file(source, target)


def _have_modes(first: Any, second: Any) -> bool:
    return any(is_ours(one) and isinstance(other, LocalFileSystem) for one, other in ((first, second), (second, first)))


async def _copy_files(
    source_fs: Any, sources: Any, target_fs: Any, targets: Any, *args: Any, on_error: str = "ignore", **kwargs: Any
) -> Any:
    """`fsspec.generic` copies through a temporary file, and by default passes over each copy that fails."""
    if on_error == "ignore" and (is_ours(source_fs) or is_ours(target_fs)):
        on_error = "raise"
    if on_error != "raise" or not _have_modes(source_fs, target_fs):
        return await _plain_copy_files(source_fs, sources, target_fs, targets, *args, on_error=on_error, **kwargs)
    for source, target in zip(sources, targets, strict=True):
        _copy_one(source_fs, source, target_fs, target)
    return None


def _make_directories(fs: Any, urls: list[str], **kwargs: Any) -> None:
    """`rsync` does not say what these are copies of. A program may have imported it, so it cannot be wrapped."""
    caller = sys._getframe(1)
    if caller.f_code is generic.rsync.__code__:
        source, target = caller.f_locals["source"], caller.f_locals["destination"]
        source_fs, target_fs = _fs_of(fs, source), _fs_of(fs, target)
        if _have_modes(source_fs, target_fs) or (source_fs is target_fs and is_ours(source_fs)):
            for url in sorted(urls):
                _copy_one(source_fs, source + url.removeprefix(target), target_fs, url)
            return
    _plain_make_directories(fs, urls, **kwargs)


def _copy(fs: Any, path1: Any, path2: Any, **kwargs: Any) -> Any:
    """Has each copy of `rsync` replace only the file that its listing has shown."""
    caller = sys._getframe(1)
    if caller.f_code is generic.rsync.__code__ and is_ours(_fs_of(fs, caller.f_locals["destination"])):
        listing = caller.f_locals["otherfiles"]
        path2 = [SyncTarget(url) for url in path2]
        for target in path2:
            target.occupant = listing[target]["id"] if target in listing else ""
    return _plain_copy(fs, path1, path2, **kwargs)


def _fs_of(fs: Any, url: str) -> Any:
    options = {"storage_options": fs.st_opts} if hasattr(fs, "st_opts") else {}
    return generic._resolve_fs(url, fs.method, **options)


def install() -> None:
    FSMap.clear, FSMap.__delitem__ = _clear, _delete
    _ask_aloud("exists", ("file", "directory"))
    _ask_aloud("isdir", ("directory",))
    _ask_aloud("isfile", ("file",))
    generic.copy_file_op, generic.GenericFileSystem.make_many_dirs = _copy_files, _make_directories
    generic.GenericFileSystem.cp = _copy
