//go:build linux

package ghost

import (
	"cmp"
	"errors"
	"github.com/coppicefs/coppice/internal/base/stage"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// firstRead is what io.ReadAll begins with.
	firstRead = 512
	// maxWrite is the most bytes that one request carries.
	maxWrite = 1 << 20
)

// Stat is stat(2).
func (g *Ghost) Stat(path string) (fuse.Attr, error) {
	c := g.begin()
	defer c.end()
	var e entry
	err := againIfStale(func() (err error) {
		e, err = c.find(path)
		if err != nil {
			return err
		}
		return c.refresh(&e)
	})
	return e.attr, err
}

// Mkdir is mkdir(2).
func (g *Ghost) Mkdir(path string) error {
	defer stage.Since("g.mkdir", time.Now())
	c := g.begin()
	defer c.end()
	return againIfStale(func() error { return c.mkdir(path) })
}

func (c *call) mkdir(path string) error {
	dir, leaf, err := c.parent(path)
	if err != nil {
		return err
	}
	dir.lock.Lock()
	defer dir.lock.Unlock()
	if err := c.mayCreate(&dir, leaf); err != nil {
		return err
	}
	var out fuse.EntryOut
	err = c.ask(dir.inode, func(h fuse.InHeader) fuse.Status {
		return c.handlers.Mkdir(nil, &fuse.MkdirIn{InHeader: h, Mode: 0o755}, leaf, &out)
	})
	if err != nil {
		return err
	}
	c.take(dir, leaf, &out)
	return nil
}

// Rename is rename(2), to a name that is free.
func (g *Ghost) Rename(from, to string) error {
	defer stage.Since("g.rename", time.Now())
	c := g.begin()
	defer c.end()
	return againIfStale(func() error { return c.rename(from, to) })
}

func (c *call) rename(from, to string) error {
	c.tag = "ren1"
	oldDir, oldLeaf, err := c.parent(from)
	if err != nil {
		return err
	}
	c.tag = "ren2"
	newDir, newLeaf, err := c.parent(to)
	if err != nil {
		return err
	}
	c.tag = "ren3"
	dirs := slices.Compact([]*inode{oldDir.inode, newDir.inode})
	slices.SortFunc(dirs, func(a, b *inode) int { return cmp.Compare(a.number, b.number) })
	for _, dir := range dirs {
		dir.lock.Lock()
		defer dir.lock.Unlock()
	}
	moved, err := c.stepLocked(oldDir, oldLeaf)
	if err != nil {
		return err
	}
	if err := c.mayCreate(&newDir, newLeaf); err != nil {
		return err
	}
	if err := c.permit(&oldDir); err != nil {
		return err
	}
	if moved.attr.IsDir() && len(dirs) > 1 { // Its ".." changes.
		if err := c.permit(&moved); err != nil {
			return err
		}
	}
	c.tag = ""
	err = c.ask(oldDir.inode, func(h fuse.InHeader) fuse.Status {
		return c.handlers.Rename(nil, &fuse.RenameIn{InHeader: h, Newdir: newDir.number}, oldLeaf, newLeaf)
	})
	if err != nil {
		return err
	}
	c.names.move(moved.inode, name{oldDir.number, oldLeaf}, name{newDir.number, newLeaf})
	return nil
}

// File is an open file. It is for one goroutine, which must close it.
type File struct {
	call   *call
	entry  entry
	opened fuse.OpenOut
	flags  uint32
	offset uint64
}

// Create is open(2) with O_WRONLY, O_CREAT and O_TRUNC, of a name that is free.
func (g *Ghost) Create(path string) (*File, error) {
	return g.openBy((*File).create, path, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_TRUNC)
}

// Open is open(2) with O_RDONLY.
func (g *Ghost) Open(path string) (*File, error) {
	return g.openBy((*File).open, path, syscall.O_RDONLY)
}

func (g *Ghost) openBy(open func(*File, string) error, path string, flags uint32) (*File, error) {
	f := &File{call: g.begin(), flags: flags}
	if err := againIfStale(func() error { return open(f, path) }); err != nil {
		f.call.end()
		return nil, err
	}
	return f, nil
}

func (f *File) create(path string) error {
	t0 := time.Now()
	f.call.tag = "new1"
	dir, leaf, err := f.call.parent(path)
	t0 = stage.Since("g.walk", t0)
	if err != nil {
		return err
	}
	f.call.tag = "new2"
	if err := f.createIn(dir, leaf); err != nil {
		return err
	}
	f.call.tag = ""
	defer stage.Since("g.getattr", stage.Since("g.lookup", t0))
	// The directory is unlocked by now, which is why a mount for all users commits in this GETATTR.
	if err := f.call.permit(&f.entry); err != nil {
		f.release()
		return err
	}
	return nil
}

