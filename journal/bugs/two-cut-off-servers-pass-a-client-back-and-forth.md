# Two servers that are cut off pass a client back and forth

**How it showed.** In the outside check's `five`, one member heard nothing from the others and another's disk failed. The other three went on committing.
Two mounts that no fault touched had no write answered for 12 s, until those faults ended. They lost their locks, so jobs' outputs stayed unfinished or were only in the spool.
With those two faults and 100 idle clients, 14 could not write for 10 s.

**Cause.** Such a server still says hello, and names all that it last knew to be running. At each hello a client moves that server to the front of its order, so the one that it has just left comes second, and is tried next.
It never reaches a third. That takes five members, or servers that only follow: with two of three members cut off, no server would do.

**Fix.** A server that a client has left goes to the end of its order. None of the 100 clients was then held up.

**Test.** `client.TestAClientGetsPastTwoServersThatAreCutOff`.

**Cost.** None that is known.
