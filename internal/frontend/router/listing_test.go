package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// answerCut requires that the only new submission is a listing without claims, which reads a cut.
func (s *slotScript) answerCut(line string) {
	s.t.Helper()
	if s.runDeferredSteps(); len(s.submissions) != 1 || len(s.submissions[0].operation.Claims) > 0 {
		s.t.Fatalf("%s has the submissions %+v; expected one without claims", line, s.submissions)
	}
	s.submissions[0].done(operation.NewExecutedReply([]byte("+cut\r\n")))
	s.expectReply(line, "+cut")
	s.expectIdle()
}

func (s *slotScript) clearTable() { s.table, s.owners = nil, listOwners(nil) }

func TestListingThatPrecedesTheMembershipReadsACut(t *testing.T) {
	for _, line := range []string{"DBSIZE", "KEYS *"} {
		testutil.SetClusterVersion(t, 0)
		s := newSlotScript(t)
		table := s.table
		s.clearTable()
		s.submitLines(line)
		s.mergeTable(table)
		s.advanceHolds()
		s.expectSent()
		testutil.SetClusterVersion(t, formats.MaxCluster)
		s.expireHolds()
		s.answerCut(line)
	}
}

func TestListingThatPrecedesTheMembershipIsDividedUnderClusterVersion1(t *testing.T) {
	testutil.SetClusterVersion(t, 0)
	s := newSlotScript(t)
	s.submitLines("DBSIZE")
	s.expectSent()
	testutil.SetClusterVersion(t, 1)
	s.expireHolds()
	s.expectSent("0:", "1:")
}

func TestListingOfOnePartitionReadsACutOnceASlotHasMoved(t *testing.T) {
	for _, line := range []string{"DBSIZE", "KEYS *"} {
		s := newSlotScript(t)
		s.clearTable()
		s.mergeTable(slotmap.DivideEvenly([]placement.PartitionID{1}))
		s.submitLines(line)
		s.expectSent("1:")
		s.refuseAsMoved(0)
		s.answerCut(line)
	}
}

// Each part lacks slots, so a cut of its own would not help.
func TestPartOfAListingIsDividedAgainAfterTheFinalization(t *testing.T) {
	testutil.SetClusterVersion(t, 1)
	s := newSlotScript(t)
	s.submitLines("DBSIZE")
	s.expectSent("0:", "1:")
	testutil.SetClusterVersion(t, formats.MaxCluster)
	s.refuseAsMoved(1)
	s.expectSent("1:", "0:")
}

// singleKeyLocal answers each operation as a DBSIZE of one key.
type singleKeyLocal struct{ echoLocal }

func (*singleKeyLocal) Submit(_ operation.Session, _ command.Operation, done func(operation.Reply)) {
	done(operation.NewExecutedReply([]byte(":1\r\n")))
}

func TestListingUnderAnOutdatedClusterVersionReadsACut(t *testing.T) {
	testutil.SetClusterVersion(t, 1)
	for peerVersion, expected := range map[formats.Cluster]string{2: "+cut\r\n"} {
		t.Run(fmt.Sprint("peers at version ", peerVersion), func(t *testing.T) {
			routers := startRouters(t, transporttest.NewNetwork(t, 1, 2, 0), &singleKeyLocal{}, func(options *Options) {
				options.Transport.SetVersions(transport.Versions{Cluster: transport.ClusterVersions{Active: peerVersion}})
				options.ReadListing = func(_ command.Operation, done func(reply []byte)) { done([]byte("+cut\r\n")) }
			})
			for index, router := range routers { // The first has dialed the link.
				operation, err := command.Compile(commandtest.SplitArguments("DBSIZE"), command.Options{})
				testutil.RequireNoError(t, err)
				testutil.WaitUntil(t, fmt.Sprintf("router %d has a result", index), func() bool {
					replies := make(chan []byte, 1)
					operation.Deadline = time.Now().Add(4 * time.Second)
					router.SubmitFrom(&Connection{Session: 1}, operation, func(reply []byte) { replies <- reply })
					reply := string(testutil.ReceiveValue(t, replies))
					isRefused := reply[0] == '-' // A busy host can let the link's lease expire.
					if !isRefused && reply != expected {
						t.Errorf("router %d replies %q, expected %q", index, reply, expected)
					}
					return !isRefused
				})
			}
		})
	}
}
