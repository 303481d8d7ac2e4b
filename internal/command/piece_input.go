package command

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The input of a piece is the concatenation of its encoded rounds.

// These bound the input of one piece. Results depend on them, so they are part of the log's format.
const (
	MaxInputBytes  = 8<<20 - 64<<10
	maxInputRounds = 32
)

var (
	errInputSize   = registry.NewLimitError("transaction across partitions", MaxInputBytes, "bytes of stored data that it reads in one partition")
	errInputRounds = registry.NewLimitError("transaction across partitions", maxInputRounds, "reads that each depend on the previous one in another partition")
)

const inputRoundVersion = 1

// The flags in the first byte of an inputRound.
const (
	roundIsFirst uint8 = 1 << iota
	roundHasToken
	// roundLacksKeys means that the piece has not declared a key that the program accesses.
	roundLacksKeys
	// roundIsOversized replaces rows that would exceed MaxInputBytes.
	roundIsOversized
)

// inputRound has the rows of one partition that a run of the program has read, and that no earlier round has.
type inputRound struct {
	flags uint8
	// encodedTimeBounds, from the payload, is valid with roundIsFirst, and token with roundHasToken.
	encodedTimeBounds []byte
	token             rowformat.TokenRecord
	rows              []inputRow
}

// inputRow is a record or a page. value is empty if the row does not exist.
type inputRow struct {
	storageKey, value []byte
	// omittedLength, unless zero, is the length of a long string, of which value has only the head. A later round may have the whole row.
	omittedLength uint32
}

func serializeInputRound(c *codec.Coder, r *inputRound) {
	if r.flags = codec.VersionAndFlags(c, "input", inputRoundVersion, r.flags); r.flags&roundIsFirst != 0 {
		codec.Bytes(c, &r.encodedTimeBounds)
	}
	if r.flags&roundHasToken != 0 {
		rowformat.SerializeTokenRecord(c, &r.token)
	}
	codec.Slice(c, &r.rows, func(c *codec.Coder, row *inputRow) {
		codec.Bytes(c, &row.storageKey)
		codec.Bytes(c, &row.value)
		if codec.Unsigned(c, &row.omittedLength); row.omittedLength > rowformat.MaxValueBytes {
			c.Fail("input omits a value of %d bytes, expected at most %d", row.omittedLength, rowformat.MaxValueBytes)
		}
	})
}

// appendInputRound returns a copy of input that is extended by round, whose rows it removes if they exceed MaxInputBytes.
// A token without rows always stays, since refuseProgram would replace its record. maxRecordedReplyBytes bounds its reply.
func appendInputRound(input []byte, round *inputRound) []byte {
	const typicalRoundBytes, emptyRoundBytes = 128, 2
	isExempt := round.flags&roundIsOversized != 0 || round.flags&roundHasToken != 0 && len(round.rows) == 0
	encoder := codec.NewEncoder(append(make([]byte, 0, len(input)+typicalRoundBytes), input...))
	if serializeInputRound(encoder, round); len(encoder.GetBytes()) <= MaxInputBytes-emptyRoundBytes || isExempt {
		return encoder.GetBytes()
	}
	if !round.token.IsScoped() { // The record of the refusal keeps the scoped ones.
		round.flags &^= roundHasToken
	}
	round.flags, round.rows = round.flags|roundIsOversized, nil
	return appendInputRound(input, round)
}

// decodeInputs returns the rounds of each input.
func decodeInputs(inputs [][]byte) ([][]inputRound, error) {
	rounds := make([][]inputRound, len(inputs))
	for index, rest := range inputs {
		for len(rest) > 0 {
			var round inputRound
			decoder := codec.NewDecoder(rest)
			serializeInputRound(decoder, &round)
			if len(rounds[index]) == 0 && getPayloadRules(round.encodedTimeBounds).clusterVersion == 0 {
				decoder.Fail("the first round has no time bounds of a known version")
			}
			codec.RawBytes(decoder, &rest, len(decoder.GetBytes()))
			if err := decoder.Finish(); err != nil {
				return nil, fmt.Errorf("input of participant %d: %w", index, err)
			}
			rounds[index] = append(rounds[index], round)
		}
	}
	return rounds, nil
}
