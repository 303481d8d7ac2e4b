package changelog

import (
	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// slotVersions has the version of each slot of which one partition has a whole copy, as of a position in its changes.
// A log has no rows of a slot migration, but only its markers. So the history of a slot is that of its versions, in order (rule X21).
type slotVersions map[uint16]slotmap.Version

func newSlotVersions(base slotmap.Table, id slotmap.PartitionID) slotVersions {
	versions := slotVersions{}
	for slot := range base.SelectOwner(id).IterateSlots() {
		versions[slot.First] = slot.Version
	}
	return versions
}

// applyMarkers reports whether proposal is a step of a slot migration. It passes each slot that this imports to onImport.
func (v slotVersions) applyMarkers(proposal *changestream.Proposal, onImport func(slot uint16, version slotmap.Version)) (isStep bool) {
	if len(proposal.Changes) == 0 || proposal.Changes[0].StorageKey[0] != rowformat.RowMarker {
		return false
	}
	for _, marker := range proposal.Changes {
		if version := command.DecodeImportedVersion(marker.Value); version == 0 {
			delete(v, marker.GetSlot())
		} else {
			v[marker.GetSlot()] = version
			onImport(marker.GetSlot(), version)
		}
	}
	return true
}
