#!/bin/bash
# Torture must be able to start again the servers that it has killed, also while its races hold files open on its mounts.
# A server that inherits such a file cannot begin until the file is saved, which takes that very server.
. "$REPRO_LIB"

[ -c /dev/fuse ] || unclear "this machine cannot mount"
# A pause before the race's close, such as the scheduler may make at any time, turns a rare meeting into a usual one.
races=internal/lab/syscalls/races.go
sed 's/together(file.Close,/together(func() error { time.Sleep(300 * time.Millisecond); return file.Close() },/' $races >"$W/races.go"
cmp -s $races "$W/races.go" && unclear "the race's close was not changed"
echo "{\"Replace\": {\"$PWD/$races\": \"$W/races.go\"}}" >"$W/overlay.json"
go build -overlay "$W/overlay.json" -o "$W/coppice" ./cmd/coppice || unclear "it does not build"

runs=()
for seed in 1 3 5; do
	PATH=/usr/bin:/bin "$W/coppice" torture --json --seed $seed --faults kill-all --store calm --duration 40s --timeout 40s --tracks 1 --rate 0 --dir "$W" >"$W/report$seed" 2>>"$W/log" &
	runs+=($!) started+=($!)
done

# stuck prints the children of the runs that are in the midst of an exec, and wait there for a mount.
stuck() {
	local child
	for child in $(ps -o pid= --ppid "$(IFS=,; echo "${runs[*]}")"); do
		grep -qs fuse_flush "/proc/$child/stack" && grep -qsE 'do_close_on_exec|dup' "/proc/$child/stack" && echo "$child"
	done
}
running() { local run; for run in "${runs[@]}"; do kill -0 "$run" 2>/dev/null && return; done; return 1; }
declare -A since
while running && [ $SECONDS -lt 240 ]; do
	for child in $(stuck); do
		: "${since[$child]:=$SECONDS}"
		if [ $((SECONDS - ${since[$child]})) -ge 15 ]; then
			cat "/proc/$child/stack"
			kill -KILL $(ps -o pid= --ppid "$(IFS=,; echo "${runs[*]}")") "${runs[@]}" 2>/dev/null
			bug "a process that torture started has waited 15 s to close a file that it inherited on a mount"
		fi
	done
	sleep 1
done
running && unclear "torture has not ended"

cat "$W"/report*
grep -qs '"violation":"progress' "$W"/report* && bug "torture reports a lack of progress on a cluster that was only killed and started again"
[ "$(grep -lsE '"violations":0,.*"mount_races":[1-9]' "$W"/report* | wc -l)" = 3 ] || unclear "a run failed for another reason, or made no mounts"
