package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const writeKeyCountError = " => -ERR write or transaction exceeds the limit of 1024 keys"

// rq reads all dependents of a job in one transaction, and enqueues them in another.
func TestTransactionOfNamedKeysHasTheHigherKeyLimit(t *testing.T) {
	d := newDatabase(t)
	d.runScript("MULTI " + repeatFormat("HSET job:%d status queued;", command.MaxTransactionKeys))
	d.runScript("EXISTS" + repeatFormat(" job:%d", command.MaxTransactionKeys) + " => :8192")
	for _, first := range []string{"EVAL return 0;", "EXPIRE a 0;"} {
		d.runScript("MULTI " + first + repeatFormat("GET %d;", command.MaxWriteKeys+1) + writeKeyCountError)
	}
}

func TestTransactionKeepsTheLowerKeyLimitBeforeTheFinalization(t *testing.T) {
	testutil.SetClusterVersion(t, 1)
	newDatabase(t).runScript("MULTI " + repeatFormat("GET %d;", command.MaxWriteKeys+1) + writeKeyCountError)
}
