package access

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"

	"github.com/coppicefs/coppice/api"
)

const (
	authorityYears = 30
	// backdating lets machines whose clocks are behind accept a new certificate.
	backdating = 24 * time.Hour
	// peerProtocol is offered by a server that dials another, and never chosen. It proves
	// nothing, and only spares the handshake its wait behind a crowd of clients.
	peerProtocol = "coppice-peer"
)

// must is for steps that fail only on input that this package never gives them.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newKey() *ecdsa.PrivateKey { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

// authority signs the certificates of servers.
type authority struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	// password stands in for a certificate in plain text, so that the other users of a machine are strangers too.
	password string
}

func (a authority) encodeKey() []byte { return must(x509.MarshalPKCS8PrivateKey(a.key)) }

func authorityOf(certificate *x509.Certificate, key *ecdsa.PrivateKey) authority {
	a := authority{certificate: certificate, key: key}
	a.password = tokenKey(a.encodeKey()).text("server", "", secretLength)
	return a
}

func newAuthority() authority {
	key, now := newKey(), time.Now()
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Coppice cluster " + rand.Text()[:8]},
		NotBefore: now.Add(-backdating), NotAfter: now.AddDate(authorityYears, 0, 0),
		IsCA: true, MaxPathLenZero: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return authorityOf(must(x509.ParseCertificate(der)), key)
}

// issue makes a certificate that lives in this process alone. Each server signs its
// own as it starts, so there is none to hand out or renew. That gives it no new
// power: with the token key and the bucket's credentials, it has all there is.
func (k *Keys) issue(usage x509.ExtKeyUsage, hosts []string) []tls.Certificate {
	signer, key := k.authorities[0], newKey()
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: api.ServerName}, DNSNames: []string{api.ServerName},
		NotBefore: signer.certificate.NotBefore, NotAfter: signer.certificate.NotAfter,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{usage},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if isHostname(host) {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	der := must(x509.CreateCertificate(rand.Reader, template, signer.certificate, key.Public(), signer.key))
	return []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
}

func isHostname(host string) bool {
	return host != "" && strings.Trim(strings.ToLower(host), "abcdefghijklmnopqrstuvwxyz0123456789.-") == ""
}

func (k *Keys) trusted() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, a := range k.authorities {
		pool.AddCert(a.certificate)
	}
	return pool
}

// ServerTLS returns what a listener needs, or nil if the keys are nil or Plaintext.
// Hosts are for clients that check a name other than api.ServerName, as browsers do.
func (k *Keys) ServerTLS(hosts ...string) *tls.Config {
	if k == nil || k.Plaintext {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: k.issue(x509.ExtKeyUsageServerAuth, hosts)}
}

// ClientTLS returns what a client needs, or nil if the keys are nil or Plaintext. It proves nothing of the client.
func (k *Keys) ClientTLS() *tls.Config {
	if k == nil || k.Plaintext {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: k.trusted(), ServerName: api.ServerName}
}

// ServerCredentials serve clients and servers on one port: only the second show a
// certificate. Hosts are as for ServerTLS. With nil keys, all is in plain text.
// Before any work is done for the handshake of a client, admit may delay or refuse it.
func (k *Keys) ServerCredentials(
	admit func(*tls.ClientHelloInfo) error, hosts ...string,
) credentials.TransportCredentials {
	if k == nil || k.Plaintext {
		return insecure.NewCredentials()
	}
	config := k.ServerTLS(hosts...)
	config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, k.trusted()
	config.SessionTicketsDisabled = true // connections are long, and no client resumes one
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, peerProtocol) {
			return nil, nil
		}
		return nil, admit(hello)
	}
	return credentials.NewTLS(config)
}

// DialOptions make a connection prove that it holds the keys, as a server does.
// With nil keys there are none.
func (k *Keys) DialOptions() []grpc.DialOption {
	switch {
	case k == nil:
		return nil
	case k.Plaintext:
		return []grpc.DialOption{grpc.WithPerRPCCredentials(password(k.authorities[0].password))}
	}
	config := k.ClientTLS()
	config.Certificates = k.issue(x509.ExtKeyUsageClientAuth, nil)
	config.NextProtos = []string{peerProtocol}
	return []grpc.DialOption{grpc.WithTransportCredentials(credentials.NewTLS(config))}
}

// fromServer reports whether a call came over a connection made with DialOptions.
func (k *Keys) fromServer(ctx context.Context, bearer string) bool {
	if k.Plaintext {
		return slices.ContainsFunc(k.authorities, func(a authority) bool { return hmac.Equal([]byte(bearer), []byte(a.password)) })
	}
	p, ok := peer.FromContext(ctx)
	if !ok {
		return false
	}
	info, _ := p.AuthInfo.(credentials.TLSInfo)
	return len(info.State.VerifiedChains) > 0
}

type password string

func (p password) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(p)}, nil
}

func (password) RequireTransportSecurity() bool { return false }
