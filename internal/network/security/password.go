package security

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"strings"

	"golang.org/x/crypto/bcrypt"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

// maxPasswordBytes is the limit of bcrypt.
const maxPasswordBytes = 72

// Password is a password in clear text.
type Password string

// String keeps the password out of logs and errors.
func (Password) String() string { return "<redacted>" }

// isValid excludes the passwords that bcrypt would confuse with others.
func (p Password) isValid() bool {
	return len(p) > 0 && len(p) <= maxPasswordBytes && !strings.ContainsAny(string(p), "\x00\r\n")
}

// ComputeHash returns the value of password_hash for the password.
func (p Password) ComputeHash() (config.PasswordHash, error) {
	if !p.isValid() {
		return "", fmt.Errorf("a password must be one line of 1 to %d bytes", maxPasswordBytes)
	}
	hash, err := bcrypt.GenerateFromPassword([]byte(p), bcrypt.DefaultCost)
	return config.PasswordHash(hash), err
}

// ReadPassword returns the content of a file without its final line break.
func ReadPassword(path string) (Password, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, err = decodeText(path, content)
	}
	if err != nil {
		return "", fmt.Errorf("read the password file: %w", err)
	}
	password := Password(bytes.TrimRight(content, "\r\n"))
	if !password.isValid() {
		return "", fmt.Errorf("the password file %s must contain one line of 1 to %d bytes", path, maxPasswordBytes)
	}
	return password, nil
}

// CreatePassword writes a random password to a file that only its owner can read.
func CreatePassword(path string) (Password, error) {
	password := rand.Text()
	return Password(password), writeFile(path, []byte(password+"\n"), 0o600)
}
