package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/network/security"
)

// redisPasswordVariable is the environment variable that redis-cli reads too.
const redisPasswordVariable = "REDISCLI_AUTH"

// redisFlags describe the source of 'import --from-redis'.
type redisFlags struct {
	address, passwordPath                   string
	authorityPath, certificatePath, keyPath string
}

func addRedisFlags(command *cobra.Command) *redisFlags {
	f, flags := &redisFlags{}, command.Flags()
	flags.StringVar(&f.address, "from-redis", "", "Redis server or any node of a Redis cluster, as `host:port` or redis[s]://[USER@]HOST:PORT[/DATABASE]")
	flags.StringVar(&f.passwordPath, "redis-password-file", "", "`file` with the password for Redis (default $"+redisPasswordVariable+")")
	flags.StringVar(&f.authorityPath, "redis-ca", "", "use TLS to Redis, and trust the CAs in this PEM `file` instead of the system's")
	flags.StringVar(&f.certificatePath, "redis-certificate", "", "use TLS to Redis, with the client certificate in this PEM `file`")
	flags.StringVar(&f.keyPath, "redis-key", "", "PEM `file` with the key of --redis-certificate, if that file lacks it")
	return f
}

func (f *redisFlags) openSource(ctx context.Context, isInsecure bool) (backup.Source, error) {
	address := f.address
	if !strings.Contains(address, "://") {
		address = "redis://" + address
	}
	// The errors of both parsers may quote the address, and so a password in it.
	parsed, err := url.Parse(address)
	options, optionsErr := redis.ParseURL(address)
	if err != nil || optionsErr != nil || parsed.Hostname() == "" {
		return nil, errors.New("--from-redis must have the form HOST:PORT or redis[s]://[USER@]HOST:PORT[/DATABASE]")
	}
	options.Password = cmp.Or(options.Password, os.Getenv(redisPasswordVariable))
	if f.passwordPath != "" {
		password, err := security.ReadPassword(f.passwordPath)
		if err != nil {
			return nil, err
		}
		options.Password = string(password)
	}
	if options.TLSConfig != nil || f.authorityPath != "" || f.certificatePath != "" {
		if options.TLSConfig, err = f.buildTLSConfig(); err != nil {
			return nil, err
		}
	}
	if options.Password != "" && options.TLSConfig == nil && !isInsecure {
		options.Dialer = newLoopbackDialer(options)
	}
	logging.Disable() // The client's errors are returned too.
	return backup.OpenRedisSource(ctx, options, len(parsed.Path) > 1)
}

// newLoopbackDialer returns a dialer that refuses every other host, also for the primaries that a Redis cluster names.
func newLoopbackDialer(options *redis.Options) func(ctx context.Context, network, address string) (net.Conn, error) {
	credentials := security.Credentials{Password: security.Password(options.Password)}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := credentials.DialContext(ctx, network, address)
		if security.IsPermanentError(err) { // Its text names the flags of the admin address.
			return nil, errors.New("refusing to send the Redis password without TLS; use rediss:// or --redis-ca, or pass --insecure")
		}
		return connection, err
	}
}

// buildTLSConfig sets no server name, so each node of a cluster is verified against its own address.
func (f *redisFlags) buildTLSConfig() (config *tls.Config, err error) {
	config = &tls.Config{MinVersion: tls.VersionTLS12}
	if f.authorityPath != "" {
		if config, err = security.NewClientConfig(f.authorityPath); err != nil {
			return nil, err
		}
	}
	if f.certificatePath != "" {
		certificate, err := security.LoadKeyPair(f.certificatePath, cmp.Or(f.keyPath, f.certificatePath))
		if err != nil {
			return nil, fmt.Errorf("--redis-certificate: %w", err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}
