package mixedload

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// This file compares a cluster that was restored from a backup with the history of the original.

// RestoredState has the version of each object in a restored cluster.
type RestoredState struct {
	versions map[*object]int
}

// RestorePromise states what a RestoredState must have. Its times are those of the history.
type RestorePromise struct {
	// GetCompleteTime returns the time before which each acknowledged write of key is present.
	GetCompleteTime func(key string) time.Duration
	// EndTime is the time after which each sent write is absent.
	EndTime time.Duration
	// IsPrefix excludes each write that was sent after the reply to an absent one.
	IsPrefix bool
	// MayBeSplit is optional, and reports whether a transaction may have written key and lack a write of another.
	MayBeSplit func(key string) bool
}

// ConvertTime returns a wall-clock time as one of the history.
func (l *Load) ConvertTime(wallTime time.Time) time.Duration { return wallTime.Sub(l.startTime) }

// Abort ends the load like Stop, but reads no final state, so the cluster may be lost.
func (l *Load) Abort() *History {
	l.isStopped.Store(true)
	l.writing.Wait()
	l.stopSubscribers()
	l.subscribing.Wait()
	return &l.history
}

// ReadRestoredState follows Abort and a restore at the same addresses. It also checks that every hold has been refunded once.
func (l *Load) ReadRestoredState() (RestoredState, error) {
	closeConnections := func() {
		for _, address := range l.options.Addresses {
			l.CloseIdleConnections(address)
		}
	}
	closeConnections()
	defer closeConnections()
	time.Sleep(expiryMargin)
	objects := l.listAllObjects()
	versions, readErrors := make([]int, len(objects)), make([]error, len(objects))
	var reading sync.WaitGroup
	for index, target := range objects {
		reading.Go(func() {
			reply, err := l.sendUntilFinal(nil, target.read)
			if readErrors[index] = err; err == nil {
				versions[index], readErrors[index] = target.parseVersion(reply)
			}
		})
	}
	reading.Wait()
	state := RestoredState{map[*object]int{}}
	for index, target := range objects {
		state.versions[target] = versions[index]
	}
	stockRead := l.buildStockRead(showCount, 0)
	reply, err := l.sendUntilFinal(nil, stockRead.requests...)
	if err == nil {
		err = stockRead.checkResults(reply.Elements)
	}
	return state, errors.Join(append(readErrors, err)...)
}

// CheckRestoredState checks state against promise, and that it has all or no writes of each transaction with a reply.
func (h *History) CheckRestoredState(state RestoredState, promise RestorePromise) error {
	var violations violationList
	var lastPresent, firstAbsent *operation
	lastPresentStart, firstAbsentEnd := time.Duration(0), unboundedTime
	for _, o := range h.operations {
		present, absent, err := o.classifyWrites(state)
		if err != nil {
			return fmt.Errorf("%w: %v", err, o)
		}
		start, end := o.getInterval(OrderRules{})
		for _, written := range absent {
			if completeTime := promise.GetCompleteTime(written.key); end < completeTime {
				violations.addViolation("%v has version %d, and lacks a write that was acknowledged before %v: %v", written, state.versions[written], completeTime, o)
			}
		}
		if len(present) > 0 && start > promise.EndTime {
			violations.addViolation("%v have a write that was sent after %v: %v", present, promise.EndTime, o)
		}
		if len(absent) > 0 && slices.ContainsFunc(present, func(written *object) bool { return promise.MayBeSplit == nil || !promise.MayBeSplit(written.key) }) {
			violations.addViolation("%v have the writes of a transaction that %v lack: %v", present, absent, o)
		}
		if len(present) > 0 && start > lastPresentStart {
			lastPresent, lastPresentStart = o, start
		}
		if len(absent) > 0 && end < firstAbsentEnd {
			firstAbsent, firstAbsentEnd = o, end
		}
	}
	if promise.IsPrefix && firstAbsentEnd < lastPresentStart {
		violations.addViolation("a write is present, although it was sent after the reply to an absent one: %v follows %v", lastPresent, firstAbsent)
	}
	return violations.joinViolations()
}

// classifyWrites returns the objects that have, and those that lack, a write of o. Both are empty unless o has committed.
func (o *operation) classifyWrites(state RestoredState) (present, absent []*object, _ error) {
	result := o.getOutcome()
	for _, a := range o.accesses {
		if !a.isWrite || !result.isCommitted() {
			continue
		}
		switch version, err := o.getVersion(*result.reply, a); {
		case err != nil:
			return nil, nil, err
		case version <= state.versions[a.object]:
			present = append(present, a.object)
		default:
			absent = append(absent, a.object)
		}
	}
	return present, absent, nil
}
