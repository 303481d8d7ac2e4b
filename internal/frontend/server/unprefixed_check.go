package server

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command"
)

// phpredis applies OPT_PREFIX to the keys of its own methods, but not to those of rawCommand, which sends CHECK.
// See journal/bugs/phpredis-prefix-disables-check.md.

// checkKeyPrefix returns an error if the transaction with payload may be of phpredis, all keys of its standard commands
// have one prefix, and a CHECK names one of those keys without that prefix.
func (c *connection) checkKeyPrefix(payload []byte) error {
	if c.lastExec == nil || !c.lastExec.mayBePhpredis || c.identity.hasSentHello {
		return nil
	}
	checkedKeys, standardKeys := command.ListKeysByKind(payload)
	if len(standardKeys) == 0 || len(checkedKeys)*len(standardKeys) > command.MaxWriteKeys*command.MaxWriteKeys {
		return nil
	}
	commonPrefix := standardKeys[0]
	for _, key := range standardKeys {
		length := 0
		for length < min(len(key), len(commonPrefix)) && key[length] == commonPrefix[length] {
			length++
		}
		commonPrefix = commonPrefix[:length]
	}
	for _, checked := range checkedKeys {
		if bytes.HasPrefix(checked, commonPrefix) {
			continue
		}
		if index := slices.IndexFunc(standardKeys, func(key []byte) bool {
			prefix, hasSuffix := bytes.CutSuffix(key, checked)
			return hasSuffix && len(prefix) <= len(commonPrefix) && !bytes.HasPrefix(checked, prefix)
		}); index >= 0 {
			// The advice comes first, since phpredis's plain client shows only maxRepeatedErrorBytes.
			return newExecAbortError(fmt.Sprintf("with phpredis's OPT_PREFIX, pass keys through _prefix(); else use onetrip_exec: "+
				"CHECK names %.128q and another command %.128q, as if only one had been prefixed", checked, standardKeys[index]))
		}
	}
	return nil
}
