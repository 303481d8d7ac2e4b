package stream

import (
	"bytes"
	"math"
	"strconv"

	"github.com/vurelia/onetrip/internal/command/collection"
)

type streamID = collection.StreamID

var errInvalidID = newRefusal("Invalid stream ID specified as stream command argument")

func isSymbol(argument []byte, symbol byte) bool { return len(argument) == 1 && argument[0] == symbol }

// parseIDPart accepts leading white space and a plus sign, as Redis does.
func parseIDPart(text []byte) (uint64, error) {
	value, err := strconv.ParseUint(string(bytes.TrimPrefix(bytes.TrimLeft(text, " \t\n\v\f\r"), []byte("+"))), 10, 64)
	if err != nil {
		return 0, errInvalidID
	}
	return value, nil
}

// parseID parses "milliseconds[-sequence]".
func parseID(argument []byte, defaultSequence uint64) (id streamID, err error) {
	const maxIDBytes = 127
	if len(argument) > maxIDBytes {
		return id, errInvalidID
	}
	first, second, hasSequence := bytes.Cut(argument, []byte("-"))
	id.Sequence = defaultSequence
	if id.Milliseconds, err = parseIDPart(first); err == nil && hasSequence {
		id.Sequence, err = parseIDPart(second)
	}
	return id, err
}

// parseIDs returns the IDs before the first argument that is not one, and the error for that.
func parseIDs(arguments [][]byte) ([]streamID, error) {
	ids := make([]streamID, 0, len(arguments))
	for _, argument := range arguments {
		id, err := parseID(argument, 0)
		if err != nil {
			return ids, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// parseBound is parseID that also accepts "-" and "+".
func parseBound(argument []byte, defaultSequence uint64) (streamID, error) {
	switch {
	case isSymbol(argument, '-'):
		return streamID{}, nil
	case isSymbol(argument, '+'):
		return collection.MaxStreamID, nil
	}
	return parseID(argument, defaultSequence)
}

// parseStart returns the first ID of a range. The prefix "(" excludes the ID of argument.
func parseStart(argument []byte) (streamID, error) {
	if len(argument) < 2 || argument[0] != '(' {
		return parseBound(argument, 0)
	}
	id, err := parseID(argument[1:], 0)
	if err == nil && id == collection.MaxStreamID {
		err = newRefusal("invalid start ID for the interval")
	}
	return id.GetNext(), err
}

// parseRange returns the inclusive bounds of a range.
func parseRange(start, end []byte) (first, last streamID, err error) {
	if first, err = parseStart(start); err != nil {
		return first, last, err
	}
	if len(end) < 2 || end[0] != '(' {
		last, err = parseBound(end, math.MaxUint64)
		return first, last, err
	}
	if last, err = parseID(end[1:], math.MaxUint64); err == nil && last.IsZero() {
		err = newRefusal("invalid end ID for the interval")
	}
	return first, last.GetPrevious(), err
}
