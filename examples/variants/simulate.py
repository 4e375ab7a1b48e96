#!/usr/bin/env python3
"""Write a small genome, and paired reads of samples that differ from it, into a directory.

The same seed gives the same files. planted.tsv lists the differences.
"""

import pathlib
import random
import sys

SAMPLES = ["ash", "hazel", "willow"]
GENOME = 100_000
VARIANTS = 40  # in each sample
DEPTH, READ, FRAGMENT, ERRORS = 20, 100, 300, 0.002
COMPLEMENT = str.maketrans("ACGT", "TGCA")


def other(rng, base):
    return rng.choice("ACGT".replace(base, ""))


def sequence(rng, bases):
    return "".join(other(rng, b) if rng.random() < ERRORS else b for b in bases)


def write_reads(rng, genome, first, second):
    for n in range(GENOME * DEPTH // (2 * READ)):
        length = int(rng.gauss(FRAGMENT, 20))
        start = rng.randrange(GENOME - length)
        fragment = genome[start : start + length]
        mates = fragment[:READ], fragment[-READ:].translate(COMPLEMENT)[::-1]
        for file, mate in zip((first, second), mates):
            file.write(f"@r{n}\n{sequence(rng, mate)}\n+\n{'I' * READ}\n")


def main(out, seed=1):
    rng, out = random.Random(int(seed)), pathlib.Path(out)
    out.mkdir(parents=True, exist_ok=True)
    reference = "".join(rng.choices("ACGT", k=GENOME))
    (out / "genome.fa").write_text(f">chr1\n{reference}\n")
    planted = []
    for sample in SAMPLES:
        genome = list(reference)
        for at in rng.sample(range(1000, GENOME - 1000, 50), VARIANTS):
            genome[at] = other(rng, reference[at])
            planted.append(f"{sample}\t{at + 1}\t{reference[at]}\t{genome[at]}\n")
        with open(out / f"{sample}_1.fq", "w") as first, open(out / f"{sample}_2.fq", "w") as second:
            write_reads(rng, "".join(genome), first, second)
    (out / "planted.tsv").write_text("".join(sorted(planted)))


if __name__ == "__main__":
    main(*sys.argv[1:])
