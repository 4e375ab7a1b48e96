"""The client of Coppice, a shared file tree with versions in an object store.

    import coppice

    with coppice.Client() as tree:  # It reads COPPICE_SERVER and COPPICE_TOKEN.
        tree.write_text("/runs/42/notes", "aligned")
        tree.create_version("paper", "/runs/42")
        tree.remove_tree("/runs/42")
        print(tree.at("paper").read_text("/runs/42/notes"))
        tree.undelete("/runs/42")

Libraries that use fsspec, such as pandas, take URLs like coppice:///runs/42/notes and coppice://paper@/runs/42/notes.
"""

from ._changes import Transaction
from ._client import Client
from ._errors import (
    ConflictError,
    CorruptError,
    ExpiredError,
    OutcomeUnknownError,
    UnavailableError,
    UnfinishedError,
)
from ._records import Difference, Entry, Event, NamedVersion, TrashItem
from ._view import Path, View

__all__ = [
    "Client",
    "ConflictError",
    "CorruptError",
    "Difference",
    "Entry",
    "Event",
    "ExpiredError",
    "NamedVersion",
    "OutcomeUnknownError",
    "Path",
    "Transaction",
    "TrashItem",
    "UnavailableError",
    "UnfinishedError",
    "View",
]
