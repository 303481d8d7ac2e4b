package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const tokenFilePrefix = "tokens-"

// loggedProposal is a time-bounded operation, with the model's reply.
type loggedProposal struct {
	position order.Position
	command.Operation
	reply string
}

// tokenDriver executes each proposal on a machine and on a model that never discards a token.
type tokenDriver struct {
	*Machine
	t        *testing.T
	disk     *disktest.Disk
	limits   memoryLimits
	model    *commandtest.State
	position order.Position
	log      []loggedProposal
}

func newTokenDriver(t *testing.T, limits memoryLimits) *tokenDriver {
	d := &tokenDriver{t: t, disk: disktest.New(1), limits: limits, model: commandtest.NewState(), position: order.Position{Epoch: 1, Timestamp: 1e18}}
	d.Machine, _ = openMachine(t, d.disk, limits)
	t.Cleanup(func() { testutil.RequireNoError(t, d.Close()) })
	return d
}

func (d *tokenDriver) advanceTime(duration time.Duration) {
	d.position.Timestamp = d.position.Timestamp.Add(duration)
}

func (d *tokenDriver) proposeOperation(operation command.Operation, err error) string {
	testutil.RequireNoError(d.t, err)
	d.advanceTime(time.Millisecond)
	operation.Payload, _ = command.AddTimeBounds(formats.MaxCluster, order.NewInstant(d.position.Timestamp), operation.Payload)
	reply, _, _ := command.Execute(d.model, d.position, operation.Keys, operation.Payload, true)
	d.log = append(d.log, loggedProposal{d.position, operation, string(reply)})
	d.executeProposal(d.log[len(d.log)-1])
	return string(reply)
}

func (d *tokenDriver) executeProposal(p loggedProposal) {
	d.Prefetch(p.Keys, p.Payload)
	d.PrefetchMemory([][]byte{p.Payload})
	if reply, _ := d.Execute(p.position, p.Keys, p.Payload, true); string(reply) != p.reply {
		d.t.Fatalf("payload %q at %v replied %.80q, expected %.80q", p.Payload, p.position, reply, p.reply)
	}
}

func (d *tokenDriver) useToken(tokenIndex int, retention time.Duration) string {
	line := fmt.Sprintf("ONCE %0200d INCR counter%d", tokenIndex, tokenIndex%5)
	return d.proposeOperation(command.Compile(commandtest.SplitArguments(line), command.Options{TokenRetention: retention}))
}

// useTokens uses the tokens from firstIndex on with a retention of an hour, in small batches.
func (d *tokenDriver) useTokens(firstIndex, count int) {
	for index := range count {
		if d.useToken(firstIndex+index, time.Hour); index%10 == 9 {
			d.applyBatch()
		}
	}
}

func (d *tokenDriver) applyBatch() {
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
}

func (d *tokenDriver) sweepExpired() (proposalCount int) {
	operations := d.CollectExpired(d.position.Timestamp, allSlots, 100)
	for _, operation := range operations {
		d.proposeOperation(operation, nil)
	}
	return len(operations)
}

// sweepAfter lets the store discard the tokens that have expired after duration.
func (d *tokenDriver) sweepAfter(duration time.Duration) (proposalCount int) {
	d.advanceTime(duration)
	for range 3 {
		d.advanceTime(2 * order.GlobalDelay)
		proposalCount += d.sweepExpired()
		d.applyBatch()
	}
	return proposalCount
}

// replaceMachine continues on m, which replays the log after its checkpoint.
func (d *tokenDriver) replaceMachine(m *Machine, disk *disktest.Disk) {
	testutil.RequireNoError(d.t, d.Close())
	d.Machine, d.disk = m, disk
	for _, p := range d.log {
		if m.checkpoint.Position.IsBefore(p.position) {
			d.executeProposal(p)
		}
	}
}

func listRows(scanner rowformat.RowScanner, from, to []byte) (rows []string) {
	scanner.Scan(from, to, func(key, value []byte) bool {
		rows = append(rows, string(key)+"="+string(value))
		return true
	})
	return rows
}

