"""What a file system has shown its program, so that a removal takes no other entry than the one that was listed.

fsspec's `rsync`, pyarrow and many scripts list a directory, and then remove its entries by name. If another run is
renamed into place in between, those names lead to files that the program has never seen.
"""

import math
import posixpath
import sys
import traceback
import weakref
from collections.abc import Iterator

_MAX_PATHS = 100_000  # This bounds each table.

# These remove what they have only just listed, and so know nothing of what the rest of the process moves meanwhile.
_SWEEPERS = {("fsspec.generic", "_rm"), ("pyarrow.fs", "_delete_dir_contents"), ("coppice.filesystem", "_empty")}


def _upwards(path: str) -> Iterator[tuple[int, str]]:
    """Yields a path and each directory above it, with its distance."""
    for distance in range(path.count("/") + (path != "/")):
        yield distance, path
        path = posixpath.dirname(path)


class _Known:
    """Has the last version in which the program knew what was at some paths, and beneath them."""

    def __init__(self) -> None:
        self._versions: dict[str, int] = {}

    def note(self, path: str, version: int) -> None:
        if len(self._versions) >= _MAX_PATHS:  # To forget these only refuses more.
            self._versions = dict(list(self._versions.items())[_MAX_PATHS // 2 :])
        self._versions[path] = max(version, self._versions.pop(path, 0))

    def of(self, path: str) -> int:
        return max(self._versions.get(one, 0) for _distance, one in _upwards(path))


# For the servers of each file system, this has the places to which any client of the process has moved something.
_moves: weakref.WeakValueDictionary[str, _Known] = weakref.WeakValueDictionary()


def note_move(servers: str, to: str, version: int) -> None:
    if moves := _moves.get(servers):
        moves.note(to.rstrip("/"), version)


def is_sweeping() -> bool:
    frames = traceback.walk_stack(sys._getframe())
    return any((frame.f_globals.get("__name__"), frame.f_code.co_name) in _SWEEPERS for frame, _line in frames)


class Looks:
    """Threads share it without a lock, which a fork could leave held."""

    def __init__(self, servers: str) -> None:
        self._listings: dict[str, dict[float, int]] = {}  # For each depth, this has the newest version listed.
        self._known = _Known()  # This file system has read what was there, or moved it there.
        self._moves = _moves.setdefault(servers, _Known())

    def note_listing(self, top: str, depth: int | None, version: int) -> None:
        if len(self._listings) >= _MAX_PATHS:  # One listing of everything, as old as the oldest, stands for all.
            oldest = min(min(list(depths.values()), default=version) for depths in list(self._listings.values()))
            self._listings = {"/": {math.inf: oldest}}
        depths = self._listings.setdefault(top, {})
        depths[depth or math.inf] = max(version, depths.get(depth or math.inf, 0))

    def note_known(self, path: str, version: int) -> None:
        if self._listings:
            self._known.note(path, version)

    def listed(self, path: str) -> int:
        """Returns the version of the last listing that would have shown a path, or 0."""
        versions = [
            version
            for distance, top in _upwards(path)
            for depth, version in list(self._listings.get(top, {}).items())
            if 0 < distance <= depth
        ]
        return max(versions, default=0)

    def known(self, path: str, sweeping: bool) -> int:
        return max(self._known.of(path), 0 if sweeping else self._moves.of(path))


class SyncTarget(str):
    """A path to which `rsync` copies. The copy replaces only the entry with this id, and none if that is empty."""

    occupant = ""
