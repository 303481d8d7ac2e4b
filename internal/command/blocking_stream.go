package command

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/stream"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// IsBlocking reports whether the server must repeat a command while its reply is null.
func IsBlocking(spec *registry.Spec, arguments [][]byte) bool {
	if spec.Blocking == nil || spec.Blocking.Type != rowformat.TypeStream {
		return spec.Blocking != nil
	}
	request, err := stream.ParseRead(arguments)
	return err == nil && request.IsBlocking
}

func compileBacklog(request *stream.ReadRequest, keys, ids [][]byte, kind Kind) (Operation, error) {
	arguments := [][]byte{[]byte("xbacklog")}
	if request.HasGroup {
		arguments = append(arguments, []byte("group"), request.GroupName)
	}
	arguments = slices.Concat(append(arguments, []byte("streams")), keys, ids)
	if countBytes(arguments) > MaxRequestBytes {
		return Operation{}, errRequestSize
	}
	return compileRead(Lookup(arguments[0]), arguments, kind, Options{})
}

// decodeBacklog returns the IDs and the sum of the counts in a reply to XBACKLOG. An error has neither.
func decodeBacklog(reply []byte) (ids [][]byte, entryCount int) {
	for {
		token, rest, err := resp.CutToken(reply)
		if reply = rest; err != nil {
			return ids, entryCount
		}
		switch token.Type {
		case resp.TypeInteger:
			entryCount += int(token.Integer)
		case resp.TypeBulk:
			ids = append(ids, token.Text)
		default:
		}
	}
}

func isLastIDSymbol(id []byte) bool { return string(id) == "$" }

// CompileCursorRead returns the read that resolves each "$" of a blocking XREAD, or nil if the command needs none.
// An attempt that resolved "$" again would skip the entries since the previous attempt.
func CompileCursorRead(spec *registry.Spec, arguments [][]byte) (*Operation, error) {
	if spec.Blocking.Type != rowformat.TypeStream {
		return nil, nil
	}
	request, err := stream.ParseRead(arguments)
	if err != nil || request.HasGroup || !slices.ContainsFunc(request.IDs, isLastIDSymbol) {
		return nil, err
	}
	operation, err := compileBacklog(&request, request.Keys, request.IDs, KindRead)
	return &operation, err
}

// ReplaceCursors returns arguments with the IDs from the successful reply to CompileCursorRead instead of each "$".
// isEmpty means that the command's reply would have been null.
func ReplaceCursors(arguments [][]byte, reply []byte) (replaced [][]byte, isEmpty bool) {
	ids, entryCount := decodeBacklog(reply)
	replaced = slices.Clone(arguments)
	for index, id := range ids {
		if argument := &replaced[len(replaced)-len(ids)+index]; isLastIDSymbol(*argument) {
			*argument = id
		}
	}
	return replaced, entryCount == 0
}

// PinLastEntryCursors returns the arguments for the attempts after a null reply. That shows that each stream with the ID "+" of
// an XREAD was empty, so all its entries are new. An attempt that resolved "+" again would skip all but the last.
func PinLastEntryCursors(spec *registry.Spec, arguments [][]byte) [][]byte {
	if spec.Blocking.Type != rowformat.TypeStream {
		return arguments
	}
	request, _ := stream.ParseRead(arguments) // IsBlocking has parsed them.
	pinned := slices.Clone(arguments)
	for index, id := range request.IDs {
		if string(id) == "+" {
			pinned[len(pinned)-len(request.IDs)+index] = []byte("0-0")
		}
	}
	return pinned
}

// computeQueueName returns a digest, since a waitqueue.Table hashes the name for each key.
func computeQueueName(request *stream.ReadRequest) string {
	digest := sha256.New()
	if request.HasGroup {
		_, _ = fmt.Fprintf(digest, "group %s", request.GroupName)
	} else {
		_, _ = fmt.Fprintf(digest, "read %q %q", request.Keys, request.IDs)
	}
	return string(digest.Sum(nil))
}

func compileStreamWait(arguments [][]byte) (Wait, error) {
	request, err := stream.ParseRead(arguments)
	wait := Wait{QueueName: computeQueueName(&request), Timeout: request.Timeout}
	if request.HasGroup { // XREAD removes nothing.
		wait.MaxTakenCount = min(request.Count, math.MaxInt32)
	}
	wait.CountMembers = func(reply []byte) int {
		if request.HasGroup && (bytes.HasPrefix(reply, []byte("-NOGROUP")) || bytes.HasPrefix(reply, []byte("-WRONGTYPE"))) {
			return math.MaxInt // Each attempt gets that error.
		}
		_, entryCount := decodeBacklog(reply)
		return entryCount
	}
	wait.Probes = make([]Operation, len(request.Keys))
	for index := 0; err == nil && index < len(request.Keys); index++ {
		wait.Probes[index], err = compileBacklog(&request, request.Keys[index:index+1], request.IDs[index:index+1], KindStaleRead)
	}
	return wait, err
}
