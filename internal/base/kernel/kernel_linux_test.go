package kernel

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestAnOldKernelIsRefusedByName(t *testing.T) {
	for release, old := range map[Release]bool{
		"4.18.0-553.el8_10.x86_64": true, "5.4.0-216-generic": true, "5.10.0-32-amd64": true,
		"5.11": false, "5.14.0-503.11.1.el9_5.x86_64": false, "6.1.0-61-amd64": false, "10.0-rc1": false, "custom": false,
	} {
		err := release.Require("a task", 5, 11)
		if old != (err != nil) {
			t.Errorf("%s: %v", release, err)
		}
		if err != nil && err.Error() != "a task needs Linux 5.11 or later, and this is Linux "+string(release) {
			t.Errorf("%s: %v", release, err)
		}
	}
}

func TestAppArmorIsBlamedOnlyWhereItRestricts(t *testing.T) {
	defer func(was string) { appArmorSwitch = was }(appArmorSwitch)
	for setting, blamed := range map[string]bool{"": false, "0\n": false, "1\n": true} {
		appArmorSwitch = filepath.Join(t.TempDir(), "switch")
		if setting != "" {
			if err := os.WriteFile(appArmorSwitch, []byte(setting), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		err := ExplainUserNamespace(syscall.EACCES)
		if !errors.Is(err, syscall.EACCES) || strings.Contains(err.Error(), "deploy/coppice.apparmor") != blamed {
			t.Errorf("with the setting %q: %v", setting, err)
		}
	}
}
