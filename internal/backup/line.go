package backup

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// minDeadline is in 1973. A smaller expires_at_ms is a duration or is in seconds, and would drop the key.
const minDeadline = 100_000_000_000

var errChecksumMismatch = errors.New("the content does not match crc32c; if the line was edited on purpose, remove that field")

// jsonLine is one key of an export. Bytes that are not UTF-8 go in the field that ends in _base64.
type jsonLine struct {
	Key         *string      `json:"key"`
	KeyBase64   []byte       `json:"key_base64"`
	Value       *string      `json:"value"`
	ValueBase64 []byte       `json:"value_base64"`
	Type        *string      `json:"type"`
	Members     []jsonMember `json:"members"`
	Stream      *jsonStream  `json:"stream"`
	Deadline    *jsonInteger `json:"expires_at_ms"`
	Refunds     []jsonRefund `json:"on_expire"`
	Checksum    *string      `json:"crc32c"`
}

type jsonRefund struct {
	Counter       *string      `json:"counter"`
	CounterBase64 []byte       `json:"counter_base64"`
	Amount        *jsonInteger `json:"amount"`
	IsBound       bool         `json:"bound"`
}

// jsonInteger also accepts the forms in which data frames and JavaScript tools write one: 12.0, 1.2e1 and "12".
type jsonInteger int64

// UnmarshalJSON implements json.Unmarshaler.
func (i *jsonInteger) UnmarshalJSON(encoded []byte) error {
	const exactLimit = 1 << 53
	text := strings.Trim(string(encoded), `"`)
	value, err := strconv.ParseInt(text, 10, 64)
	if number, floatErr := strconv.ParseFloat(text, 64); err != nil && floatErr == nil && number == math.Trunc(number) && math.Abs(number) < exactLimit {
		value, err = int64(number), nil
	}
	if *i = jsonInteger(value); err != nil {
		return fmt.Errorf("%.64s is not an integer of 64 bits", encoded)
	}
	return nil
}

// appendKeyChecksum appends a checksum of the key's content, which does not depend on how the JSON is written.
func appendKeyChecksum(buffer []byte, key rowformat.Key) []byte {
	start := len(buffer) // The rest of buffer is scratch space.
	appendField := func(content []byte, number int64) {
		buffer = binary.AppendVarint(append(binary.AppendUvarint(buffer, uint64(len(content))), content...), number)
	}
	appendField(key.Name, key.DeadlineMilliseconds)
	appendField(key.Value, int64(len(key.Refunds)))
	for _, refund := range key.Refunds {
		appendField(refund.Counter, refund.Amount)
	}
	for index, refund := range key.Refunds {
		if refund.IsBound {
			appendField(nil, int64(index))
		}
	}
	if key.Type != rowformat.TypeString {
		appendField([]byte(key.Type.String()), 0)
	}
	var checksum [crc32.Size]byte
	binary.BigEndian.PutUint32(checksum[:], crc32.Checksum(buffer[start:], diskfile.ChecksumTable))
	return hex.AppendEncode(buffer[:start], checksum[:])
}

// appendLine appends the jsonLine of key, and a line feed.
func appendLine(buffer []byte, key rowformat.Key) []byte {
	buffer = appendBytesField(append(buffer, '{'), "key", key.Name)
	if buffer = append(buffer, ','); key.Type == rowformat.TypeString {
		buffer = appendBytesField(buffer, "value", key.Value)
	} else {
		buffer = appendMembers(buffer, key)
	}
	return append(appendKeyChecksum(append(appendExpiryFields(buffer, key), `,"crc32c":"`...), key), "\"}\n"...)
}

// appendExpiryFields appends the deadline and the refunds of key, each after a comma.
func appendExpiryFields(buffer []byte, key rowformat.Key) []byte {
	if key.DeadlineMilliseconds != 0 {
		buffer = strconv.AppendInt(append(buffer, `,"expires_at_ms":`...), key.DeadlineMilliseconds, 10)
	}
	separator := `,"on_expire":[{`
	for _, refund := range key.Refunds {
		buffer = appendBytesField(append(buffer, separator...), "counter", refund.Counter)
		buffer, separator = strconv.AppendInt(append(buffer, `,"amount":`...), refund.Amount, 10), "},{"
		if refund.IsBound {
			buffer = append(buffer, `,"bound":true`...)
		}
	}
	if len(key.Refunds) > 0 {
		buffer = append(buffer, "}]"...)
	}
	return buffer
}

