// Command probe runs requests at the documented limits, and prints the cost of each. It must be built as cost_test.go does.
//
//	probe [-run REGEXP] [-shard INDEX -shards COUNT]
//
// It exits with status 1 if a request exceeds maxBlockCount or maxAllocatedBytes.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"runtime"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

const (
	// maxBlockCount basic blocks take about half a second without instrumentation.
	maxBlockCount = 500_000_000
	// maxAllocatedBytes includes garbage.
	maxAllocatedBytes = 512 << 20
	// pollInterval only decides how soon a request beyond maxBlockCount ends the process.
	pollInterval = 5 * time.Second
	startTime    = order.Timestamp(2_000_000_000 * time.Second)
)

// request is one command, or a transaction of several.
type request struct {
	name          string
	buildCommands func() [][][]byte
	permissions   *command.KeyPermissions
	// mayBeRefused lets the client's node refuse the request. Otherwise that shows a mistake in it.
	mayBeRefused bool
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// frozenState discards writes, so that all requests start from the same rows.
type frozenState struct{ *commandtest.State }

func (frozenState) Set(_, _ []byte) {}
func (frozenState) Delete([]byte)   {}

// runCommands does the work of the client's node and of one replica. An error is a refusal by the former.
func runCommands(state command.State, now order.Timestamp, commands [][][]byte, permissions *command.KeyPermissions) (reply []byte, err error) {
	options := command.Options{Permissions: permissions, Scripts: new(command.ScriptCache)}
	var operation command.Operation
	if len(commands) == 1 {
		operation, err = command.Compile(commands[0], options)
	} else {
		operation, err = commandtest.CompileTransaction(nil, commands, options)
	}
	if err != nil {
		return nil, err
	}
	payload, _ := command.AddTimeBounds(formats.MaxCluster, order.NewInstant(now), operation.Payload)
	for keys := operation.Keys; ; {
		reply, undeclared, err := command.Execute(state, order.Position{Epoch: 1, Timestamp: now}, keys, payload, true)
		if requireNoError(err); undeclared == nil {
			return reply, nil
		}
		keys = append(keys, undeclared...)
	}
}

// measureRequest prints the cost of r, and reports whether that is within the bounds.
func measureRequest(state command.State, r request) (isBounded bool) {
	commands, replies := r.buildCommands(), make(chan []byte)
	var before, after runtime.MemStats
	clearCounters()
	runtime.ReadMemStats(&before)
	go func() {
		reply, err := runCommands(state, startTime, commands, r.permissions)
		if err != nil && !r.mayBeRefused {
			log.Fatalf("%s is not accepted: %v", r.name, err)
		}
		replies <- reply
	}()
	for {
		select {
		case reply := <-replies:
			runtime.ReadMemStats(&after)
			blockCount, allocatedBytes, verdict := countBlocks(), after.TotalAlloc-before.TotalAlloc, "ok"
			if isBounded = blockCount <= maxBlockCount && allocatedBytes <= maxAllocatedBytes; !isBounded {
				verdict = "UNBOUNDED"
			}
			fmt.Printf("%s %d million blocks, %d MiB: %s => %.60q\n", verdict, blockCount/1e6, allocatedBytes>>20, r.name, reply)
			return isBounded
		case <-time.After(pollInterval):
			if countBlocks() > maxBlockCount {
				log.Fatalf("UNBOUNDED %s is still running after %d blocks", r.name, maxBlockCount)
			}
		}
	}
}

func main() {
	pattern := flag.String("run", "", "selects the requests whose name matches this regular expression")
	shardIndex, shardCount := flag.Int("shard", 0, "the index of this process"), flag.Int("shards", 1, "the number of processes")
	flag.Parse()
	selection, state := regexp.MustCompile(*pattern), frozenState{buildState()}
	addWideKeys(state.State)
	if countBlocks() == 0 {
		log.Fatal("the probe has no coverage counters")
	}
	exitCode := 0
	for index, r := range slices.Concat(listCommandRequests(), listFunctionRequests(), listKeyRequests(), listCompilationRequests(), listRewriteRequests(), listWideRequests()) {
		if index%*shardCount == *shardIndex && selection.MatchString(r.name) && !measureRequest(state, r) {
			exitCode = 1
		}
	}
	os.Exit(exitCode)
}
