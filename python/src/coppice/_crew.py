"""Which threads work for a transaction.

In fsspec a transaction belongs to the file system object, so that the threads of dask, zarr and pyarrow can join it.
A thread that only shares the object must not: it would be told that its file is saved, and lose that if the
transaction fails. So membership is handed on with the work: to a thread that a member starts, a job that it gives
to a pool, and a coroutine that it schedules.
"""

import functools
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from multiprocessing.pool import ThreadPool
from typing import Any

_crews: ContextVar[frozenset["Crew"]] = ContextVar("coppice.crews", default=frozenset())


class Crew:
    """Has the thread that has begun a transaction, and the work that it has handed to others since."""

    def __init__(self) -> None:
        self.leader: threading.Thread | None = None  # It is set while the transaction is under way.

    def gather(self) -> None:
        _hook_threads()
        self.leader = threading.current_thread()
        _led.add(self)
        _crews.set(_of_caller())

    def dismiss(self) -> None:
        self.leader = None
        _led.discard(self)

    def has_caller(self) -> bool:
        """A thread that Python has not started, as in pyarrow's pool, does not show whose work it does, and counts."""
        native = isinstance(threading.current_thread(), threading._DummyThread)
        return self in _of_caller() or (native and self.leader is not None)


_led: set[Crew] = set()


def _of_caller() -> frozenset[Crew]:
    thread, handed = threading.current_thread(), _crews.get()
    return frozenset(crew for crew in _led.copy() if crew in handed or crew.leader is thread)


def _handed_on(work: Callable[..., Any]) -> Callable[..., Any]:
    """Returns work that is done for the caller's transactions and no others, whichever thread does it."""
    crews = _of_caller()

    def run(*args: Any, **kwargs: Any) -> Any:
        before = _crews.set(crews)
        try:
            return work(*args, **kwargs)
        finally:
            _crews.reset(before)

    return run


def _hook_pool(kind: type[Any], method: str) -> None:
    plain = getattr(kind, method)

    @functools.wraps(plain)
    def give(pool: Any, /, *args: Any, **kwargs: Any) -> Any:
        if _led and args:
            args = (_handed_on(args[0]), *args[1:])
        elif _led and "func" in kwargs:
            kwargs["func"] = _handed_on(kwargs["func"])
        return plain(pool, *args, **kwargs)

    setattr(kind, method, give)


@functools.cache
def _hook_threads() -> None:
    """A program that begins no transaction keeps the standard library as it is."""
    plain_start = threading.Thread.start

    @functools.wraps(plain_start)
    def start(thread: Any) -> None:
        if _of_caller():
            work = _handed_on(thread.run)

            def run() -> None:
                try:
                    work()
                finally:
                    vars(thread).pop("run", None)  # It refers to the thread, which would wait for the collector.

            thread.run = run
        plain_start(thread)

    threading.Thread.start = start  # type: ignore[method-assign, assignment]
    _hook_pool(ThreadPoolExecutor, "submit")
    for method in ("apply_async", "map", "map_async", "starmap", "starmap_async", "imap", "imap_unordered"):
        _hook_pool(ThreadPool, method)