func (d *tokenDriver) requireModelRows() {
	snapshots := make(chan *Snapshot, 1)
	d.OpenView(ViewOptions{Position: d.position}, func(snapshot *Snapshot, _ error) { snapshots <- snapshot })
	d.advanceTime(time.Millisecond)
	d.Checkpoint(d.position, nil)
	snapshot := <-snapshots
	defer snapshot.Close()
	all := listRows(d.model, []byte("u"), []byte("v"))
	for _, bounds := range [][2]string{{"", "\xff"}, {all[len(all)/3][:100], all[len(all)/2][:5]}} {
		from, to := []byte(bounds[0]), []byte(bounds[1])
		if actual, expected := listRows(snapshot, from, to), listRows(rowformat.OmitDroppedTokens(d.model), from, to); !slices.Equal(actual, expected) {
			d.t.Fatalf("the snapshot's %d rows from %.9q differ from the model's %d", len(actual), from, len(expected))
		}
	}
}

// crashDuringFlush continues from a power loss before the disk operation with operationIndex, or after the flush.
func (d *tokenDriver) crashDuringFlush(operationIndex int64, unsyncedPercent int) {
	var operationCount atomic.Int64
	disk, clones := d.disk, make(chan *disktest.Disk, 2)
	disk.SetHook(func(errorfs.Op) error {
		if operationCount.Add(1) == operationIndex+1 {
			clones <- disk.Clone(unsyncedPercent)
		}
		return nil
	})
	flushAndWait(d.Machine)
	disk.SetHook(nil)
	clones <- disk.Clone(unsyncedPercent)
	clone := <-clones
	m, _ := openMachine(d.t, clone, d.limits)
	d.replaceMachine(m, clone)
}

// transferState continues on a new machine, from a snapshot whose stream carries the batches of applyChanges.
func (d *tokenDriver) transferState(applyChanges func()) {
	snapshots := make(chan *Snapshot, 1)
	d.OpenView(ViewOptions{StreamsChanges: true}, func(snapshot *Snapshot, _ error) { snapshots <- snapshot })
	snapshot := <-snapshots
	applyChanges()
	flushAndWait(d.Machine)
	var stream bytes.Buffer
	testutil.RequireNoError(d.t, writeSnapshot(snapshot, &stream))
	snapshot.Close()
	disk := disktest.New(1)
	m, _ := openMachine(d.t, disk, d.limits)
	staged, err := m.ReceiveSnapshot(&stream, nil)
	testutil.RequireNoError(d.t, err)
	_, err = m.Install(staged)
	testutil.RequireNoError(d.t, err)
	d.replaceMachine(m, disk)
}

// rewriteTokens deletes some of rows and restores some, as a slot move and a restore do.
func (d *tokenDriver) rewriteTokens(random *rand.Rand, rows []rowformat.Row) {
	for range min(len(rows), 20) {
		row := rows[random.IntN(len(rows))]
		if random.IntN(2) == 0 {
			row.Value = nil
		}
		d.proposeOperation(command.CompileRows([]rowformat.Row{row}, command.RowOptions{}))
	}
}

func (d *tokenDriver) listTokenFiles() []string {
	generations := d.disk.ListFiles(d.t, testDirectory, "generation-")
	return d.disk.ListFiles(d.t, generations[len(generations)-1], tokenFilePrefix)
}

func TestTokensMatchModelAcrossCrashesAndTransfers(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed, limits := range []memoryLimits{largeLimits, smallLimits, largeLimits} {
		d, random := newTokenDriver(t, limits), rand.New(rand.NewPCG(uint64(seed), 0))
		var savedRows []rowformat.Row
		runTraffic := func() {
			for range 120 {
				for range 1 + random.IntN(6) {
					d.useToken(random.IntN(2000), []time.Duration{time.Second, 20 * time.Second, time.Hour, time.Hour}[random.IntN(4)])
				}
				d.advanceTime(20 * time.Millisecond)
				d.sweepExpired()
				d.applyBatch()
			}
			d.model.Scan([]byte("u"), []byte("v"), func(key, value []byte) bool {
				savedRows = append(savedRows, rowformat.Row{StorageKey: key, Value: value})
				return true
			})
			d.rewriteTokens(random, savedRows)
			d.applyBatch()
		}
		fileCount := 0
		for round := range 24 {
			if runTraffic(); round%10 == 9 {
				d.advanceTime(time.Hour)
			}
			if round%4 == 3 {
				d.transferState(runTraffic)
			} else {
				d.crashDuringFlush(random.Int64N(60), 50*random.IntN(3))
			}
			d.rewriteTokens(random, savedRows)
			d.requireModelRows()
			fileCount += len(d.listTokenFiles())
		}
		if fileCount == 0 {
			t.Fatal("no token reached a file")
		}
	}
}

