//go:build linux

package nodesim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/slotmap"
	"github.com/vurelia/onetrip/internal/testutil"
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
	runFoundedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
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
		survivors, err := survivor.GetAdminClient().FindSurvivors(t.Context())
		testutil.RequireNoError(t, err)
		knownissue.ExpectFailure(t, func() error {
			if survivors[0].Slots.CountSlots() != slotmap.SlotCount {
				return fmt.Errorf("the survivors are %+v, expected %s with all slots", survivors, survivor.Name)
			}
			p.requireSalvage(survivor)
			return nil
		})
	})
}
