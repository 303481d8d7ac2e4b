package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// parseValues decodes TOML without a schema. Decoding into document would stop at the first value of a
// wrong type, and would ignore the case of keys.
func parseValues(content []byte) (values map[string]any, err error) {
	err = toml.Unmarshal(content, &values)
	if decodeError, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
		line, column := decodeError.Position()
		// The library names only the first byte of a character such as a no-break space or a curly quote.
		text := bytes.Split(content, []byte("\n"))[line-1]
		if character, size := utf8.DecodeRune(text[min(column-1, len(text)):]); size > 1 {
			return nil, fmt.Errorf("line %d: the character %+q in column %d is not valid there; use ASCII spaces and quotes", line, character, column)
		}
		return nil, fmt.Errorf("line %d: %w", line, err)
	}
	return values, err
}

// assignTable stores values in the fields of the struct target. Its errors contain no value, because a
// misplaced one may be a password.
func assignTable(errs *errorList, prefix string, target reflect.Value, values map[string]any) {
	keys := listKeys(target.Type())
	for _, key := range slices.Sorted(maps.Keys(values)) {
		path := prefix + quoteKey(key)
		switch index := slices.Index(keys, key); {
		case index >= 0:
			assignValue(errs, path, target.Field(index), values[key])
		case slices.Contains(listKeys(reflect.TypeFor[document]()), key):
			errs.addError(path, "unknown key; a cluster setting must come before the first [[table]]")
		default:
			errs.addError(path, "unknown key; expected one of %s", strings.Join(keys, ", "))
		}
	}
}

func listKeys(table reflect.Type) []string {
	keys := make([]string, table.NumField())
	for index := range keys {
		keys[index], _, _ = strings.Cut(table.Field(index).Tag.Get("toml"), ",")
	}
	return keys
}

// quoteKey escapes the characters of key that are not printable.
func quoteKey(key string) string { return strings.Trim(strconv.Quote(key), `"`) }

var kindDescriptions = map[reflect.Kind]string{
	reflect.String:  "a string in quotes",
	reflect.Bool:    "true or false, without quotes",
	reflect.Int:     "an integer, without quotes",
	reflect.Int64:   "an integer, without quotes",
	reflect.Float64: "a number, without quotes",
	reflect.Struct:  "a table",
	reflect.Slice:   "an array",
}

func assignValue(errs *errorList, path string, target reflect.Value, value any) {
	source, kind := reflect.ValueOf(value), target.Kind()
	switch {
	case kind == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		assignValue(errs, path, target.Elem(), value)
	case kind == reflect.Struct && source.Kind() == reflect.Map:
		assignTable(errs, path+".", target, value.(map[string]any))
	case kind == reflect.Slice && source.Kind() == reflect.Slice:
		target.Set(reflect.MakeSlice(target.Type(), source.Len(), source.Len()))
		for index, element := range value.([]any) {
			assignValue(errs, fmt.Sprintf("%s[%d]", path, index), target.Index(index), element)
		}
	case source.Type().AssignableTo(target.Type()), source.CanInt() && (target.CanInt() || target.CanFloat()):
		target.Set(source.Convert(target.Type()))
	case kind == reflect.Slice && target.Type().Elem().Kind() == reflect.Struct:
		errs.addError(path, "expected an array of tables, each with the header [[%s]]", path)
	default:
		errs.addError(path, "expected %s", kindDescriptions[kind])
	}
}

// indexLines maps the path of each key and table header in content, which is valid TOML, to its line.
func indexLines(content []byte) map[string]int {
	var parser unstable.Parser
	parser.Reset(content)
	lines, tableCounts := make(map[string]int), make(map[string]int)
	prefix, line, offset := "", 1, uint32(0)
	for parser.NextExpression() {
		expression := parser.Expression()
		keys := expression.Key()
		keys.Next()
		key := keys.Node()
		line += bytes.Count(content[offset:key.Raw.Offset], []byte("\n"))
		offset = key.Raw.Offset
		name := quoteKey(string(key.Data))
		path := prefix + name
		if expression.Kind != unstable.KeyValue {
			if path = name; expression.Kind == unstable.ArrayTable {
				path = fmt.Sprintf("%s[%d]", name, tableCounts[name])
				tableCounts[name]++
			}
			prefix = path + "."
		}
		lines[path] = line
	}
	return lines
}
