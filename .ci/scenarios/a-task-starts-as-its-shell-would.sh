#!/bin/bash
# `coppice run` takes a path in a mount, and its command inherits an ignored SIGINT.
[ -n "${APART:-}" ] || APART=1 exec "$(dirname "$0")/../apart" bash "$0"
. "$REPRO_LIB"

[ -c /dev/fuse ] || unclear "this machine cannot mount"
cluster --store calm
mount_at lab
mkdir "$W/lab/run" && cd "$W/lab/run" || unclear "no directory"
coppice run --spool "$W/spool" /run -- true || unclear "no task can run here"

coppice run --spool "$W/spool" . -- touch a || bug "a relative path is refused"
coppice run --spool "$W/spool" "$W/lab/run" -- touch b || bug "a mount's path is refused"
env --ignore-signal=INT coppice run --spool "$W/spool" /run -- sh -c 'kill -INT $$; touch c' || bug "SIGINT is not ignored"
[ "$(coppice ls /run | xargs)" = "a b c" ] || bug "the tasks have not published in /run"
