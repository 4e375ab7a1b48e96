# Displaced saves with more edits than fit in a write

**The problem.** A writer whose file has left the tree keeps all its changes, and sends them with every save in case the file's home is lost. A write holds 24,000 edits. Beyond that the client built an item of its own, which [lacked the other writers' bytes](bugs/many-writes-to-a-removed-file-dropped-anothers-part.md).

| option | why it lost or won |
|---|---|
| Mark that item as unfinished. | It is honest, but no item has all the bytes, and the writer does not follow a restore. |
| Send the save in parts, each with a number. | A kept save divides its spans differently from the handle that kept it. A part would pass for the repeat of another, and be dropped. |
| Leave the old edits out, and have the server refuse if it finds no home. | A server of the last release would ignore that, and make a whole item of a part. |
| **Leave them out, mark the save as partial, and let a home that has them take the mark off.** | One save, with the same new edits however it is repeated. An old server leaves the file unfinished. |

The writer saves by itself after 8,000 new ranges, so the new edits always fit. If the answer says that no home was found, the client builds the whole item as before.
A save whose new edits do not fit, as one that the last release has kept, still makes an item of its own. That is unfinished if the writer had shared a home.

**Cost.** One field in the protocol, and no change to what is stored. While a writer has no home, each of its large saves leaves an unfinished item before the whole one.
