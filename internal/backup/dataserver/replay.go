package dataserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	// replayRetryDelay is short, because a following import must stay within a second of its source.
	replayRetryDelay = 50 * time.Millisecond
	// maxPipelinedReplays bounds those of one chain that are submitted together.
	maxPipelinedReplays = 128
)

// RunReplays implements admin.DataServer. It has no pacer, since the source of the import sets the rate.
func (s *Server) RunReplays(ctx context.Context, replays []admin.Replay) []admin.ReplayResult {
	results := make([]admin.ReplayResult, len(replays))
	var group sync.WaitGroup
	for index, chainStart := 1, 0; index <= len(replays); index++ {
		if index == len(replays) || !replays[index].FollowsPrevious {
			chain, chainResults := replays[chainStart:index], results[chainStart:index]
			group.Go(func() { s.runChain(ctx, chain, chainResults) })
			chainStart = index
		}
	}
	group.Wait()
	return results
}

// runChain repeats the replays from the first that has failed, until that has failed for rowRetryTimeout.
func (s *Server) runChain(ctx context.Context, chain []admin.Replay, results []admin.ReplayResult) {
	for deadline := time.Now().Add(rowRetryTimeout); len(chain) > 0; {
		count := min(len(chain), maxPipelinedReplays)
		s.submitReplays(chain[:count], results)
		if failedIndex := slices.IndexFunc(results[:count], func(r admin.ReplayResult) bool { return r.Error != "" }); failedIndex != 0 {
			if failedIndex > 0 { // It may have overtaken its predecessor, so only its next result counts.
				count = failedIndex
			}
			chain, results, deadline = chain[count:], results[count:], time.Now().Add(rowRetryTimeout)
		} else if results[0].IsInvalid || time.Now().After(deadline) || timer.SleepFor(ctx, replayRetryDelay) != nil {
			for index := 1; index < len(results); index++ {
				results[index] = admin.ReplayResult{IsSkipped: true}
			}
			return
		}
	}
}

// submitReplays sends replays as one client's pipeline, so that they share a round trip.
func (s *Server) submitReplays(replays []admin.Replay, results []admin.ReplayResult) {
	var answers sync.WaitGroup
	defer answers.Wait()
	sessionNumber := rand.Uint64() // It belongs to no client connection.
	for index, replay := range replays {
		compiled, err := compileReplay(replay, command.Options{ClusterVersion: s.Views.ClusterVersion})
		if err != nil {
			results[index] = convertReplayError(err.Error())
			return
		}
		answers.Add(1)
		s.Router.Submit(sessionNumber, compiled, func(reply []byte) {
			results[index] = parseReplayReply(reply)
			answers.Done()
		})
	}
}

func compileReplay(replay admin.Replay, options command.Options) (command.Operation, error) {
	if len(replay.Offsets) == 0 {
		return command.Operation{}, errors.New("ERR a replay needs an offset change")
	}
	transaction, reader := command.NewTransaction(options), resp.NewRequestReader(bytes.NewReader(replay.Requests))
	for _, change := range replay.Offsets {
		if err := transaction.AddOffsetChange(change); err != nil {
			return command.Operation{}, err
		}
	}
	for {
		arguments, err := reader.ReadRequest()
		if errors.Is(err, io.EOF) {
			return transaction.Compile(nil)
		} else if err != nil {
			return command.Operation{}, err
		}
		spec, err := options.FindSpec(arguments)
		if err == nil {
			err = transaction.AddCommand(spec, arguments)
		}
		if err != nil {
			return command.Operation{}, err
		}
	}
}

// parseReplayReply takes an error, or an array that starts with the reply to an offset change.
func parseReplayReply(reply []byte) admin.ReplayResult {
	if reply[0] == '-' {
		return convertReplayError(string(bytes.TrimSpace(reply[1:])))
	}
	const prefixLines = 4 // two array headers and two integers
	lines := bytes.SplitN(reply, []byte("\n"), prefixLines+1)
	offset, offsetErr := parseIntegerReply(lines[2])
	nameSum, sumErr := parseIntegerReply(lines[3])
	if err := errors.Join(offsetErr, sumErr); err != nil {
		return convertReplayError(err.Error())
	}
	return admin.ReplayResult{Offset: offset, NameSum: nameSum}
}

// convertReplayError removes the part of an aborted transaction's error that numbers the command within the replay.
func convertReplayError(text string) admin.ReplayResult {
	if _, cause, hasCause := strings.Cut(text, " failed: "); hasCause && strings.HasPrefix(text, "EXECABORT") {
		text = cause
	}
	if text == command.ErrOffsetPassed.Error() {
		return admin.ReplayResult{}
	}
	code, _, _ := strings.Cut(text, " ")
	return admin.ReplayResult{Error: text, IsInvalid: !slices.Contains([]string{"NOQUORUM", "OVERLOADED", "UNKNOWN"}, code)}
}
