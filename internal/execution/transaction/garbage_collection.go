package transaction

import (
	"bytes"
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// This file deletes the input rows that no partner needs any more (rule X10).

const (
	// garbageCollectionKey orders the garbage collections of a partition.
	garbageCollectionKey order.KeyHash = 0x5c1e_a7b3_09d4_62f1
	// maxCollectedRows bounds the rows of one collection, and maxScannedRows those of one call of ScanInputs.
	maxCollectedRows, maxScannedRows = 512, 1 << 16
)

// garbageCollection is the payload of a proposal that raises bounds, and deletes the input rows that they cover.
type garbageCollection struct {
	bounds    []bound
	positions []order.Position
}

func serializeGarbageCollection(c *codec.Coder, coded *garbageCollection) {
	codec.Slice(c, &coded.bounds, serializeBound)
	var previous order.Timestamp
	codec.Slice(c, &coded.positions, func(c *codec.Coder, position *order.Position) {
		order.SerializePosition(c, position, previous)
		previous = position.Timestamp
	})
}

// ApplyGarbageCollection executes the Payload of a GarbageProposal at position, and returns the number of rows that it names.
func (x *Rows) ApplyGarbageCollection(position order.Position, payload []byte) (rowCount uint64) {
	var applied garbageCollection
	if err := codec.DecodeInto(payload, &applied, serializeGarbageCollection); err != nil {
		failInvariant("the garbage collection at %v cannot be decoded: %v", position, err)
	}
	for _, raised := range applied.bounds {
		x.raiseBound(position, raised)
	}
	for _, deleted := range applied.positions {
		x.putRow(position, buildRowKey(rowInput, deleted), nil)
	}
	return uint64(len(applied.positions))
}

// GarbageProposal is a garbage collection that the replica should propose.
type GarbageProposal struct {
	Keys    []order.KeyHash
	Payload []byte
}

// GarbageCollector finds the input rows that can be deleted. The replica calls TakeProposals and Exchange.RequestFloors, and
// the driver then calls ScanInputs on any thread. The zero value is ready for use.
type GarbageCollector struct {
	partition slotmap.PartitionID
	// partners are those in the last scanned rows. floors has theirs, and that of the own partition.
	partners []slotmap.PartitionID
	floors   map[slotmap.PartitionID]order.Position
	// A pass continues at cursor. The next one starts at firstRemaining, the first row that this one has found.
	cursor, firstRemaining []byte
	proposals              []GarbageProposal
}

// TakeProposals returns the results of the last scan, once.
func (c *GarbageCollector) TakeProposals() (proposals []GarbageProposal) {
	proposals, c.proposals = c.proposals, nil
	return proposals
}

// RequestFloors gives c the known floors for its next scan, and asks the partners for newer ones. isRetired reports whether a
// partition has left the cluster.
func (x *Exchange) RequestFloors(c *GarbageCollector, isRetired func(slotmap.PartitionID) bool) {
	own, peers := x.options.Partition, x.host.ListPeersByDistance()
	c.partition, c.floors = own, map[slotmap.PartitionID]order.Position{own: x.host.GetFloor()}
	for _, partition := range c.partners {
		if c.floors[partition] = x.getPartner(partition).floor; isRetired(partition) {
			c.floors[partition] = order.Position{Epoch: math.MaxUint64}
			continue
		}
		sent := item{kind: itemQuery, query: query{producer: Participant{Partition: partition}, consumer: Participant{Partition: own}, site: x.options.Site}}
		if x.sendToPartner(partition, &sent); len(peers) > 0 {
			x.sendToPeer(peers[x.options.Random()>>1%uint64(len(peers))], &sent)
		}
	}
}

// ScanInputs builds the garbage collections for the next part of the input rows.
func (c *GarbageCollector) ScanInputs(scan RowScanner) {
	var collected []Envelope
	var resumeKey []byte
	if c.partners = nil; c.cursor == nil {
		c.cursor = []byte{rowInput}
	}
	// A row can still appear after the floor, so no pass starts beyond it.
	endKey, rowCount := buildRowKey(rowInput, c.floors[c.partition].GetNext()), 0
	scan(c.cursor, []byte{rowInput + 1}, func(key, value []byte) bool {
		row, isCovered := decodeInputRow(value), true
		for index, consumer := range row.Participants {
			if consumer.Partition != c.partition && !slices.Contains(c.partners, consumer.Partition) {
				c.partners = append(c.partners, consumer.Partition)
			}
			isCovered = isCovered && !c.floors[consumer.Partition].IsBefore(row.getPosition(index))
		}
		if bytes.Compare(key, endKey) >= 0 {
			return false
		}
		if c.firstRemaining == nil {
			c.firstRemaining = bytes.Clone(key) // Its collection may fail.
		}
		if isCovered {
			collected = append(collected, row.Envelope)
		}
		if rowCount++; rowCount == maxScannedRows {
			resumeKey = append(bytes.Clone(key), 0)
		}
		return resumeKey == nil
	})
	if c.cursor = resumeKey; resumeKey == nil {
		if c.cursor, c.firstRemaining = c.firstRemaining, nil; c.cursor == nil {
			c.cursor = endKey
		}
	}
	for rows := range slices.Chunk(collected, maxCollectedRows) {
		c.proposals = append(c.proposals, c.buildProposal(rows))
	}
}

func (c *GarbageCollector) buildProposal(rows []Envelope) GarbageProposal {
	var built garbageCollection
	keys, partners := []order.KeyHash{garbageCollectionKey}, map[slotmap.PartitionID]bool{}
	for _, row := range rows {
		keys = append(keys, row.Attempt)
		for index, consumer := range row.Participants {
			if consumer.Partition == c.partition {
				built.positions = append(built.positions, row.getPosition(index))
			} else if !partners[consumer.Partition] {
				partners[consumer.Partition], built.bounds = true, append(built.bounds, bound{consumer.Partition, c.floors[consumer.Partition]})
			}
		}
	}
	return GarbageProposal{keys, codec.AppendEncoded(nil, &built, serializeGarbageCollection)}
}
