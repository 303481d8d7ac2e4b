package node

import (
	"errors"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
)

func TestNodeWithoutMembershipListsNoSurvivors(t *testing.T) {
	cluster, n := configtest.NewCluster(t), &node{views: &view.Holder{}}
	n.views.Store(&view.View{Membership: membership.New(cluster, 0), Cluster: cluster})
	if survivors, err := (&dataServer{node: n}).FindSurvivors(t.Context(), struct{}{}); !errors.Is(err, admin.ErrUnavailable) {
		t.Errorf("FindSurvivors returned %v, %v; expected %v", survivors, err, admin.ErrUnavailable)
	}
}
