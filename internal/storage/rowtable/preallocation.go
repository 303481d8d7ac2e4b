package rowtable

import "github.com/vurelia/onetrip/internal/platform/offheap"

// In a virtual machine, populating a segment takes longer than filling it. So during LoadRows other goroutines populate
// the next segments. See journal/design/restart-time.md.

const (
	// One goroutine populates preallocationBatchSize mappings. They are mapped together, because mmap waits for every
	// population in progress.
	preallocationBatchSize = 8
	maxPreallocatedBytes   = 4 * preallocationBatchSize * offheap.HugePageSize
	// mappedBytesPerPreallocatedByte bounds the memory that a small table populates in vain.
	mappedBytesPerPreallocatedByte = 4
)

// mappingPool holds mappings of offheap.HugePageSize that are populated in the background. Its zero value is empty.
type mappingPool struct {
	populated chan offheap.Mapping
	// count includes the mappings that are not in populated yet.
	count int
}

// preallocateSegments fills the pool, within the table's limit.
func (t *Table) preallocateSegments() {
	if t.getSegmentSize() != offheap.HugePageSize || t.arena.hasEvictedSegment || t.hasDroppedKeys {
		return
	}
	maxBytes := min(maxPreallocatedBytes, t.arena.mappedBytes/mappedBytesPerPreallocatedByte, t.limitBytes-t.GetSize())
	for int64(t.preallocated.count+preallocationBatchSize)*offheap.HugePageSize <= maxBytes {
		t.preallocated.addBatch()
	}
}

func (p *mappingPool) addBatch() {
	if p.populated == nil {
		p.populated = make(chan offheap.Mapping, maxPreallocatedBytes/offheap.HugePageSize)
	}
	var batch [preallocationBatchSize]offheap.Mapping
	for index := range batch {
		batch[index] = offheap.MapAligned(offheap.HugePageSize, offheap.HugePageSize)
	}
	p.count += len(batch)
	go func(populated chan<- offheap.Mapping) {
		for _, m := range batch {
			m.PopulateHugePage()
			populated <- m
		}
	}(p.populated)
}

func (p *mappingPool) isEmpty() bool { return p.count == 0 }

// takeMapping waits until a mapping is populated. The pool must not be empty.
func (p *mappingPool) takeMapping() offheap.Mapping {
	p.count--
	return <-p.populated
}

// releaseMappings empties the pool, and unmaps its mappings in the background.
func (p *mappingPool) releaseMappings() {
	if p.isEmpty() {
		return
	}
	go func(released mappingPool) {
		for !released.isEmpty() {
			released.takeMapping().Unmap()
		}
	}(*p)
	*p = mappingPool{}
}
