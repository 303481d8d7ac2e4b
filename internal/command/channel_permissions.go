package command

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

// A user's key patterns apply to the names of channels too. For a notification they apply to its key instead.

// PermitsMessage reports whether the user may receive message on channel.
func (k *KeyPermissions) PermitsMessage(channel, message []byte) bool {
	if key, isNotification := feed.FindNotifiedKey(channel, message); isNotification {
		return k.PermitsKey(key)
	}
	return k.PermitsKey(channel)
}

// CheckChannel returns an error if the user may receive no message on channel.
func (k *KeyPermissions) CheckChannel(channel []byte) error {
	if bytes.HasPrefix(channel, []byte(feed.KeyEventPrefix)) {
		return nil
	}
	if key, isNotification := feed.FindNotifiedKey(channel, nil); isNotification {
		return k.checkKey(key)
	}
	return k.checkChannelName(channel)
}

func (k *KeyPermissions) checkChannelName(channel []byte) error {
	if !k.isRestricted() || k.ignoresChannels || k.PermitsKey(channel) {
		return nil
	}
	return newChannelError(channel)
}

func newChannelError(channel []byte) error {
	return fmt.Errorf("NOPERM No permissions to access a channel: '%s' matches none of the user's key_patterns", registry.QuoteText(channel, registry.MaxQuotedBytes))
}

// checkChannelPattern returns an error if the literal prefix of pattern excludes every permitted channel.
func (k *KeyPermissions) checkChannelPattern(pattern []byte) error {
	prefix := splitAtWildcard(string(pattern)).prefix
	isCompatible := func(other []byte) bool { return bytes.HasPrefix(prefix, other) || bytes.HasPrefix(other, prefix) }
	if isCompatible([]byte(feed.KeyEventPrefix)) || slices.ContainsFunc(k.prefixIndex, func(permitted splitPattern) bool {
		return isCompatible(permitted.prefix) || isCompatible(append([]byte(feed.KeyspacePrefix), permitted.prefix...))
	}) {
		return nil
	}
	return newChannelError(pattern)
}

// checkSubscription is CheckCommand for the class registry.ClassConnection.
func (k *KeyPermissions) checkSubscription(spec *registry.Spec, arguments [][]byte) (err error) {
	if k.matcher != nil { // A script cannot subscribe, and the results of its redis.acl_check_cmd are part of the log's format.
		return nil
	}
	for index := 1; index < len(arguments) && err == nil; index++ {
		switch spec.Name {
		case "subscribe":
			err = k.CheckChannel(arguments[index])
		case "ssubscribe":
			err = k.checkChannelName(arguments[index])
		case "psubscribe":
			err = k.checkChannelPattern(arguments[index])
		}
	}
	return err
}

// checkPublication is CheckCommand for registry.TraitPublishes. A script loads the key that has the name of a shard channel,
// so that name must match even if it is that of a notification.
func (k *KeyPermissions) checkPublication(spec *registry.Spec, arguments [][]byte) error {
	if key, isNotification := feed.FindNotifiedKey(arguments[1], arguments[2]); isNotification {
		if err := k.checkKey(key); err != nil || spec.KeyStep == 0 {
			return err
		}
	}
	return k.checkChannelName(arguments[1])
}
