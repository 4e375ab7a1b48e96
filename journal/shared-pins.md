# One pin for each version that a client reads

**The problem.** Each reader had a pin of its own, taken 3 s after it began. Wherever one reader handed a version to another, the first pin could be dropped before the second was committed. There were four such places. And 256,000 open files were 256,000 leases, against a limit of 250,000 that writes shared.

| option | why it lost or won |
|---|---|
| Keep the first pin until the file closes. | It mends one of the four places, and doubles the pins of a mount. |
| Have each hand-over wait for the next pin. | A read would then need a quorum. |
| A pin for a range of versions. | It would bound the pins of a client at one, but changes the stored format, and keeps every version between. |
| **Count the readers of each version, and keep one pin while there are any.** | No hand-over can lapse, whoever writes the next one. It was already done for versions before the horizon. |

A pin is due 3 s after its version began to have readers, so a chain of brief readers is pinned like a long one. If the history is shortened, all that is being read is pinned as soon as the client hears of that, with its next answer.

**A wrong guess.** Sharing seemed enough for the limit, since in the test all inputs are opened in a few versions. On a busy tree each open has another version, so the count can still be that of the open files. Pins therefore have a count of their own, with the same limit.

**Cost.** A mutex and a map entry for each open and save. A token may hold twice as many rows of the catalog.
