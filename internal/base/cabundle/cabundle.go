// Package cabundle reads AWS_CA_BUNDLE, by which S3's tools trust a store that has a private authority.
package cabundle

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

	"github.com/coppicefs/coppice/internal/base/textfile"
)

// FromEnv returns settings that trust the authorities in that file, if it is named, beside the system's.
func FromEnv() (*tls.Config, error) {
	path := os.Getenv("AWS_CA_BUNDLE")
	if path == "" {
		return new(tls.Config), nil
	}
	pem, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
	}
	authorities, err := x509.SystemCertPool()
	if err != nil {
		authorities = x509.NewCertPool()
	}
	if !authorities.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("AWS_CA_BUNDLE: %s holds no certificate", path)
	}
	return &tls.Config{RootCAs: authorities}, nil
}