func TestNewTokenReadsNoFile(t *testing.T) {
	d := newTokenDriver(t, largeLimits)
	d.useTokens(0, 3000)
	flushAndWait(d.Machine)
	var readCount atomic.Int64
	d.disk.FailReads(func(operation errorfs.Op) bool {
		if strings.Contains(operation.Path, tokenFilePrefix) {
			readCount.Add(1)
		}
		return false
	})
	if d.useTokens(3000, 3000); readCount.Load() != 0 {
		t.Fatalf("new tokens caused %d reads, expected none", readCount.Load())
	}
	if reply := d.useToken(2000, time.Hour); reply != ":401\r\n" || readCount.Load() == 0 {
		t.Fatalf("a repeat replied %q after %d reads, expected the first reply from a file", reply, readCount.Load())
	}
}

func TestTokenFilesAreLevelAndNeedFewProposals(t *testing.T) {
	const retention, tokensPerRound, roundCount = time.Hour, 2000, 12
	d := newTokenDriver(t, largeLimits)
	proposalCount := 0
	passQuarter := func() (fileBytes int) {
		proposalCount += d.sweepAfter((retention + 30*time.Second) / 4) // A record outlasts its token by 30 s.
		flushAndWait(d.Machine)
		for _, path := range d.listTokenFiles() {
			fileBytes += len(d.disk.ReadFile(t, path))
		}
		return fileBytes
	}
	for round := range roundCount {
		d.useTokens(round*tokensPerRound, tokensPerRound)
		if fileBytes, maxBytes := passQuarter(), 4*tokensPerRound*260; fileBytes == 0 || fileBytes > maxBytes {
			t.Fatalf("the files have %d bytes after round %d, expected 1 to %d", fileBytes, round, maxBytes)
		}
	}
	snapshot := takeSnapshot(d.Machine)
	expected := computeDigest(snapshot)
	for range 4 {
		passQuarter()
	}
	if computeDigest(snapshot) != expected {
		t.Error("an open snapshot lost the tokens that were dropped after it")
	}
	snapshot.Close()
	if fileBytes := passQuarter(); fileBytes != 0 || proposalCount > 2*roundCount {
		t.Fatalf("%d bytes remain after %d proposals, expected none after at most %d", fileBytes, proposalCount, 2*roundCount)
	}
}

func TestCrashWhileTokenFileIsDeleted(t *testing.T) {
	for operationIndex := range int64(12) {
		d := newTokenDriver(t, largeLimits)
		d.useTokens(0, 2000)
		flushAndWait(d.Machine)
		d.sweepAfter(2 * time.Hour)
		d.crashDuringFlush(3*operationIndex, 100)
		d.useTokens(1000, 10)
		d.requireModelRows()
	}
}

func TestTokenOfTheFirstReleaseSurvivesRestartAndTransfer(t *testing.T) {
	d, operation := newTokenDriver(t, largeLimits), compileLine(t, "ONCE token INCR counter")
	commandtest.ApplyPayload(d.model, d.position, operation.Keys, operation.Payload)
	d.executeProposal(loggedProposal{d.position, operation, ":1\r\n"})
	for _, runStep := range []func(){d.applyBatch, func() { d.crashDuringFlush(-1, 0) }, func() { d.transferState(func() {}) }} {
		runStep()
		d.proposeOperation(operation, nil)
	}
	d.sweepAfter(time.Hour)
	if reply := d.proposeOperation(operation, nil); reply != ":2\r\n" {
		t.Fatalf("the expired token replied %q, expected :2", reply)
	}
}

