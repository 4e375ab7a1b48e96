"""Paths in the style of pathlib."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import PurePosixPath
from typing import IO, TYPE_CHECKING, Any

from ._records import Entry, TreePath, path_text

if TYPE_CHECKING:
    from ._view import View

_ROOT = PurePosixPath("/")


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
        beneath = (self / entry.path for entry in self.view.walk(self))
        return (path for path in beneath if path.pure.relative_to(self.pure).match(pattern))

    def open(self, mode: str = "r", **text: str | None) -> IO[Any]:
        return self.view.open(self, mode, **text)

    def read_bytes(self) -> bytes:
        return self.view.read_bytes(self)

    def read_text(self, encoding: str = "utf-8") -> str:
        return self.view.read_text(self, encoding)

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
