package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/slotmap"
)

// FindLoggedOwnership returns the Ownership of the latest epoch in the records of a replica's log. It returns
// nil if they have no epoch, or cannot be decoded.
func FindLoggedOwnership(records [][]byte, siteCount int) *slotmap.Ownership {
	for _, encoded := range slices.Backward(records) {
		var decoded record
		if decodeInto(encoded, &decoded, format{siteCount}.codeRecord) != nil {
			return nil
		}
		if logged := decoded.metadata; logged != nil && len(logged.epochs) > 0 {
			return logged.epochs[len(logged.epochs)-1].configuration.Ownership
		}
	}
	return nil
}
