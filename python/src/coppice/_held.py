"""The versions that the names in one call stand for. A name may be given to another version at any time."""

import threading
from contextlib import ExitStack, suppress
from pathlib import PurePosixPath

from ._client import Client
from ._errors import ExpiredError
from ._pairs import is_beneath
from ._view import View


class Held:
    """Looks each name up once, and keeps its version readable until the stack is closed."""

    def __init__(self, client: Client, stack: ExitStack) -> None:
        self._client, self._stack = client, stack
        self._lock = threading.Lock()
        self._names: dict[str, tuple[View, set[str]]] = {}  # Each has the directories that it is known to keep.

    def fixed(self, view: View, path: str) -> View:
        """A number may show more than its name keeps. So the name itself answers for any other path."""
        if not view._at or view._at.isdigit():
            return view
        with self._lock:
            if view._at not in self._names:
                self._names[view._at] = self._stack.enter_context(self._client._hold(view._at)), set()
            numbered, kept = self._names[view._at]
            if path in kept or is_beneath(path, kept):
                return numbered
            for top in map(str, [*reversed(PurePosixPath(path).parents), path]):
                if _keeps(view, top):
                    kept.add(top)
                    return numbered
        return view


def _keeps(named: View, path: str) -> bool:
    try:
        with suppress(FileNotFoundError, NotADirectoryError):
            named._bridge.ask("usage", path=path, at=named._at, shallow=True)
    except (ExpiredError, PermissionError):
        return False
    return True
