"""Paths in the style of pathlib."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from pathlib import PurePosixPath
from typing import IO, TYPE_CHECKING, Any

from ._records import Entry, TreePath, path_text

if TYPE_CHECKING:
    from ._view import View

_ROOT = PurePosixPath("/")


def _matches(names: tuple[str, ...], parts: tuple[str, ...]) -> bool:
    """Matches a path with a pattern, in which "**" is any number of names. `PurePath.match` takes that for one."""
    if not parts:
        return not names
    if parts[0] == "**":
        return any(_matches(names[skipped:], parts[1:]) for skipped in range(len(names) + 1))
    return bool(names) and fnmatchcase(names[0], parts[0]) and _matches(names[1:], parts[1:])


@dataclass(frozen=True)
class Path:
    """A path in a view, as `tree / "runs/42"` makes it. It is no os.PathLike, which would pass for a local path."""

    view: "View" = field(repr=False)
    pure: PurePosixPath = _ROOT

    def __truediv__(self, name: str) -> "Path":
        return Path(self.view, self.pure / name)

    def __str__(self) -> str:
        return str(self.pure)

    def as_posix(self) -> str:
        return str(self)

    @property
    def name(self) -> str:
        return self.pure.name

    @property
    def stem(self) -> str:
        return self.pure.stem

    @property
    def suffix(self) -> str:
        return self.pure.suffix

    @property
    def parent(self) -> "Path":
        return Path(self.view, self.pure.parent)

    def stat(self) -> Entry:
        return self.view.stat(self)

    def exists(self) -> bool:
        return self.view.exists(self)

    def is_dir(self) -> bool:
        return self.view.kind(self) == "directory"

    def is_file(self) -> bool:
        return self.view.kind(self) == "file"

    def iterdir(self) -> Iterator["Path"]:
        return (self / entry.name for entry in self.view.scandir(self))

    def rglob(self, pattern: str) -> Iterator["Path"]:
        parts, any_kind = ("**", *PurePosixPath(pattern).parts), not pattern.endswith("/")
        if len(parts) == 1 or pattern.startswith("/") or ".." in parts:
            raise ValueError(f"{pattern!r} is no pattern of paths beneath a directory")
        beneath = (self / entry.path for entry in self.view.walk(self) if any_kind or entry.kind == "directory")
        return (path for path in beneath if _matches(path.pure.relative_to(self.pure).parts, parts))

    def open(self, mode: str = "r", **text: str | None) -> IO[Any]:
        return self.view.open(self, mode, **text)

    def read_bytes(self) -> bytes:
        return self.view.read_bytes(self)

    def read_text(self, encoding: str = "utf-8") -> str:
        return self.view.read_text(self, encoding).replace("\r\n", "\n").replace("\r", "\n")

    def write_bytes(self, data: bytes) -> int:
        return self.view._writer(self).write_bytes(self, data)

    def write_text(self, text: str, encoding: str = "utf-8") -> int:
        return self.write_bytes(text.encode(encoding))

    def mkdir(self, *, parents: bool = False, exist_ok: bool = False) -> int:
        return self.view._writer(self).mkdir(self, parents=parents, exist_ok=exist_ok)

    def rename(self, to: TreePath) -> "Path":
        self.view._writer(self).move(self, to)
        return self / path_text(to)

    def unlink(self) -> int:
        return self.view._writer(self).remove(self)

    def rmdir(self) -> int:
        return self.view._writer(self).rmdir(self)
