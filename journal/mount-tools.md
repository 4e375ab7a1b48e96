# `ln`, extended attributes and `tail -f`

Real tools showed three gaps in the mount. Cromwell's `glob()` links its matches, and returned nothing when `ln` failed. There were
no extended attributes. `tail -f` on another mount saw 0 of 5 lines that a shell appended one by one.

## `ln`

An entry has one name, so `ln` makes a clone. A clone that could be written would let the two names drift apart in silence, so it refuses writes.
Git 2.39.5 compares inode numbers after it links an object in a local clone, and dies if they differ (known from its source, not tried).
Giving the clone its source's number would make `tar` and `cp -a` take two different files for one. So links into git's `objects` directories are still refused, and git copies.

## Extended attributes

Once a file system has them, Linux asks for `security.capability` before every cached write, unless the file system takes the set-id
bits off by itself (`HANDLE_KILLPRIV_V2`). The mount now does. For 30,000 cached writes of 100 bytes, its process made 31,201 reads before and 31,202 after
(`syscr` in `/proc/PID/io`). A write took 134 to 149 µs before and 132 to 143 µs after, on an overloaded machine.

A change commits at once, and does not wait for the file's next save. Otherwise (only argued) a save could fail because the attributes had no room.
A new file is the exception, so that `cp -a` costs no further commit.

## `tail -f`

A reader of an unfinished file already saw it grow. But `echo line >> log` never leaves the file unfinished. Now `fstat` of a file
that has been open for half a second looks for appends, and `tail -f` sees 5 of 5 lines. These options were only argued:

| option | why not |
|---|---|
| Ask at every `fstat`. | Nearly every `open` is followed by one, and would cost two requests. |
| Follow whenever the file has grown. | A database that is changed in place also grows, and its reader would get parts of two versions. |
| Compare the last bytes of both versions. | That misses a change further up. |

Instead a patch's event says where its first change lies, and the mount follows only if no patch began before the reader's end.

## Inode numbers

They are unchanged. A new file gets its number before it has a version, so the mount that made it disagrees with the others.
Renumbering it at its first save would change the number of an open file, which SQLite takes for a move. It needs a number that is stored in the entry.
