//go:build linux

package nodesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// damageLog inverts a bit of the first nonzero byte from offset 16 KiB in each log segment of m, which must be down.
func (p procedure) damageLog(m *Machine) {
	const minOffset = 16 << 10
	directory := filepath.Join(m.DataDirectory, "wal")
	names, err := m.disk.List(directory)
	testutil.RequireNoError(p.t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, ".segment") {
			continue
		}
		segment, err := m.disk.MemFS.OpenReadWrite(filepath.Join(directory, name), vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(p.t, err)
		content, err := io.ReadAll(segment)
		testutil.RequireNoError(p.t, err)
		if rest := bytes.TrimLeft(content[min(minOffset, len(content)):], "\x00"); len(rest) > 0 {
			_, err = segment.WriteAt([]byte{rest[0] ^ 1}, int64(len(content)-len(rest)))
		}
		testutil.RequireNoError(p.t, errors.Join(err, segment.Close()))
	}
}

func TestSalvageReadsIntactStoreWithDamagedLog(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		time.Sleep(storeFlushDuration)
		for _, m := range p.ListMachines() {
			m.Kill()
		}
		survivor := p.Sites[0][0]
		p.damageLog(survivor)
		survivor.Start()
		time.Sleep(settlingDuration)
		_, err := survivor.disk.Stat(filepath.Join(survivor.DataDirectory, "wal.damaged"))
		testutil.RequireNoError(t, err)
		p.requireSalvage(survivor)
		survivor.Kill()
		survivor.Start()
		time.Sleep(settlingDuration)
		p.requireSalvage(survivor)
	})
}

// readLogSegments returns the content of each log segment of m, by path.
func (p procedure) readLogSegments(m *Machine) map[string][]byte {
	directory, contents := filepath.Join(m.DataDirectory, "wal"), map[string][]byte{}
	names, err := m.disk.List(directory)
	testutil.RequireNoError(p.t, err)
	for _, name := range names {
		if path := filepath.Join(directory, name); strings.HasSuffix(name, ".segment") {
			segment, err := m.disk.Open(path)
			testutil.RequireNoError(p.t, err)
			contents[path], err = io.ReadAll(segment)
			testutil.RequireNoError(p.t, errors.Join(err, segment.Close()))
		}
	}
	return contents
}

// findSurvivorAfterLogDamage leaves only m running. It inverts a bit of each byte in its log that differs from intactSegments.
func (p procedure) findSurvivorAfterLogDamage(m *Machine, intactSegments map[string][]byte) admin.Survivor {
	for _, killed := range p.ListMachines() {
		killed.Kill()
	}
	for path, content := range p.readLogSegments(m) {
		for offset, intactByte := range intactSegments[path] {
			if content[offset] != intactByte {
				content[offset] ^= 1
			}
		}
		segment, err := m.disk.MemFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(p.t, err)
		_, err = segment.WriteAt(content, 0)
		testutil.RequireNoError(p.t, errors.Join(err, segment.Close()))
	}
	m.Start()
	time.Sleep(settlingDuration)
	_, err := m.disk.Stat(filepath.Join(m.DataDirectory, "wal.damaged"))
	testutil.RequireNoError(p.t, err)
	survivors, err := m.GetAdminClient().FindSurvivors(p.t.Context())
	testutil.RequireNoError(p.t, err)
	return survivors[0]
}

// flushRestorePhase returns once the store of m has a durable checkpoint in an epoch with phase.
func (p procedure) flushRestorePhase(m *Machine, phase slotmap.RestorePhase) {
	p.waitForSuccess(func(ctx context.Context) error {
		_, err := m.GetAdminClient().RaiseRestorePhase(ctx, phase)
		return err
	})
	time.Sleep(storeFlushDuration)
}

func TestSalvageOmitsRestoringStoreWithDamagedLog(t *testing.T) {
	t.Parallel()
	for _, isRestoreLogged := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestoreLogged=", isRestoreLogged), func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
				m := p.Sites[0][0]
				intactSegments := p.readLogSegments(m)
				if p.flushRestorePhase(m, 1); isRestoreLogged {
					intactSegments = p.readLogSegments(m)
					m.Kill() // The restart appends a record to damage.
					m.Start()
					time.Sleep(time.Second)
				}
				if survivor := p.findSurvivorAfterLogDamage(m, intactSegments); len(survivor.Slots) > 0 || survivor.Node != m.Name {
					t.Errorf("the survivor is %+v, expected %s without slots", survivor, m.Name)
				}
			})
		})
	}
}

func TestSalvageReadsStoreWithoutIntactRecordOfItsEpoch(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		m := p.Sites[0][0]
		intactSegments := p.readLogSegments(m)
		p.flushRestorePhase(m, 2) // This starts an epoch that serves clients.
		survivor := p.findSurvivorAfterLogDamage(m, intactSegments)
		if survivor.Slots.CountSlots() != slotmap.SlotCount {
			t.Fatalf("the survivor is %+v, expected %s with all slots", survivor, m.Name)
		}
		p.requireSalvage(m)
	})
}
