package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Release 387382e reports a position on the protocol clock, which can be wrong by any amount.
func TestSalvageDoesNotPrintProtocolTimeAsTrueTime(t *testing.T) {
	protocolTime := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode([]admin.Survivor{{ // planSalvage reports a failure.
			ReplicaName: admin.ReplicaName{Node: "tokyo-0"}, Position: order.Position{Epoch: 1, Timestamp: order.Timestamp(protocolTime.UnixNano())},
			Slots: slotmap.Table{{Last: slotmap.SlotCount - 1, Version: 1}},
		}})
	}))
	defer server.Close()
	var output strings.Builder
	target := admin.DataTarget{AdminAddresses: []string{server.Listener.Addr().String()}}
	_, _, err := planSalvage(t.Context(), &cluster{Options: Options{Progress: &output}, target: target})
	testutil.RequireNoError(t, err)
	knownissue.ExpectFailure(t, func() error {
		if output.String() == "partition 0: tokyo-0 is complete up to "+protocolTime.Format(time.RFC3339)+"\n" {
			return fmt.Errorf("the output is %q, expected a corrected time or a statement of its uncertainty", output.String())
		}
		return nil
	})
}
