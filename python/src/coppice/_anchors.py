"""The directories that a long call or a transaction writes into.

Each write makes the directories that lead to it. If one were made again after another client had moved or removed it,
a run would be split in two, and the new half would lack the mode that kept its files private. So a write names an
anchor: the deepest directory on its way that is known to have been there. It is refused if that has gone.
"""

import posixpath
from collections.abc import Iterator
from typing import NamedTuple

from ._bridge import Bridge

_MAX_LOOKS = 100_000  # Beyond so many directories, a write is anchored to one further up.


class Anchor(NamedTuple):
    """The directory that was at a path in a version. An empty path asks for nothing."""

    anchor: str = ""
    anchored: int = 0


def _way_to(directory: str) -> Iterator[str]:
    """Yields the directories from the top down to this one, but for the root."""
    way = ""
    for name in filter(None, directory.split("/")):
        way += "/" + name
        yield way


class Anchors:
    """Knows in which version each of some directories was there."""

    def __init__(self) -> None:
        self._versions: dict[str, int] = {}  # It has 0 for one that was missing or hidden.

    def note(self, directory: str, version: int) -> None:
        for above in _way_to(directory):
            self._versions.setdefault(above, version)

    def forget(self, path: str) -> None:
        """Is for a path that the caller itself has moved."""
        if path in self._versions:
            self._versions = {one: at for one, at in self._versions.items() if not f"{one}/".startswith(f"{path}/")}

    def of(self, path: str) -> Anchor:
        for above in reversed(list(_way_to(posixpath.dirname(path)))):
            if version := self._versions.get(above):
                return Anchor(above, version)
        return Anchor()

    def look_up(self, bridge: Bridge, path: str) -> Anchor:
        """Is `of`, after a look at those directories on the way that have not had one."""
        for above in _way_to(posixpath.dirname(path)):
            if above not in self._versions and len(self._versions) < _MAX_LOOKS:
                self._versions.setdefault(above, _version_of(bridge, above))
            if not self._versions.get(above):
                break
        return self.of(path)


def _version_of(bridge: Bridge, directory: str) -> int:
    try:
        entry = bridge.ask("stat", path=directory, shallow=True)
    except (FileNotFoundError, NotADirectoryError, PermissionError, ValueError):  # The write has the last word.
        return 0
    return int(entry["version"]) if entry["kind"] == "directory" else 0
