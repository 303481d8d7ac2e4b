package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"
)

var (
	// ErrAborted means that the write of a token has had no effect, and never will.
	ErrAborted = errors.New("onetrip: the token is aborted")
	// ErrForgotten means that a token is too old for the cluster to know its outcome.
	ErrForgotten = errors.New("onetrip: the token is older than the token retention")
)

// CheckFailedError means that a check was false, so nothing ran.
type CheckFailedError struct {
	// Index is that of the first false check among the steps.
	Index int
	Key   string
}

func (e *CheckFailedError) Error() string {
	return fmt.Sprintf("onetrip: the check of step %d failed on key %q", e.Index, e.Key)
}

// RefusedError means that no site ran the call in time. It never takes effect, so it is safe to make a new one.
type RefusedError struct {
	// Cause is the error of the last attempt.
	Cause error
}

func (e *RefusedError) Error() string { return "onetrip: the call was refused: " + e.Cause.Error() }
func (e *RefusedError) Unwrap() error { return e.Cause }

// UnknownOutcomeError means that a write may have taken effect, or may still. Pass Token to Resolve or RunWithToken.
type UnknownOutcomeError struct {
	Token Token
	// Cause is the error of the last attempt.
	Cause error
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("onetrip: the outcome of token %q is unknown: %v", e.Token.ID, e.Cause)
}
func (e *UnknownOutcomeError) Unwrap() error { return e.Cause }

// outcome is what the error of an attempt says about it.
type outcome uint8

const (
	// outcomeRecorded is a success or an error that every attempt with the token gets.
	outcomeRecorded outcome = iota
	// outcomeRejected is another error that a resend would get too, such as -NOPERM. An earlier attempt may have run.
	outcomeRejected
	// An attempt with outcomeShed or outcomeUnavailable never takes effect. The latter is a failure of its site.
	outcomeShed
	outcomeUnavailable
	outcomeUnknown
)

func classifyError(err error) outcome {
	if err == nil {
		return outcomeRecorded
	}
	if _, isReply := errors.AsType[redis.Error](err); isReply {
		switch code, _, _ := strings.Cut(err.Error(), " "); {
		case code == "CHECKFAILED", code == "ABORTED", redis.HasErrorPrefix(err, "EXECABORT Transaction discarded because command"),
			redis.HasErrorPrefix(err, "this token was already used"):
			return outcomeRecorded
		case code == "OVERLOADED", code == "PAUSED":
			return outcomeShed
		case code == "NOQUORUM", redis.IsMaxClientsError(err):
			return outcomeUnavailable
		case code == "UNKNOWN":
			return outcomeUnknown
		}
		return outcomeRejected
	}
	if networkError, isNetwork := errors.AsType[*net.OpError](err); isNetwork && networkError.Op == "dial" || errors.As(err, new(*tls.CertificateVerificationError)) {
		return outcomeUnavailable
	}
	if errors.Is(err, redis.ErrClosed) {
		return outcomeRejected
	}
	return outcomeUnknown
}

// convertReplyError returns the typed form of an error reply, if it has one.
func convertReplyError(err error) error {
	if redis.HasErrorPrefix(err, "ABORTED") {
		return ErrAborted
	}
	if words := strings.SplitN(fmt.Sprint(err), " ", 3); len(words) == 3 && words[0] == "CHECKFAILED" {
		if index, parseError := strconv.Atoi(words[1]); parseError == nil {
			return &CheckFailedError{Index: index, Key: words[2]}
		}
	}
	return err
}
