"""Maps the SDK's failures to exceptions: Python's own where it has one that means the same."""

import errno


class OutcomeUnknownError(Exception):
    """A change may have been made, or may be yet. It is no OSError, since those mean that it was not."""


class UnavailableError(ConnectionError):
    """No server answered in time. The change was not made, and never will be."""


class ConflictError(OSError):
    """Something has changed since the version that was seen."""


class ExpiredError(OSError):
    """The version is no longer kept, or no version has the name."""


class UnfinishedError(OSError):
    """The file is still being written, or its writer died."""


class CorruptError(OSError):
    """Stored bytes do not match their hash."""


# OSError turns itself into the subclass for its errno, such as FileNotFoundError.
_BY_CODE: dict[str, tuple[type[OSError], int]] = {
    "NOT_FOUND": (OSError, errno.ENOENT),
    "STALE": (OSError, errno.ENOENT),
    "EXISTS": (OSError, errno.EEXIST),
    "DENIED": (OSError, errno.EACCES),
    "NOT_DIRECTORY": (OSError, errno.ENOTDIR),
    "IS_DIRECTORY": (OSError, errno.EISDIR),
    "NOT_EMPTY": (OSError, errno.ENOTEMPTY),
    "CYCLE": (OSError, errno.EINVAL),
    "BUSY": (OSError, errno.EBUSY),
    "OVER_QUOTA": (OSError, errno.EDQUOT),
    "NEEDS_UPGRADE": (OSError, errno.EROFS),
    "UNAVAILABLE": (UnavailableError, errno.EHOSTUNREACH),
    "OVERLOADED": (UnavailableError, errno.EHOSTUNREACH),
    "CONFLICT": (ConflictError, errno.ECANCELED),
    "EXPIRED": (ExpiredError, errno.ESTALE),
    "UNFINISHED": (UnfinishedError, errno.EBUSY),
    "CORRUPT": (CorruptError, errno.EIO),
}


def exception_for(code: str, number: int, text: str, path: str) -> Exception:
    subject = f"{path}: " if path else ""
    if code == "UNKNOWN":
        return OutcomeUnknownError(subject + text)
    if code == "INVALID":
        return ValueError(subject + text)
    kind, number = _BY_CODE.get(code, (OSError, number or errno.EIO))
    return kind(number, text, path) if path else kind(number, text)


def read_only(path: object) -> OSError:
    return OSError(errno.EROFS, "a version cannot be changed", str(path))


def not_found(path: object) -> OSError:
    return FileNotFoundError(errno.ENOENT, "not found", str(path))


def is_refusal(failure: BaseException) -> bool:
    """Tells an answer from an interrupt. The TimeoutError of a signal's handler has no errno."""
    return isinstance(failure, ValueError | TypeError) or (isinstance(failure, OSError) and failure.errno is not None)


def failed(raised: tuple[object, ...]) -> bool:
    """Tells from the arguments of `__exit__` whether a block has raised."""
    return bool(raised and raised[0])


def fail_exit(raised: tuple[object, ...], unsaved: str) -> None:
    """Keeps a program from ending in success, if its `sys.exit` has left a block with something unsaved.

    The block cannot save instead, since nothing tells whether a signal has led to that exit with the work half done.
    """
    if len(raised) > 1 and isinstance(raised[1], SystemExit) and raised[1].code in (0, None):
        raised[1].code = f"{unsaved} was not saved, since sys.exit left its `with` block: exit after the block"
