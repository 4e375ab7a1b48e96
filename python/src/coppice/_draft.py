"""The tree as a transaction's steps will leave it.

What an fsspec call does depends on what is there: `mv(a, b)` moves into b if that is a directory. The servers know
nothing of a transaction until it commits, so its later calls are planned from an outline of its earlier steps, laid
over the committed tree. To record a step reads nothing. A step that cannot be made fails the commit, so the outline
need not be right after one.
"""

import posixpath
import threading
from collections.abc import Iterator
from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass, field, replace
from typing import Any, Literal, NamedTuple

from ._anchors import Anchor, Anchors
from ._bridge import Bridge
from ._changes import Transaction
from ._errors import not_found
from ._looks import Looks
from ._records import Entry, TreePath, directory_text
from ._view import View

# For each step that makes an entry, this is the argument that has its path.
_MADE_AT = {"put": "path", "symlink": "path", "mkdir": "path", "move": "to", "copy": "to"}


class Origin(NamedTuple):
    """A place in the committed tree. If `at` is empty, it is in whichever version a call reads."""

    at: str
    path: str


@dataclass
class _Node:
    """What is at a path. With neither `made` nor `origin`, nothing is."""

    made: Literal["file", "directory"] | None = None
    origin: Origin | None = None
    children: dict[str, "_Node"] = field(default_factory=dict)  # These hide the origin's entries of the same names.
    model: dict[str, str] = field(default_factory=dict)  # These arguments of its mkdir say what it stands for.

    def child(self, name: str) -> "_Node":
        if name in self.children:
            return self.children[name]
        if self.origin is None:
            return _Node()
        return _Node(origin=Origin(self.origin.at, posixpath.join(self.origin.path, name)))


class Outline:
    """Tells where the entry at each path comes from, after some steps."""

    def __init__(self) -> None:
        self._root = _Node(origin=Origin("", "/"))

    def find(self, path: str) -> _Node:
        node = self._root
        for name in filter(None, path.split("/")):
            node = node.child(name)
        return node

    def record(self, op: str, path: str, to: str, at: str, local: str) -> None:
        match op:
            case "put" | "symlink":
                self._place(path, _Node(made="file"))
            case "mkdir":
                node = self._directory(path)
                node.model = node.model or {"to": to, "at": at, "local": local}
            case "copy":
                self._place(to, _Node(origin=Origin(at, path)) if at else deepcopy(self.find(path)))
            case "move":
                moved = self.find(path)
                self._place(path, _Node())
                self._place(to, moved)
            case "remove" | "remove_tree" | "rmdir":
                self._place(path, _Node())

    def _place(self, path: str, node: _Node) -> None:
        parent, name = posixpath.split(path)
        if name:
            self._directory(parent).children[name] = node

    def _directory(self, path: str) -> _Node:
        node = self._root
        for name in filter(None, path.split("/")):
            node = node.children.setdefault(name, node.child(name))
            node.made = "directory"
        return node


class Draft(Transaction):
    """A transaction that records its steps in an outline."""

    def __init__(self, bridge: Bridge, outline: Outline, looks: Looks) -> None:
        super().__init__(bridge)
        self.outline = outline
        self.thread = threading.current_thread()
        self.of_other_threads: list[str] = []  # Those have been told of no error, and will not hear of the commit.
        self._looks = looks
        self._known: list[tuple[str, str]] = []  # Each is a copy's source with any version, or a move's destination.

    def _added(self, op: str, path: str = "", to: str = "", at: str = "", local: str = "", **_: object) -> None:
        self.outline.record(op, path, to, at, local)
        if threading.current_thread() is not self.thread:
            self.of_other_threads.append(path)
        if op == "move":
            self._known.append((to, ""))
        elif op == "copy" and (not at or at.isdigit()):
            self._known.append((path, at))

    def commit(self) -> int:
        version = super().commit()
        for path, at in self._known:
            self._looks.note_known(path, int(at or version))
        return version