// createIn is lookup_open, which checks the permission before it looks the name up.
func (f *File) createIn(dir entry, leaf string) error {
	c := f.call
	dir.lock.Lock()
	defer dir.lock.Unlock()
	if err := c.permit(&dir); err != nil {
		return err
	}
	_, err := c.stepLocked(dir, leaf)
	if !errors.Is(err, syscall.ENOENT) {
		return cmp.Or(err, error(syscall.EEXIST))
	}
	var out fuse.CreateOut
	err = c.ask(dir.inode, func(h fuse.InHeader) fuse.Status {
		return c.handlers.Create(nil, &fuse.CreateIn{InHeader: h, Flags: f.flags, Mode: syscall.S_IFREG | 0o644}, leaf, &out)
	})
	if err != nil {
		return err
	}
	f.entry, f.opened = c.take(dir, leaf, &out.EntryOut), out.OpenOut
	return nil
}

func (f *File) open(path string) (err error) {
	c := f.call
	f.entry, err = c.find(path)
	if err != nil {
		return err
	}
	if err := c.permit(&f.entry); err != nil {
		return err
	}
	return c.ask(f.entry.inode, func(h fuse.InHeader) fuse.Status {
		return c.handlers.Open(nil, &fuse.OpenIn{InHeader: h, Flags: f.flags}, &f.opened)
	})
}

// Write is write(2).
func (f *File) Write(data []byte) error {
	defer stage.Since("g.write", time.Now())
	c := f.call
	for part := range slices.Chunk(data, maxWrite) {
		err := c.ask(f.entry.inode, func(h fuse.InHeader) fuse.Status {
			_, status := c.handlers.Write(nil, &fuse.WriteIn{
				InHeader: h, Fh: f.opened.Fh, Offset: f.offset, Size: uint32(len(part)), Flags: f.flags,
				WriteFlags: fuse.WRITE_LOCKOWNER, LockOwner: uint64(c.thread),
			}, part)
			return status
		})
		if err != nil {
			return err
		}
		f.offset += uint64(len(part))
	}
	return nil
}

// ReadAll calls read(2) until the end. A read through the page cache learns of that from the file's size.
func (f *File) ReadAll() ([]byte, error) {
	direct := f.opened.OpenFlags&fuse.FOPEN_DIRECT_IO != 0
	var all []byte
	for {
		size, flags := max(len(all), firstRead), uint32(fuse.READ_LOCKOWNER)
		if !direct {
			if err := f.call.refresh(&f.entry); err != nil {
				return nil, err
			}
			if f.offset >= f.entry.attr.Size {
				return all, nil
			}
			size, flags = int(f.entry.attr.Size-f.offset), 0
		}
		data, err := f.read(min(size, maxWrite), flags)
		if err != nil || len(data) == 0 {
			return all, err
		}
		all = append(all, data...)
	}
}

func (f *File) read(size int, flags uint32) (data []byte, err error) {
	err = f.call.ask(f.entry.inode, func(h fuse.InHeader) fuse.Status {
		buffer := make([]byte, size)
		in := &fuse.ReadIn{InHeader: h, Fh: f.opened.Fh, Offset: f.offset, Size: uint32(size), ReadFlags: flags}
		result, status := f.call.handlers.Read(nil, in, buffer)
		if !status.Ok() {
			return status
		}
		defer result.Done()
		data, status = result.Bytes(buffer)
		data = slices.Clone(data)
		return status
	})
	f.offset += uint64(len(data))
	return data, err
}

// Close is close(2) of the only descriptor.
func (f *File) Close() error {
	if f.flags != syscall.O_RDONLY {
		defer stage.Since("g.close", time.Now())
	}
	c := f.call
	defer c.end()
	defer f.release()
	return c.ask(f.entry.inode, func(h fuse.InHeader) fuse.Status {
		return c.handlers.Flush(nil, &fuse.FlushIn{InHeader: h, Fh: f.opened.Fh, LockOwner: uint64(c.thread)})
	})
}

func (f *File) release() {
	_ = f.call.ask(f.entry.inode, func(h fuse.InHeader) fuse.Status { // Nobody hears the answer to a RELEASE.
		f.call.handlers.Released(h.NodeId, f.opened.Fh)
		return fuse.OK
	})
}
