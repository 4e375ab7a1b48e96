#!/bin/bash
# run.sh "FLAGS" "SETTINGS"...: each call takes the next of the settings.
flags=$1; shift
n=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((n+1)) > /tmp/turn
all=("$@"); set=${all[$((n % $#))]}
export STAGE_DIR=$(mktemp -d -p /dev/shm) AWS_EC2_METADATA_DISABLED=true
echo "$set"
case $set in *PROF*) flags+=" --profile /tmp/prof"; ROWS="c.all c.2 x.read";; esac
case $set in *SDK*) flags="--rate 44000 --workers 8000 --connections 400 --rtt 2ms";; *) flags+=" --via ghost --allow-other";; esac
env $set ./coppice bench lab --entries 30000 --large-run 10000 --warmup 8s --duration 11s --seed 7 $flags 2>&1 |
  grep -E '^(answered|writes|reads|servers|store|mounts|wrong)|loop is' | cut -c11-82
python3 internal/base/stage/table.py $STAGE_DIR 9 ${ROWS:-c.1 c.2 c.4 c.5 c.6 c.7 c.a l.f l.w f.f f.r g.c i.a i.r r. x.read x.writing}; rm -r $STAGE_DIR
case $set in *PROF*) focus=.; case $set in *PROF=loop*) focus='sequencer..commit$';; esac
go tool pprof -top -cum -focus="$focus" /tmp/prof/*committer.cpu 2>/dev/null | awk 'NR==5{print $6,$7,$8} NR>9{n=$6; sub(/.*[\/]/,"",n); sub(/^[a-z]*\./,"",n); gsub(/[(*)]/,"",n); if($4!=last)print $4, substr(n,1,26); last=$4}' | head -${LINES_:-62};; esac
