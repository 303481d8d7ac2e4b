package transport

import (
	"testing"

	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestOpenStreamRefusesUnconfiguredNode(t *testing.T) {
	_, err := newTestNode(transporttest.NewNetwork(t, 2, 1, 0), 0).OpenStream(t.Context(), 2)
	testutil.RequireError(t, err, "node 2")
}
