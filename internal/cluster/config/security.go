package config

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Role is what a user may do. Each role includes the lower ones.
type Role uint32

// The roles. RoleNone is that of a caller who has not logged in.
const (
	RoleNone Role = iota
	RoleMonitor
	RoleReadOnly
	RoleReadWrite
	RoleAdmin
)

var roleNames = []string{RoleNone: "none", RoleMonitor: "monitor", RoleReadOnly: "read-only", RoleReadWrite: "read-write", RoleAdmin: "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole returns the role of a user that has the given name.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames, name)
	if index <= int(RoleNone) {
		return RoleNone, fmt.Errorf("%q is not one of %s", name, strings.Join(roleNames[RoleMonitor:], ", "))
	}
	return Role(index), nil
}

// PasswordHash is a bcrypt hash.
type PasswordHash string

// String keeps the hash out of logs and errors.
func (PasswordHash) String() string { return "<redacted>" }

// passwordHashPattern limits the cost to 14, at which one check takes about a second.
var passwordHashPattern = regexp.MustCompile(`^\$2[aby]\$(0[4-9]|1[0-4])\$[./A-Za-z0-9]{53}$`)

// maxKeyPatternBytes bounds the patterns of one user together, since the proposal of each of its scripts has them.
const maxKeyPatternBytes = 4096

// User is a login for the client and admin addresses.
type User struct {
	Name         string
	Role         Role
	PasswordHash PasswordHash
	// KeyPatterns are the glob patterns of the keys that the user may access. nil permits all keys.
	KeyPatterns []string
}

func (u User) buildTable() userTable {
	return userTable{Name: u.Name, Role: u.Role.String(), PasswordHash: string(u.PasswordHash), KeyPatterns: u.KeyPatterns}
}

// Encode validates the user and returns its [[user]] table.
func (u User) Encode() ([]byte, error) {
	var errs errorList
	u.collectErrors(&errs, "")
	content, err := toml.Marshal(map[string][]userTable{"user": {u.buildTable()}})
	return content, errors.Join(errs.joinErrors(), err)
}

func (u User) collectErrors(errs *errorList, prefix string) {
	validateName(errs, prefix+"name", u.Name)
	if u.Role == RoleNone {
		errs.addError(prefix+"role", "a value is required")
	}
	if !passwordHashPattern.MatchString(string(u.PasswordHash)) {
		errs.addError(prefix+"password_hash", "expected a bcrypt hash with a cost from 4 to 14, as 'onetrip user' prints it")
	}
	switch path, byteCount := prefix+"key_patterns", len(strings.Join(u.KeyPatterns, "")); {
	case u.KeyPatterns == nil:
	case u.Role == RoleAdmin || u.Role == RoleMonitor:
		errs.addError(path, "requires the role read-only or read-write, not %s; admin can export every key, and monitor reads none", u.Role)
	case len(u.KeyPatterns) == 0:
		errs.addError(path, "the list is empty; omit it to permit all keys, or use the role monitor to permit none")
	case slices.Contains(u.KeyPatterns, ""):
		errs.addError(path, "a pattern is empty")
	case byteCount > maxKeyPatternBytes:
		errs.addError(path, "the patterns have %d bytes in total, expected at most %d", byteCount, maxKeyPatternBytes)
	}
}

func (c *Cluster) validateUsers(errs *errorList) {
	isDefined := map[string]bool{}
	for index, user := range c.Users {
		user.collectErrors(errs, formatPath("user", index, ""))
		if isDefined[user.Name] {
			errs.addError(formatPath("user", index, "name"), "duplicate user name %q", user.Name)
		}
		isDefined[user.Name] = true
	}
}

// validateExposure reports the first address that is bound beyond loopback without TLS and users.
func (c *Cluster) validateExposure(errs *errorList) {
	var missing []string
	if c.CertificateDirectory == "" {
		missing = append(missing, "certificate_directory (see 'onetrip certificates')")
	}
	if len(c.Users) == 0 {
		missing = append(missing, "a [[user]] (see 'onetrip user')")
	}
	if c.IsInsecure || len(missing) == 0 {
		return
	}
	for index := range c.Nodes {
		for _, current := range c.Nodes[index].listEndpoints() {
			key, address := current.getListenSetting()
			path := formatPath("node", index, key)
			if host, _, err := parseAddress(address); err == nil && !IsLoopbackHost(host) && !errs.hasError[path] {
				errs.addError(path, "listening beyond loopback on %q requires %s, or insecure = true", address, strings.Join(missing, " and "))
				return
			}
		}
	}
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address.
func IsLoopbackHost(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
