package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxErrorCount bounds the errors that are listed. The others are only counted.
const maxErrorCount = 50

// settingError is an invalid setting. Its path, such as "node[2].peer_address", locates it in the file.
type settingError struct {
	path    string
	message string
	line    int // 0 if unknown
}

func (e settingError) Error() string {
	if e.line == 0 {
		return e.path + ": " + e.message
	}
	return fmt.Sprintf("line %d: %s: %s", e.line, e.path, e.message)
}

// errorList holds the first error of each setting, since later ones follow from it.
type errorList struct {
	entries  []settingError
	hasError map[string]bool // by path
}

func (l *errorList) addError(path, format string, arguments ...any) {
	if l.hasError[path] {
		return
	}
	if l.hasError == nil {
		l.hasError = map[string]bool{}
	}
	l.hasError[path] = true
	l.entries = append(l.entries, settingError{path: path, message: fmt.Sprintf(format, arguments...)})
}

// addLineNumbers sorts the errors by line. A key that is missing, or inside an inline table, gets the
// line of what encloses it.
func (l *errorList) addLineNumbers(lines map[string]int) {
	for index := range l.entries {
		path := l.entries[index].path
		table, _, _ := strings.Cut(path, ".")
		array, _, _ := strings.Cut(table, "[")
		l.entries[index].line = cmp.Or(lines[path], lines[table], lines[array], lines[array+"[0]"], 1)
	}
	slices.SortStableFunc(l.entries, func(left, right settingError) int { return left.line - right.line })
}

// joinErrors returns nil for an empty list.
func (l *errorList) joinErrors() error {
	var errs []error
	for _, entry := range l.entries[:min(len(l.entries), maxErrorCount)] {
		errs = append(errs, entry)
	}
	if omittedCount := len(l.entries) - maxErrorCount; omittedCount > 0 {
		errs = append(errs, fmt.Errorf("%d more errors", omittedCount))
	}
	return errors.Join(errs...)
}

// formatPath returns the path of a key in the table with the given index in an array of tables.
func formatPath(table string, index int, key string) string {
	return fmt.Sprintf("%s[%d].%s", table, index, key)
}