func TestDamagedTokenFileIsReported(t *testing.T) {
	for name, damageFile := range map[string]func(disk *disktest.Disk, path string){
		"block":   func(disk *disktest.Disk, path string) { disk.FlipBit(t, path, 5000) },
		"trailer": func(disk *disktest.Disk, path string) { disk.FlipBit(t, path, len(disk.ReadFile(t, path))-100) },
		"footer":  func(disk *disktest.Disk, path string) { disk.FlipBit(t, path, len(disk.ReadFile(t, path))-1) },
		"truncated": func(disk *disktest.Disk, path string) {
			disk.EditFile(t, path, func(c []byte) []byte { return c[:len(c)-1] })
		},
		"missing": func(disk *disktest.Disk, path string) { testutil.RequireNoError(t, disk.Remove(path)) },
	} {
		d := newTokenDriver(t, largeLimits)
		d.useTokens(0, 2000)
		flushAndWait(d.Machine)
		disk := d.disk.Clone(0)
		damageFile(disk, d.listTokenFiles()[0])
		failures := make(chan error, 1)
		options := Options{FileSystem: disk, OnFailure: func(err error) { failures <- err }}
		m, _, err := Open(testDirectory, options)
		if name == "block" {
			testutil.RequireNoError(t, err)
			go rowformat.ScanRows(takeSnapshot(m), 0, slotmap.SlotCount-1, func(rowformat.Row) bool { return true })
			testutil.RequireError(t, testutil.ReceiveValue(t, failures), "checksum mismatch")
			options.FileSystem = disk.Clone(0)
			_, _, err = Open(testDirectory, options)
		}
		if !errors.Is(err, store.ErrDamaged) {
			t.Errorf("%s: Open returned %v, expected ErrDamaged", name, err)
		}
	}
}

func TestStreamedBatchWritesTokensAndTheBound(t *testing.T) {
	d := newTokenDriver(t, largeLimits)
	d.useTokens(0, 20)
	for _, line := range formatLines("SET {k}%d LONG", streamedValueCount) {
		d.proposeOperation(compileLine(t, strings.Replace(line, "LONG", longValue, 1)), nil)
		d.applyBatch()
	}
	d.advanceTime(2 * time.Hour)
	for range 2 {
		d.advanceTime(2 * order.GlobalDelay)
		d.sweepExpired()
	}
	for index, line := range formatLines("APPEND {k}%d x", streamedValueCount) {
		d.proposeOperation(compileLine(t, line), nil)
		d.useToken(index, time.Hour)
	}
	d.applyBatch()
	d.useTokens(0, 10)
	d.crashDuringFlush(-1, 0)
	d.requireModelRows()
}

func TestTokenIndexOfAReceivedSnapshotCountsTowardTheCache(t *testing.T) {
	source, receiver, snapshots := newTokenDriver(t, largeLimits), newTokenDriver(t, largeLimits), make(chan *Snapshot)
	source.useTokens(0, 1000)
	source.OpenView(ViewOptions{}, func(snapshot *Snapshot, _ error) { snapshots <- snapshot })
	snapshot := <-snapshots
	defer snapshot.Close()
	var stream bytes.Buffer
	testutil.RequireNoError(t, writeSnapshot(snapshot, &stream))
	initialBytes := receiver.GetStoreStatistics().MemoryBytes
	staged, err := receiver.ReceiveSnapshot(&stream, nil)
	testutil.RequireNoError(t, err)
	stagedBytes := receiver.GetStoreStatistics().MemoryBytes
	staged.Discard()
	if finalBytes := receiver.GetStoreStatistics().MemoryBytes; stagedBytes < initialBytes+8*1000 || finalBytes != initialBytes {
		t.Fatalf("the store counts %d bytes, then %d with the snapshot, and %d after discarding it", initialBytes, stagedBytes, finalBytes)
	}
}
