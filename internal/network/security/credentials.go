package security

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

const connectTimeout = 30 * time.Second

var errClearTextPassword = errors.New("refusing to send a password without TLS")

// Credentials are what a program needs to reach a client or admin address. The zero value uses neither
// TLS nor a login.
type Credentials struct {
	// TLS is nil for clear text.
	TLS *tls.Config
	// User defaults to DefaultUserName. No login is sent if Password is empty.
	User     string
	Password Password
	// IsInsecure permits sending Password in clear text beyond loopback.
	IsInsecure bool
	// Dialer replaces the network and TLS in a simulation. It is otherwise nil.
	Dialer interface {
		DialContext(ctx context.Context, network, address string) (net.Conn, error)
	}
}

// NewClientConfig returns a TLS configuration that trusts only the CAs in a PEM file.
func NewClientConfig(authorityPath string) (*tls.Config, error) {
	authorities, err := loadAuthorities(authorityPath)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true}, nil
}

// GetUser returns the name for the login.
func (c Credentials) GetUser() string { return cmp.Or(c.User, DefaultUserName) }

// DialContext connects to address, and completes the TLS handshake if there is one.
func (c Credentials) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if c.Dialer != nil {
		return c.Dialer.DialContext(ctx, network, address)
	}
	dialer := &net.Dialer{Timeout: connectTimeout}
	if strings.HasPrefix(address, ":") { // As in the configuration file.
		address = "127.0.0.1" + address
	}
	if c.TLS != nil {
		return (&tls.Dialer{NetDialer: dialer, Config: c.TLS}).DialContext(ctx, network, address)
	}
	if host, _, _ := net.SplitHostPort(address); c.Password != "" && !c.IsInsecure && !config.IsLoopbackHost(host) {
		return nil, fmt.Errorf("%w to %s; pass --ca-file, or --insecure", errClearTextPassword, address)
	}
	return dialer.DialContext(ctx, network, address)
}

// IsPermanentError reports whether an error of DialContext means that the credentials do not fit the server.
func IsPermanentError(err error) bool {
	return errors.Is(err, errClearTextPassword) || errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, new(tls.RecordHeaderError))
}
