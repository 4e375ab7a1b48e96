#!/usr/bin/env python3
"""Records on another machine what programs on mounts were told, and checks the tree against that.

    witness.py record PORT LOG
    witness.py work HOST:PORT SECONDS DIR LOCK_DIR MACHINE OTHER_MACHINE...
    witness.py check LOG DIR PATH

DIR and LOCK_DIR are one directory through two mounts, since a mount that has lost a lock fails every change.
PATH is that directory in the tree. A program goes on only once the recorder has its last line,
so the log's order is that of real time, and a destroyed machine leaves one call of each program in doubt.
"""
import collections, errno, fcntl, hashlib, itertools, json, os, random, socket, socketserver, subprocess, sys, threading, time
from concurrent.futures import ThreadPoolExecutor

SLOT, PIECE, QUIET_DIRS = 48, 40_000, 48


def noise(key, size):
    return hashlib.shake_128(key.encode()).digest(size)


def body(key):
    dice = random.Random(key)
    return noise(key, dice.randint(1, dice.choices([300, 4096, 200_000, 3_000_000], [700, 250, 48, 2])[0]))


def write(path, data, flags=os.O_TRUNC):
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | flags, 0o644)
    try:
        assert os.write(fd, data) == len(data)
    finally:
        os.close(fd)


def read(path):
    try:
        with open(path, 'rb') as f:
            return f.read()
    except FileNotFoundError:
        return None


def record(port, log):
    out, turn = open(log, 'ab', buffering=0), threading.Lock()

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            for line in self.rfile:
                if line.endswith(b'\n'):
                    with turn:
                        out.write(b'%.3f %s' % (time.time(), line))
                    self.wfile.write(b'.')

    socketserver.ThreadingTCPServer.request_queue_size = 256
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer(('', int(port)), Handler).serve_forever()


class Program:
    def __init__(self, recorder, who, top, until):
        host, port = recorder.split(':')
        self.link, self.who, self.top, self.until = socket.create_connection((host, int(port))), who, top, until

    def say(self, *words):
        self.link.sendall(json.dumps([self.who, *words]).encode() + b'\n')
        assert self.link.recv(1)

    def turns(self, pause=0):
        for k in itertools.count(1):
            if time.time() > self.until:
                return
            yield k
            time.sleep(pause)

    def files(self):
        os.mkdir(d := f'{self.top}/files/{self.who}')
        for k in self.turns():
            steps = [('create', lambda: write(f'{d}/{k}.tmp', body(f'{self.who} {k} create'), os.O_EXCL)),
                     ('rename', lambda: os.rename(f'{d}/{k}.tmp', f'{d}/{k}')),
                     ('rewrite', lambda: write(f'{d}/{k}', body(f'{self.who} {k} rewrite'))),
                     ('unlink', lambda: os.unlink(f'{d}/{k}'))]
            for name, step in steps[:k % 4 + 1]:
                self.say('file?', k, name)
                step()
                self.say('file!', k, name)

    def count(self, name, k, data):
        write(f'{self.top}/counts/{self.who}.tmp', data)
        self.say('count?', name, k)
        os.rename(f'{self.top}/counts/{self.who}.tmp', f'{self.top}/counts/{name}')
        self.say('count!', name, k)

    def busy(self):
        name = f'{self.who}/n'
        os.mkdir(f'{self.top}/counts/{self.who}')
        for k in self.turns():
            self.count(name, k, b'%10d' % k + body(f'{name} {k}'))

    def quiet(self):
        """Changes each directory so rarely that readers have it on lease."""
        for i in range(QUIET_DIRS):
            os.makedirs(f'{self.top}/counts/{self.who}/{i}')
        for k in self.turns(1.5):
            self.count(f'{self.who}/{k % QUIET_DIRS}/n', k, b'.' * k)

    def reader(self):
        top = f'{self.top}/counts'
        for _ in self.turns(0.1):
            self.say('look')
            seen = {}
            for name in (f'{d}/n' for d in os.listdir(top) if d.endswith('busy')):
                data = read(f'{top}/{name}')
                seen[name] = 0 if data is None else int(data[:10])
                assert data is None or data[10:] == body(f'{name} {seen[name]}'), name
            self.say('saw', seen)

    def statter(self):
        """Asks only what a lease can answer, so that it goes on for as long as its mount lets it."""
        time.sleep(8)
        top = f'{self.top}/counts'
        names = [f'{d}/{i}/n' for d in os.listdir(top) if d.endswith('quiet') for i in range(QUIET_DIRS)]
        # A thread that waits for the servers must not hold up the other names.
        def watch(name):
            p = Program('%s:%d' % self.link.getpeername(), f'{self.who}:{name}', self.top, self.until)
            for _ in p.turns(0.4):
                p.say('look')
                try:
                    size = os.stat(f'{top}/{name}').st_size
                except FileNotFoundError:
                    size = 0
                p.say('saw', {name: size})
        list(ThreadPoolExecutor(len(names)).map(watch, names))

    def append(self):
        for k in self.turns(0.05):
            self.say('append?', k)
            write(f'{self.top}/log', f'{self.who} {k}\n'.encode(), os.O_APPEND)
            self.say('append!', k)

    def stream(self):
        fd = os.open(f'{self.top}/streams/{self.who}', os.O_WRONLY | os.O_CREAT, 0o644)
        for k in self.turns(0.2):
            assert os.write(fd, noise(f'{self.who} {k}', PIECE)) == PIECE
            if k % 3 == 0:
                os.fsync(fd)
                self.say('synced!', k)
        os.close(fd)
        self.say('synced!', k)

    def locker(self, name, lock, keep=False):
        """Under the lock, writes its name in the file's next slot. One that keeps the lock goes on doing so."""
        for _ in self.turns(0.3):
            fd = None
            try:
                fd = os.open(f'{self.top}/locks/{name}', os.O_RDWR | os.O_CREAT, 0o644)
                self.say('lock?', name)
                lock(fd, fcntl.LOCK_EX)
                n = os.fstat(fd).st_size // SLOT
                self.say('locked', name, n)
                for _ in self.turns(0.3) if keep else [1]:
                    assert os.pwrite(fd, self.who.encode().ljust(SLOT), n * SLOT) == SLOT
                    os.fsync(fd) if keep else lock(fd, fcntl.LOCK_UN)
                    self.say('slot!', name, n)
                    n += 1
            except OSError as e:
                self.say('failed', errno.errorcode[e.errno])
            try:
                if fd is not None:
                    os.close(fd)
            except OSError as e:
                self.say('failed', errno.errorcode[e.errno])

    def heir(self, machine):
        time.sleep(8)
        self.locker(machine, fcntl.flock)


