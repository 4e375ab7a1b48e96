# `mv FILE /archive/` made a file named `/archive`

**How it showed.** With no such directory, it exited with 0. With `--replace` in a loop, each file sent the one before to the trash. So did `cp` and `put -r` of a file make that name.
So did `resave KEPT /rescued/`, and the next kept file's changes then went into the same file.
So did `trash restore` of a file, by its path or its id, and `ln -s`, which the first fix passed over.

**Cause.** The last slash was taken off every path, since shells put one after a directory. Only `put` without `-r` looked at it first.

**Fix.** A destination that ends in a slash is a mistake of usage unless the source is a directory.

**Test.** `cli/testdata/final_slash.txt`.

**Cost.** With such a slash, `mv` and `cp` look at the source first, which takes the right to read it.
