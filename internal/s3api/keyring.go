package s3api

import (
	"context"
	"errors"
	"strings"

	"github.com/versity/versitygw/auth"

	"github.com/coppicefs/coppice/client"
)

// Keyring knows who may call.
type Keyring interface {
	// Caller returns the holder of an access key, or client.ErrNotFound.
	Caller(ctx context.Context, accessKey string) (Caller, error)
}

// Caller is the holder of one access key.
type Caller struct {
	Secret string
	Client *client.Client // has the caller's rights, and no others
}

// Keys is a Keyring that never changes.
type Keys map[string]Caller

// Caller implements Keyring.
func (k Keys) Caller(_ context.Context, accessKey string) (Caller, error) {
	caller, ok := k[accessKey]
	if !ok {
		return Caller{}, client.ErrNotFound
	}
	return caller, nil
}

// accounts shows a Keyring to the gateway, for it to check signatures.
type accounts struct {
	auth.IAMServiceSingle // refuses all administration

	life context.Context
	keys Keyring
}

// GetUserAccount makes everyone an administrator in the gateway's eyes, which
// turns its own rules off: the servers decide what a caller may do.
func (a accounts) GetUserAccount(accessKey string) (auth.Account, error) {
	accessKey = strings.Clone(accessKey) // it lies in a buffer that the next request overwrites
	caller, err := a.keys.Caller(a.life, accessKey)
	if errors.Is(err, client.ErrNotFound) {
		return auth.Account{}, auth.ErrNoSuchUser
	}
	return auth.Account{Access: accessKey, Secret: caller.Secret, Role: auth.RoleAdmin}, translate(err)
}
