//go:build linux

package nodesim

import (
	"bufio"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// cartsAndWrites is an open-loop load of pairs: a cart on partitions 0 and 1, and a SET in partition 0.
type cartsAndWrites struct {
	// formatKey returns the key of the SET that follows the cart with the key cartKey in partition 0.
	formatKey func(cartKey string) string
	// sharesConnection sends both on one connection.
	sharesConnection bool
	// injectFault runs after a fifth of the pairs.
	injectFault func()
	// keepsMajority fails the test if a cart gets NOQUORUM.
	keepsMajority bool
}

// checkWritesBesideCarts sends load to the node of partition 0 at site 0, and returns an error unless each SET has one of codes.
func (p procedure) checkWritesBesideCarts(load cartsAndWrites, codes ...string) error {
	const pairCount, interval = 500, 10 * time.Millisecond
	time.Sleep(settlingDuration)
	openConnection := func() *bufio.ReadWriter {
		connection, err := p.clients.DialContext(p.t.Context(), "tcp", p.Sites[0][0].ClientAddress)
		testutil.RequireNoError(p.t, err)
		p.t.Cleanup(func() { _ = connection.Close() })
		return bufio.NewReadWriter(bufio.NewReader(connection), bufio.NewWriter(connection))
	}
	carts := openConnection()
	writes := carts
	if !load.sharesConnection {
		writes = openConnection()
	}
	sendLine := func(connection *bufio.ReadWriter, line string) {
		_, err := connection.WriteString(line + "\r\n")
		testutil.RequireNoError(p.t, errors.Join(err, connection.Flush()))
	}
	for index := range pairCount {
		if time.Sleep(interval); index == pairCount/5 {
			load.injectFault()
		}
		cartKey := fmt.Sprint("{b}", index)
		sendLine(carts, fmt.Sprintf("MSET %s 1 {a}%d 1", cartKey, index))
		sendLine(writes, fmt.Sprintf("SET %s 1", load.formatKey(cartKey)))
	}
	readCode := func(connection *bufio.ReadWriter) string {
		line, err := connection.ReadString('\n')
		testutil.RequireNoError(p.t, err)
		return strings.Fields(line[1:])[0]
	}
	cartCounts, replies := map[string]int{}, replyCounts{counts: map[string]int{}}
	for range pairCount {
		cartCounts[readCode(carts)]++
		replies.counts[readCode(writes)]++
	}
	p.t.Logf("the replies are %v to the carts, and %v to the writes", cartCounts, replies.counts)
	if cartCounts["OK"] < pairCount/10 {
		p.t.Fatalf("%d carts got OK, expected at least %d", cartCounts["OK"], pairCount/10)
	}
	if load.keepsMajority && cartCounts["NOQUORUM"] > 0 {
		p.t.Errorf("%d carts got NOQUORUM, expected none", cartCounts["NOQUORUM"])
	}
	return replies.checkCodes(pairCount, codes...)
}

func formatUnrelatedKey(cartKey string) string { return cartKey + "other" }

func (p procedure) checkOtherKeysDuringPartnerOutage(sharesConnection bool) error {
	return p.checkWritesBesideCarts(cartsAndWrites{formatKey: formatUnrelatedKey, sharesConnection: sharesConnection, injectFault: func() {
		p.Sites[1][1].Kill()
		p.Sites[2][1].Kill()
	}}, "OK")
}

func TestPartnerOutageRefusesNoOtherKeyOnTheConnectionOfCarts(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		knownissue.ExpectFailure(t, func() error { return p.checkOtherKeysDuringPartnerOutage(true) })
	})
}

// This is the control of TestPartnerOutageRefusesNoOtherKeyOnTheConnectionOfCarts.
func TestPartnerOutageRefusesNoOtherKeyOnAnotherConnection(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkOtherKeysDuringPartnerOutage(false))
	})
}

func (p procedure) checkWritesDuringHungSync(formatKey func(string) string) error {
	const hangDuration = 4 * time.Second
	return p.checkWritesBesideCarts(cartsAndWrites{formatKey: formatKey, sharesConnection: true, keepsMajority: true, injectFault: func() {
		p.Sites[0][0].SetSyncDuration(hangDuration)
		time.AfterFunc(hangDuration, func() { p.Sites[0][0].SetSyncDuration(0) })
	}}, "OK", "OVERLOADED", "NOQUORUM")
}

func TestHungDiskGivesNoUnknownToWriteBehindACart(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		knownissue.ExpectFailure(t, func() error { return p.checkWritesDuringHungSync(func(cartKey string) string { return cartKey }) })
	})
}

// This is the control of TestHungDiskGivesNoUnknownToWriteBehindACart.
func TestHungDiskGivesNoUnknownToWriteBesideACart(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.checkWritesDuringHungSync(formatUnrelatedKey))
	})
}
