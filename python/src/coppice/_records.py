"""What calls take and return, and its form on the wire."""

import operator
import os
import posixpath
import re
from collections.abc import Generator
from contextlib import closing, suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import PurePosixPath
from typing import Any, Literal, Protocol, TypeAlias, TypeVar

from ._bridge import Answer, unescape


class PathInView(Protocol):
    """This is as much of coppice.Path as a call needs of its argument."""

    @property
    def pure(self) -> PurePosixPath: ...

    def as_posix(self) -> str: ...


TreePath: TypeAlias = str | PurePosixPath | PathInView
Version: TypeAlias = int | str | datetime

_DESCRIPTOR = re.compile(r"(?:/dev|/proc/self)/fd/(\d+)")
_STANDARD = {"/dev/stdin": "/dev/fd/0", "/dev/stdout": "/dev/fd/1", "/dev/stderr": "/dev/fd/2"}


def path_text(path: TreePath, *, any_version: bool = False) -> str:
    """Refuses a Path of an old version, unless the call names its version itself. It would mean the live entry."""
    if isinstance(path, str):
        return path
    if not hasattr(path, "as_posix"):
        raise TypeError(f"a path must be a str or a path object, not {type(path).__name__}")
    if version_of(path) and not any_version:
        raise ValueError(f"{path} is a path in version {version_of(path)}; for the live tree, give str(path)")
    return path.as_posix()


def version_of(path: TreePath) -> str:
    """Returns the version that a path is in, which is empty for the newest."""
    return str(path.view._at) if hasattr(path, "view") else ""


def directory_text(path: TreePath, *, any_version: bool = False) -> str:
    """Allows a last slash. Deletes do not, since it is what f"/runs/{name}" comes to if the name is empty."""
    text = path_text(path, any_version=any_version)
    return text.rstrip("/") or text


def local_text(local: str | os.PathLike[str]) -> str:
    """Makes a local path absolute. To clean it would misread a ".." after a symlink."""
    if not os.fspath(local):
        raise ValueError("the local path is empty")
    if descriptor := _DESCRIPTOR.fullmatch(_STANDARD.get(os.fspath(local), os.fspath(local))):
        with suppress(OSError):  # The bridge would find its own by that name, and refuses it where there is no /proc.
            return f"/proc/{os.readlink('/proc/self')}/fd/{descriptor[1]}"
    return os.fspath(local) if os.path.isabs(local) else os.path.join(os.getcwd(), local)


def number(version: int | None) -> int | None:
    """Checks a version's number. 0 is what one that was never filled in looks like."""
    if version is not None and (isinstance(version, bool) or not 0 < operator.index(version) < 1 << 63):
        raise ValueError(f"versions are numbered from 1, so there is no version {version}")
    return version


def version_text(version: Version) -> str:
    if isinstance(version, datetime):
        plain = datetime.combine(version.date(), version.timetz())  # A Timestamp of pandas converts in another way.
        return "@" + plain.astimezone().isoformat()
    if version is None or version == "":
        raise ValueError("a version must be a number, a name or a time")
    return version if isinstance(version, str) else str(number(version))


@dataclass(frozen=True, slots=True)
class Entry:
    """A file, directory or symlink. A directory's size, files and directories are the totals beneath it."""

    path: str
    kind: Literal["file", "directory", "symlink"]
    size: int
    files: int
    directories: int
    mode: int
    mtime_ns: int
    target: str
    unfinished: bool
    changed: int
    """The version that last changed it, or anything beneath it."""
    version: int
    """The version at which it was seen, which is what `seen` takes."""
    id: str = ""
    """No other entry of its version has this id, which stays with it when it is moved."""

    @property
    def name(self) -> str:
        return posixpath.basename(self.path)

    @property
    def mtime(self) -> datetime:
        return datetime.fromtimestamp(self.mtime_ns / 1e9, UTC)


@dataclass(frozen=True, slots=True)
class Difference:
    """An entry that differs between two versions. A directory that is in only one of them is one difference."""

    path: str
    before: Entry | None
    after: Entry | None


@dataclass(frozen=True, slots=True)
class Event:
    """One change. `who` is the token's name, which is proven; the user and machine are as the client told them."""

    version: int
    time: datetime
    type: Literal["put", "update", "remove", "move", "copy", "patch"]
    path: str
    source: str
    """Where a move or a copy came from."""
    who: str
    user: str
    machine: str


@dataclass(frozen=True, slots=True)
class NamedVersion:
    """A version of which the directory `path` is kept until its name is released."""

    name: str
    path: str
    version: int
    time: datetime
    who: str


@dataclass(frozen=True, slots=True)
class TrashItem:
    """Something that was removed or replaced, and can still be restored."""

    id: str
    path: str
    version: int
    time: datetime
    replaced: bool
    who: str
    user: str
    machine: str
    entry: Entry


Record = TypeVar("Record")


def decode(kind: type[Record], fields: dict[str, Any]) -> Record:
    for key in fields.keys() & {"path", "name", "source", "target"}:
        fields[key] = unescape(fields[key])
    for key in fields.keys() & {"entry", "before", "after"}:
        fields[key] = fields[key] and decode(Entry, fields[key])
    if "time_ms" in fields:
        fields["time"] = datetime.fromtimestamp(fields.pop("time_ms") / 1e3, UTC)
    return kind(**fields)


def records(kind: type[Record], pages: Generator[Answer, None, None]) -> Generator[Record, None, None]:
    with closing(pages):
        for page in pages:
            for fields in page.result or ():
                yield decode(kind, fields)
