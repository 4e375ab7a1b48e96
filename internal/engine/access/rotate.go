package access

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/coppicefs/coppice/internal/base/durable"
)

// Keys change in three steps, and servers that are one step apart work together:
//
//	        signs with   trusts     new tokens follow from
//	before  old          old        the old token key
//	Add     old          old, new   the old token key
//	Switch  new          old, new   the new token key
//	Retire  new          new        the new token key
//
// A token key is never dropped, so tokens outlive a change. But each token records its generation,
// so an old key opens only the tokens that were made with it, and nothing once those are revoked.

// maxGenerations bounds the work of verifying a secret.
const maxGenerations = 64

// Add returns keys that also trust a new authority and a new token key.
func (k *Keys) Add() (*Keys, error) {
	if len(k.authorities) > 1 {
		return nil, k.outOfOrder()
	}
	if len(k.tokenKeys) >= maxGenerations {
		return nil, invalid("keys can be changed %d times", maxGenerations-1)
	}
	next := *k
	next.authorities = []authority{k.authorities[0], newAuthority()}
	next.tokenKeys = append(slices.Clone(k.tokenKeys), newTokenKey())
	next.adding = true
	return &next, nil
}

// Switch returns keys that use what Add made.
func (k *Keys) Switch() (*Keys, error) {
	if !k.adding {
		return nil, k.outOfOrder()
	}
	next := *k
	next.authorities = []authority{k.authorities[1], k.authorities[0]}
	next.adding = false
	return &next, nil
}

// Retire returns keys that no longer trust the old authority.
func (k *Keys) Retire() (*Keys, error) {
	if k.adding || len(k.authorities) == 1 {
		return nil, k.outOfOrder()
	}
	next := *k
	next.authorities = k.authorities[:1]
	return &next, nil
}

func (k *Keys) outOfOrder() error {
	step := "add"
	switch {
	case k.adding:
		step = "switch"
	case len(k.authorities) > 1:
		step = "retire"
	}
	return invalid("the next step for these keys is '%s'", step)
}

// Replace rewrites the CAFile and the KeyFile in a directory. The second records the step, so it goes last.
func (k *Keys) Replace(dir string) error {
	key, ca := k.encode()
	if err := replaceFile(filepath.Join(dir, CAFile), ca, 0o644); err != nil {
		return err
	}
	return replaceFile(filepath.Join(dir, KeyFile), key, 0o600)
}

func replaceFile(path string, data []byte, mode os.FileMode) error {
	temporary := path + ".new"
	if err := os.Remove(temporary); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createFile(temporary, data, mode); err != nil {
		return err
	}
	if err := os.Rename(temporary, path); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}
