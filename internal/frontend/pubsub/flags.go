package pubsub

import (
	"errors"
	"fmt"
	"strings"

	"github.com/vurelia/onetrip/internal/storage/feed"
)

// This file has the syntax of notify-keyspace-events.

const (
	keyspacePrefix, keyEventPrefix = feed.KeyspacePrefix, feed.KeyEventPrefix
	keyspaceFlag, keyEventFlag     = 'K', 'E'

	// aliasedFlags are those for which "A" stands.
	aliasedFlags     = "g$lshzxetda"
	supportedFlags   = aliasedFlags + "nKE"
	unsupportedFlags = "mocSTIV"
)

var errInvalidFlag = errors.New("Invalid event class character. Use 'Ag$lshzxeKEtmdnocaSTIV'.") //nolint:revive,staticcheck // the text of Redis

// ParseFlags returns each flag of text once, in a fixed order, with "A" expanded.
func ParseFlags(text string) (flags string, err error) {
	if strings.Trim(text, "A"+supportedFlags+unsupportedFlags) != "" {
		return "", errInvalidFlag
	}
	if index := strings.IndexAny(text, unsupportedFlags); index >= 0 {
		return "", fmt.Errorf("Onetrip does not support the event class '%c'", text[index]) //nolint:staticcheck // a proper name
	}
	for _, flag := range supportedFlags {
		if strings.ContainsRune(text, flag) || strings.Contains(text, "A") && strings.ContainsRune(aliasedFlags, flag) {
			flags += string(flag)
		}
	}
	return flags, nil
}

// FormatFlags returns a result of ParseFlags as CONFIG GET shows it.
func FormatFlags(flags string) string { return strings.Replace(flags, aliasedFlags, "A", 1) }
