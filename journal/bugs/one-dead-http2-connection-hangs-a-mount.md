# One dead HTTP/2 connection hung every transfer of a mount

**Found by** an independent test against real stores.

**How it showed.** A balancer forgot its connections. Reads and writes of large files still hung after 480 s.

**Cause.** Clients spoke HTTP/2 where the store offered it, so every repeat and twin took the one dead connection.

**Fix.** They speak HTTP/1.1, as the servers do. Pings would end the hang too, but a twin needs a connection of its own anyway.

**Test.** `TestAStoreThatOffersHTTP2IsAskedInHTTP1`.
