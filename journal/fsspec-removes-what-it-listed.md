# fsspec removes only what it has listed

fsspec's `rsync`, pyarrow's `delete_dir_contents` and many scripts list a directory, and later remove its entries by name.
A run that was renamed into place in between lost all its files. `fs.rm` got only strings, so it did not know which version they came from.

| option | why not, or why |
|---|---|
| Refuse whatever was moved there in the last minute, as a mount does without a listing. | A copy of over a minute outlasts it, and it refuses a program that is told of a new file and removes it. |
| Patch `rsync` and pyarrow, each by itself. | `fs.rm(fs.find(path))` has the same race, and so has the next library. |
| Return names of a subclass of `str` that carries the version. | Wrappers such as `DirFileSystem` make new strings, and callers would get a type that they do not expect. |
| Remember each listed name. | It holds as much memory as the largest listing, for good. |
| **Remember the version of each listing, by its directory and depth.** | Chosen. None of the others was built. |

A removal sends the version of the last listing that would have shown its path. It first asks whether that version had the path:
otherwise one old listing would make a workflow's later outputs unremovable. That is one more read for each such removal.
If the version has expired, the guard stays. A read, a copy or a move by the same object advances the version for that path, so a queue's consumer
works, while a file that comes behind the read still stays. A `stat` does not, because pyarrow calls `isfile` before each removal.

After 100,000 listed directories, one listing of everything, as old as the oldest, stands for them all. That can only refuse more.

The price is `EBUSY` for a program that lists a name, has another entry moved onto it by somebody else, and removes that unread.
A move through any client of the same process counts as the program's own. Writes are guarded only within `rsync`, by the ids of its listing: programs often list
a directory and then overwrite a file that others publish by renaming, and a mount allows that too.
