# Does overload feed itself?

Ghosts answered 7,124 operations a second at an offered 8,000, and 928 at 15,000. Most of that was [the benchmark's count](bugs/the-benchmark-did-not-count-its-backlog.md).

These are single runs on six cores of a busy machine, with `--rtt 4ms --entries 100000 --large-run 10000`, 8 s of warm-up and 12 s measured.

| | offered | workers | answered | carried |
|---|---|---|---|---|
| the SDK | 80,000 | 16,000 | 71,241 | 78,825 |
| | 160,000 | 60,000 | 25,846 | 75,944 |
| 16 real mounts, `--allow-other` | 6,000 | 1,500 | 3,224 | 4,479 |
| | 12,000 | 3,000 | 1,184 | 4,938 |
