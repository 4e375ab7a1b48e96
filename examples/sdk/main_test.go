package main

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestRunsAndCleansUp(t *testing.T) {
	const want = `not deleted: something has arrived since
found calls.vcf
found late.vcf
deleted, and still in the named version: chr1 1042 A G
`
	config := client.Config{Servers: servertest.Start(t, 3).Addresses}
	for range 2 {
		var out strings.Builder
		if err := run(t.Context(), config, &out); err != nil || out.String() != want {
			t.Fatalf("got %v and\n%s", err, &out)
		}
	}
}
