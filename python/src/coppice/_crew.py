"""Which threads work for a transaction.

In fsspec a transaction belongs to the file system object, so that the threads of dask, zarr and pyarrow can join it.
A thread that only shares the object must not: it would be told that its file is saved, and lose that if the
transaction fails. So membership is handed on with the work: to a thread that a member starts, a job or a callback
that it gives to a pool, and a coroutine that it schedules.
"""

import asyncio
import functools
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar
from multiprocessing.pool import Pool, ThreadPool
from typing import Any

_crews: ContextVar[frozenset["Crew"]] = ContextVar("coppice.crews", default=frozenset())


class Crew:
    """Has the thread that has begun a transaction, and the work that it has handed to others since."""

    def __init__(self) -> None:
        self.leader: threading.Thread | None = None  # It is set while the transaction is under way.
        self._task: asyncio.Task[Any] | None = None

    def gather(self) -> None:
        _hook_threads()
        self.leader, self._task = threading.current_thread(), _current_task()
        _led.add(self)
        _crews.set(_of_caller())

    def dismiss(self) -> None:
        self.leader = self._task = None
        _led.discard(self)

    def is_led_by_caller(self) -> bool:
        """A loop's tasks share its thread, so that counts only once the leader's task has ended, as a cell's does."""
        task = self._task
        return self.leader is threading.current_thread() and (task is None or task.done() or task is _current_task())

    def has_caller(self) -> bool:
        """A thread that Python has not started, as in pyarrow's pool, does not show whose work it does, and counts."""
        native = isinstance(threading.current_thread(), threading._DummyThread)
        return self in _of_caller() or (native and self.leader is not None)


_led: set[Crew] = set()


def _current_task() -> asyncio.Task[Any] | None:
    try:
        return asyncio.current_task()
    except RuntimeError:  # No loop runs in this thread.
        return None


def _of_caller() -> frozenset[Crew]:
    handed = _crews.get()
    return frozenset(crew for crew in _led.copy() if crew in handed or crew.is_led_by_caller())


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


def _hook(kind: type[Any], method: str, **places: int) -> None:
    """Has a method hand on the work that it is given under these names, or at their places among its arguments."""
    plain = getattr(kind, method)

    @functools.wraps(plain)
    def give(self: Any, /, *args: Any, **kwargs: Any) -> Any:
        given = list(args)
        for name, place in places.items() if _led else ():
            if place < len(given):
                given[place] = None if given[place] is None else _handed_on(given[place])
            elif kwargs.get(name) is not None:
                kwargs[name] = _handed_on(kwargs[name])
        return plain(self, *given, **kwargs)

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
    _hook(ThreadPoolExecutor, "submit", fn=0)
    _hook(Future, "add_done_callback", fn=0)
    for method in ("apply_async", "map_async", "starmap_async"):  # ThreadPool inherits these, so they come first.
        _hook(Pool, method, callback=3, error_callback=4)
    for method in ("apply_async", "map", "map_async", "starmap", "starmap_async", "imap", "imap_unordered"):
        _hook(ThreadPool, method, func=0)
