"""What a file system has shown its program, so that a removal takes no other entry than the one that was listed.

fsspec's `rsync`, pyarrow and many scripts list a directory, and then remove its entries by name. If another run is
renamed into place in between, those names lead to files that the program has never seen.
"""

import math
import posixpath
from collections.abc import Iterator

_MAX_PATHS = 100_000  # This bounds each of the two tables.


def _upwards(path: str) -> Iterator[tuple[int, str]]:
    """Yields a path and each directory above it, with its distance."""
    for distance in range(path.count("/") + (path != "/")):
        yield distance, path
        path = posixpath.dirname(path)


class Looks:
    """Threads share it without a lock, which a fork could leave held."""

    def __init__(self) -> None:
        self._listings: dict[str, dict[float, int]] = {}  # For each depth, this has the newest version listed.
        self._known: dict[str, int] = {}  # The program has read what was there in this version, or moved it there.

    def note_listing(self, top: str, depth: int | None, version: int) -> None:
        if len(self._listings) >= _MAX_PATHS:  # One listing of everything, as old as the oldest, stands for all.
            oldest = min(min(list(depths.values()), default=version) for depths in list(self._listings.values()))
            self._listings = {"/": {math.inf: oldest}}
        depths = self._listings.setdefault(top, {})
        depths[depth or math.inf] = max(version, depths.get(depth or math.inf, 0))

    def note_known(self, path: str, version: int) -> None:
        if not self._listings:
            return
        if len(self._known) >= _MAX_PATHS:  # To forget these only refuses more.
            self._known = dict(list(self._known.items())[_MAX_PATHS // 2 :])
        self._known[path] = max(version, self._known.pop(path, 0))

    def listed(self, path: str) -> int:
        """Returns the version of the last listing that would have shown a path, or 0."""
        versions = [
            version
            for distance, top in _upwards(path)
            for depth, version in list(self._listings.get(top, {}).items())
            if 0 < distance <= depth
        ]
        return max(versions, default=0)

    def known(self, path: str) -> int:
        return max(self._known.get(one, 0) for _distance, one in _upwards(path))


class SyncTarget(str):
    """A path to which `rsync` copies. The copy replaces only the entry with this id, and none if that is empty."""

    occupant = ""
