#!/bin/bash
#SBATCH --array=0-2
#
# Aligns one sample. Its outputs appear together or not at all, and a failed job leaves no part behind.
#
#   sbatch job.sh /mnt/lab/inputs /runs/42
#
# The first argument is a directory that ../variants/simulate.py has filled, and the second a path in the tree.
# Without Slurm, set SLURM_ARRAY_TASK_ID yourself.
set -euo pipefail
inputs=$1 run=$2
reads=("$inputs"/*_1.fq)
sample=$(basename "${reads[SLURM_ARRAY_TASK_ID]}" _1.fq)

align() {
	mkdir -p scratch sorted
	bwa index -p scratch/genome "$1/genome.fa"
	bwa mem scratch/genome "$1/$2"_[12].fq | samtools sort -T scratch/sort -o "sorted/$2.bam"
	samtools index "sorted/$2.bam"
	rm -r scratch # Each task has had its own, which nobody else ever sees.
}
export -f align

# The spool must be on the node's own disk. With exec, Slurm's signals reach the command.
exec coppice run --spool "${TMPDIR:-/tmp}/coppice-$UID" "$run" -- \
	bash -eo pipefail -c 'align "$@"' job "$inputs" "$sample"
