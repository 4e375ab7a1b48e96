# A gateway's answers that pass for the store's

A reply to a HEAD has no body, so some of a gateway's own cannot be told from the store's. These are left as they are.

**A 404 for the stop marker.** That is the store hiding an object, by any test that a client can make. The promises assume nothing of how long that lasts.
A recovery does, and [says so](../docs/design/guarantees.md#what-coppice-recover-assumes): the old servers must come to see the marker in the time that it waits, and only revoking their credentials is certain.

**A page with an ETag and exactly the marker's 81 bytes.** [A server](bugs/a-page-of-81-bytes-stopped-a-server.md) and [a recovery](bugs/a-gateways-pages-misled-a-recovery.md) read the content before they stop, or leave no marker.
A recovery's other looks go by the size. It then skips an era, or refuses and can be run again.

**A page in place of `in-use`.** `server.HoldsTree` says yes. A command that needs a place with no tree then refuses, and can be run again.
One that needs the tree's place loses only an early check of `--store`, and only if that flag is wrong at the same moment.
