which perf >/dev/null || (apt-get update -qq; apt-get install -y -qq linux-perf) >/dev/null 2>&1 &
for i in $(seq 16); do python3 -c "import time;b=b'x'*(3<<30);time.sleep(15)" & done
go build -o x/coppice ./cmd/coppice; r=$?; go tool -n trace; go tool -n pprof; wait; exit $r
