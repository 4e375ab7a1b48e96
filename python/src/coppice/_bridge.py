"""Runs the Go SDK in a child process, and talks to it. internal/frontend/bridge describes the protocol."""

import errno
import json
import os
import socket
import subprocess
import threading
import warnings
import weakref
from collections.abc import Generator, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple
from urllib.parse import quote, unquote

from ._errors import OutcomeUnknownError, UnavailableError, exception_for

PROGRAM = os.path.join(os.path.dirname(os.path.abspath(__file__)), "coppice")
PIECE = 1 << 20  # A stream travels in frames of this many bytes.
MAX_BODY = 8 << 20
_MAX_IDLE = 64


def unescape(text: str) -> str:
    return unquote(text, errors="surrogateescape")


class Answer(NamedTuple):
    result: Any
    body: bytes
    more: bool


class Channel:
    """One socket to the bridge. It serves one caller at a time, and closing it cancels what it was doing.

    Answers carry no number, and an interrupt can come between any two lines. So a channel counts as out of step from
    before a frame is sent until all that answers it has been read, and one that was left so is never used again.
    """

    def __init__(self, end: socket.socket, process: "subprocess.Popen[bytes]") -> None:
        self.process = process
        self._socket = end
        self._ahead = bytearray()
        self._in_step = True
        end.settimeout(None)
        _channels.add(self)

    def __del__(self) -> None:
        self.close()

    def close(self) -> None:
        self._socket.close()
        self._ahead.clear()

    @property
    def closed(self) -> bool:
        return self._socket.fileno() < 0

    @property
    def ready(self) -> bool:
        return self._in_step and not self.closed

    def send(self, op: str, body: bytes | memoryview = b"", **arguments: object) -> None:
        """Sends one frame. If that fails, the bridge has not got all of it, and so does not act on it."""
        fields = {k: quote(v, errors="surrogateescape") if isinstance(v, str) else v for k, v in arguments.items()}
        line = json.dumps({"op": op, "length": len(body), **fields}, default=int).encode() + b"\n"
        if not self._in_step:
            self.close()
        self._in_step = False
        try:
            self._socket.sendall(line)
            if len(body):
                self._socket.sendall(body)
        except BaseException as failure:
            try:
                if isinstance(failure, ConnectionError) or self.closed:
                    self.receive()  # This raises the reason, if the bridge has left one.
            finally:
                self.close()
            raise
        self._in_step = bool(arguments.get("more"))  # Such a frame gets no answer.

    def receive(self, *, commits: bool = False, into: memoryview | None = None) -> Answer:
        """Returns the next frame. With `into`, its body goes there, and the result is the body's length."""
        try:
            frame = json.loads(self._line())
            body = into[: frame["length"]] if into is not None else memoryview(bytearray(frame["length"]))
            self._fill(body)
        except BaseException as failure:
            lost = isinstance(failure, EOFError | ConnectionError) or self.closed
            self.close()
            if lost and commits:
                raise OutcomeUnknownError("the coppice process ended before it answered") from failure
            if lost:
                why = "an earlier call was cut short, the coppice process has ended, or this one was forked since"
                raise UnavailableError(errno.EPIPE, why) from failure
            raise
        self._in_step = not frame["more"]
        if warning := frame.get("warning"):
            warnings.warn(warning, RuntimeWarning, stacklevel=2)
        if error := frame.get("error"):
            raise exception_for(error["code"], error["errno"], error["text"], unescape(error["path"]))
        if into is not None:
            return Answer(len(body), b"", frame["more"])
        return Answer(frame["result"], bytes(body), frame["more"])

    def ask(self, op: str, body: bytes | memoryview = b"", *, commits: bool = False, **arguments: Any) -> Any:
        self.send(op, body, **arguments)
        return self.receive(commits=commits).result

    def _line(self) -> bytearray:
        while (end := self._ahead.find(b"\n")) < 0:
            data = self._socket.recv(1 << 16)
            if not data:
                raise EOFError
            self._ahead += data
        line = self._ahead[:end]
        del self._ahead[: end + 1]
        return line

    def _fill(self, body: memoryview) -> None:
        filled = min(len(body), len(self._ahead))
        body[:filled] = self._ahead[:filled]
        del self._ahead[:filled]
        while filled < len(body):
            count = self._socket.recv_into(body[filled:], 0, socket.MSG_WAITALL)
            if not count:
                raise EOFError
            filled += count


