# A restart of the endpoint ended a delete's guard

**Found by** the outside check, in the scenario `clients` with seed 80109.

**How it showed.** A delete by prefix had listed its keys, a file was moved over one of them, and the endpoint was restarted. The client repeated its request, the delete went on, and it took the file. Both succeeded.

**Cause.** Listings were only in the endpoint's memory, and a delete that goes by none has no guard. A mount does not have this: its restart fails the program.

**Fix.** An endpoint appends each change of a listing or a refusal to a local file before it answers. The next one for that tree, host and address reads it. The time in between counts as no pause,
and a refusal then stands for every connection of its program, since all are new.

| rejected, without being built | why |
|---|---|
| After a start, refuse a delete by name of whatever was moved lately. | It would refuse plain deletes at every start, for as long as a delete can last, and nothing says what "lately" is. |
| Infer the delete from what its token has put in the trash. | That misses a move between the listing and the first removal, and takes all the programs of a token for one. |
| Write the file at shutdown. | A kill leaves none. |
| Keep listings on the servers. | Each would be a commit, and a reader could not list in a full bucket. |

**Test.** The stories of `s3api.TestADeleteTakesNoArrivalThatItDoesNotKnowOf` that have `reboot`.

**Cost.** One `write` for each page that is listed, and one for each listing that a delete goes by. Nothing is synced, so a power cut can lose the last seconds, and a new machine has no file.
The first fix left out what a program had read, and an independent test was then refused an arrival that it had read before the restart.
