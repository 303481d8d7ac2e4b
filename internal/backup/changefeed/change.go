package changefeed

import (
	"fmt"
	"strconv"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/keychange"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Change is one change of a key. Its slices are valid only during the call that passes it.
type Change struct {
	// Key is the state after the change, with a Unix deadline. The Value of a collection is a collection.MemberList.
	// A deletion has only the Name, and a patch has no Value.
	rowformat.Key
	IsDeleted, IsPatch bool
	// Edits is the sequence of each collection.Edit of a patch.
	Edits []byte
	Cause keychange.Cause
	// Transaction is equal for the changes of one command or transaction.
	Transaction []byte
	// SlotVersion and then Position ascend for each key.
	SlotVersion slotmap.Version
	Position    order.Position
}

func appendTransaction(buffer []byte, id slotmap.PartitionID, p *keychange.Proposal) []byte {
	if p.TransactionID != 0 {
		return strconv.AppendUint(append(buffer, 'x'), p.TransactionID, 16)
	}
	buffer = append(strconv.AppendUint(buffer, uint64(id), 10), '-')
	buffer = append(strconv.AppendUint(buffer, uint64(p.Position.Epoch), 10), '-')
	return strconv.AppendInt(buffer, int64(p.Position.Timestamp), 10)
}

// decodeContent sets the fields that recorded determines.
func (c *Change) decodeContent(recorded *keychange.Change, batch *keychange.Batch) (err error) {
	c.IsDeleted, c.IsPatch, c.Edits, c.Cause = recorded.Kind == keychange.KindDeletion, recorded.Kind == keychange.KindPatch, nil, recorded.Cause
	if c.Key = (rowformat.Key{Name: recorded.GetKeyName()}); c.IsDeleted {
		return nil
	}
	if recorded.Kind == keychange.KindOmitted {
		return fmt.Errorf("the feed lacks its content, because %s; start again with a snapshot and a new cursor", recorded.Content)
	}
	c.Key, err = recorded.DelayLegacyDeadline(batch.LegacyDelay.Milliseconds()).ConvertToUnixTime(batch.UnixOffset).DecodeKey()
	if c.IsPatch {
		c.Edits = recorded.Content
	}
	if err != nil || c.IsPatch || c.Type == rowformat.TypeString {
		return err
	}
	pages := collection.PageMap{}
	for page, err := range keychange.IterateSequence(recorded.Content, keychange.SerializePage) {
		if err != nil {
			return err
		}
		pages[page.Number] = page.Data
	}
	c.Value, err = collection.ListMembers(c.Type, pages, c.Value)
	return err
}
