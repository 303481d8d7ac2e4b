// Package commandstats counts calls, errors and latencies by command. Recording takes no lock, and allocates only
// for the first call of a command and the first error with a code.
package commandstats

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/admin/telemetry"
)

const (
	// A script can reply with any error code. Those beyond maxErrorCodeCount count as otherErrorCode.
	maxErrorCodeCount = 128
	maxErrorCodeBytes = 32
	otherErrorCode    = "OTHER"
)

var (
	// rejectionCodes are those of commands that were refused. A script cannot displace them from the table.
	rejectionCodes   = []string{"NOAUTH", "NOPERM", "NOQUORUM", "OVERLOADED", "PAUSED"}
	genericErrorCode = []byte("ERR")
)

// Command has the statistics of one command or subcommand.
type Command struct {
	// Name is in lower case, such as "get" or "client|list".
	Name                                  string
	callCount, rejectedCount, failedCount atomic.Uint64
	latencies                             telemetry.AtomicHistogram
}

// CountCall counts the arrival of a call.
func (c *Command) CountCall() { c.callCount.Add(1) }

// RecordReply follows CountCall. errorCode is nil for a success. isRejected is set if the call is known not to have run.
func (c *Command) RecordReply(latency time.Duration, errorCode []byte, isRejected bool) {
	if errorCode != nil {
		if isRejected || slices.Contains(rejectionCodes, string(errorCode)) {
			c.rejectedCount.Add(1)
			return
		}
		c.failedCount.Add(1)
	}
	c.latencies.AddDuration(latency)
}

// Snapshot is the state of a Command.
type Snapshot struct {
	Name string
	// CallCount includes the other two.
	CallCount, RejectedCount, FailedCount uint64
	// Latencies excludes rejected calls, and those queued in a transaction.
	Latencies *telemetry.Histogram
}

// Table is safe for concurrent use. The zero value is empty.
type Table struct {
	commands    copyOnWriteMap[Command]
	errorCounts copyOnWriteMap[atomic.Uint64]
}

// GetCommand returns the statistics with this name, which must come from a bounded set.
func (t *Table) GetCommand(name string) *Command {
	if found := t.commands.loadEntries()[name]; found != nil {
		return found
	}
	return t.commands.addEntry(name, &Command{Name: name})
}

// ListCommands returns the results of GetCommand, ordered by name.
func (t *Table) ListCommands() (snapshots []Snapshot) {
	commands := t.commands.loadEntries()
	for _, name := range slices.Sorted(maps.Keys(commands)) {
		c := commands[name]
		rejectedCount, failedCount := c.rejectedCount.Load(), c.failedCount.Load() // They must not exceed the later callCount.
		snapshots = append(snapshots, Snapshot{name, c.callCount.Load(), rejectedCount, failedCount, c.latencies.TakeSnapshot()})
	}
	return snapshots
}

// CountError counts a result of ParseErrorCode.
func (t *Table) CountError(code []byte) {
	counts := t.errorCounts.loadEntries()
	count := counts[string(code)]
	if count == nil {
		name := string(code)
		if len(counts) >= maxErrorCodeCount && !slices.Contains(rejectionCodes, name) {
			name = otherErrorCode
		}
		count = t.errorCounts.addEntry(name, new(atomic.Uint64))
	}
	count.Add(1)
}

// ParseErrorCode returns the first word of an error's message, or "ERR" unless that is a short word in upper case.
func ParseErrorCode(message []byte) []byte {
	length := 0
	for length < min(len(message), maxErrorCodeBytes) && (message[length] >= 'A' && message[length] <= 'Z' || message[length] == '_') {
		length++
	}
	if length == 0 || length < len(message) && !bytes.ContainsAny(message[length:length+1], " \r") {
		return genericErrorCode
	}
	return message[:length]
}

// copyOnWriteMap never removes or replaces an entry.
type copyOnWriteMap[Value any] struct {
	entries atomic.Pointer[map[string]*Value]
}

// loadEntries returns a map that must not be modified.
func (m *copyOnWriteMap[Value]) loadEntries() map[string]*Value {
	if entries := m.entries.Load(); entries != nil {
		return *entries
	}
	return nil
}

// addEntry stores value unless name is present, and returns the entry of name.
func (m *copyOnWriteMap[Value]) addEntry(name string, value *Value) *Value {
	for {
		previous := m.entries.Load()
		entries := m.loadEntries() // If these are newer than previous, CompareAndSwap fails.
		if entries[name] != nil {
			return entries[name]
		}
		updated := map[string]*Value{name: value}
		if maps.Copy(updated, entries); m.entries.CompareAndSwap(previous, &updated) {
			return value
		}
	}
}
