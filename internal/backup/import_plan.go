package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// nameSet holds the sorted 64-bit hashes of key names.
type nameSet []uint64

func (s nameSet) hasHash(hash uint64) bool {
	_, isFound := slices.BinarySearch(s, hash)
	return isFound
}

func (s nameSet) hasName(name []byte) bool { return s.hasHash(xxhash.Sum64(name)) }

// countShared returns the number of hashes that other has too.
func (s nameSet) countShared(other nameSet) (count int) {
	for _, hash := range s {
		if other.hasHash(hash) {
			count++
		}
	}
	return count
}

// importPlan describes the keys of a source.
type importPlan struct {
	rows *spool
	// checksum depends on the keys' content, and not on their order in the source.
	checksum string
	// refundingNames has those of names whose keys have refunds.
	names, refundingNames nameSet
	// parts has one element for each segment.
	parts [segmentCount]part
	// slots have a key, and counterSlots one with an integer value or with refunds.
	slots, counterSlots slotmap.Set
	counters            counterPlan
	// firstRefundDeadlines maps each counter to the earliest deadline of a key that refunds to it.
	// externalCounters has those of its entries whose counter the source lacks.
	firstRefundDeadlines, externalCounters map[string]int64
	// replaceableContents has the Key.HashContent of each differing key that an unfinished import of the source has stored.
	replaceableContents map[order.KeyHash]uint64
	// hasRefunds means that a key has a deadline and a refund.
	hasRefunds     bool
	hasCollections bool
}

func (p *importPlan) hasKey(row rowformat.Row) bool { return p.names.hasName(row.GetKeyName()) }

func planImport(rows *spool) (*importPlan, error) {
	p := &importPlan{
		rows: rows, counters: newCounterPlan(), replaceableContents: map[order.KeyHash]uint64{},
		firstRefundDeadlines: map[string]int64{}, externalCounters: map[string]int64{},
	}
	digest := sha256.New()
	var buffer []byte
	for segment := range p.parts {
		p.parts[segment].FirstSlot = uint16(segment * segmentSlots)
		counters := map[string]int64{}
		err := rows.scanKeys(segment, func(key rowformat.Key, row rowformat.Row) error {
			p.parts[segment].countRow(row)
			p.slots.AddSlot(row.GetSlot())
			p.hasCollections = p.hasCollections || row.IsCollection()
			if _, isInteger := key.GetInteger(); isInteger || row.HasRefunds() {
				p.counterSlots.AddSlot(row.GetSlot())
			}
			p.names = append(p.names, xxhash.Sum64(key.Name))
			if row.HasRefunds() {
				p.refundingNames = append(p.refundingNames, xxhash.Sum64(key.Name))
			}
			buffer = buffer[:0]
			for _, field := range [...][]byte{row.StorageKey, row.Value} {
				buffer = append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
			}
			digest.Write(buffer)
			for _, refund := range key.Refunds {
				deadline := key.DeadlineMilliseconds
				if deadline == 0 && refund.IsBound { // The expiry of its counter cancels it.
					deadline = math.MaxInt64
				}
				if earliest, isKnown := counters[string(refund.Counter)]; deadline != 0 && (!isKnown || deadline < earliest) {
					counters[string(refund.Counter)] = deadline
				}
			}
			return nil
		})
		if err == nil && len(counters) > 0 {
			p.hasRefunds, err = true, p.classifyCounters(segment, counters)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(p.names)
	slices.Sort(p.refundingNames)
	p.checksum = hex.EncodeToString(digest.Sum(nil))
	return p, nil
}

func (p *importPlan) classifyCounters(segment int, counters map[string]int64) error {
	maps.Copy(p.firstRefundDeadlines, counters)
	refunds := map[string][]rowformat.Refund{}
	err := p.rows.scanKeys(segment, func(key rowformat.Key, row rowformat.Row) error {
		_, isCounter := counters[string(key.Name)]
		if isCounter && key.DeadlineMilliseconds != 0 {
			p.counters.deadlines[string(key.Name)] = key.DeadlineMilliseconds
		}
		if isCounter && row.HasRefunds() {
			refunds[string(key.Name)] = key.Refunds
		}
		delete(counters, string(key.Name))
		return nil
	})
	p.counters.assignHeights(p.parts[segment].FirstSlot, refunds)
	maps.Copy(p.externalCounters, counters)
	return err
}

// newLoad writes a key that had expired at the job's start as a deletion, unless it is a counter.
func (p *importPlan) newLoad(c *cluster, j *job, built *builtCollections, overwrites bool) *load {
	scanPart := func(segment int, visit func(rowformat.Row) error) error {
		if err := built.records.scanSegment(segment, visit); err != nil {
			return err
		}
		return p.rows.scanKeys(segment, func(key rowformat.Key, row rowformat.Row) error {
			if isBuiltCollection(key, j) {
				return nil
			}
			if row.IsCollection() || isObsolete(key, j.getDeadlineCutoff()) && p.counters.deadlines[string(key.Name)] == 0 {
				row.Value = nil
			}
			return visit(row)
		})
	}
	var pageScans []partScan
	if p.hasCollections {
		pageScans = []partScan{built.stagingRows.scanSegment, built.pages.scanSegment}
	}
	return &load{
		cluster: c, job: j, mode: command.RowModeKeepRefunds, parts: p.parts[:], scanPart: scanPart, pageScans: pageScans, counters: p.counters,
		stopsAfterKeptKey: true, keepsDifferingKeys: !overwrites, replaceableContents: p.replaceableContents,
		bar: progress.StartBar(c.Progress, "import", int64(len(p.names)), "keys"),
	}
}
