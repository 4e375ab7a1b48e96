# Three stalls that were seen once

None lost data or gave a wrong answer, and nothing was changed for them. The figures below are the longest gap between acknowledged writes, in the
simulation with default settings, three members, three writers and the `hostile` store. Each row is 40 runs of a throwaway test.

| what happened | new keys hidden for up to 10 s: median, longest | none hidden: median, longest |
|---|---|---|
| One member is dead, and one is restarted cleanly. | 0.15, 0.5 s | 0.17, 0.5 s |
| The same, and half a second later the other is too. | 0.5, **8.4 s** | 0.47, 0.6 s |
| One link is cut, one way or both. | 0.12, 0.2 s | 0.12, 0.2 s |
| The same, and the third member crashes and starts again. | 1.7, 2.7 s | 1.7, 2.7 s |
| One link is cut, and 5% of all messages are up to 1 s late. | 3.3, **7.0 s** | 2.9, 6.0 s |
| No link is cut, and messages are as late. | 2.6, 4.9 s | 2.7, 7.8 s |

**8.4 s after a clean restart: repeated.** It takes two restarts in a row and a store that hides new keys. The register was back within 10 ms, and the new
committer then waited to read what it builds on. Every server that had held the newest objects in memory had restarted, so the store's delay bounds the wait.
A stopping server could wait until the store shows its objects, but every stop would then take up to that long.

**6.7 s with one link cut: a likely cause.** The cut alone stalled nothing. The one sighting was on overloaded cores, and late messages give gaps
of that size with or without a cut: a leader that is unheard for 0.4 s is replaced, and in the log that was read, leaders changed about once a second.
Overloaded cores themselves were not tried.

**41 s through a mount with the committer paused: not explained.** At 9ef8606, 18 runs of `coppice bench lab --via mount --pause-committer`,
at 500 and 1,500 operations a second, had a longest gap of 1.3 s. It has not been tried since.
