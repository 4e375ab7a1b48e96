package access

import (
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/durable"
)

// The files in a directory of keys.
const (
	KeyFile   = "server.key"  // for every server, and nobody else
	CAFile    = "ca.pem"      // for every client; it is public
	TokenFile = "admin.token" // for the operator
)

const (
	tokenKeySize = 32
	secretLength = 40 // characters, of 5 bits each
)

// Keys are the secrets that the servers of one cluster share: the authority
// that signs their certificates, and the key from which tokens' secrets follow.
type Keys struct {
	// Plaintext leaves TLS off, and tokens on. It is for loopback.
	Plaintext bool

	ca       *x509.Certificate
	caKey    *ecdsa.PrivateKey
	tokenKey []byte
}

// NewKeys returns the keys of a new cluster.
func NewKeys() *Keys {
	k := &Keys{tokenKey: make([]byte, tokenKeySize)}
	_, _ = rand.Read(k.tokenKey) // never fails
	k.ca, k.caKey = newAuthority()
	return k
}

// derive returns a secret that only the servers can work out, and that tells nothing of any other.
func (k *Keys) derive(purpose, id string) []byte {
	mac := hmac.New(sha256.New, k.tokenKey)
	mac.Write([]byte(purpose + "\x00" + id))
	return mac.Sum(nil)
}

func (k *Keys) text(purpose, id string, length int) string {
	return base32.StdEncoding.EncodeToString(k.derive(purpose, id))[:length]
}

// Credential returns a token with its secret. S3's signatures can be verified
// only with the secret itself, so a hash of it would not do.
func (k *Keys) Credential(t *api.Token) *api.Credential {
	return &api.Credential{Token: t, Secret: k.text("secret", t.GetId(), secretLength)}
}

// First returns the admin token that a new tree starts with.
func (k *Keys) First() *api.Credential {
	return k.Credential(almighty(FirstName+"-"+k.text("first", "", api.TokenNonce), FirstName))
}

// verify needs no catalog, so a stranger cannot make a server read it.
func (k *Keys) verify(bearer string) (id string, genuine bool) {
	id, secret := api.SplitBearer(bearer)
	return id, api.TokenName(id) != "" && hmac.Equal([]byte(secret), []byte(k.text("secret", id, secretLength)))
}

func (k *Keys) clientMask(id string) [api.ClientSize]byte {
	return [api.ClientSize]byte(k.derive("client", id))
}

// SignGrant returns the signature of a text that one server gives a client to show to another. It is nil without keys.
func (k *Keys) SignGrant(text string) []byte {
	if k == nil {
		return nil
	}
	return k.derive("grant", text)
}

// String keeps the keys out of whatever prints a configuration.
func (k *Keys) String() string { return "keys" }

const (
	certificateBlock = "CERTIFICATE"
	privateKeyBlock  = "PRIVATE KEY"
	tokenKeyBlock    = "COPPICE TOKEN KEY"
)

func encodeBlock(kind string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data})
}

// Save writes the three files into a directory. It overwrites none, and then fails with fs.ErrExist.
func (k *Keys) Save(dir string) error {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	ca := encodeBlock(certificateBlock, k.ca.Raw)
	key := fmt.Appendf(nil, "%s%s%s", ca,
		encodeBlock(privateKeyBlock, must(x509.MarshalPKCS8PrivateKey(k.caKey))), encodeBlock(tokenKeyBlock, k.tokenKey))
	if err := createFile(filepath.Join(dir, KeyFile), key, 0o600); err != nil {
		return err
	}
	if err := createFile(filepath.Join(dir, CAFile), ca, 0o644); err != nil {
		return err
	}
	if err := createFile(filepath.Join(dir, TokenFile), []byte(k.First().Bearer()+"\n"), 0o600); err != nil {
		return err
	}
	return durable.SyncDir(dir)
}

func createFile(path string, data []byte, mode os.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, durable.Sync(f), f.Close())
}

// LoadKeys reads the KeyFile in a directory, unless everyone on the machine can.
func LoadKeys(dir string) (*Keys, error) {
	path := filepath.Join(dir, KeyFile)
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o006 != 0 {
		return nil, fmt.Errorf("%s is open to all users: chmod it to 600", path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	k, ok := decodeKeys(data)
	if !ok {
		return nil, fmt.Errorf("%s is damaged, or was not made by 'coppice init'", path)
	}
	return k, nil
}

func decodeKeys(data []byte) (*Keys, bool) {
	blocks := map[string][]byte{}
	for b, rest := pem.Decode(data); b != nil; b, rest = pem.Decode(rest) {
		blocks[b.Type] = b.Bytes
	}
	ca, caErr := x509.ParseCertificate(blocks[certificateBlock])
	parsed, _ := x509.ParsePKCS8PrivateKey(blocks[privateKeyBlock])
	caKey, isECDSA := parsed.(*ecdsa.PrivateKey)
	k := &Keys{ca: ca, caKey: caKey, tokenKey: blocks[tokenKeyBlock]}
	return k, caErr == nil && isECDSA && caKey.PublicKey.Equal(ca.PublicKey) && len(k.tokenKey) == tokenKeySize
}
