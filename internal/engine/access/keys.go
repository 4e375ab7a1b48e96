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
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/base/textfile"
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

	// The first authority signs, and all are trusted. There are two while the keys change; see rotate.go.
	authorities []authority
	// tokenKeys has one key for each generation of tokens, oldest first.
	tokenKeys []tokenKey
	// adding means that the last authority and token key are new, and not yet in use.
	adding bool
}

// tokenKey is what the secrets of one generation of tokens follow from.
type tokenKey []byte

// identity is a token whose secret follows from the key of a generation.
type identity struct {
	id         string
	generation uint32
}

// NewKeys returns the keys of a new cluster.
func NewKeys() *Keys {
	return &Keys{authorities: []authority{newAuthority()}, tokenKeys: []tokenKey{newTokenKey()}}
}

func newTokenKey() tokenKey {
	key := make(tokenKey, tokenKeySize)
	_, _ = rand.Read(key) // never fails
	return key
}

// derive returns a secret that only the servers can work out, and that tells nothing of any other.
func (key tokenKey) derive(purpose, id string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(purpose + "\x00" + id))
	return mac.Sum(nil)
}

func (key tokenKey) text(purpose, id string, length int) string {
	return base32.StdEncoding.EncodeToString(key.derive(purpose, id))[:length]
}

// Generation returns the generation that a new token belongs to. It is 0 for nil keys.
func (k *Keys) Generation() uint32 {
	switch {
	case k == nil:
		return 0
	case k.adding:
		return uint32(len(k.tokenKeys) - 2)
	}
	return uint32(len(k.tokenKeys) - 1)
}

// knows refuses a token that is newer than these keys.
func (k *Keys) knows(t *api.Token) *api.Error {
	if int(t.GetKeyGeneration()) >= len(k.tokenKeys) {
		return api.Errorf(api.Code_UNAVAILABLE, "", "token %s was made with a newer %s than this server has", t.GetName(), KeyFile)
	}
	return nil
}

// Credential returns a token that Find gave, with its secret. S3's signatures
// can be verified only with the secret itself, so a hash of it would not do.
func (k *Keys) Credential(t *api.Token) *api.Credential {
	return &api.Credential{Token: t, Secret: k.tokenKeys[t.GetKeyGeneration()].text("secret", t.GetId(), secretLength)}
}

// First returns the admin token that a new tree starts with.
func (k *Keys) First() *api.Credential {
	return k.Credential(almighty(FirstName+"-"+k.tokenKeys[0].text("first", "", api.TokenNonce), FirstName))
}

// verify needs no catalog, so a stranger cannot make a server read it.
func (k *Keys) verify(bearer string) (who identity, genuine bool) {
	id, secret := api.SplitBearer(bearer)
	if api.TokenName(id) == "" {
		return identity{}, false
	}
	for generation, key := range slices.Backward(k.tokenKeys) {
		if hmac.Equal([]byte(secret), []byte(key.text("secret", id, secretLength))) {
			return identity{id, uint32(generation)}, true
		}
	}
	return identity{}, false
}

func (k *Keys) clientMask(t *api.Token) [api.ClientSize]byte {
	return [api.ClientSize]byte(k.tokenKeys[t.GetKeyGeneration()].derive("client", t.GetId()))
}

// SignGrant returns the signature of a text that one server gives a client to show to another. It is nil without keys.
func (k *Keys) SignGrant(text string) []byte {
	if k == nil {
		return nil
	}
	return k.tokenKeys[k.Generation()].derive("grant", text)
}

// String keeps the keys out of whatever prints a configuration.
func (k *Keys) String() string { return "keys" }

const (
	certificateBlock = "CERTIFICATE"
	privateKeyBlock  = "PRIVATE KEY"
	tokenKeyBlock    = "COPPICE TOKEN KEY"
	addingBlock      = "COPPICE ADDING" // It is empty.
)

func encodeBlock(kind string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data})
}

// encode returns the contents of the KeyFile and of the CAFile.
func (k *Keys) encode() (key, ca []byte) {
	for _, a := range k.authorities {
		certificate := encodeBlock(certificateBlock, a.certificate.Raw)
		ca = append(ca, certificate...)
		key = slices.Concat(key, certificate, encodeBlock(privateKeyBlock, a.encodeKey()))
	}
	for _, tokenKey := range k.tokenKeys {
		key = append(key, encodeBlock(tokenKeyBlock, tokenKey)...)
	}
	if k.adding {
		key = append(key, encodeBlock(addingBlock, nil)...)
	}
	return key, ca
}

// Save writes the three files into a directory. It overwrites none, and then fails with fs.ErrExist.
func (k *Keys) Save(dir string) error {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	key, ca := k.encode()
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
	data, err := textfile.Read(path)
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
	blocks := map[string][][]byte{}
	for b, rest := pem.Decode(data); b != nil; b, rest = pem.Decode(rest) {
		blocks[b.Type] = append(blocks[b.Type], b.Bytes)
	}
	if len(blocks[certificateBlock]) != len(blocks[privateKeyBlock]) {
		return nil, false
	}
	k := &Keys{adding: blocks[addingBlock] != nil}
	for i, der := range blocks[certificateBlock] {
		certificate, err := x509.ParseCertificate(der)
		parsed, _ := x509.ParsePKCS8PrivateKey(blocks[privateKeyBlock][i])
		key, isECDSA := parsed.(*ecdsa.PrivateKey)
		if err != nil || !isECDSA || !key.PublicKey.Equal(certificate.PublicKey) {
			return nil, false
		}
		k.authorities = append(k.authorities, authorityOf(certificate, key))
	}
	for _, key := range blocks[tokenKeyBlock] {
		if len(key) != tokenKeySize {
			return nil, false
		}
		k.tokenKeys = append(k.tokenKeys, key)
	}
	least := 1
	if k.adding {
		least = 2
	}
	return k, len(k.authorities) >= least && len(k.tokenKeys) >= least
}
