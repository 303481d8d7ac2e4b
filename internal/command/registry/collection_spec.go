package registry

import (
	"errors"
	"strings"

	"github.com/vurelia/onetrip/internal/platform/integer"
)

// ErrKeyCount is the error of most commands for a numkeys that is not a positive integer.
var ErrKeyCount = errors.New("ERR numkeys should be greater than 0")

// RunFunction is the type of Spec.Run.
type RunFunction = func(tx Transaction, arguments [][]byte) error

// NewSpec returns a command of ClassWrite if flags starts with "write", and otherwise of ClassRead.
func NewSpec(name string, arity int, flags string, keys KeyRange, run RunFunction) *Spec {
	spec := &Spec{Name: name, Class: ClassRead, Arity: arity, Flags: strings.Fields(flags), KeyRange: keys, Run: run}
	if spec.Flags[0] == "write" {
		spec.Class = ClassWrite
	}
	return spec
}

// MarkValueReply adds TraitReturnsValues, and returns s.
func (s *Spec) MarkValueReply() *Spec {
	s.Traits |= TraitReturnsValues
	return s
}

// MarkRandomReply adds TraitReturnsValues and TraitRandom, and returns s.
func (s *Spec) MarkRandomReply() *Spec {
	s.Traits |= TraitRandom
	return s.MarkValueReply()
}

// CountedKeys describes keys that follow an argument numkeys.
type CountedKeys struct {
	CountIndex int
	// HasDestination means that argument 1 is a key too.
	HasDestination bool
	// The errors for a numkeys that is not an integer, is below 1, or exceeds the number of arguments after it.
	NotInteger, TooFew, TooMany error
}

// NewSpec is the function NewSpec for these keys. COMMAND shows the first key instead of the flag "movablekeys".
func (c CountedKeys) NewSpec(name string, arity int, flags string, run func(tx Transaction, arguments, keys, options [][]byte) error) *Spec {
	firstKey := c.CountIndex + 1
	if c.HasDestination {
		firstKey = 1
	}
	spec := NewSpec(name, arity, flags, KeyRange{FirstKey: firstKey, LastKey: firstKey, KeyStep: 1}, func(tx Transaction, arguments [][]byte) error {
		end, err := c.findEnd(arguments)
		if err != nil {
			return err
		}
		return run(tx, arguments, arguments[c.CountIndex+1:end], arguments[end:])
	})
	spec.FindKeys = c.findKeys
	return spec
}

// findEnd returns the index of the argument after the last key.
func (c CountedKeys) findEnd(arguments [][]byte) (int, error) {
	switch keyCount, isInteger := integer.ParseCanonical(arguments[c.CountIndex]); {
	case !isInteger:
		return 0, c.NotInteger
	case keyCount < 1:
		return 0, c.TooFew
	case keyCount >= int64(len(arguments)-c.CountIndex):
		return 0, c.TooMany
	default:
		return c.CountIndex + 1 + int(keyCount), nil
	}
}

func (c CountedKeys) findKeys(arguments [][]byte) (indexes []int, err error) {
	end, err := c.findEnd(arguments)
	if err != nil {
		return nil, err
	}
	if c.HasDestination {
		indexes = append(indexes, 1)
	}
	return KeyRange{FirstKey: c.CountIndex + 1, LastKey: end - 1, KeyStep: 1}.AppendIndexes(indexes, len(arguments)), nil
}
