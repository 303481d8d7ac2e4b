package registry

import (
	"errors"
	"fmt"
	"strings"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The text of every error of a command is a RESP error: an upper-case code, then the message.
var (
	ErrSyntax        = errors.New("ERR syntax error")
	ErrNotInteger    = errors.New("ERR value is not an integer or out of range")
	ErrOverflow      = errors.New("ERR increment or decrement would overflow")
	ErrNoSuchKey     = errors.New("ERR no such key")
	ErrCrossSlot     = Refuse(errors.New("CROSSSLOT Keys in request don't hash to the same slot"))
	ErrKeyTooLarge   = NewLimitError("key", rowformat.MaxKeyBytes, "bytes (4 KiB)")
	ErrValueTooLarge = NewLimitError("value", rowformat.MaxValueBytes, "bytes (1 MiB)")
)

type refusal struct{ error }

// Refuse marks the error for a limit or a bad argument. ONCE records only a limit with its token. From a Parser it also
// discards a whole transaction, where any other error becomes that command's element of the reply to EXEC, as in Redis.
func Refuse(err error) error { return refusal{error: err} }

// IsRefusal reports whether err is or wraps a result of Refuse.
func IsRefusal(err error) bool {
	_, isRefusal := errors.AsType[refusal](err)
	return isRefusal
}

// NewLimitError returns the refusal for a limit.
func NewLimitError(subject string, limit int, unit string) error {
	return MarkLimit(fmt.Errorf("ERR %s exceeds the limit of %d %s", subject, limit, unit))
}

type limitError struct{ error }

func (e limitError) Unwrap() error { return e.error }

// MarkLimit is Refuse for a limit that Redis lacks. Such an error also undoes a script.
func MarkLimit(err error) error { return limitError{error: Refuse(err)} }

// IsLimit reports whether err is or wraps a result of MarkLimit.
func IsLimit(err error) bool {
	_, isLimit := errors.AsType[limitError](err)
	return isLimit
}

// NewUnsupportedOptionError returns the refusal for an option of Redis that is not implemented.
func NewUnsupportedOptionError(name string) error {
	return Refuse(fmt.Errorf("ERR Onetrip does not support the %s option", name))
}

func newExpiryError(spec *Spec) error {
	return fmt.Errorf("ERR invalid expire time in '%s' command", spec.Name)
}

// NewArityError returns the error of a command or subcommand that has a wrong number of arguments.
func NewArityError(name string) error {
	return fmt.Errorf("ERR wrong number of arguments for '%s' command", name)
}

// MaxQuotedBytes bounds the client's text that an error message repeats.
const MaxQuotedBytes = 128

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")

// QuoteText returns the first maxBytes of text without line breaks, which would end a RESP error.
func QuoteText(text []byte, maxBytes int) string {
	return lineBreakReplacer.Replace(string(text[:min(len(text), maxBytes)]))
}
