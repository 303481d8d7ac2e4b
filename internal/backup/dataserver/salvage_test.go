package dataserver

import (
	"errors"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
)

func TestNodeWithoutMembershipListsNoSurvivors(t *testing.T) {
	if survivors, err := newIdleServer(t).FindSurvivors(t.Context(), struct{}{}); !errors.Is(err, admin.ErrUnavailable) {
		t.Errorf("FindSurvivors returned %v, %v; expected %v", survivors, err, admin.ErrUnavailable)
	}
}
