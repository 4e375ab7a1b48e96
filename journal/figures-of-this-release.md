# The figures of this release, run by run

Every run is of `coppice bench` with default settings, on a virtual machine of 32 cores (AMD EPYC, 128 GiB, Linux 6.18) that ran nothing else. Its host had other tenants.
Latencies are in ms, and a p99 over 250 is in bold.

## What holds

At 456d5858, one run of 20 s each. No run had an error or a wrong answer.

| `lab` | offered and answered | write p50 | write p99 | read p99 |
|---|---|---|---|---|
| `--via mount` | 16,000 | 116 | **348** | 193 |
| | 12,000 | 94 | 218 | 77 |
| with `--kernel-names` | 20,000 | 124 | **257** | 108 |
| | 16,000 | 109 | 231 | 93 |
| through the SDK | 200,000 | 90 | **317** | 238 |
| | 150,000 | 53 | 111 | 39 |

## Ten minutes

At 0ffe646c `lab --via mount --rate 12000` was sustained, with 37 collections: write p50 81, write p99 145, read p99 29.
