//go:build linux

package nodesim

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/rowstream"
	"github.com/vurelia/onetrip/internal/slotmap"
	"github.com/vurelia/onetrip/internal/testutil"
)

// requireSalvage requires that a salvage reads all slots and the stored keys from source.
func (p procedure) requireSalvage(source *Machine) {
	p.t.Helper()
	client := source.GetAdminClient()
	survivors, err := client.FindSurvivors(p.t.Context())
	if testutil.RequireNoError(p.t, err); survivors[0].Node != source.Name || survivors[0].Slots.CountSlots() != slotmap.SlotCount {
		p.t.Fatalf("the survivors are %+v, expected %s with all slots", survivors, source.Name)
	}
	stream, err := client.ReadRows(p.t.Context(), admin.RowRead{SlotRange: rowstream.AllSlots, Survivor: &survivors[0].ReplicaName, IsKeysOnly: true, Speed: 1})
	testutil.RequireNoError(p.t, err)
	defer func() { _ = stream.Close() }()
	var keys []string
	_, err = rowstream.Read(stream, func(row command.Row) error {
		keys = append(keys, string(row.GetKeyName()))
		return nil
	})
	if testutil.RequireNoError(p.t, err); !slices.Equal(keys, storedKeys) {
		p.t.Fatalf("the salvaged keys are %q, expected %q", keys, storedKeys)
	}
}

func TestSalvageReadsStoreOfMovingReplica(t *testing.T) {
	runFoundedProcedure(t, 3, 1, func(_ *testing.T, p procedure) {
		time.Sleep(storeFlushDuration)
		old, _ := p.beginReplacement("start")
		restartEmpty(p.ListMachines(0, 1)...)
		time.Sleep(settlingDuration)
		p.requireSalvage(old)
		old.Stop()
		old.Start()
		p.waitForSuccess(old.GetAdminClient().CheckHealth)
		p.requireSalvage(old)
	})
}

func TestMoveIsUndoneAfterSalvageOfItsStore(t *testing.T) {
	runFoundedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		old, successor := p.beginReplacement("drain and stop")
		time.Sleep(settlingDuration)
		for _, m := range p.ListMachines(0, 1) {
			m.Kill()
		}
		p.requireSalvage(old)
		for _, m := range p.ListMachines(0, 1) {
			m.Start()
		}
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), p.ListMachines(0, 1)...))
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), successor))
		p.requireStoredKeys(old)
	})
}
