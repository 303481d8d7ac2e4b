package rpc

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestOnlyCallWithRequestIsLoggedAsFailed(t *testing.T) {
	for input, isLogged := range map[string]bool{"": false, `{"version":`: true} {
		var output strings.Builder
		e := New(Dependencies{Logger: slog.New(slog.NewTextHandler(&output, nil))})
		caller, served := net.Pipe()
		go func() {
			_, _ = io.WriteString(caller, input)
			_ = caller.Close()
		}()
		if e.ServeCall(t.Context(), served); (output.Len() > 0) != isLogged {
			t.Errorf("a stream that ends after %q logs %q; expected a log line: %t", input, output.String(), isLogged)
		}
	}
}

func TestStreamRefusalKeepsItsSentinel(t *testing.T) {
	cluster := configtest.NewCluster(t)
	e := New(Dependencies{Views: &view.Holder{}, Logger: slog.New(slog.DiscardHandler)})
	e.Views.Store(&view.View{Membership: membership.New(cluster, 1), Cluster: cluster})
	AddStreamMethod(e, "read-rows", func(_ context.Context, isOwned bool, stream io.ReadWriter) error {
		if !isOwned {
			return WriteResponse(stream, nil, fmt.Errorf("slot 7 %w", ErrSlotMoving))
		}
		output := bufio.NewWriter(stream) // The rows arrive in the same read as the response.
		err := WriteResponse(output, struct{}{}, nil)
		fmt.Fprint(output, "rows")
		return errors.Join(err, output.Flush())
	})
	if _, _, err := StartCall[struct{}](t.Context(), e, e.Self, "read-rows", false); !errors.Is(err, ErrSlotMoving) {
		t.Errorf("the refusal is %v, expected errSlotMoving", err)
	}
	_, remainder, err := StartCall[struct{}](t.Context(), e, e.Self, "read-rows", true)
	testutil.RequireNoError(t, err)
	if content, err := io.ReadAll(remainder); string(content) != "rows" || err != nil {
		t.Errorf("the remainder of the stream is %q, %v; expected the rows", content, err)
	}
}

func TestTryReplicasClassifiesFailures(t *testing.T) {
	cluster, errOther := configtest.NewCluster(t), errors.New("other")
	e := New(Dependencies{Views: &view.Holder{Self: 1}})
	e.Views.Store(&view.View{Cluster: cluster, Placement: placement.New(cluster)})
	for name, test := range map[string]struct {
		partition       placement.PartitionID
		errs            [3]error // by node
		expectedTargets []config.NodeID
		expectedErrs    []error
	}{
		"failover":        {0, [3]error{errOther, errOther, nil}, []config.NodeID{1, 2}, nil},
		"invalid request": {0, [3]error{nil, admin.ErrInvalid, nil}, []config.NodeID{1}, []error{admin.ErrInvalid}},
		"all fail":        {0, [3]error{errOther, errOther, ErrSlotMoving}, []config.NodeID{1, 2, 0}, []error{admin.ErrUnavailable, errOther, ErrSlotMoving}},
		"no partition":    {9, [3]error{}, nil, []error{admin.ErrUnavailable, view.ErrNoPartition}},
	} {
		var targets []config.NodeID
		_, err := TryReplicas(e, test.partition, func(target config.NodeID) (struct{}, error) {
			targets = append(targets, target)
			return struct{}{}, test.errs[target]
		})
		if !slices.Equal(targets, test.expectedTargets) {
			t.Errorf("%s: the targets are %v, expected %v", name, targets, test.expectedTargets)
		}
		for _, sentinel := range []error{admin.ErrInvalid, admin.ErrUnavailable, errOther, ErrSlotMoving, view.ErrNoPartition} {
			if isExpected := slices.Contains(test.expectedErrs, sentinel); errors.Is(err, sentinel) != isExpected {
				t.Errorf("%s: the error is %v; expected it to wrap %q: %t", name, err, sentinel, isExpected)
			}
		}
	}
}
