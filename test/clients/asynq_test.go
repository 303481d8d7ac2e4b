package clients

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hibiken/asynq"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// testAsynq enqueues an immediate, a delayed and a retried task at one site, and processes them at another.
func testAsynq(t *testing.T, address, remoteAddress string) {
	client := asynq.NewClient(asynq.RedisClientOpt{Addr: address})
	defer func() { testutil.RequireNoError(t, client.Close()) }()
	expected := []string{"delayed", "immediate", "retried"}
	for name, option := range map[string]asynq.Option{
		"delayed": asynq.ProcessIn(time.Second), "immediate": asynq.Unique(time.Hour), "retried": asynq.MaxRetry(1),
	} {
		_, err := client.Enqueue(asynq.NewTask(name, nil), option, asynq.Retention(time.Hour))
		testutil.RequireNoError(t, err)
	}

	worker := asynq.NewServer(asynq.RedisClusterClientOpt{Addrs: []string{remoteAddress}}, asynq.Config{
		DelayedTaskCheckInterval: 100 * time.Millisecond, TaskCheckInterval: 100 * time.Millisecond,
		RetryDelayFunc: func(int, error, *asynq.Task) time.Duration { return 0 },
	})
	testutil.RequireNoError(t, worker.Start(asynq.HandlerFunc(func(ctx context.Context, task *asynq.Task) error {
		if task.Type() == "endless" {
			<-ctx.Done()
			return ctx.Err()
		}
		if retryCount, _ := asynq.GetRetryCount(ctx); task.Type() == "retried" && retryCount == 0 {
			return errors.New("the first attempt fails")
		}
		return nil
	})))
	defer worker.Shutdown()

	inspector := asynq.NewInspector(asynq.RedisClientOpt{Addr: address})
	defer func() { testutil.RequireNoError(t, inspector.Close()) }()
	testutil.WaitUntil(t, "each task has completed once", func() bool {
		tasks, err := inspector.ListCompletedTasks("default")
		var actual []string
		for _, task := range tasks {
			actual = append(actual, task.Type)
		}
		slices.Sort(actual)
		return err == nil && slices.Equal(actual, expected)
	})

	endless, err := client.Enqueue(asynq.NewTask("endless", nil), asynq.MaxRetry(0))
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, "CancelProcessing has ended the task", func() bool {
		task, err := inspector.GetTaskInfo("default", endless.ID)
		return errors.Join(err, inspector.CancelProcessing(endless.ID)) == nil && task.State == asynq.TaskStateArchived
	})
}
