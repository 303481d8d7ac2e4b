package dataserver

import (
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
)

func TestSurvivorIsRankedBeforeItsFirstSuspendedProposal(t *testing.T) {
	buildSurvivor := func(complete, checkpoint order.Timestamp) admin.Survivor {
		return admin.Survivor{
			Position: order.Position{Epoch: 1, Timestamp: checkpoint},
			Extent:   transaction.SnapshotExtent{Complete: order.Position{Epoch: 1, Timestamp: complete}},
		}
	}
	ofEarlierRelease := admin.Survivor{Position: order.Position{Epoch: 1, Timestamp: 25}}
	ascending := []admin.Survivor{{}, buildSurvivor(10, 30), buildSurvivor(10, 40), buildSurvivor(20, 20), ofEarlierRelease}
	for index := 1; index < len(ascending); index++ {
		if compareSurvivors(ascending[index-1], ascending[index]) >= 0 {
			t.Errorf("%+v does not rank below %+v", ascending[index-1], ascending[index])
		}
	}
}
