package feed

import "bytes"

// The prefixes of the channels of notifications. The first precedes a key, and the second the name of an event.
const (
	KeyspacePrefix = "__keyspace@0__:"
	KeyEventPrefix = "__keyevent@0__:"
)

// FindNotifiedKey returns the key that a message on a channel of notifications is about.
func FindNotifiedKey(channel, message []byte) (key []byte, isNotification bool) {
	if key, isNotification = bytes.CutPrefix(channel, []byte(KeyspacePrefix)); isNotification {
		return key, true
	}
	return message, bytes.HasPrefix(channel, []byte(KeyEventPrefix))
}
