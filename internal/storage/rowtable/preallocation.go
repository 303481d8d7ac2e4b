package rowtable

// In a virtual machine, populating a segment takes longer than filling it. So during LoadRows other goroutines populate
// the next segments. See journal/design/restart-time.md.

const (
	// One goroutine populates preallocationBatchSize mappings. They are mapped together, because mmap waits for every
	// population in progress.
	preallocationBatchSize = 8
	maxPreallocatedBytes   = 4 * preallocationBatchSize * hugePageSize
	// mappedBytesPerPreallocatedByte bounds the memory that a small table populates in vain.
	mappedBytesPerPreallocatedByte = 4
)

// mappingPool holds mappings of hugePageSize that are populated in the background. Its zero value is empty.
type mappingPool struct {
	populated chan mapping
	// count includes the mappings that are not in populated yet.
	count int
}

// preallocateSegments fills the pool, within the table's limit.
func (t *Table) preallocateSegments() {
	if t.getSegmentSize() != hugePageSize || t.arena.hasEvictedSegment || t.hasDroppedKeys {
		return
	}
	maxBytes := min(maxPreallocatedBytes, t.arena.mappedBytes/mappedBytesPerPreallocatedByte, t.limitBytes-t.GetSize())
	for int64(t.preallocated.count+preallocationBatchSize)*hugePageSize <= maxBytes {
		t.preallocated.addBatch()
	}
}

func (p *mappingPool) addBatch() {
	if p.populated == nil {
		p.populated = make(chan mapping, maxPreallocatedBytes/hugePageSize)
	}
	var batch [preallocationBatchSize]mapping
	for index := range batch {
		batch[index] = mapAligned(hugePageSize, hugePageSize)
	}
	p.count += len(batch)
	go func(populated chan<- mapping) {
		for _, m := range batch {
			m.populateHugePage()
			populated <- m
		}
	}(p.populated)
}

func (p *mappingPool) isEmpty() bool { return p.count == 0 }

// takeMapping waits until a mapping is populated. The pool must not be empty.
func (p *mappingPool) takeMapping() mapping {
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
			released.takeMapping().unmapMemory()
		}
	}(*p)
	*p = mappingPool{}
}
