package security

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/semaphore"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

const (
	// DefaultUserName is the user of a login that names none.
	DefaultUserName = "default"
	// failureDelay is the least duration of a failed login. It hides whether the user exists.
	failureDelay = 200 * time.Millisecond
	// hashQueueTimeout bounds the wait for other logins' hash computations.
	hashQueueTimeout = 2500 * time.Millisecond
)

// The errors of Users.Authenticate.
var (
	ErrWrongPassword = errors.New("invalid user name or password")
	ErrTooManyLogins = errors.New("too many logins are waiting for a password check")
)

// Account is a user with one password. A reload that keeps both keeps the Account, so its sessions
// follow a change of Permissions. Any other reload sets its role to config.RoleNone permanently.
type Account struct {
	Name        string
	hash        config.PasswordHash
	permissions atomic.Pointer[Permissions]

	// accepted and rejected are digests of the right password and of the last wrong one. With them,
	// neither a reconnection storm nor a client with an outdated password computes bcrypt repeatedly.
	accepted, rejected atomic.Pointer[passwordDigest]
	// hashPermit lets one login of this account wait for Users.hashPermit, which keeps that queue fair.
	hashPermit *semaphore.Weighted
}

// Permissions is what an Account may do. It is immutable.
type Permissions struct {
	Role config.Role
	// KeyPatterns is empty if the role covers all keys.
	KeyPatterns []string
}

// GetPermissions returns the same pointer until a reload changes the account's permissions.
func (a *Account) GetPermissions() *Permissions { return a.permissions.Load() }

// GetRole returns the account's current role.
func (a *Account) GetRole() config.Role { return a.GetPermissions().Role }

type passwordDigest [sha256.Size]byte

func (a *Account) computeDigest(password Password) *passwordDigest {
	return new(passwordDigest(sha256.Sum256([]byte(string(a.hash) + string(password)))))
}

func (d *passwordDigest) isEqual(other *passwordDigest) bool {
	return other != nil && subtle.ConstantTimeCompare(d[:], other[:]) == 1
}

// Users holds the accounts of a node. Only Replace must not be called concurrently with itself.
type Users struct {
	accounts     atomic.Pointer[map[string]*Account]
	failureCount atomic.Uint64
	// hashPermit limits bcrypt to one core.
	hashPermit *semaphore.Weighted
}

// NewUsers returns the accounts of users, or nil if there are none, in which case no login is required.
func NewUsers(users []config.User) *Users {
	if len(users) == 0 {
		return nil
	}
	u := &Users{hashPermit: semaphore.NewWeighted(1)}
	u.accounts.Store(&map[string]*Account{})
	u.Replace(users)
	return u
}

// Replace applies a new list of users, and describes each account that it has changed.
func (u *Users) Replace(users []config.User) (changes []string) {
	previous, accounts := *u.accounts.Load(), map[string]*Account{}
	for _, user := range users {
		account := previous[user.Name]
		if account == nil || account.hash != user.PasswordHash {
			account = &Account{Name: user.Name, hash: user.PasswordHash, hashPermit: semaphore.NewWeighted(1)}
		}
		if current := account.GetPermissions(); current == nil || current.Role != user.Role || !slices.Equal(current.KeyPatterns, user.KeyPatterns) {
			account.permissions.Store(&Permissions{Role: user.Role, KeyPatterns: slices.Clone(user.KeyPatterns)})
			changes = append(changes, describeChange(previous[user.Name], account))
		}
		accounts[user.Name] = account
	}
	u.accounts.Store(&accounts)
	for name, account := range previous {
		if accounts[name] != account {
			account.permissions.Store(&Permissions{Role: config.RoleNone})
		}
		if accounts[name] == nil {
			changes = append(changes, name+": removed")
		}
	}
	slices.Sort(changes)
	return changes
}

// describeChange omits the password hash. previous is nil for a new name.
func describeChange(previous, current *Account) string {
	change := "new permissions"
	if previous == nil {
		change = "added"
	} else if previous != current {
		change = "new password"
	}
	permissions := current.GetPermissions()
	return fmt.Sprintf("%s: %s, role %v, key_patterns %q", current.Name, change, permissions.Role, permissions.KeyPatterns)
}

// GetFailureCount returns the number of logins that have failed.
func (u *Users) GetFailureCount() uint64 { return u.failureCount.Load() }

// HasUser reports whether an account has this name.
func (u *Users) HasUser(name string) bool { return (*u.accounts.Load())[name] != nil }

// FindVerified returns the account if Authenticate has accepted this password before, and otherwise nil.
// It never blocks.
func (u *Users) FindVerified(name string, password Password) *Account {
	if account := (*u.accounts.Load())[name]; account != nil && account.computeDigest(password).isEqual(account.accepted.Load()) {
		return account
	}
	return nil
}

// Authenticate returns the account that has this name and password. It blocks for up to 4 s.
func (u *Users) Authenticate(name string, password Password) (*Account, error) {
	failureTime := time.Now().Add(failureDelay)
	account, err := (*u.accounts.Load())[name], ErrWrongPassword
	if account != nil && password.isValid() {
		err = u.verifyPassword(account, password)
	}
	if err != nil {
		u.failureCount.Add(1)
		time.Sleep(time.Until(failureTime))
		return nil, err
	}
	return account, nil
}

func (u *Users) verifyPassword(account *Account, password Password) error {
	ctx, cancel := context.WithTimeout(context.Background(), hashQueueTimeout)
	defer cancel()
	if account.hashPermit.Acquire(ctx, 1) != nil {
		return ErrTooManyLogins
	}
	defer account.hashPermit.Release(1)
	digest := account.computeDigest(password)
	switch accepted := account.accepted.Load(); {
	case digest.isEqual(accepted):
		return nil
	case accepted != nil || digest.isEqual(account.rejected.Load()):
		return ErrWrongPassword
	case u.hashPermit.Acquire(ctx, 1) != nil:
		return ErrTooManyLogins
	}
	defer u.hashPermit.Release(1)
	if bcrypt.CompareHashAndPassword([]byte(account.hash), []byte(password)) != nil {
		account.rejected.Store(digest)
		return ErrWrongPassword
	}
	account.accepted.Store(digest)
	return nil
}
