package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/command"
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
