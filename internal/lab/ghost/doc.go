// Package ghost runs mounts without FUSE, so that thousands fit in one process.
//
// A ghost has a real mount's handlers, and a client and a connection of its own. It turns a few system calls into the
// requests that Linux 6.6 would make for them, under the same locks of directories. It knows no symlinks and keeps no
// pages, and where Linux would ask for attributes to check a permission, it asks and then allows.
package ghost
