# A client's later writes kept out the one that it waited for

**How it showed.** By reading, and then on the reply cache alone. A client asks what became of a change of a mark until it has an answer, and the servers keep all its later outcomes meanwhile.
If 65,536 of those came first, the question was refused as overloaded, and so was every other write of that client, until the servers forgot it after ten minutes.

**Cause.** The bound on a client's outcomes also refused the one write that would have let them go.

**Fix.** A write that later ones have overtaken has twice the bound. Without any, a client could make the committer shift a very long list for each write.

**Test.** `TestTheWriteThatAClientWaitsForIsNotKeptOutByItsLaterOnes` in `engine/commitlog`.

**Cost.** One client can hold twice as many outcomes, within the same share of its token.
