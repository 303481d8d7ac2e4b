// Package changereplay applies the lines of 'onetrip changes' as docs/change-feed.md describes them, and compares the result
// with an export. It shares no code with the product.
package changereplay

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
)

type object = map[string]any

// Line is the part of a line that is not the state of its key.
type Line struct {
	Key, Cause, Transaction string
	// Value is empty unless the key is a string.
	Value              string
	IsDeleted, IsPatch bool
	ByteCount          int
}

// Copy is an io.Writer of whole lines. It is safe for concurrent use, and the zero value is empty.
type Copy struct {
	mutex     sync.Mutex
	keys      map[string]object
	sequences map[string]string
	lines     []Line
	// operations has the names of the applied operations, each after its type.
	operations map[string]bool
	partial    []byte
	err        error
}

func decodeObject(text []byte) (decoded object, _ error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoded, decoder.Decode(&decoded)
}

func getBytesField(fields object, name string) string {
	if encoded, isBinary := fields[name+"_base64"].(string); isBinary {
		decoded, _ := base64.StdEncoding.DecodeString(encoded)
		return string(decoded)
	}
	text, _ := fields[name].(string)
	return text
}

// Write records an invalid line for CompareWithExport.
func (c *Copy) Write(output []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys == nil {
		c.keys, c.sequences, c.operations = map[string]object{}, map[string]string{}, map[string]bool{}
	}
	c.partial = append(c.partial, output...)
	end := bytes.LastIndexByte(c.partial, '\n') + 1
	for text := range bytes.Lines(c.partial[:end]) {
		c.err = cmp.Or(c.err, c.applyLine(text))
	}
	c.partial = c.partial[end:]
	return len(output), nil
}

func (c *Copy) applyLine(text []byte) error {
	fields, err := decodeObject(text)
	patch, isPatch := fields["patch"].(object)
	line := Line{getBytesField(fields, "key"), getBytesField(fields, "cause"), getBytesField(fields, "transaction"), getBytesField(fields, "value"), fields["deleted"] == true, isPatch, len(text)}
	if err != nil || line.Cause == "" || line.Transaction == "" {
		return fmt.Errorf("line %.200q lacks a cause or a transaction, or is invalid: %w", text, err)
	}
	c.lines = append(c.lines, line)
	for _, name := range []string{"cause", "transaction", "crc32c", "patch"} {
		delete(fields, name)
	}
	previous := c.keys[line.Key]
	switch {
	case line.IsDeleted:
		delete(c.keys, line.Key)
		delete(c.sequences, line.Key)
	case !isPatch:
		c.keys[line.Key] = fields
		delete(c.sequences, line.Key)
	case previous["type"] == fields["type"] && patch["sequence"].(string) > c.sequences[line.Key]:
		c.sequences[line.Key] = patch["sequence"].(string)
		content := "members"
		if fields["type"] == "stream" {
			content = "stream"
		}
		fields[content], c.keys[line.Key] = previous[content], fields
		for _, operation := range patch["operations"].([]any) {
			c.operations[fmt.Sprint(fields["type"], " ", operation.(object)["op"])] = true
			applyOperation(fields, operation.(object))
		}
	}
	return nil
}

// ListLines returns all lines so far.
func (c *Copy) ListLines() []Line {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.lines)
}

// ListOperations returns the distinct types and operations of the applied patches, in order.
func (c *Copy) ListOperations() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.operations))
}

// CompareWithExport returns an error unless the copy has exactly the keys of the lines in export.
func (c *Copy) CompareWithExport(export []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	unlisted := maps.Clone(c.keys)
	for text := range bytes.Lines(export) {
		fields, err := decodeObject(text)
		if err != nil {
			return err
		}
		delete(fields, "crc32c")
		name := getBytesField(fields, "key")
		if actual, expected := formatKey(c.keys[name]), formatKey(fields); actual != expected {
			return fmt.Errorf("the changes give %.2000s; the export has %.2000s", actual, expected)
		}
		delete(unlisted, name)
	}
	if len(unlisted) > 0 {
		return fmt.Errorf("the export lacks the keys %.200q", slices.Sorted(maps.Keys(unlisted)))
	}
	return c.err
}

func formatKey(fields object) string {
	if members, _ := fields["members"].([]any); fields["type"] != "list" {
		sortMembers(members)
	}
	encoded, _ := json.Marshal(fields) // It was decoded from JSON.
	return string(encoded)
}

// sortMembers orders by score, and then by name.
func sortMembers(members []any) {
	getScore := func(member any) float64 {
		score, _ := strconv.ParseFloat(fmt.Sprint(member.(object)["score"]), 64) // Only a sorted set has one.
		return score
	}
	slices.SortFunc(members, func(a, b any) int {
		return cmp.Or(cmp.Compare(getScore(a), getScore(b)), strings.Compare(getBytesField(a.(object), "member"), getBytesField(b.(object), "member")))
	})
}
