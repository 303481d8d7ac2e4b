package command

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The client's node checks the keys among a command's arguments. A replica checks those of a script, and the owner of a
// token, against the permissions in the payload. See journal/design/key-permissions.md.

// KeyPermissions restricts a user to the keys that match its patterns. A nil pointer and the zero value permit every key.
type KeyPermissions struct {
	owner    rowformat.TokenOwner
	patterns [][]byte
	// prefixIndex has the patterns in ascending order of their prefixes. It is not coded, and changes no result.
	prefixIndex []splitPattern
	// matcher is set in the copy that a running script uses.
	matcher *scriptKeyMatcher
	// ignoresChannels is set in that copy under cluster version 1.
	ignoresChannels bool
}

// splitPattern is a pattern that is divided at its first special character.
type splitPattern struct{ prefix, rest []byte }

func splitAtWildcard(pattern string) splitPattern {
	prefixLength := strings.IndexAny(pattern+"*", `*?[\`)
	return splitPattern{[]byte(pattern[:prefixLength]), []byte(pattern[prefixLength:])}
}

// NewKeyPermissions returns nil if patterns is empty, or has "*".
func NewKeyPermissions(userName string, patterns []string) *KeyPermissions {
	if len(patterns) == 0 || slices.Contains(patterns, "*") {
		return nil
	}
	permissions, encoder := &KeyPermissions{}, codec.NewEncoder(nil)
	for _, pattern := range slices.Compact(slices.Sorted(slices.Values(patterns))) {
		permissions.patterns = append(permissions.patterns, []byte(pattern))
		permissions.prefixIndex = append(permissions.prefixIndex, splitAtWildcard(pattern))
	}
	slices.SortFunc(permissions.prefixIndex, func(a, b splitPattern) int { return bytes.Compare(a.prefix, b.prefix) })
	rowformat.SerializePatterns(encoder, &permissions.patterns)
	permissions.owner = rowformat.NewTokenOwner(uint32(xxhash.Sum64String(userName)), uint32(xxhash.Sum64(encoder.GetBytes())))
	return permissions
}

func (k *KeyPermissions) isRestricted() bool { return k != nil && k.owner != 0 }

// PermitsKey reports whether the user may access key.
func (k *KeyPermissions) PermitsKey(key []byte) bool {
	if k.isRestricted() && k.matcher != nil {
		return k.matcher.matchKey(k.patterns, key)
	}
	return !k.isRestricted() || k.matchNearestPattern(key) || matchAnyPattern(k.patterns, key)
}

// matchNearestPattern tries only the pattern with the highest prefix that is not above key.
func (k *KeyPermissions) matchNearestPattern(key []byte) bool {
	index := sort.Search(len(k.prefixIndex), func(index int) bool { return bytes.Compare(k.prefixIndex[index].prefix, key) > 0 }) - 1
	if index < 0 {
		return false
	}
	rest, hasPrefix := bytes.CutPrefix(key, k.prefixIndex[index].prefix)
	return hasPrefix && registry.MatchPattern(k.prefixIndex[index].rest, rest)
}

func matchAnyPattern(patterns [][]byte, key []byte) bool {
	return slices.ContainsFunc(patterns, func(pattern []byte) bool { return registry.MatchPattern(pattern, key) })
}

func (k *KeyPermissions) checkKey(key []byte) error {
	if k.PermitsKey(key) {
		return nil
	}
	return fmt.Errorf("NOPERM No permissions to access a key: '%s' matches none of the user's key_patterns", registry.QuoteText(key, registry.MaxQuotedBytes))
}

// CheckCommand returns an error if a command names a key or a channel that the user may not access. arguments must satisfy the arity of spec.
func (k *KeyPermissions) CheckCommand(spec *registry.Spec, arguments [][]byte) error {
	if !k.isRestricted() {
		return nil
	}
	if spec.Traits&registry.TraitPublishes != 0 {
		return k.checkPublication(spec, arguments)
	}
	if spec.Class == registry.ClassConnection {
		return k.checkSubscription(spec, arguments)
	}
	if spec.ParseToken != nil {
		if token, _ := spec.ParseToken(spec, arguments); token.Command != nil {
			target, err := findOnceTarget(token.Command, Options{})
			if err != nil {
				return err
			}
			return k.CheckCommand(target, token.Command)
		}
	}
	indexes, _ := spec.AppendKeyIndexes(make([]int, 0, typicalKeyCount), arguments) // The parser reports the error.
	for _, index := range indexes {
		if err := k.checkKey(arguments[index]); err != nil {
			return err
		}
	}
	return nil
}

// CheckPayload is CheckCommand for the commands and watches of a compiled payload.
func (k *KeyPermissions) CheckPayload(payload []byte) error {
	var decoded program
	err := decoded.decodePayload(payload)
	for _, key := range decoded.listNamedKeys() {
		if err == nil {
			err = k.checkKey(key)
		}
	}
	for index := 0; index < len(decoded.instructions) && err == nil; index++ {
		if i := &decoded.instructions[index]; hasTrait(i, registry.TraitPublishes) {
			err = k.checkPublication(i.Invocation.Spec, i.Invocation.Arguments)
		}
	}
	return err
}

// listNamedKeys differs from iterateKeys: it has the counters of ONEXPIRE, and a channel only as the key of a notification.
func (p *program) listNamedKeys() (keys [][]byte) {
	for index := 0; index < len(p.watches); index += 2 {
		keys = append(keys, p.watches[index])
	}
	for index := range p.instructions {
		switch i := &p.instructions[index]; {
		case i.Opcode == registry.OpcodeOnExpire:
			keys = append(keys, i.Words...)
		case hasTrait(i, registry.TraitPublishes):
			if key, isNotification := feed.FindNotifiedKey(i.Invocation.Arguments[1], i.Invocation.Arguments[2]); isNotification {
				keys = append(keys, key)
			}
		default:
			keys = slices.AppendSeq(keys, iterateInstructionKeys(i))
		}
	}
	return keys
}

// resolvePatterns select the writes that a restricted user's RESOLVE aborts. They match every key, since the reply "aborted" is final.
var resolvePatterns = [][]byte{[]byte("*")}

// setPermissions follows setToken, and copies the part of permissions that a replica needs.
func (p *program) setPermissions(permissions *KeyPermissions, needsPatterns bool) {
	switch {
	case permissions == nil:
	case p.isSingle(registry.OpcodeResolve):
		p.permissions = KeyPermissions{owner: permissions.owner, patterns: resolvePatterns}
	case needsPatterns, p.tokenKey != nil: // They are the scope of the token's record.
		p.permissions = *permissions
	}
}

// serializeWatchCount serializes the number of watches. A count of 0, which no other payload has, announces the permissions and the real count.
func (p *program) serializeWatchCount(c *codec.Coder) int {
	watchCount := len(p.watches) / 2
	if p.permissions.isRestricted() {
		codec.Length(c, 0)
	} else if watchCount = codec.Length(c, watchCount); watchCount > 0 {
		return watchCount
	}
	codec.Fixed(c, &p.permissions.owner)
	rowformat.SerializePatterns(c, &p.permissions.patterns)
	if !p.permissions.isRestricted() {
		c.Fail("payload has key permissions without an owner")
	}
	return codec.Length(c, watchCount)
}
