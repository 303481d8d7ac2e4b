// Package client runs transactions on Onetrip exactly once, and moves to another site when its own fails.
//
//	c, err := client.New(client.Options{Sites: []client.Site{tokyo, singapore, oregon}})
//	replies, err := c.Run(ctx, client.CheckAtLeast("{show:1}stock", 2), client.IncrementBy("{show:1}stock", -2))
//
// A call is one FCALL onetrip_exec, and has a connection to itself. Every write has a token, and a call returns success only once
// that token has a record. So no resent attempt can take effect after a later call. See docs/go-client.md.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"
)

// Defaults and limits of Options.
const (
	DefaultHedgeDelay   = 500 * time.Millisecond
	DefaultRetryTimeout = 10 * time.Second
	// MaxRetryTimeout ends the resends of a call well before its token can expire.
	MaxRetryTimeout = minTokenRetention / 2
	DefaultPoolSize = 1024

	// minTokenRetention is the EX of each TOKEN, which applies if the cluster's token_retention is shorter.
	minTokenRetention = time.Minute
)

// Options configures a Client.
type Options struct {
	// Sites starts with the caller's own site. The others follow in order of distance.
	Sites []Site
	// HedgeDelay is how long a call waits for a site before it also tries the next. It doubles with each such attempt.
	// It should exceed the usual latency of a write.
	HedgeDelay time.Duration
	// RetryTimeout is how long a call is resent. Its last attempt may take 5 s more. A write whose outcome is then unknown is resolved likewise.
	RetryTimeout time.Duration
	// TokenPrefix starts the ID of each new token. A user with key patterns can resolve only an ID that matches them.
	TokenPrefix string
	// Redis has the login, TLS and pool settings. PoolSize bounds the concurrent calls at one node, and ClusterStateReloadInterval
	// defaults to 1 s. The Client replaces the addresses, and the settings for retries and reads from replicas.
	Redis redis.ClusterOptions
}

// Client is safe for concurrent use. Concurrent calls take effect in any order.
type Client struct {
	options Options
	sites   []*site
}

// New returns a Client, which connects in the background.
func New(options Options) (*Client, error) {
	options.HedgeDelay, options.RetryTimeout = cmp.Or(options.HedgeDelay, DefaultHedgeDelay), cmp.Or(options.RetryTimeout, DefaultRetryTimeout)
	if err := options.validateSettings(); err != nil {
		return nil, err
	}
	c := &Client{options: options}
	for _, addresses := range options.Sites {
		c.sites = append(c.sites, newSite(addresses, &options.Redis))
	}
	return c, nil
}

func (o *Options) validateSettings() error {
	switch {
	case len(o.Sites) == 0:
		return errors.New("onetrip: Options.Sites is empty")
	case o.HedgeDelay < 0:
		return fmt.Errorf("onetrip: Options.HedgeDelay is %v, expected a positive duration", o.HedgeDelay)
	case o.RetryTimeout < 0 || o.RetryTimeout > MaxRetryTimeout:
		return fmt.Errorf("onetrip: Options.RetryTimeout is %v, expected a positive duration of at most %v", o.RetryTimeout, MaxRetryTimeout)
	}
	for index, addresses := range o.Sites {
		if err := addresses.validateAddresses(); err != nil {
			return fmt.Errorf("onetrip: Options.Sites[%d]: %w", index, err)
		}
	}
	return nil
}

// Close closes the connections. Calls in progress then fail.
func (c *Client) Close() (err error) {
	for _, current := range c.sites {
		err = errors.Join(err, current.closeClients())
	}
	return err
}

// Token identifies one write. It can be stored, and used with another Client.
type Token struct {
	// Key names the hash slot that has the token's record.
	Key string
	ID  string
	// CreatedAt is not after the write's first attempt.
	CreatedAt time.Time
}

// NewToken returns a random token in the hash slot of key, which should be a key of its write.
func (c *Client) NewToken(key string) Token {
	return Token{Key: key, ID: c.options.TokenPrefix + rand.Text(), CreatedAt: time.Now()}
}

// Run runs steps as one transaction under a new token, and returns a reply for each. Unless the error is an
// *UnknownOutcomeError, a failed call never takes effect.
func (c *Client) Run(ctx context.Context, steps ...Step) ([]any, error) {
	encoded, err := encodeSteps(steps)
	if err != nil {
		return nil, err
	}
	return c.runWrite(ctx, c.NewToken(encoded.keys[0]), encoded)
}

// RunWithToken is Run under a token that the caller keeps, for example to repeat the call after its own crash. A repeat with
// the same steps returns the first result, within the cluster's token_retention. A *RefusedError says nothing about other calls with token.
func (c *Client) RunWithToken(ctx context.Context, token Token, steps ...Step) ([]any, error) {
	encoded, err := encodeSteps(steps)
	if err = cmp.Or(err, token.validateFields()); err != nil {
		return nil, err
	}
	return c.runWrite(ctx, token, encoded)
}

func (t Token) validateFields() error {
	if t.ID == "" || t.CreatedAt.IsZero() {
		return fmt.Errorf("onetrip: the token has the ID %q and CreatedAt %v, expected both to be set", t.ID, t.CreatedAt)
	}
	return nil
}

func (c *Client) runWrite(ctx context.Context, token Token, encoded *request) ([]any, error) {
	encoded.addStep(NewStep("TOKEN", Key(token.Key), token.ID, "EX", int(minTokenRetention.Seconds())))
	result := c.sendUntilAnswered(ctx, encoded)
	if !result.isUncertain {
		return removeTokenReply(result.replies), result.getError()
	}
	switch replies, err := c.Resolve(ctx, token); {
	case err == nil:
		return replies, nil
	case errors.Is(err, ErrAborted):
		return nil, &RefusedError{result.err}
	}
	return nil, &UnknownOutcomeError{token, result.err}
}

func removeTokenReply(replies []any) []any { return replies[:max(len(replies)-1, 0)] }

// Read runs steps, which must not write, as one transaction. It is linearizable unless its step is GetStale.
func (c *Client) Read(ctx context.Context, steps ...Step) ([]any, error) {
	encoded, err := encodeSteps(steps)
	if err != nil {
		return nil, err
	}
	encoded.isReadOnly = true
	result := c.sendUntilAnswered(ctx, encoded)
	return result.replies, result.getError()
}

// Resolve settles the write that Run or RunWithToken sent with token, and returns its replies. The error is ErrAborted if
// the write never takes effect, ErrForgotten, or an *UnknownOutcomeError.
func (c *Client) Resolve(ctx context.Context, token Token) ([]any, error) {
	if err := token.validateFields(); err != nil {
		return nil, err
	}
	age := max(time.Since(token.CreatedAt), 0) // RESOLVE allows for a delay of MaxRetryTimeout.
	encoded := &request{}
	encoded.addStep(NewStep("RESOLVE", Key(token.Key), token.ID, int(age/time.Second)+1))
	result := c.sendUntilAnswered(ctx, encoded)
	if result.err != nil {
		return nil, &UnknownOutcomeError{token, result.err}
	}
	switch outcome := result.replies[0].([]any); outcome[0] {
	case "committed":
		replies, _ := outcome[1].([]any) // The reply to a bare ONCE is no array.
		return removeTokenReply(replies), nil
	case "aborted":
		return nil, ErrAborted
	default:
		return nil, ErrForgotten
	}
}
