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

// replayRetryDelay is short, because a following import must stay within a second of its source.
const replayRetryDelay = 50 * time.Millisecond

// RunReplays implements admin.DataServer. It has no pacer, since the source of the import sets the rate.
func (s *Server) RunReplays(ctx context.Context, replays []admin.Replay) []admin.ReplayResult {
	results := make([]admin.ReplayResult, len(replays))
	var group sync.WaitGroup
	for index, replay := range replays {
		group.Go(func() {
			for deadline := time.Now().Add(rowRetryTimeout); ; {
				result := s.runReplay(replay)
				if results[index] = result; result.Error == "" || result.IsInvalid || time.Now().After(deadline) || timer.SleepFor(ctx, replayRetryDelay) != nil {
					return
				}
			}
		})
	}
	group.Wait()
	return results
}

func (s *Server) runReplay(replay admin.Replay) admin.ReplayResult {
	compiled, err := compileReplay(replay, command.Options{ClusterVersion: s.Views.ClusterVersion})
	if err != nil {
		return convertReplayError(err.Error())
	}
	results := make(chan admin.ReplayResult, 1)
	s.Router.Submit(rand.Uint64(), compiled, func(reply []byte) { results <- parseReplayReply(reply) })
	return <-results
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

// parseReplayReply takes an error, or an array that starts with an integer.
func parseReplayReply(reply []byte) admin.ReplayResult {
	if reply[0] == '-' {
		return convertReplayError(string(bytes.TrimSpace(reply[1:])))
	}
	_, elements, _ := bytes.Cut(reply, []byte("\n"))
	first, _, _ := bytes.Cut(elements, []byte("\n"))
	offset, err := parseIntegerReply(first)
	if err != nil {
		return convertReplayError(err.Error())
	}
	return admin.ReplayResult{Offset: offset}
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
