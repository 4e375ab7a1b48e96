# on_disks N: starts a store and N members, each with a small ext4 of its own on a loop device, at $W/diskI.
# With LOG_ON_DISK=1 a member's stderr is a file on that disk too. `hang I` and `mend I` freeze and thaw one disk.
serve() {
	local log=$W/log$1
	[ "${LOG_ON_DISK:-}" != 1 ] || log=$W/disk$1/log
	coppice serve --listen "${address[$1]}" --peers "$COPPICE_SERVER" --data "$W/disk$1/data" --store s3://coppice/tree \
		--store-endpoint "http://$store_at" --keys "$W/keys" --plaintext --bucket-reserve 0 --cache 64 >>"$log" 2>&1 &
	server[$1]=$! started+=($!)
}
hang() { mountpoint -q "$W/disk$1" && fsfreeze -f "$W/disk$1" || unclear "no freeze"; }
mend() { ! mountpoint -q "$W/disk$1" || fsfreeze -u "$W/disk$1" 2>/dev/null; }
on_disks() {
	local n
	address=($(python3 -c 'import socket, sys; print(*["127.0.0.1:%d" % s.getsockname()[1] for s in [socket.create_server(("127.0.0.1", 0)) for _ in range(int(sys.argv[1]) + 1)]])' "$1"))
	store_at=${address[$1]} server=()
	unset "address[$1]"
	export COPPICE_SERVER=$(IFS=,; echo "${address[*]}") COPPICE_STORE_ACCESS_KEY=lab COPPICE_STORE_SECRET_KEY=secret
	trap 'for n in "${!address[@]}"; do mend $n; done; finish' EXIT
	background coppice fakestore --dir "$W/store" --listen "$store_at" --faults calm
	store=$!
	coppice init --keys "$W/keys" >/dev/null 2>&1 || unclear "no keys"
	for n in "${!address[@]}"; do
		mkdir "$W/disk$n" && truncate -s 64M "$W/image$n" && mkfs.ext4 -q "$W/image$n" && mount -o loop "$W/image$n" "$W/disk$n" || unclear "no loop device"
		serve $n
	done
	coppice init --keys "$W/keys" --plaintext --peers "$COPPICE_SERVER" >/dev/null || unclear "no tree"
	export COPPICE_TOKEN=$(cat "$W/keys/admin.token")
	coppice status --wait 60s >/dev/null || unclear "the cluster did not start"
}
# leader: the number of the member that commits.
leader() {
	local n at=$(coppice status --json | python3 -c 'import json, sys; print(json.loads(sys.stdin.readline())["committer"])')
	for n in "${!address[@]}"; do [ "${address[n]}" != "$at" ] || echo $n; done
}
# writes SECONDS: whether a write is confirmed within that time.
writes() { timeout "$1" coppice mkdir "/d$RANDOM$RANDOM" >/dev/null 2>&1; }
