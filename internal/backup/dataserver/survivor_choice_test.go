package dataserver

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestSurvivorWithSuspendedProposalsRanksByItsCompletePosition(t *testing.T) {
	var complete, suspended inspectedSurvivor
	complete.Position, suspended.Position = order.Position{Epoch: 1, Timestamp: 20}, order.Position{Epoch: 1, Timestamp: 30}
	complete.Extent.Complete, suspended.Extent.Complete = complete.Position, order.Position{Epoch: 1, Timestamp: 10}
	for _, selected := range []inspectedSurvivor{selectSurvivor(complete, suspended), selectSurvivor(suspended, complete)} {
		if selected.Position != complete.Position {
			t.Errorf("the survivor is at %v, expected the one at %v without suspended proposals", selected.Position, complete.Position)
		}
	}
}
