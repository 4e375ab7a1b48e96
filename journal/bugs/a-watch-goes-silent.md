# A watch goes silent

**How it showed.** A watch told nothing, and gave no error, if its server was cut off from the others, or if a firewall forgot its connection.

**Cause.** The server waited for the next commit without ever asking a quorum. The client pinged only its session, which has a connection of its own.

**Fix.** A watch that has had no commit for a second takes a read index, and ends if that fails, so the client goes to another server. gRPC pings the
other connection while a call waits on it, and gives it up after 25 s of silence.

**Test.** `TestAWatchLeavesAServerThatIsCutOffFromTheOthers` and `TestAWatchOutlivesAConnectionThatDiesInSilence`.

**Cost.** An idle watch costs a read index a second, and a ping every ten. If no server has a quorum for longer than the client's timeout, its watch
now ends with an error, where it used to wait in silence.
