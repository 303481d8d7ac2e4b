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

// notificationSet has a bit for each pair of a class of key events and a channel flag, which is keyspaceFlag or keyEventFlag.
type notificationSet uint32

func getNotificationBit(class feed.Class, channelFlag byte) notificationSet {
	index := 2 * (strings.IndexByte(supportedFlags, byte(class)) + 1)
	if channelFlag == keyEventFlag {
		index++
	}
	return 1 << index
}

// selectNotifications takes a result of ParseFlags.
func selectNotifications(flags string) (selected notificationSet) {
	for _, channelFlag := range []byte{keyspaceFlag, keyEventFlag} {
		if strings.IndexByte(flags, channelFlag) >= 0 {
			for _, class := range []byte(flags) {
				selected |= getNotificationBit(feed.Class(class), channelFlag)
			}
		}
	}
	return selected
}

// FormatFlags returns a result of ParseFlags as CONFIG GET shows it.
func FormatFlags(flags string) string { return strings.Replace(flags, aliasedFlags, "A", 1) }
