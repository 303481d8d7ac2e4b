package diskproof

import (
	"runtime"
	"sync/atomic"
	"time"
)

type holdoverContent struct {
	stamp               atomic.Uint64
	bootTime, low, high atomic.Int64
}

// HoldoverFile implements clock.HoldoverStore.
type HoldoverFile mappedFile[holdoverContent]

// OpenHoldover maps the file of the node that owns dataDirectory, and creates it if necessary.
// The file "holdover" of release 482090b is not read, since its boot times include the slew.
func (m *Memory) OpenHoldover(dataDirectory string) (*HoldoverFile, error) {
	file, err := openMappedFile[holdoverContent](m, dataDirectory, "raw-holdover")
	return (*HoldoverFile)(file), err
}

// LoadOffsets returns the last stored values. isStored is false if none were stored since the machine booted.
func (f *HoldoverFile) LoadOffsets() (bootTime, low, high time.Duration, isStored bool) {
	defer runtime.KeepAlive(f)
	c := f.content
	return time.Duration(c.bootTime.Load()), time.Duration(c.low.Load()), time.Duration(c.high.Load()), c.stamp.Load() == f.stamp
}

// StoreOffsets replaces the values. A crash in between leaves none.
func (f *HoldoverFile) StoreOffsets(bootTime, low, high time.Duration) {
	defer runtime.KeepAlive(f)
	c := f.content
	c.stamp.Store(0)
	c.bootTime.Store(int64(bootTime))
	c.low.Store(int64(low))
	c.high.Store(int64(high))
	c.stamp.Store(f.stamp)
}
