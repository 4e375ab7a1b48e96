"""Which paths an fsspec call means, and where each goes.

These are the rules of fsspec's base class, with one difference: a name such as "plate[1]" is a pattern only if nothing
has just that name. Each function takes the file system of the sources, which may be the local one.
"""

import os
import posixpath
from collections.abc import Callable, Container
from contextlib import suppress
from glob import has_magic
from pathlib import PurePosixPath
from typing import Any

from fsspec.utils import other_paths, stringify_path

from ._errors import not_found


def listed(paths: Any) -> list[str]:
    return [stringify_path(path) for path in ([paths] if isinstance(paths, str | os.PathLike) else paths)]


def is_pattern(fs: Any, path: str) -> bool:
    try:
        return has_magic(path) and not fs.lexists(path)
    except (PermissionError, ValueError):  # A pattern may be too long for a name, or lie above what may be read.
        return True


def is_beneath(path: str, directories: Container[str]) -> bool:
    while path != posixpath.dirname(path):
        path = posixpath.dirname(path)
        if path in directories:
            return True
    return False


def outermost(paths: list[str]) -> list[str]:
    """Leaves out the paths that lie beneath another."""
    every = set(paths)
    return [path for path in paths if not is_beneath(path, every)]


def expand(
    fs: Any, paths: Any, recursive: bool = False, maxdepth: int | None = None, *, heed_slash: bool = False
) -> list[str]:
    """With `heed_slash`, a pattern that ends in a slash matches only directories, as it does in `glob`."""
    if maxdepth is not None and maxdepth < 1:
        raise ValueError("maxdepth must be at least 1")
    found: set[str] = set()
    for given in listed(paths):
        path = fs._strip_protocol(given)
        if is_pattern(fs, path):
            any_kind = not (heed_slash and given.endswith("/"))
            infos = fs.glob(path, maxdepth=maxdepth, detail=True)
            matches = [name for name, info in infos.items() if any_kind or info["type"] == "directory"]
            depth = None if maxdepth is None else maxdepth - 1
        else:
            matches = [path] if not recursive or fs.exists(path) else []
            depth = maxdepth
        found.update(matches)
        if recursive and depth != 0:
            for match in matches:
                found.update(fs.find(match, maxdepth=depth, withdirs=True))
    if not found:
        raise not_found(paths)
    return sorted(found)


def pair_up(fs: Any, source: Any, to_fs: Any, to: Any, recursive: bool, maxdepth: int | None) -> list[tuple[str, Any]]:
    """Returns the source and the destination of each file and directory of a copy, in order."""
    source = stringify_path(source) if isinstance(source, str | os.PathLike) else list(source)
    if isinstance(source, list) and isinstance(to, list):
        given = list(zip(map(fs._strip_protocol, source), to, strict=True))
        return _with_contents(fs, given, to_fs, maxdepth) if recursive else given
    single = isinstance(source, str)
    sources = expand(fs, source, recursive, maxdepth)
    if single and not takes_all(source, recursive, maxdepth):
        sources = [path for path in sources if not fs.isdir(path)]
    if not sources:
        return []
    if isinstance(to, list):
        return list(zip(sources, to, strict=True))
    if not single:
        into = True
    elif is_pattern(fs, source):
        into = len(sources) == 1
    elif (source == "." or source.endswith("/")) and (len(sources) > 1 or fs.isdir(sources[0])):
        into = False
    else:
        into = stringify_path(to).endswith("/") or to_fs.isdir(to)
    places = other_paths(sources, to_fs._strip_protocol(to), exists=into, flatten=not single)
    if len(set(places)) < len(places):
        raise ValueError("two of the paths would be copied to the same place, since a list loses its directories")
    return list(zip(sources, places, strict=True))


def _with_contents(fs: Any, given: list[tuple[str, Any]], to_fs: Any, maxdepth: int | None) -> list[tuple[str, Any]]:
    """Adds what is beneath each directory. What the caller has listed too, for the same place, is copied once."""
    pairs = []
    last_source: dict[Any, str] = {}

    def add(source: str, to: Any) -> None:
        place = to_fs._strip_protocol(to) if isinstance(to, str | os.PathLike) else to
        if last_source.get(place) != source:
            last_source[place] = source
            pairs.append((source, to))

    for source, to in given:
        add(source, to)
        beneath = fs.find(source, maxdepth=maxdepth, withdirs=True) if fs.isdir(source) else []
        for path in sorted(set(beneath) - {source}):
            add(path, posixpath.join(stringify_path(to), path.removeprefix(source).lstrip("/")))
    return pairs


def ways_to(pairs: list[tuple[str, Any]], fs: Any, source: Any, to_fs: Any, to: Any) -> list[tuple[str, str]]:
    """Pairs up the directories that a copy makes on the way to its pairs, so each can be as private as its source."""
    if not isinstance(to, str | os.PathLike):
        return _namesakes_above(pairs, fs, to_fs)
    if not isinstance(source, str | os.PathLike):
        return []
    source, to = fs._strip_protocol(source), to_fs._strip_protocol(to)
    ways = set()
    for one, place in pairs:
        while one != source and is_beneath(place, {to}):
            one, place = posixpath.dirname(one), posixpath.dirname(place)
            if place != to or one == source or is_beneath(one, {source}):
                ways.add((one, place))
    return sorted(ways.difference(pairs))


def _namesakes_above(pairs: list[tuple[str, Any]], fs: Any, to_fs: Any) -> list[tuple[str, str]]:
    """Is `ways_to` for a list of destinations. A missing directory stands for the source's if it has the same name."""
    sources = {to_fs._strip_protocol(to): one for one, to in pairs if isinstance(to, str | os.PathLike)}
    seen, ways = set(), {}
    for place, one in sources.items():
        with suppress(PermissionError):  # A token may allow the write and not the look.
            while True:
                one, place = posixpath.dirname(one), posixpath.dirname(place)
                if place in seen or posixpath.basename(one) != posixpath.basename(place):
                    break
                seen.add(place)
                if to_fs.exists(place) or not fs.isdir(one):
                    break
                ways[place] = one
    above = {str(parent) for place in sources for parent in PurePosixPath(place).parents}
    ways.update((place, sources[place]) for place in above.intersection(sources) if fs.isdir(sources[place]))
    return [(ways[place], place) for place in sorted(ways)]


def unentered_links(paths: list[str]) -> set[str]:
    """Returns the local links to directories that a listing has met beneath its top, and has not gone into."""
    every, parents = set(paths), {posixpath.dirname(path) for path in paths}
    linked = (path for path in every - parents if os.path.islink(path) and os.path.isdir(path))
    return {path for path in linked if posixpath.dirname(path) in every}


def takes_all(source: Any, recursive: bool, maxdepth: int | None) -> bool:
    """Tells whether each directory of a copy arrives with all that is beneath it."""
    return isinstance(source, str | os.PathLike) and recursive and maxdepth is None


def by_directory(pairs: list[tuple[str, str]], exists: Callable[[str], bool]) -> list[tuple[str, str]]:
    """Leaves out what is beneath each directory whose destination is free, since that can be copied in one step."""
    parents = {posixpath.dirname(source) for source, _to in pairs}
    whole: set[str] = set()
    kept = []
    for source, to in pairs:
        if is_beneath(source, whole):
            continue
        kept.append((source, to))
        if source in parents and not exists(to):
            whole.add(source)
    return kept