func appendBytesField(buffer []byte, name string, content []byte) []byte {
	buffer = append(append(buffer, '"'), name...)
	if !utf8.Valid(content) {
		return append(base64.StdEncoding.AppendEncode(append(buffer, `_base64":"`...), content), '"')
	}
	buffer, _ = jsontext.AppendQuote(append(buffer, `":`...), content) // It fails only for invalid UTF-8.
	return buffer
}

// parseLine returns the key of a jsonLine, or the reason why the line is invalid.
func parseLine(text []byte) (key rowformat.Key, err error) {
	var line jsonLine
	if err := json.Unmarshal(text, &line, json.RejectUnknownMembers(true)); err != nil {
		return key, describeJSONError(err)
	}
	if key.Name, err = selectBytesField("key", line.Key, line.KeyBase64); err != nil {
		return key, err
	}
	if key.Type, key.Value, err = line.parseContent(); err != nil {
		return key, err
	}
	if line.Deadline != nil {
		if key.DeadlineMilliseconds = int64(*line.Deadline); key.DeadlineMilliseconds < minDeadline {
			return key, fmt.Errorf("expires_at_ms is %d; it must count milliseconds since 1970, or be omitted", *line.Deadline)
		}
	}
	for _, refund := range line.Refunds {
		counter, err := selectBytesField("counter", refund.Counter, refund.CounterBase64)
		if err != nil || refund.Amount == nil {
			return key, errors.New(`each element of on_expire needs "amount", and one of "counter" and "counter_base64"`)
		}
		key.Refunds = append(key.Refunds, rowformat.Refund{Counter: counter, Amount: int64(*refund.Amount), IsBound: refund.IsBound})
	}
	if line.Checksum != nil && !strings.EqualFold(*line.Checksum, string(appendKeyChecksum(make([]byte, 0, len(text)), key))) {
		return key, errChecksumMismatch
	}
	return key, nil
}

// findLineName returns the key's name from a line whose other fields may be invalid.
func findLineName(text []byte) (name []byte, isFound bool) {
	var line struct {
		Key       *string `json:"key"`
		KeyBase64 []byte  `json:"key_base64"`
	}
	_ = json.Unmarshal(text, &line) // It keeps the fields that precede an error.
	name, err := selectBytesField("key", line.Key, line.KeyBase64)
	return name, err == nil
}

func selectBytesField(name string, text *string, decoded []byte) ([]byte, error) {
	switch {
	case (text == nil) == (decoded == nil):
		return nil, fmt.Errorf("the line needs exactly one of %q and %q", name, name+"_base64")
	case text != nil:
		return []byte(*text), nil
	}
	return decoded, nil
}

// describeJSONError names the field instead of the Go type.
func describeJSONError(err error) error {
	if syntactic, isSyntactic := errors.AsType[*jsontext.SyntacticError](err); isSyntactic {
		return fmt.Errorf("invalid JSON at byte %d: %w; each line must be one object in UTF-8 and end with a line feed", syntactic.ByteOffset+1, syntactic.Err)
	}
	semantic, isSemantic := errors.AsType[*json.SemanticError](err)
	if !isSemantic {
		return err
	}
	field := semantic.JSONPointer.LastToken()
	switch {
	case strings.HasPrefix(string(semantic.JSONPointer)+"/", "/members/"):
		return fmt.Errorf("%.64q is invalid; members must be an array of objects with the strings member or member_base64, and value, value_base64 or score", semantic.JSONPointer)
	case strings.HasPrefix(string(semantic.JSONPointer)+"/", "/stream/"):
		return fmt.Errorf("%.128q is invalid: %w", semantic.JSONPointer, cmp.Or(semantic.Err, errors.New("it has the wrong JSON type")))
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown field %.64q; the fields are key, key_base64, value, value_base64, type, members, stream, expires_at_ms, on_expire and crc32c", field)
	case field == "":
		return errors.New("the line is not a JSON object")
	case field == "expires_at_ms" || field == "amount":
		return fmt.Errorf("%s must be an integer", field)
	case field == "bound":
		return errors.New("bound must be true or false")
	case strings.HasSuffix(field, "_base64"):
		return fmt.Errorf("%s must be a string in base64", field)
	case strings.HasPrefix(string(semantic.JSONPointer), "/on_expire") && field != "counter":
		return errors.New("on_expire must be an array of objects")
	}
	return fmt.Errorf("%s must be a string", field)
}
