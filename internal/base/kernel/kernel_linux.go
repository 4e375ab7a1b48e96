package kernel

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// Release is a kernel's name, as "uname -r" prints it.
type Release string

// Running returns the release of this machine's kernel.
func Running() Release {
	var name unix.Utsname
	_ = unix.Uname(&name) // It fails only for a bad address.
	return Release(unix.ByteSliceToString(name.Release[:]))
}

// Before reports whether r is older than a version. A name that does not begin with a version is not.
func (r Release) Before(major, minor int) bool {
	var ownMajor, ownMinor int
	if _, err := fmt.Sscanf(string(r), "%d.%d", &ownMajor, &ownMinor); err != nil {
		return false
	}
	return cmp.Or(cmp.Compare(ownMajor, major), cmp.Compare(ownMinor, minor)) < 0
}

// Require fails if r is older than the version that something needs.
func (r Release) Require(what string, major, minor int) error {
	if r.Before(major, minor) {
		return fmt.Errorf("%s needs Linux %d.%d or later, and this is Linux %s", what, major, minor, r)
	}
	return nil
}

// appArmorSwitch is 1 where a program needs a profile to have any capability in a user namespace, as on Ubuntu 24.04.
var appArmorSwitch = "/proc/sys/kernel/apparmor_restrict_unprivileged_userns"

// ExplainUserNamespace adds the remedy to a failure to make or use a user namespace, if AppArmor restricts those.
func ExplainUserNamespace(err error) error {
	setting, _ := os.ReadFile(appArmorSwitch) // Only Ubuntu's kernels have it.
	if strings.TrimSpace(string(setting)) != "1" {
		return err
	}
	const remedy = "AppArmor restricts user namespaces here, so an administrator must install Coppice's profile, deploy/coppice.apparmor"
	return fmt.Errorf("%w; %s", err, remedy)
}