def _umask() -> int:
    with suppress(OSError, IndexError), open("/proc/self/status", "rb", buffering=0) as status:
        return int(status.read(256).split(b"\nUmask:")[1].split()[0], 8)
    mask = os.umask(0o077)  # Elsewhere, to read it is to change it for a moment.
    os.umask(mask)
    return mask


class _Child:
    """One run of the bridge. It ends when its control socket closes, and so at the latest with this process."""

    def __init__(self, environment: dict[str, str], timeout: float) -> None:
        self.idle: list[Channel] = []
        self._umask = _umask()
        self.control, theirs = socket.socketpair()
        self.control.settimeout(None)
        with theirs:
            # In a session of its own, it outlives the Ctrl-C that interrupts one call in a notebook.
            self.process = subprocess.Popen(
                [PROGRAM, "bridge", f"--timeout={timeout:f}s"],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                cwd="/",
                env={**os.environ, **environment},
                start_new_session=True,
            )
        self.stop = weakref.finalize(self, _stop, self.control, self.process, os.getpid())

    def channel(self) -> Channel:
        """Returns a channel, once the child has this process's present umask."""
        channel, umask = self._any_channel(), _umask()
        if umask != self._umask:
            self._umask = -1  # If this is cut short, nobody knows which it has.
            channel.ask("umask", umask=umask)
            self._umask = umask
        return channel

    def _any_channel(self) -> Channel:
        if self.idle:
            return self.idle.pop()
        ours, theirs = socket.socketpair()
        channel = Channel(ours, self.process)
        with theirs, suppress(ConnectionError):  # If it has died, the channel's first use says so.
            socket.send_fds(self.control, [b"c"], [theirs.fileno()])
        return channel


def _stop(control: socket.socket, process: "subprocess.Popen[bytes]", parent: int) -> None:
    control.close()
    if os.getpid() != parent:
        process.returncode = 0  # It is not this process's to wait for.
        return
    try:
        process.wait(10)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


class Bridge:
    """Lends channels to any number of threads. It starts a new child after a fork, or if the last has died."""

    def __init__(self, environment: dict[str, str], timeout: float) -> None:
        self._settings = (environment, timeout)
        self.servers = ",".join(sorted(map(str.strip, environment["COPPICE_SERVER"].split(","))))
        self._child: _Child | None = None
        self._closed = False
        with _lock:
            _bridges.add(self)

    def __reduce__(self) -> tuple[Any, ...]:
        return Bridge, self._settings

    def close(self) -> None:
        with _lock:
            self._closed = True
        self.stop_child()

    def stop_child(self) -> None:
        child, self._child = self._child, None
        if child:
            child.stop()

    def take(self) -> Channel:
        with _lock:
            if self._closed:
                raise ValueError("the client is closed")
            if not self._child or self._child.process.poll() is not None:
                self._child = _Child(*self._settings)
            return self._child.channel()

    def give_back(self, channel: Channel) -> None:
        """Takes back a channel whose last call has been answered in full."""
        with _lock:
            if self._child and self._child.process is channel.process and len(self._child.idle) < _MAX_IDLE:
                self._child.idle.append(channel)
            else:
                channel.close()

    @contextmanager
    def lend(self) -> Iterator[Channel]:
        channel = self.take()
        try:
            yield channel
        except BaseException:
            channel.close()
            raise
        self.give_back(channel)

    def ask(self, op: str, **arguments: Any) -> Any:
        with self.lend() as channel:
            return channel.ask(op, **arguments)

    def answers(self, op: str, **arguments: Any) -> Generator[Answer, None, None]:
        """Yields the frames of an answer that has several."""
        with self.lend() as channel:
            channel.send(op, **arguments)
            while (answer := channel.receive()).more:
                yield answer


# A fork waits for this lock, so that every socket which it copies is in one of these sets.
_lock = threading.RLock()
_bridges: weakref.WeakSet[Bridge] = weakref.WeakSet()
_channels: weakref.WeakSet[Channel] = weakref.WeakSet()


def _leave_the_parents_sockets() -> None:
    _lock.release()
    for channel in list(_channels):
        channel.close()
    for bridge in list(_bridges):
        bridge.stop_child()


os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_leave_the_parents_sockets)
