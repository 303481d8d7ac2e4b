package health

import (
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

func TestLossOfMostDisksIsNotCalledCatchingUp(t *testing.T) {
	assessLoss := func(lostSites, voters knowledge.SiteSet) Condition {
		input := newInput(1)
		input.changeReplicas(testSites, func(r *Replica) { stopServing(r); r.Voters = voters })
		input.changeReplicas(lostSites, func(r *Replica) { r.HasLostDisk = true })
		return AssessCluster(*input).Conditions[0]
	}
	if c := assessLoss(0b1111, testSites); c.Kind != KindLostDisks || !slices.Equal(c.Sites, []string{"a", "b", "c", "d"}) || !strings.Contains(c.Detail, "--salvage") {
		t.Errorf("the loss of four disks gives %+v, expected %s with their sites and the remedy", c, KindLostDisks)
	}
	if c := assessLoss(0b11, 0b11111); c.Kind != KindLostDisks {
		t.Errorf("the loss of two of five voters' disks gives %+v, expected %s", c, KindLostDisks)
	}
	if c := assessLoss(0b111, testSites); c.Kind != KindNoMajority {
		t.Errorf("the loss of three disks gives %+v, expected %s", c, KindNoMajority)
	}
}
