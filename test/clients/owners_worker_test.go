package clients

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// execCall is an FCALL onetrip_exec.
type execCall struct {
	Keys      []string `json:"keys"`
	Arguments []string `json:"args"`
}

// pipelineRunner returns the first error of pipelines. Without any, it reloads the topology if its library needs a call for that.
type pipelineRunner func(pipelines [][]execCall) error

// startWorker runs a program that speaks the protocol of node/owners_worker.js.
func startWorker(t *testing.T, name string, arguments ...string) pipelineRunner {
	program := exec.CommandContext(t.Context(), name, arguments...)
	program.Stderr = t.Output()
	input, inputErr := program.StdinPipe()
	output, outputErr := program.StdoutPipe()
	testutil.RequireNoError(t, errors.Join(inputErr, outputErr, program.Start()))
	t.Cleanup(func() { _ = program.Wait() }) // The end of the test's context has killed it.
	lines := bufio.NewScanner(output)
	return func(pipelines [][]execCall) error {
		switch err := json.NewEncoder(input).Encode(pipelines); {
		case err != nil || !lines.Scan():
			return fmt.Errorf("%s has exited: %w", name, errors.Join(err, lines.Err()))
		case lines.Text() != "":
			return errors.New(lines.Text())
		}
		return nil
	}
}

func newGoRedisRunner(t *testing.T, addresses []string) pipelineRunner {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addresses, ClusterStateReloadInterval: time.Second})
	t.Cleanup(func() { _ = client.Close() })
	return func(pipelines [][]execCall) error {
		pipeline := client.Pipeline()
		for _, calls := range pipelines {
			for _, call := range calls {
				pipeline.FCall(t.Context(), "onetrip_exec", call.Keys, call.Arguments)
			}
		}
		_, err := pipeline.Exec(t.Context())
		return err
	}
}

// listAppender appends 2n and then 2n+1 to each of its lists in round n, each with a token.
type listAppender struct {
	library string
	run     pipelineRunner
	// roundErrors has the errors of the attempts of each round.
	roundErrors [][]error
}

// appendedListCount lists cover the masters of a site.
const appendedListCount = 16

func (a *listAppender) getKey(listIndex int) string {
	return fmt.Sprintf("{%d}%s", listIndex, a.library)
}

// runRound repeats the next round until it succeeds.
func (a *listAppender) runRound() error {
	pipelines, firstValue := make([][]execCall, appendedListCount), 2*len(a.roundErrors)
	for listIndex := range pipelines {
		for _, value := range []string{strconv.Itoa(firstValue), strconv.Itoa(firstValue + 1)} {
			key := a.getKey(listIndex)
			pipelines[listIndex] = append(pipelines[listIndex], execCall{[]string{key}, []string{"3", "TOKEN", "1", key + value, "3", "RPUSH", "1", value}})
		}
	}
	var errs []error
	for deadline := time.Now().Add(programTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		err := a.run(pipelines)
		if err == nil {
			a.roundErrors = append(a.roundErrors, errs)
			return nil
		}
		errs = append(errs, err)
	}
	return fmt.Errorf("%s: a round has failed for %v, last with: %w", a.library, programTimeout, errs[len(errs)-1])
}
