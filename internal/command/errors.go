package command

import (
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The text of every error in this package is a RESP error: an upper-case code, then the message.
var (
	errSyntax     = errors.New("ERR syntax error")
	errNotInteger = errors.New("ERR value is not an integer or out of range")
	errOverflow   = errors.New("ERR increment or decrement would overflow")
	errNoScripts  = errors.New("ERR Onetrip does not run Lua scripts; " +
		"use MULTI with CHECK, TOKEN and ONEXPIRE, as in the recipes of docs/booking.md")

	errCrossSlot     = refusal{errors.New("CROSSSLOT Keys in request don't hash to the same slot")}
	errKeyTooLarge   = newLimitError("key", rowformat.MaxKeyBytes, "bytes (4 KiB)")
	errTokenTooLarge = newLimitError("token", rowformat.MaxKeyBytes, "bytes (4 KiB)")
	errValueTooLarge = newLimitError("value", rowformat.MaxValueBytes, "bytes (1 MiB)")
	errRequestSize   = newLimitError("request", MaxRequestBytes, "bytes (4 MiB)")
	errReplySize     = newLimitError("reply", MaxReplyBytes, "bytes (4 MiB)")
	errRewrittenSize = newLimitError("transaction", MaxRewrittenBytes, "bytes (16 MiB) of stored values that it extends or whose expiry it sets")
	errWriteKeyCount = newLimitError("write or transaction", MaxWriteKeys, "keys")
	errReadKeyCount  = newLimitError("read", MaxReadKeys, "keys")
	errCounterCount  = newLimitError("transaction", maxWriteCounters, "counters")
	errRefundCount   = newLimitError("ONEXPIRE", rowformat.MaxRefunds, "counters per key")
)

// refusal marks an error that discards a whole transaction when the command is queued. Other
// argument errors become that command's element of the reply to EXEC, as in Redis.
type refusal struct{ error }

func newLimitError(subject string, limit int, unit string) error {
	return refusal{fmt.Errorf("ERR %s exceeds the limit of %d %s", subject, limit, unit)}
}

func newUnsupportedOptionError(name string) error {
	return refusal{fmt.Errorf("ERR Onetrip does not support the %s option", name)}
}

func newExpiryError(spec *Spec) error {
	return fmt.Errorf("ERR invalid expire time in '%s' command", spec.Name)
}