def work(recorder, seconds, top, lock_top, machine, *others):
    until, life = time.time() + float(seconds), f'{machine}-{os.urandom(2).hex()}'
    for d in 'files', 'counts', 'streams', 'locks':
        os.makedirs(f'{top}/{d}', exist_ok=True)
    roles = [(f'files{i}', top, Program.files) for i in range(6)]
    roles += [(name, top, getattr(Program, name)) for name in ('busy', 'quiet', 'reader', 'statter', 'append', 'stream')]
    roles += [('flock', lock_top, Program.locker, 'flock', fcntl.flock), ('fcntl', lock_top, Program.locker, 'fcntl', fcntl.lockf),
              ('keeper', lock_top, Program.locker, machine, fcntl.flock, True)]
    roles += [(f'heir-{other}', lock_top, Program.heir, other) for other in others]
    for name, directory, role, *args in roles:
        if os.fork() == 0:
            p = Program(recorder, f'{life}.{name}', directory, until)
            p.say('begin')
            try:
                role(p, *args)
                p.say('end')
            except Exception as e:
                p.say('crashed', f'{e!r} {getattr(e, "filename", "")}')
            os._exit(0)
    for _ in roles:
        os.wait()


def check(log, top, path):
    wrong, counts, failures = [], collections.Counter(), collections.defaultdict(list)
    began, ended, last_heard = set(), set(), {}
    floors, ceiling, looked = collections.defaultdict(list), collections.Counter(), {}
    done, doubt, appended, append_calls, synced = {}, {}, {}, {}, {}
    slots, lock_floor, next_slot, last_slot = {}, {}, collections.Counter(), {}

    def raise_floor(name, k, at):
        if not floors[name] or floors[name][-1][1] < k:
            floors[name].append((at, k))

    for at, line in enumerate(open(log)):
        when, words = line.split(' ', 1)
        who, what, *a = json.loads(words)
        when, life = float(when), who.split('.')[0]
        counts[what] += 1
        last_heard[life] = when
        if what == 'begin':
            began.add(who)
        elif what == 'end':
            ended.add(who)
        elif what == 'crashed' or what == 'failed' and a != ['EIO']:
            wrong.append(f'error: {who} at {when}: {a[0]}')
        elif what == 'failed':
            failures[life].append(int(when))
        elif what == 'file?':
            doubt[who, a[0]] = a[1]
        elif what == 'file!':
            done[who, a[0]] = doubt.pop((who, a[0]))
        elif what == 'count?':
            ceiling[a[0]] = a[1]
        elif what == 'count!':
            raise_floor(*a, at)
        elif what == 'look':
            looked[who] = at
        elif what == 'saw':
            for name, k in a[0].items():
                floor = next((k for since, k in reversed(floors[name]) if since < looked[who]), 0)
                if not floor <= k <= ceiling[name]:
                    wrong.append(f'stale: {who} at {when} saw {name} = {k}, outside {floor} to {ceiling[name]}')
                raise_floor(name, k, at)
        elif what == 'append?':
            append_calls[f'{who} {a[0]}'] = at
        elif what == 'append!':
            appended[f'{who} {a[0]}'] = at
        elif what == 'synced!':
            synced[who] = a[0]
        elif what == 'lock?':
            lock_floor[who] = next_slot[a[0]]
        elif what == 'locked' and a[1] < lock_floor[who]:
            wrong.append(f'lock: {who} at {when} found {a[1]} slots of {lock_floor[who]}')
        elif what == 'slot!':
            name, n = a
            if (name, n) in slots:
                wrong.append(f'lock: {slots[name, n]} and {who} both wrote slot {n} of {name}')
            slots[name, n], next_slot[name] = who, max(next_slot[name], n + 1)
            before, since = last_slot.get(name, (who, 0))
            if before != who and before.endswith('keeper') and before not in ended:
                print(f'the lock of {before} passed on at {when:.0f}, {when - since:.1f} s after its last write')
            last_slot[name] = who, when

    listing = subprocess.run(['coppice', 'ls', '-R', '--json', path], check=True, stdout=subprocess.PIPE).stdout
    entries = {e['path'].removeprefix(path + '/'): e for e in map(json.loads, listing.splitlines())}
    unfinished = {name for name, e in entries.items() if e.get('unfinished')}
    newest = {who: k for who, k in done}

    def check_file(key):
        who, k = key
        names = f'files/{who}/{k}.tmp', f'files/{who}/{k}'
        first, second = body(f'{who} {k} create'), body(f'{who} {k} rewrite')
        states = {None: (None, None), 'create': (first, None), 'rename': (None, first), 'rewrite': (None, second), 'unlink': (None, None)}
        found, is_open = tuple(read(f'{top}/{name}') for name in names), not unfinished.isdisjoint(names)
        if found == states[done.get(key)]:
            # A mount that dies within a commit of a close may leave all the bytes as unfinished.
            just_closed = who not in ended and newest.get(who) == k and done[key] != 'rename'
            return is_open and not just_closed and f'unfinished: {names[1]} after {done.get(key)}'
        if key in doubt and found == states[doubt[key]]:
            return None
        if is_open and doubt.get(key) in ('create', 'rewrite'):
            if all(f is None if w is None else f is not None and w.startswith(f) for f, w in zip(found, states[doubt[key]])):
                return None
        return f'file: {names[1]} after {done.get(key)} has sizes {[f and len(f) for f in found]}'

    wrong += filter(None, ThreadPoolExecutor(32).map(check_file, done.keys() | doubt.keys()))
    for name, steps in floors.items():
        data = read(f'{top}/counts/{name}') or b''
        k = int(data[:10] or 0) if 'busy' in name else len(data)
        if not steps[-1][1] <= k <= ceiling[name]:
            wrong.append(f'count: {name} is {k}, and was {steps[-1][1]}')

    lines, latest_call = read(f'{top}/log').decode().splitlines(), 0
    wrong += [f'append: "{line}" is there {n} times' for line, n in collections.Counter(lines).items() if n > 1 or line not in append_calls]
    wrong += [f'append: "{line}" is lost' for line in appended.keys() - set(lines)]
    for line in lines:
        if appended.get(line, latest_call) < latest_call:
            wrong.append(f'append: "{line}" follows one that began after it')
        latest_call = max(latest_call, append_calls.get(line, 0))

    for who, k in synced.items():
        data = read(f'{top}/streams/{who}') or b''
        written = b''.join(noise(f'{who} {i}', PIECE) for i in range(1, k + 4))
        if len(data) < k * PIECE or not written.startswith(data):
            wrong.append(f'stream: {who} has {len(data)} bytes, which lack some of the {k * PIECE} synced')
        whole = subprocess.run(['coppice', 'cat', f'{path}/streams/{who}'], capture_output=True).returncode == 0
        if whole != (who in ended) or whole == (f'streams/{who}' in unfinished):
            wrong.append(f'stream: {who} is whole: {whole}; was closed: {who in ended}')

    contents = {name: read(f'{top}/locks/{name}') or b'' for name in next_slot}
    wrong += [f'lock: slot {n} of {name} is not that of {who}' for (name, n), who in slots.items()
              if contents[name][n * SLOT:(n + 1) * SLOT] != who.encode().ljust(SLOT)]
    for name in next_slot:
        with open(f'{top}/locks/{name}', 'r+b') as f:
            try:
                fcntl.flock(f, fcntl.LOCK_EX | fcntl.LOCK_NB)
                fcntl.lockf(f, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                wrong.append(f'lock: {name} is still held')

    print('events:', dict(counts))
    print('acknowledged:', sum(n for what, n in counts.items() if what.endswith('!')), 'in doubt:', len(doubt))
    print('never ended:', {life: (n, int(last_heard[life])) for life, n in collections.Counter(w.split('.')[0] for w in began - ended).items()})
    print('seconds with EIO under a lock:', {life: sorted(set(times)) for life, times in failures.items()})
    print('unfinished:', sorted(unfinished))
    kinds = collections.defaultdict(list)
    for line in wrong:
        kinds[line.split(':')[0]].append(line)
    for some in kinds.values():
        print(f'{len(some)} such as', *some[:5], sep='\n    ')
    print('wrong:', len(wrong))
    sys.exit(bool(wrong))


if __name__ == '__main__':
    {'record': record, 'work': work, 'check': check}[sys.argv[1]](*sys.argv[2:])
