package registry

import (
	"math"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

// Parser translates arguments, whose count satisfies spec.Arity, into an instruction that aliases them.
type Parser func(spec *Spec, arguments [][]byte) (Instruction, error)

// TimeUnit is the unit and the origin of an expiry argument.
type TimeUnit struct {
	Scale      int64
	isAbsolute bool
}

// The units of EX, PX, EXAT and PXAT.
var (
	UnitSeconds          = TimeUnit{Scale: 1000}
	UnitMilliseconds     = TimeUnit{Scale: 1}
	UnitUnixSeconds      = TimeUnit{Scale: 1000, isAbsolute: true}
	UnitUnixMilliseconds = TimeUnit{Scale: 1, isAbsolute: true}
)

// FindTimeUnit returns the unit of an expiry keyword in lower case, or the zero TimeUnit.
func FindTimeUnit(keyword []byte) TimeUnit {
	switch string(keyword) {
	case "ex":
		return UnitSeconds
	case "px":
		return UnitMilliseconds
	case "exat":
		return UnitUnixSeconds
	case "pxat":
		return UnitUnixMilliseconds
	}
	return TimeUnit{}
}

// ParseExpiry sets the instruction's expiry from text, which must be at least minimum. It refuses a
// relative expiry that could overflow when any timestamp is added to it.
func (i *Instruction) ParseExpiry(spec *Spec, text []byte, unit TimeUnit, minimum int64) error {
	value, isInteger := integer.ParseCanonical(text)
	if !isInteger {
		return ErrNotInteger
	}
	maximum := int64(math.MaxInt64)
	if !unit.isAbsolute {
		maximum -= int64(order.ConvertTimestamp(order.MaxTimestamp))
	}
	if value < minimum || value > maximum/unit.Scale {
		return newExpiryError(spec)
	}
	i.Expiry = order.Milliseconds(value * unit.Scale)
	i.Options |= OptionExpiry | codec.SelectFlag(unit.isAbsolute, OptionAbsolute)
	return nil
}

// ParseKeys returns the parser of a command whose arguments are all keys.
func ParseKeys(opcode Opcode) Parser {
	return func(_ *Spec, arguments [][]byte) (Instruction, error) {
		return Instruction{Opcode: opcode, Words: arguments[1:]}, nil
	}
}

func lowerCharacter(character byte) byte {
	if character-'A' <= 'Z'-'A' {
		character += 'a' - 'A'
	}
	return character
}

// IsKeyword compares word, in any letter case, with keyword, which is in lower case.
func IsKeyword(word []byte, keyword string) bool {
	if len(word) != len(keyword) {
		return false
	}
	for index, character := range word {
		if lowerCharacter(character) != keyword[index] {
			return false
		}
	}
	return true
}

// MaxKeywordBytes is above the length of every command name and option.
const MaxKeywordBytes = 16

// LowerKeyword returns word in ASCII lower case, stored in buffer, or nil if word does not fit.
func LowerKeyword(buffer *[MaxKeywordBytes]byte, word []byte) []byte {
	if len(word) > len(buffer) {
		return nil
	}
	for index, character := range word {
		buffer[index] = lowerCharacter(character)
	}
	return buffer[:len(word)]
}

// ParseInteger parses an argument in Spec.Run. Its error is a refusal.
func ParseInteger(argument []byte) (int64, error) {
	value, isInteger := integer.ParseCanonical(argument)
	if !isInteger {
		return 0, Refuse(ErrNotInteger)
	}
	return value, nil
}

// ParseNoOperation is the Parser of a command whose instruction only replies OK.
func ParseNoOperation(*Spec, [][]byte) (Instruction, error) { return literalOK, nil }

var literalOK = NewLiteral([]byte(resp.OK))
