//go:build !linux

package cluster

import (
	"syscall"
	"time"
)

// childAttributes leave a child in its parent's group: nothing else here would end it along with the parent.
func childAttributes() *syscall.SysProcAttr { return nil }

// CPU is the processor time of the latest incarnation so far, or 0 if that is not known.
func (p *Process) CPU() time.Duration { return 0 }

// SurelyMayMount reports false: there are no mounts here.
func SurelyMayMount(string) bool { return false }
