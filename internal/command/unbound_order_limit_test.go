package command_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestCounterWaitsForAnUnboundRefundBeyondTheSearchLimit(t *testing.T) {
	testutil.SkipIfShort(t)
	const searchLimit = 1 << 16
	database := newUnboundDatabase(t)
	for index := range searchLimit + 1 {
		database.runLine(fmt.Sprintf("SET {other}%d 1 PX 500", index))
	}
	database.runScript("MULTI SET {s}hold ann PX 900; ONEXPIRE {s}hold {s}stock 4 \n below 30s \n SET {s}stock 6 EX 1 \n advance 2s")
	for _, operation := range database.collectElapsed(2 * time.Second) {
		database.proposeOperation(operation)
	}
	database.runScript("sweep \n advance 40s \n sweep \n sweep \n MGET {s}hold {s}stock => *2 nil nil")
}
