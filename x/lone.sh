#!/bin/bash
X=$(cd $(dirname $0); pwd); cd ${TMPDIR:-/tmp}
cat > lone.py <<'P'
import os,sys,time,subprocess
m=sys.argv[1]; pid=sys.argv[2]; d=m+'/d'*12; os.makedirs(d,exist_ok=True)
def cpu(): return sum(int(open(f'/proc/{pid}/task/{t}/schedstat').read().split()[0]) for t in os.listdir(f'/proc/{pid}/task'))/1e9+time.process_time()
def go(s):
    n=0;t=time.time();c=cpu()
    while time.time()-t<s: os.close(os.open(d,os.O_PATH)); n+=1
    return '%.0f(cpu %.0f)'%(s/n*1e6,(cpu()-c)/n*1e6)
go(.7); r=[go(1)]
A=os.sched_getaffinity(0)
H=[subprocess.Popen(['sh','-c','while :; do :; done']) for _ in A]; r+=['busy',go(1)]
for h in H: h.kill(); h.wait()
for t in ['0']+os.listdir(f'/proc/{pid}/task'): os.sched_setaffinity(int(t),{max(A)})
print(*r,'one',go(1))
P
mkdir -p lonem; export XDG_CACHE_HOME=$PWD/lonecache; rm -rf lonedev; $X/coppice dev --dir lonedev --port 0 --servers 1 > dev.out 2>&1 & d=$!
for i in $(seq 200); do [ -e lonedev/env ] && break; sleep .1; done; . lonedev/env || exit
for v in "$@"; do env $v $X/coppice mount lonem >m.out 2>&1 & m=$!; for i in $(seq 50); do mountpoint -q lonem && break; sleep .1; done
mountpoint -q lonem && echo $v: $(python3 lone.py $PWD/lonem $m); kill $m; wait $m; done; kill $d; wait $d
