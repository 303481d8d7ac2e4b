package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// Key marks an argument of NewStep as a key.
type Key string

// Step is one command of a transaction. Every check sees the state before the transaction, and nothing runs if one is false.
type Step struct {
	// words has the command's name and arguments, as NewStep accepts them.
	words []any
	err   error
}

// NewStep returns any command that MULTI can queue. An argument is a Key, string, []byte, int, int64, uint64 or float64.
func NewStep(name string, arguments ...any) Step {
	step := Step{words: append(make([]any, 0, 1+len(arguments)), name)}
	for index, argument := range arguments {
		switch value := argument.(type) {
		case Key, string, int, int64, uint64, float64:
		case []byte:
			argument = string(value) // An attempt can outlive its call.
		default:
			step.err = fmt.Errorf("argument %d of %s has type %T, expected Key, string, []byte, int, int64, uint64 or float64", index, name, argument)
		}
		step.words = append(step.words, argument)
	}
	return step
}

// CheckExists requires that key exists.
func CheckExists(key string) Step { return NewStep("CHECK", Key(key), "EXISTS") }

// CheckAbsent requires that key does not exist.
func CheckAbsent(key string) Step { return NewStep("CHECK", Key(key), "ABSENT") }

// CheckEqual requires that key has value.
func CheckEqual(key, value string) Step { return NewStep("CHECK", Key(key), "EQ", value) }

// CheckNotEqual requires that key is absent or has another value.
func CheckNotEqual(key, value string) Step { return NewStep("CHECK", Key(key), "NE", value) }

// CheckAtLeast requires that the counter at key is at least minimum. An absent one is 0.
func CheckAtLeast(key string, minimum int) Step { return NewStep("CHECK", Key(key), "GE", minimum) }

// CheckAtMost requires that the counter at key is at most maximum. An absent one is 0.
func CheckAtMost(key string, maximum int) Step { return NewStep("CHECK", Key(key), "LE", maximum) }

// Get replies with a string, or nil.
func Get(key string) Step { return NewStep("GET", Key(key)) }

// GetStale replies with a []any of the values that the site has, without a wide-area round trip. It must be the only step of a Read.
func GetStale(keys ...string) Step {
	arguments := make([]any, len(keys))
	for index, key := range keys {
		arguments[index] = Key(key)
	}
	return NewStep("STALEGET", arguments...)
}

// Set stores value, and cancels the key's deadline and refunds.
func Set(key, value string) Step { return NewStep("SET", Key(key), value) }

// SetExpiring stores value for duration, which is at least 1 ms.
func SetExpiring(key, value string, duration time.Duration) Step {
	return NewStep("SET", Key(key), value, "PX", duration.Milliseconds()).requireDuration(duration)
}

// ExtendExpiry makes an expiring key last for at least duration from now. It keeps the key's refunds.
func ExtendExpiry(key string, duration time.Duration) Step {
	return NewStep("PEXPIRE", Key(key), duration.Milliseconds(), "GT").requireDuration(duration)
}

func (s Step) requireDuration(duration time.Duration) Step {
	if duration < time.Millisecond {
		s.err = fmt.Errorf("duration is %v, expected at least 1ms", duration)
	}
	return s
}

// AddRefund adds amount to the counter at counterKey when key expires. Both must be in one hash slot.
func AddRefund(key, counterKey string, amount int) Step {
	return NewStep("ONEXPIRE", Key(key), Key(counterKey), amount)
}

// IncrementBy adds amount, which may be negative, and replies with the new value as an int64.
func IncrementBy(key string, amount int) Step { return NewStep("INCRBY", Key(key), amount) }

// Delete removes key and cancels its refunds. It replies with int64(1) if the key existed.
func Delete(key string) Step { return NewStep("DEL", Key(key)) }

// request is an FCALL onetrip_exec. It is immutable once it has been sent.
type request struct {
	keys                    []string
	keyNumbers              map[Key]string
	arguments               []any
	firstSlot               uint16
	isMultiSlot, isReadOnly bool
}

func encodeSteps(steps []Step) (*request, error) {
	encoded := &request{}
	for index, step := range steps {
		if step.err != nil {
			return nil, fmt.Errorf("onetrip: step %d: %w", index, step.err)
		}
		encoded.addStep(step)
	}
	if len(encoded.keys) == 0 {
		return nil, errors.New("onetrip: no step has a Key")
	}
	return encoded, nil
}

func (r *request) addStep(step Step) {
	r.arguments = append(r.arguments, len(step.words))
	for _, word := range step.words {
		if key, isKey := word.(Key); isKey {
			word = r.addKey(key)
		}
		r.arguments = append(r.arguments, word)
	}
}

// addKey returns the index of key, counted from 1.
func (r *request) addKey(key Key) string {
	if number, isListed := r.keyNumbers[key]; isListed {
		return number
	}
	slot := slotmap.GetSlot([]byte(key))
	if len(r.keys) == 0 {
		r.keyNumbers, r.firstSlot = map[Key]string{}, slot
	}
	r.keys, r.isMultiSlot = append(r.keys, string(key)), r.isMultiSlot || slot != r.firstSlot
	r.keyNumbers[key] = strconv.Itoa(len(r.keys))
	return r.keyNumbers[key]
}

func (r *request) sendTo(ctx context.Context, client *redis.ClusterClient) ([]any, error) {
	call := client.FCall
	if r.isReadOnly {
		call = client.FCallRO
	}
	return call(ctx, "onetrip_exec", r.keys, r.arguments...).Slice()
}
