package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestLineKeepsEveryKey(t *testing.T) {
	content := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Map(rapid.String(), func(text string) []byte { return []byte(text) }))
	rapid.Check(t, func(t *rapid.T) {
		key := rowformat.Key{Name: content.Draw(t, "name"), Value: content.Draw(t, "value")}
		if rapid.Bool().Draw(t, "hasDeadline") {
			key.DeadlineMilliseconds = rapid.Int64Min(minDeadline).Draw(t, "deadline")
		}
		for range rapid.IntRange(0, 3).Draw(t, "refundCount") {
			key.Refunds = append(key.Refunds, rowformat.Refund{Counter: content.Draw(t, "counter"), Amount: rapid.Int64().Draw(t, "amount"), IsBound: rapid.Bool().Draw(t, "isBound")})
		}
		line := appendLine(nil, key)
		parsed, err := parseLine(line)
		if err != nil || fmt.Sprint(parsed) != fmt.Sprint(key) || !json.Valid(line) || bytes.IndexByte(line, '\n') != len(line)-1 {
			t.Fatalf("line %q gave %v, %v; expected %v", line, parsed, err, key)
		}
	})
}

func TestInvalidLineNamesItsCause(t *testing.T) {
	for line, expected := range map[string]string{
		`{"key":"a","value":"b"`:                                "invalid JSON at byte 23",
		`{"key":"a","value":"b"} {"key":"c","value":"d"}`:       "invalid JSON",
		"{\"key\":\"a\",\"value\":\"caf\xe9\"}":                 "invalid UTF-8",
		`{"key":"a","value":"\ud800"}`:                          "invalid JSON",
		`{"key":"a","key":"b","value":"c"}`:                     "duplicate",
		`["a","b"]`:                                             "not a JSON object",
		`{"key":"a"}`:                                           `exactly one of "value" and "value_base64"`,
		`{"key":"a","key_base64":"YQ==","value":""}`:            `exactly one of "key" and "key_base64"`,
		`{"key":"a","value":1}`:                                 "value must be a string",
		`{"key":"a","value_base64":"!"}`:                        "value_base64 must be a string in base64",
		`{"key":"a","value":"b","ttl":60}`:                      `unknown field "ttl"`,
		`{"key":"a","value":"b","expires_at_ms":1900000000}`:    "must count milliseconds since 1970",
		`{"key":"a","value":"b","expires_at_ms":"tomorrow"}`:    "expires_at_ms must be an integer",
		`{"key":"a","value":"b","on_expire":[{"counter":"c"}]}`: `needs "amount"`,
		`{"key":"a","value":"b","on_expire":{"counter":"c"}}`:   "on_expire must be an array",
		`{"key":"a","value":"b","crc32c":"00000000"}`:           "does not match crc32c",
	} {
		if _, err := parseLine([]byte(line)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("line %s gave the error %v, expected %q", line, err, expected)
		}
	}
}

func TestWholeNumbersAreReadInEveryNotation(t *testing.T) {
	for number, isValid := range map[string]bool{`1900000000000.0`: true, `1.9e12`: true, `"1900000000000"`: true, `1900000000000.5`: false, `1e30`: false, `"NaN"`: false} {
		key, err := parseLine([]byte(`{"key":"a","value":"b","expires_at_ms":` + number + `}`))
		if (err == nil) != isValid || isValid && key.DeadlineMilliseconds != 19e11 {
			t.Errorf("%s gave the deadline %d and the error %v", number, key.DeadlineMilliseconds, err)
		}
	}
}
