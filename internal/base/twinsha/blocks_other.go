//go:build !amd64 || purego

package twinsha

import "hash"

func writeBlocks(_, _ hash.Hash, data []byte) (rest []byte) { return data }
