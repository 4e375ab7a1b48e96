# Watchers exhaust a server's memory

**How it showed.** On a real server that was limited to 6 GB, in three ways:

- A read-only token opened 400 watches from a version 30 commits back, and the server died.
- 4,000 watchers and one write of 3,000 `mkdir -p` killed it too.
- 60 ordinary watchers of a quiet directory, begun one after another beside heavy writes elsewhere, kept 2 GB for as long as they lasted.

**Cause.** Each watcher decoded up to 128 old commits for itself, and made all the events of a commit, before anything was charged.
And a watch kept the state that it had begun in, only for its number. That has every commit since a checkpoint.

**Fix.** A feed charges for each commit that it asks for, and for each that it has decoded. Only the first of a stride is needed, and the rest is left out if there is no room.
Eight commits are decoded at a time. Many events are counted and charged before they are made. A piece that is needed counts for at most an eighth of the limit,
so no commit stops a watcher for good. A watch keeps no state, and none of the tail's commits while it waits for its client.

**Tests.** `watchers_memory_test.go` in `engine/access`. The three cases now peak at 1.0 GB with 4,000 watchers, at 1.7 GB, and at what the writes take alone.

**Cost.** A watcher for which there is no room is refused as overloaded, and the SDK resumes it. A commit with over 256 events for a watcher is gone through twice.
