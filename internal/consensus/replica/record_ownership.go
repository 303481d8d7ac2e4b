package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// FindLoggedOwnership returns the Ownership of the latest epoch in the records of a replica's log, and its last
// restoring epoch or zero. The former is nil if they have no epoch, or cannot be decoded.
func FindLoggedOwnership(records [][]byte, siteCount int) (_ *slotmap.Ownership, restoringEpoch order.Epoch) {
	for _, encoded := range slices.Backward(records) {
		var decoded record
		if decodeInto(encoded, &decoded, format{siteCount}.serializeRecord) != nil {
			return nil, 0
		}
		if logged := decoded.metadata; logged != nil && len(logged.epochs) > 0 {
			for _, e := range logged.epochs {
				if e.configuration.IsRestoring() {
					restoringEpoch = e.configuration.Epoch
				}
			}
			return logged.epochs[len(logged.epochs)-1].configuration.Ownership, restoringEpoch
		}
	}
	return nil, 0
}

// LoggedEpoch is the Ownership of one epoch.
type LoggedEpoch struct {
	Epoch     order.Epoch
	Ownership slotmap.Ownership
}

// AppendLoggedEpochs appends those epochs of one log record that epochs lacks. It ignores an undecodable record.
func AppendLoggedEpochs(epochs []LoggedEpoch, encoded []byte, siteCount int) []LoggedEpoch {
	var decoded record
	if decodeInto(encoded, &decoded, format{siteCount}.serializeRecord) != nil || decoded.metadata == nil {
		return epochs
	}
	for _, e := range decoded.metadata.epochs {
		if c := e.configuration; c.Ownership != nil && !slices.ContainsFunc(epochs, func(known LoggedEpoch) bool { return known.Epoch == c.Epoch }) {
			epochs = append(epochs, LoggedEpoch{c.Epoch, *c.Ownership})
		}
	}
	return epochs
}
