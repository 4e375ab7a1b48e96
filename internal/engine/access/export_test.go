package access

import (
	"crypto/tls"
	"crypto/x509"
)

// ClientCertificate returns what a server shows when it dials another.
func (k *Keys) ClientCertificate() tls.Certificate {
	return k.issue(x509.ExtKeyUsageClientAuth, nil)[0]
}
