package tokentable

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// spillModel writes small batches to many segments, and has the expected value of each key, or nil for a deleted one.
type spillModel struct {
	*workload
	values map[string][]byte
}

// buildRetainedToken returns a token with a record of 300 bytes, in one of 32 segments.
func (m *spillModel) buildRetainedToken(index int) Write {
	value := binary.AppendVarint(append(make([]byte, 0, 300), 1<<4), 2e12)
	return Write{Key: m.buildToken(index).Key, Value: binary.AppendVarint(value, 1000<<(index%32))[:300]}
}

// applyTokens adds the tokens in [start, end), and deletes some earlier ones.
func (m *spillModel) applyTokens(start, end int) {
	var writes []Write
	for index := start; index < end; index++ {
		if writes = append(writes, m.buildRetainedToken(index)); index%7 == 0 && index/2 < start {
			writes = append(writes, Write{Key: m.buildToken(index / 2).Key, IsDeleted: true})
		}
	}
	slices.SortFunc(writes, func(a, b Write) int { return strings.Compare(a.Key, b.Key) })
	for _, write := range writes {
		m.values[write.Key] = write.Value
	}
	manifest, err := m.table.Apply(writes)
	testutil.RequireNoError(m.t, err)
	m.applyManifest(manifest)
}

func (m *spillModel) checkValues() {
	liveCount := 0
	for key, expected := range m.values {
		if value, err := m.table.Get([]byte(key)); err != nil || !slices.Equal(value, expected) {
			m.t.Fatalf("key %q has the value %.20q and the error %v, expected %.20q", key, value, err, expected)
		}
		liveCount += min(len(expected), 1)
	}
	view := m.table.NewView()
	defer view.Close()
	testutil.RequireNoError(m.t, view.Scan(nil, nil, func(key, value []byte) bool {
		liveCount--
		return slices.Equal(value, m.values[string(key)])
	}))
	if liveCount != 0 {
		m.t.Fatalf("the scan has a wrong value, or lacks %d tokens", liveCount)
	}
}

func TestSmallSpillsKeepRunsAndGroupsFew(t *testing.T) {
	const segmentCount, spillCount, batchesPerSpill = 32, 100, 12
	m := &spillModel{newWorkload(t, 1), map[string][]byte{}}
	m.fileSystem = vfs.NewMem()
	testutil.RequireNoError(t, m.fileSystem.MkdirAll(m.directory, 0o700))
	m.reopenTable()
	tokenCount := 0
	applyBatch := func() {
		m.applyTokens(tokenCount, tokenCount+segmentCount)
		tokenCount += segmentCount
	}
	for spillIndex := range spillCount {
		for range batchesPerSpill {
			applyBatch()
		}
		spill := m.table.StartSpill()
		applyBatch()
		testutil.RequireNoError(t, spill.WriteFiles())
		applyBatch()
		m.applyManifest(spill.Commit())
		view, fileRunCount := m.table.NewView(), 0
		for _, r := range view.runs {
			if r.data == nil {
				fileRunCount++
			}
		}
		if view.Close(); fileRunCount > 16*segmentCount || len(m.table.groups) > 1+segmentCount {
			t.Fatalf("after spill %d, %d segments have %d runs in files and %d groups", spillIndex, segmentCount, fileRunCount, len(m.table.groups)-1)
		}
		if spillIndex%50 == 49 {
			m.checkValues()
			m.reopenTable()
		}
	}
	m.checkValues()
	if byteCount := m.table.GetFileBytes(); byteCount > uint64(tokenCount)*3*350 {
		t.Errorf("%d tokens of 350 bytes take %d bytes in files, expected at most three times their size", tokenCount, byteCount)
	}
}
