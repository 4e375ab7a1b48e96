package s3api

import (
	"strings"
	"testing"
)

// Two variables that were never set have not asked for plain HTTP.
func TestAnEmptyCertificateIsRefused(t *testing.T) {
	cmd := new(options).command()
	cmd.SetArgs([]string{"--tls-cert=", "--tls-key="})
	if err := cmd.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "--tls-cert") {
		t.Errorf("got %v", err)
	}
}
