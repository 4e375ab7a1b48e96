package commitlog

import (
	"strings"
	"testing"
)

func TestALocationNamesTheSettingThatDiffers(t *testing.T) {
	long := strings.Repeat("deep/", 20)
	tree := NewLocation([]string{"http://a:1", "https://b"}, "lab", long+"tree")
	if err := NewLocation([]string{"a:1", "https://b/"}, "lab", "/"+long+"tree/").Match(tree); err != nil {
		t.Errorf("another spelling: %v", err)
	}
	for setting, other := range map[string]Location{
		"--store-endpoint": NewLocation([]string{"https://b", "http://a:1"}, "lab", long+"tree"),
		"the bucket":       NewLocation([]string{"http://a:1", "https://b"}, "lba", long+"tree"),
		"the prefix":       NewLocation([]string{"http://a:1", "https://b"}, "lab", long+"tere"),
	} {
		if got := other.Differences(tree); !strings.HasPrefix(got, setting) || strings.Contains(got, ", and ") || other.Match(tree) == nil {
			t.Errorf("%s: %s", setting, got)
		}
	}
}