class Batch(Draft):
    """One of the commits of a call. It needs the very directories that the earlier ones have written into."""

    def __init__(self, bridge: Bridge, outline: Outline, looks: Looks, anchors: Anchors) -> None:
        super().__init__(bridge, outline, looks)
        self._anchors = anchors
        self._required = {Anchor()}
        self._used: list[tuple[str, str]] = []  # For each step, this has any path that it vacates, and its directory.

    def _change(self, op: str, **arguments: Any) -> None:
        if op in _MADE_AT:
            made = arguments[_MADE_AT[op]]
            anchor = self._anchors.of(made)
            if anchor not in self._required:
                self._required.add(anchor)
                super()._change("anchor", **anchor._asdict())
            vacated = arguments["path"] if op == "move" else ""
            self._anchors.forget(vacated)
            self._used.append((vacated, made if op == "mkdir" else posixpath.dirname(made)))
        super()._change(op, **arguments)

    def commit(self) -> int:
        version = super().commit()
        for vacated, directory in self._used:
            self._anchors.forget(vacated)
            self._anchors.note(directory, version)
        return version


class Preview(View):
    """Shows one call the names and kinds that an outline gives to a view. It is not for reading files."""

    def __init__(self, base: View, outline: Outline) -> None:
        super().__init__(base._bridge, base._at)
        self.outline = outline
        self._seen: dict[Origin, Entry] = {}

    def origin(self, path: str) -> Origin | None:
        """Returns where a committed version has just what is at a path, unless a step has changed that."""
        node = self.outline.find(path)
        if node.made or node.origin is None:
            return None
        return Origin(node.origin.at or self._at, node.origin.path)

    def model_of(self, directory: str) -> dict[str, str]:
        """Returns the arguments with which a mkdir makes a directory that is as private as this one."""
        node = self.outline.find(directory)
        if node.origin and (not node.made or self._committed(node.origin).exists(node.origin.path)):
            return {"to": node.origin.path, "at": node.origin.at or self._at}
        return node.model

    def stat(self, path: TreePath) -> Entry:
        path = directory_text(path)
        node = self.outline.find(path)
        if node.made:
            return Entry(path, node.made, 0, 0, 0, 0, 0, target="", unfinished=False, changed=0, version=0)
        if node.origin is None:
            raise not_found(path)
        if node.origin not in self._seen:
            self._seen[node.origin] = self._committed(node.origin).stat(node.origin.path)
        return replace(self._seen[node.origin], path=path)

    def scandir(self, path: TreePath = "/") -> Iterator[Entry]:
        path = directory_text(path)
        node = self.outline.find(path)
        entries: list[Entry] = []
        if node.origin:
            with suppress(FileNotFoundError, NotADirectoryError):  # A step may have made the directory.
                listed = self._committed(node.origin).scandir(node.origin.path)
                entries += (
                    entry for entry in self._shown(listed, node.origin, path) if entry.name not in node.children
                )
        for name in list(node.children):
            with suppress(FileNotFoundError):
                entries.append(self.stat(posixpath.join(path, name)))
        return iter(sorted(entries, key=lambda entry: entry.path))

    def walk(self, path: TreePath = "/") -> Iterator[Entry]:
        path = directory_text(path)
        node = self.outline.find(path)
        if node.origin and not node.made and not node.children:
            yield from self._shown(self._committed(node.origin).walk(node.origin.path), node.origin, path)
            return
        for entry in self.scandir(path):
            yield entry
            if entry.kind == "directory":
                yield from self.walk(entry.path)

    def _committed(self, origin: Origin) -> View:
        return View(self._bridge, origin.at or self._at)

    def _shown(self, entries: Iterator[Entry], origin: Origin, path: str) -> Iterator[Entry]:
        """Yields the entries beneath an origin as they appear beneath a path."""
        for entry in entries:
            self._seen[Origin(origin.at, entry.path)] = entry
            below = entry.path.removeprefix(origin.path).lstrip("/")
            yield entry if path == origin.path else replace(entry, path=posixpath.join(path, below))
