package bridge

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
)

// metadataOf returns the metadata for a copy of a local file, which is given by its absolute path.
// If that is a link into a private directory, the copy lies outside that, and so is private itself.
func metadataOf(source *mirror.Source, local string) client.Metadata {
	m := source.Metadata()
	if m.Defaults != nil && m.Defaults.Mode != nil && linksIntoPrivate(local) {
		*m.Defaults.Mode &= 0o700
	}
	return m
}

// linksIntoPrivate reports whether a link's target lies beneath a directory that shuts others out, and the link does not.
func linksIntoPrivate(link string) bool {
	if info, err := os.Lstat(link); err == nil && info.Mode()&fs.ModeSymlink == 0 {
		return false
	}
	target, err := filepath.EvalSymlinks(link)
	if err != nil {
		return false // It is a descriptor's name, and its file is in no directory.
	}
	parent, _ := filepath.Split(link)
	from, _ := filepath.EvalSymlinks(parent)
	for dir := filepath.Dir(target); len(dir) > 1 && !api.Within(from, dir); dir = filepath.Dir(dir) {
		if info, err := os.Stat(dir); err != nil || info.Mode()&0o001 == 0 {
			return true
		}
	}
	return false
}
