package replica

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
	// collectionKey orders the collections of a partition.
	collectionKey order.KeyHash = 0x5c1e_a7b3_09d4_62f1
	// maxCollectedRows bounds the rows of one collection, and maxScannedRows those of one call of ScanInputs.
	maxCollectedRows, maxScannedRows = 512, 1 << 16
)

// collection is the payload of a proposal that raises bounds, and deletes the input rows that they cover.
type collection struct {
	bounds    []bound
	positions []order.Position
}

func serializeCollection(c *codec.Coder, coded *collection) {
	codec.Slice(c, &coded.bounds, serializeBound)
	var previous order.Timestamp
	codec.Slice(c, &coded.positions, func(c *codec.Coder, position *order.Position) {
		serializePosition(c, position, previous)
		previous = position.Timestamp
	})
}

func (r *Replica) applyCollection(p *proposal) {
	var applied collection
	if err := decodeInto(p.payload, &applied, serializeCollection); err != nil {
		failInvariant("the collection at %v cannot be decoded: %v", p.getPosition(), err)
	}
	for _, raised := range applied.bounds {
		r.transactions.rows.raiseBound(p.getPosition(), raised)
	}
	for _, position := range applied.positions {
		r.transactions.rows.putRow(p.getPosition(), buildRowKey(rowInput, position), nil)
	}
	r.counters.CollectedInputs += uint64(len(applied.positions))
}

func selectEarlier(a, b order.Position) order.Position {
	if b.IsBefore(a) {
		return b
	}
	return a
}

// limitBySuspension returns the lower of position and the position before firstSuspended, unless that is zero.
func limitBySuspension(position, firstSuspended order.Position) order.Position {
	if firstSuspended.Epoch == 0 {
		return position
	}
	return selectEarlier(position, order.Position{Epoch: firstSuspended.Epoch, Timestamp: firstSuspended.Timestamp - 1})
}

// getMajorityCompletePosition returns the position through which a majority's durable stores have every result. It is
// below each suspended proposal of a store that may become the source of a snapshot.
func (r *Replica) getMajorityCompletePosition() order.Position {
	complete := []order.Position{limitBySuspension(r.positions.durable, r.findFirstSuspended(r.positions.durable))}
	limit := complete[0]
	for site := range r.getOtherSites().All() {
		h := &r.peers[site].header
		if complete = append(complete, limitBySuspension(h.durable, h.firstSuspended)); !h.stable.IsBefore(r.positions.truncationPosition) {
			limit = limitBySuspension(limit, h.firstSuspended)
		}
	}
	slices.SortFunc(complete, order.Position.Compare)
	return selectEarlier(complete[len(complete)-r.getMajority()], limit)
}

// getFloor returns the position through which this partition needs no input. It spares a replica that can catch up from the log a snapshot.
func (r *Replica) getFloor() order.Position {
	return selectEarlier(r.getMajorityCompletePosition(), r.positions.truncationPosition)
}

// NeedsPartner reports whether a replica may still ask partition about a piece that this one holds or is about to issue (rule X16).
func (r *Replica) NeedsPartner(partition slotmap.PartitionID) bool {
	for _, q := range r.requests.timeouts {
		if !q.isAnswered && q.Transaction != nil && slices.Contains(q.Transaction.Partitions, partition) {
			return true
		}
	}
	complete := r.getMajorityCompletePosition()
	return complete.IsBefore(r.transactions.pieces.lastPositions[partition]) || genesis.IsBefore(r.positions.restored) && complete.IsBefore(r.positions.restored)
}

// Collector finds the input rows that can be deleted. The driver alternates between Replica.CollectInputs, on the loop, and
// ScanInputs, on any thread. The zero value is ready for use.
type Collector struct {
	partition slotmap.PartitionID
	// partners are those in the last scanned rows. floors has theirs, and that of the own partition.
	partners []slotmap.PartitionID
	floors   map[slotmap.PartitionID]order.Position
	// A pass continues at cursor. The next one starts at firstRemaining, the first row that this one has found.
	cursor, firstRemaining []byte
	requests               []Request
}

// CollectInputs proposes the collections of the last scan, and asks for the floors that the next one needs. It reports whether
// there may be anything to scan. isRetired reports whether a partition has left the cluster.
func (r *Replica) CollectInputs(now Clock, c *Collector, isRetired func(slotmap.PartitionID) bool) (shouldScan bool) {
	t := &r.transactions
	for _, request := range c.requests {
		r.Submit(now, request)
	}
	peers := r.listPeersByDistance()
	c.partition, c.requests, c.floors = t.partition, nil, map[slotmap.PartitionID]order.Position{t.partition: r.getFloor()}
	for _, partition := range c.partners {
		if c.floors[partition] = t.exchange.getPartner(partition).floor; isRetired(partition) {
			c.floors[partition] = order.Position{Epoch: math.MaxUint64}
			continue
		}
		item := exchangeItem{kind: itemQuery, query: query{producer: participant{partition: partition}, consumer: participant{partition: t.partition}, site: r.site}}
		if r.sendToPartner(partition, &item); len(peers) > 0 {
			r.sendToPeer(peers[r.random()>>1%uint64(len(peers))], &item)
		}
	}
	return t.isUsed
}

// ScanInputs builds the collections for the next part of the input rows.
func (c *Collector) ScanInputs(scan RowScanner) {
	var collected []envelope
	var resumeKey []byte
	if c.partners = nil; c.cursor == nil {
		c.cursor = []byte{rowInput}
	}
	// A row can still appear after the floor, so no pass starts beyond it.
	endKey, rowCount := buildRowKey(rowInput, c.floors[c.partition].GetNext()), 0
	scan(c.cursor, []byte{rowInput + 1}, func(key, value []byte) bool {
		row, isCovered := decodeInputRow(value), true
		for index, consumer := range row.participants {
			if consumer.partition != c.partition && !slices.Contains(c.partners, consumer.partition) {
				c.partners = append(c.partners, consumer.partition)
			}
			isCovered = isCovered && !c.floors[consumer.partition].IsBefore(row.getPosition(index))
		}
		if bytes.Compare(key, endKey) >= 0 {
			return false
		}
		if c.firstRemaining == nil {
			c.firstRemaining = bytes.Clone(key) // Its collection may fail.
		}
		if isCovered {
			collected = append(collected, row.envelope)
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
		c.requests = append(c.requests, c.buildRequest(rows))
	}
}

func (c *Collector) buildRequest(rows []envelope) Request {
	var built collection
	keys, partners := []order.KeyHash{collectionKey}, map[slotmap.PartitionID]bool{}
	for _, row := range rows {
		keys = append(keys, row.attempt)
		for index, consumer := range row.participants {
			if consumer.partition == c.partition {
				built.positions = append(built.positions, row.getPosition(index))
			} else if !partners[consumer.partition] {
				partners[consumer.partition], built.bounds = true, append(built.bounds, bound{consumer.partition, c.floors[consumer.partition]})
			}
		}
	}
	return Request{Keys: keys, Payload: appendEncoded(nil, &built, serializeCollection), IsBackground: true, isCollection: true, Done: func(Result) {}}
}
