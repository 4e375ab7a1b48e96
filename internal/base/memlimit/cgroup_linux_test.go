package memlimit

import (
	"testing"
	"testing/fstest"
)

func TestCgroupLimit(t *testing.T) {
	for _, c := range []struct {
		name, memberships string
		files             map[string]string
		want              int64
	}{
		{"no cgroups", "", nil, 0},
		{"no limit", "0::/a\n", map[string]string{"a/memory.max": "max\n"}, 0},
		{"a parent's", "0::/a/b\n", map[string]string{"a/memory.max": "700\n", "a/b/memory.max": "900\n"}, 700},
		{"a soft one", "0::/a\n", map[string]string{"a/memory.max": "700\n", "a/memory.high": "600\n"}, 600},
		{"a container on version 1", "5:cpu:/\n4:memory:/docker/1f\n0::/\n",
			map[string]string{"memory/memory.limit_in_bytes": "500\n"}, 500},
		{"none on version 1", "4:memory:/\n",
			map[string]string{"memory/memory.limit_in_bytes": "9223372036854771712\n"}, 0},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.memberships)}}
		for name, text := range c.files {
			root["sys/fs/cgroup/"+name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := cgroupLimit(root); got != c.want {
			t.Errorf("%s: got %d, want %d", c.name, got, c.want)
		}
	}
}
