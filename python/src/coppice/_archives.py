"""Changes to fsspec's zip file system, so that an archive which is bound for a tree is saved whole or not at all."""

from contextlib import suppress
from typing import Any

from fsspec.core import OpenFile, OpenFiles
from fsspec.implementations.zip import ZipFileSystem

from ._caches import Cached, holds_changes, is_cached, is_ours
from ._files import RawFile

_plain_begin_many = OpenFiles.__init__
_plain_close_archive, _plain_drop_archive = ZipFileSystem.close, ZipFileSystem.__del__


class Member(RawFile):
    """Makes a file of ours of a zip archive's member. No member can be taken back, so its discard is the archive's."""

    def __init__(self, archive: Any, member: Any, path: str) -> None:
        self.name, self.mode, self.size, self.lost = path, "wb", 0, False
        self.saves_archive = False
        self._archive, self._member, self._offset = archive, member, 0

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        try:
            count = int(self._member.write(data))
            self.size = self._offset = self._offset + count
            return count
        except BaseException:
            self.spoil()
            raise

    def save(self) -> None:
        if self.lost:
            raise ValueError(f"a write to {self.name} was cut short")
        self._member.close()
        if self.saves_archive:
            self._archive.close()
        self._archive = None  # fsspec saves an archive when nothing refers to it any more.

    def holds_changes(self) -> bool:
        if self._archive is None:
            return False
        beneath = self._archive.fo
        return holds_changes(beneath) if is_cached(beneath) else bool(beneath.file.holds_changes())

    def spoil(self) -> None:
        self.lost = True

    def close(self) -> None:
        archive, self._archive = self._archive, None
        if archive is not None:
            archive.coppice_lost = self.name
            _lose(archive.fo)
            for writer in self._member, archive.zip:
                with suppress(ValueError):  # Each writes its last bytes to the file that is closed.
                    writer.close()
        super().close()


def _lose(file: Any) -> None:
    """Closes a file of ours or of a cache without saving it, and fails its transaction."""
    if is_cached(file):
        Cached(file).close()
        if file.coppice_awaited:
            file.coppice_awaited.lost = True
    else:
        file.discard()
        file.file.lost = True


def writes_archive(fs: Any, mode: str) -> bool:
    """Tells whether this mode writes a member of an archive that is bound for a tree."""
    if not isinstance(fs, ZipFileSystem) or fs.mode == "r" or "w" not in mode:
        return False
    return is_cached(fs.fo) or isinstance(getattr(fs.fo, "file", None), RawFile)


def _begin_many(opened: Any, *args: Any, **kwargs: Any) -> None:
    """`fsspec.open` comes here with the archive that it has opened for one member, and that nobody else will close."""
    _plain_begin_many(opened, *args, **kwargs)
    if writes_archive(opened.fs, opened.mode) and not hasattr(opened.fs, "coppice_listed"):
        opened.fs.coppice_listed = True  # A slice of the list comes here too.
        if len(opened) == 1:
            opened[0].coppice_saves_archive = True


def _drop_archive(archive: Any) -> None:
    if not hasattr(archive, "coppice_lost"):
        _plain_drop_archive(archive)


def _close_archive(archive: Any) -> None:
    """fsspec would close the file beneath only when the archive is collected, which may be too late to save it."""
    if hasattr(archive, "coppice_lost"):
        raise ValueError(f"the archive was not saved, since its member {archive.coppice_lost} was left unfinished")
    _plain_close_archive(archive)
    if archive.mode != "r" and isinstance(archive.of, OpenFile) and is_ours(archive.of.fs):
        archive.of.close()


def install() -> None:
    OpenFiles.__init__ = _begin_many
    ZipFileSystem.close, ZipFileSystem.__del__ = _close_archive, _drop_archive
