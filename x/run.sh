#!/bin/bash
# run.sh 'ENV..|flags|profile args' ... : each call takes the next argument; ';' separates variants in it.
n=$(cat ${TMPDIR:-/tmp}/turn 2>/dev/null || echo 0); n=$((n+1)); echo $n > ${TMPDIR:-/tmp}/turn
X=$(cd $(dirname $0); pwd); cd ${TMPDIR:-/tmp}; export AWS_EC2_METADATA_DISABLED=true
[ $n = 1 ] && lscpu | grep -E 'Model name|L3|per core' | tr -s ' ' | cut -d: -f2| xargs echo $(uname -r)
IFS=';' read -ra V <<<"${!n}"
for v in "${V[@]}"; do
 IFS='|' read -r e f p <<<"$v"; : >err
 env XNOAUDIT=1 $e $X/coppice bench lab --via mount --warmup ${W:-13}s --duration ${D:-8}s $f >out 2>err & b=$!
 while kill -0 $b 2>/dev/null && ! grep -q offering err; do sleep .2; done
 env $e python3 $X/sched.py set $b
 sleep ${W:-13}; python3 $X/sched.py a $b; a=$(grep -E '^(cpu |ctxt)' /proc/stat|xargs)
 if [ -n "$p" ]; then for q in $b $(pgrep -P $b); do echo $q $(tr '\0' ' ' </proc/$q/cmdline); done >pids
  perf record -q ${CPUS:--a} -g -F ${HZ:-299} -o p.data sleep 4 2>/dev/null; else sleep 4; fi
 z=$(grep -E '^(cpu |ctxt)' /proc/stat|xargs); dl=$(python3 $X/sched.py z $b); wait $b || tail -1 err | cut -c1-200
 echo "> $e $f:" $dl $(awk '/^answered/{print $2}/^(writes|reads)/{print substr($1,1,1) $3"/"$6}/^servers/{print $2"sw S"$6}/committer.s loop/{print $5}/^mounts/{print "M"$2,$6"r"}/^apart/{print "L"$2}/^gen/{print "g"$2}/^wrong/{print "x"$2}' out) $(echo $a $z | awk '{printf "idle%.1f st%.1f cs%dk",($18+$19-$5-$6)/400,($22-$9)/400,($26-$13)/4000}')
 awk '$2=="s"&&$4=="ops"{printf "%s ",$9; n++} END{if(n)print ""}' out
 if [ -f prof/trace ]; then for k in sync sched; do go tool trace -pprof=$k prof/trace > t.p 2>/dev/null; echo $k $(go tool pprof -top -cum -focus='sequencer..commit$' -nodefraction=0 -nodecount=22 t.p 2>/dev/null | awk 'NF>5&&$2~/%/{n=split($6,a,"."); print a[n] ":" $4}' | sed 's/\.[0-9]*ms//'); done; rm prof/trace; fi
 [ -n "$p" ] && [ "$p" != - ] && python3 $X/an.py p.data pids $p
done; true
