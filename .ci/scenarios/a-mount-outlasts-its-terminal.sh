#!/bin/bash
# A hangup must not kill a mount, and with it what jobs have written and not yet saved.
. "$REPRO_LIB"

[ -c /dev/fuse ] || unclear "this machine cannot mount"
cluster --store calm
mkdir "$W/lab"
# Whoever runs this may ignore hangups, and the mount would inherit that.
XDG_CACHE_HOME=$W/cache background env --default-signal=HUP coppice mount "$W/lab"
mount=$!
within 60 mountpoint -q "$W/lab" || unclear "no mount"

python3 - "$W/lab/out" $mount <<'PY' || bug "the job could not finish its file"
import os, signal, sys
with open(sys.argv[1], "wb", buffering=0) as f:
    f.write(b"before ")
    os.kill(int(sys.argv[2]), signal.SIGHUP)
    f.write(b"and after")
PY
[ "$(coppice cat /out)" = "before and after" ] || bug "the job's output is not in the tree"
