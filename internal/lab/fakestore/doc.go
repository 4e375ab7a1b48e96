// Package fakestore is an object store that misbehaves in every way that
// Coppice must survive, at stated rates and from a seed.
//
// The model knows nothing of HTTP or disks. Faults states the rates, dice draws
// the fate of each request, keyspace decides which version of a key is seen
// when, and engine joins them. It has two fronts: Server speaks S3 and keeps
// objects on disk; InProcess is an objstore.Store in memory that runs on the
// clock of testing/synctest. A Server also serves an Archive, and is steered
// through Control.
//
// A request's drawn time runs from its arrival, so reading the body, checking
// it and syncing it count towards that time: a request takes the drawn time or
// the real one, whichever is longer. Only the sync of a delete comes on top.
// A read sees the state at its arrival, and a write takes effect at its end,
// even if the caller has hung up by then.
package fakestore
