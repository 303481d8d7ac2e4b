package clients

import (
	"errors"
	"strings"
	"testing"

	"github.com/hibiken/asynq"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// expectPrintedError marks a known issue whose program prints its error, and otherwise nothing.
func expectPrintedError(t *testing.T, output string) {
	knownissue.ExpectFailure(t, func() error { return parsePrintedError(output) })
}

func parsePrintedError(output string) error {
	if message := strings.TrimSpace(output); message != "" {
		return errors.New(message)
	}
	return nil
}

func TestListedLibrariesRunWhole(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	address := cluster.GetFile().Nodes[0].ClientAddress
	runPython := func(t *testing.T, module, checkName string) {
		skipWithoutPythonModule(t, module)
		expectPrintedError(t, runProgram(t, "", "python3", "python/known_issues.py", checkName, address))
	}
	t.Run("limits resets its storage", func(t *testing.T) { runPython(t, "limits", "limits") })
	t.Run("rq empties a queue", func(t *testing.T) { runPython(t, "rq", "rq") })
	t.Run("rq enqueues due jobs of over 4 MiB in all", func(t *testing.T) { runPython(t, "rq", "rq_scheduler") })
	t.Run("rq enqueues dependents despite its heartbeat", func(t *testing.T) {
		skipWithoutPythonModule(t, "rq")
		output := runProgram(t, "", "python3", "python/known_issues.py", "rq_dependents", address)
		knownissue.ExpectIntermittentFailure(t, func() error { return parsePrintedError(output) })
	})
	t.Run("ioredis pipelines a call on two slots", func(t *testing.T) {
		expectPrintedError(t, runNodeScript(t, "pipelined_call.js", "ioredis-cluster", address))
	})
	t.Run("asynq inspects a queue", func(t *testing.T) {
		options := asynq.RedisClientOpt{Addr: address}
		client, inspector := asynq.NewClient(options), asynq.NewInspector(options)
		defer func() { testutil.RequireNoError(t, errors.Join(client.Close(), inspector.Close())) }()
		_, err := client.Enqueue(asynq.NewTask("inspected", nil))
		testutil.RequireNoError(t, err)
		info, err := inspector.GetQueueInfo("default")
		if testutil.RequireNoError(t, err); info.Pending != 1 || info.MemoryUsage <= 0 {
			t.Errorf("the queue has %d pending tasks and %d bytes, expected 1 task and a positive size", info.Pending, info.MemoryUsage)
		}
	})
	t.Run("an rq worker outlasts an outage of its site", func(t *testing.T) {
		skipWithoutPythonModule(t, "rq")
		cluster.ApplyFault("partition", "site0")
		runPython(t, "rq", "rq_worker")
	})
}
