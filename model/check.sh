#!/usr/bin/env bash
# Checks every Promela model in this directory, or the ones named. Needs spin and cc.
#
# A model lists its own runs in comments, each with the flags for spin:
#
#   // check: pass -DN=3          the whole state space must hold no error
#   // check: fail -DSOME_BUG     an assertion must be violated
#
# Words after the flags are for the reader. A model needs a run of each kind.
set -euo pipefail

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# verdict prints pass, fail, or why the search proves neither.
verdict() {
	if grep -q 'assertion violated' "$1"; then
		echo fail
	elif grep -qE 'depth too small|out of memory|Search not completed' "$1" || ! grep -q 'errors: 0' "$1"; then
		echo inconclusive
	else
		echo pass
	fi
}

# run checks one variant: run MODEL pass|fail FLAG...
run() {
	local model=$1 want=$2 dir got
	shift 2
	dir=$(mktemp -d -p "$work")
	cp "$model" "$dir/model.pml"
	(
		cd "$dir"
		spin "$@" -a model.pml &&
			cc -O2 -w -DSAFETY -DNOFAIR -DMEMLIM=4096 -o pan pan.c &&
			./pan -n -m2000000 -w24
	) >"$dir/output" 2>&1 || true
	got=$(verdict "$dir/output")
	if [[ $got != "$want" ]]; then
		cat "$dir/output"
		echo "WRONG $(basename "$model") $*: wanted $want, got $got"
		return 1
	fi
	echo "ok    $(basename "$model") $*: $got, $(awk '/states, stored/ {print $1}' "$dir/output") states"
}

(($#)) || set -- "$(dirname "$0")"/*.pml
status=0
pids=()
for model; do
	for want in pass fail; do
		if ! grep -q "check: $want" "$model"; then
			echo "WRONG $model has no run that should $want"
			status=1
		fi
	done
	while read -r want words; do
		read -ra flags <<<"$(grep -oE '(^| )-D[^ ]+' <<<"$words" | tr -d '\n')"
		run "$model" "$want" "${flags[@]}" &
		pids+=($!)
	done < <(sed -nE 's,^ *(//|/?\*) *check: (pass|fail),\2,p' "$model")
done
for pid in "${pids[@]}"; do
	wait "$pid" || status=1
done
exit $status
