package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/coppicefs/coppice/internal/engine/access"
)

const (
	secretsDir           = "keys"
	storeSecretFile      = "store.secret"
	storeCredentialsFile = "store.credentials"
)

func (c *Cluster) secret(file string) string { return filepath.Join(c.config.Dir, secretsDir, file) }

// writeSecrets keeps the keys of an earlier start, and so its tokens.
func (c *Cluster) writeSecrets() error {
	if err := access.NewKeys().Save(c.secret("")); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var pairs []byte
	for i := range c.storeKeys() {
		pairs = fmt.Appendf(pairs, "%s:%s\n", storeKey(i), c.plan.StoreSecret)
	}
	return errors.Join(c.loadKeys(),
		writeFile(c.secret(storeCredentialsFile), pairs), writeFile(c.secret(storeSecretFile), []byte(c.plan.StoreSecret)))
}

func (c *Cluster) loadKeys() (err error) {
	if !c.plan.Tokens {
		return nil
	}
	if c.keys, err = access.LoadKeys(c.secret("")); err == nil {
		c.keys.Plaintext = !c.plan.TLS
	}
	return err
}

// keyFlags are for the commands that speak as a server.
func (c *Cluster) keyFlags() []string {
	switch {
	case c.plan.TLS:
		return []string{"--keys", c.secret("")}
	case c.plan.Tokens:
		return []string{"--keys", c.secret(""), "--plaintext"}
	}
	return nil
}

// token is the first admin's, or empty if the servers are open.
func (c *Cluster) token() string {
	if c.keys == nil {
		return ""
	}
	return c.keys.First().Bearer()
}
