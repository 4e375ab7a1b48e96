package s3api

import (
	"context"
	"errors"
	"strings"

	"github.com/versity/versitygw/auth"

	"github.com/coppicefs/coppice/client"
)

// Keyring knows who may call. For an access key that it does not know, it fails with client.ErrNotFound.
type Keyring interface {
	// Secret is asked before a signature is checked, and so about any key at all.
	Secret(ctx context.Context, accessKey string) (string, error)
	// Client has the rights of the key's holder, and no others, until it is released.
	Client(ctx context.Context, accessKey string) (c *client.Client, release func(), err error)
}

// OneKey is the Keyring for servers that ask for no token.
type OneKey struct {
	AccessKey, SecretKey string
	Tree                 *client.Client
}

// Secret implements Keyring.
func (k OneKey) Secret(_ context.Context, accessKey string) (string, error) {
	if accessKey != k.AccessKey {
		return "", client.ErrNotFound
	}
	return k.SecretKey, nil
}

// Client implements Keyring.
func (k OneKey) Client(ctx context.Context, accessKey string) (*client.Client, func(), error) {
	_, err := k.Secret(ctx, accessKey)
	return k.Tree, func() {}, err
}

// accounts shows a Keyring to the gateway, for it to check signatures.
type accounts struct {
	auth.IAMServiceSingle // refuses all administration

	lifetime context.Context
	keys     Keyring
}

// GetUserAccount makes everyone an administrator in the gateway's eyes, which
// turns its own rules off: the servers decide what a caller may do.
func (a accounts) GetUserAccount(accessKey string) (auth.Account, error) {
	accessKey = strings.Clone(accessKey) // it lies in a buffer that the next request overwrites
	secret, err := a.keys.Secret(a.lifetime, accessKey)
	// The caller has proved nothing yet, so it is not told why a key is no good.
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrInvalid) {
		return auth.Account{}, auth.ErrNoSuchUser
	}
	return auth.Account{Access: accessKey, Secret: secret, Role: auth.RoleAdmin}, translate(err)
}
