package bitmap

import (
	"errors"
	"fmt"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

var errNegationSources = registry.Refuse(errors.New("ERR BITOP NOT must be called with a single source key.")) //nolint:revive,staticcheck // the text of Redis

// byteSummary describes the sources of BITOP at one byte offset.
type byteSummary struct {
	first byte
	// The bits that are set in at least one, at least two, not all, and an odd number of the other sources.
	inOne, inTwo, missing, parity byte
}

type operation struct {
	needsTwoSources bool
	computeByte     func(byteSummary) byte
}

var operationsByName = map[string]operation{
	"not":   {computeByte: func(s byteSummary) byte { return ^s.first }},
	"and":   {computeByte: func(s byteSummary) byte { return s.first &^ s.missing }},
	"or":    {computeByte: func(s byteSummary) byte { return s.first | s.inOne }},
	"xor":   {computeByte: func(s byteSummary) byte { return s.first ^ s.parity }},
	"one":   {computeByte: func(s byteSummary) byte { return (s.first ^ s.inOne) &^ s.inTwo }},
	"diff":  {needsTwoSources: true, computeByte: func(s byteSummary) byte { return s.first &^ s.inOne }},
	"diff1": {needsTwoSources: true, computeByte: func(s byteSummary) byte { return s.inOne &^ s.first }},
	"andor": {needsTwoSources: true, computeByte: func(s byteSummary) byte { return s.first & s.inOne }},
}

// summarizeSources pads each source with zero bytes to the length of the longest.
func summarizeSources(tx registry.Transaction, sources [][]byte) ([]byteSummary, error) {
	length := 0
	for _, name := range sources {
		key, err := registry.LoadString(tx, name)
		if err != nil {
			return nil, err
		}
		length = max(length, key.GetLength())
	}
	summaries, shortestLength := make([]byteSummary, length), length
	for index, content := range tx.LoadKey(sources[0]).LoadValue() {
		summaries[index].first = content
	}
	for _, name := range sources[1:] {
		value := tx.LoadKey(name).LoadValue()
		if err := tx.ChargeBytes(0); err != nil { // LoadValue has charged the value.
			return nil, err
		}
		for index, content := range value {
			s := &summaries[index]
			s.inOne, s.inTwo, s.missing, s.parity = s.inOne|content, s.inTwo|s.inOne&content, s.missing|^content, s.parity^content
		}
		shortestLength = min(shortestLength, len(value))
	}
	for index := shortestLength; index < length; index++ {
		summaries[index].missing = 0xff
	}
	return summaries, nil
}

// runOperation runs BITOP operation destination key [key ...].
func runOperation(tx registry.Transaction, arguments [][]byte) error {
	var buffer [registry.MaxKeywordBytes]byte
	name, sources := string(registry.LowerKeyword(&buffer, arguments[1])), arguments[3:]
	selected, isKnown := operationsByName[name]
	switch {
	case !isKnown:
		return registry.ErrBadOption
	case name == "not" && len(sources) > 1:
		return errNegationSources
	case selected.needsTwoSources && len(sources) < 2:
		return registry.Refuse(fmt.Errorf("ERR BITOP %s must be called with at least two source keys.", strings.ToUpper(name))) //nolint:revive,staticcheck // the text of Redis
	}
	summaries, err := summarizeSources(tx, sources)
	if err != nil {
		return err
	}
	result := make([]byte, len(summaries))
	for index, summary := range summaries {
		result[index] = selected.computeByte(summary)
	}
	destination := tx.LoadKey(arguments[2])
	if len(result) == 0 || tx.GetClusterVersion() < 2 {
		destination.RemoveValue()
	}
	if len(result) > 0 {
		destination.OverwriteValue(result)
		destination.ReportEvent(feed.ClassString, "set")
	}
	destination.ReportRemoval()
	tx.GetReply().WriteInteger(int64(len(result)))
	return nil
}
