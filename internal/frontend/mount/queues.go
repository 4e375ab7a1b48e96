//go:build linux

package mount

import (
	"sync"
	"sync/atomic"
)

// Linux says how many descriptors wait in a socket, but not which. So any of them may be a file that is being closed.
// But some programs leave one there for good, as systemd does with the namespaces of services, and that would put every close in doubt.
// So the mount remembers the sockets that its searches have found, and notes at each open which of them still hold as many.

// queue is a socket that holds descriptors which have not been received yet.
type queue struct{ fdinfo, socket, count string }

// queueOf returns the zero value unless the fields of an fdinfo file are those of such a socket.
func queueOf(fdinfo string, fields map[string]string) queue {
	if count := fields["scm_fds"]; count != "" && count != "0" {
		return queue{fdinfo, fields["ino"], count}
	}
	return queue{}
}

// queues has those that searches have found.
type queues struct{ found sync.Map }

func (q *queues) note(one queue) { q.found.Store(one, nil) }

// parked returns those that are as they were, and forgets the rest.
func (q *queues) parked() (same []queue) {
	for key := range q.found.Range {
		if one := key.(queue); one == queueOf(one.fdinfo, procFields(one.fdinfo)) {
			same = append(same, one)
		} else {
			q.found.Delete(one)
		}
	}
	return same
}

// findQueues searches for no file, so that the first close is not in doubt either.
func (f *fileSystem) findQueues() {
	nothing := fileID{device: f.device.Load(), timeout: f.timing.look}
	search{fileID: nothing, older: takeCensus(), sendable: new(atomic.Bool), queues: &f.queues, foreign: f.foreign}.run()
}
