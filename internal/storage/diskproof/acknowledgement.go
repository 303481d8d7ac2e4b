package diskproof

import (
	"runtime"

	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// LoadAcknowledgements implements replica.AcknowledgementStore.
func (f *File) LoadAcknowledgements(incarnation replica.IncarnationID) (loaded replica.Acknowledgements) {
	defer runtime.KeepAlive(f)
	if c := f.content; c.acknowledgementStamp.Load() == f.stamp^uint64(incarnation) {
		for index := range loaded {
			loaded[index] = replica.Acknowledgement(c.acknowledgements[index].Load())
		}
	}
	return loaded
}

// StoreAcknowledgements implements replica.AcknowledgementStore. It may run concurrently with StoreProof.
func (f *File) StoreAcknowledgements(incarnation replica.IncarnationID, acknowledgements replica.Acknowledgements) {
	defer runtime.KeepAlive(f)
	c, stamp := f.content, f.stamp^uint64(incarnation)
	isOtherIncarnation := c.acknowledgementStamp.Load() != stamp
	if isOtherIncarnation {
		c.acknowledgementStamp.Store(0)
	}
	for index, acknowledgement := range acknowledgements {
		if word := &c.acknowledgements[index]; word.Load() != uint64(acknowledgement) {
			word.Store(uint64(acknowledgement))
		}
	}
	if isOtherIncarnation {
		c.acknowledgementStamp.Store(stamp)
	}
}
