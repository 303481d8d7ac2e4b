package server

import (
	"fmt"
	"strings"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
)

// keyUses has the keys that a transaction of ioredis checks or writes, and is true for those that it writes.
// The keyPrefix of ioredis skips the keys of Onetrip's own commands. See journal/bugs/libraries-miss-keys-of-own-commands.md.
type keyUses map[string]bool

// addCommand returns the bytes of the keys that it has copied.
func (u keyUses) addCommand(spec *registry.Spec, arguments [][]byte) (addedBytes int) {
	isWrite := spec.IsWrite() && !isOwnCommand(spec)
	if !isWrite && spec.Name != "check" {
		return 0
	}
	keys, _ := command.GetKeys(arguments) // A command with an invalid key count writes nothing.
	for _, key := range keys {
		isWritten, isPresent := u[string(key)]
		if !isPresent && len(u) > command.MaxWriteKeys { // The transaction is refused anyway.
			break
		} else if !isPresent {
			addedBytes += len(key) + itemOverheadBytes
		}
		u[string(key)] = isWritten || isWrite
	}
	return addedBytes
}

// checkPrefixes returns an error if a key is only checked, and is written with a prefix.
func (u keyUses) checkPrefixes() error {
	for checkedKey, isWritten := range u {
		if isWritten {
			continue
		}
		for key, isWritten := range u {
			if isWritten && strings.HasSuffix(key, checkedKey) {
				return fmt.Errorf("ERR CHECK names the key '%.128s', but the transaction writes '%.128s': the keyPrefix of ioredis skips CHECK; "+
					"use FCALL onetrip_exec, whose keys it prefixes", checkedKey, key)
			}
		}
	}
	return nil
}
