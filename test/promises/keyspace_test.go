package promises

import (
	"strings"
	"time"
)

// scan is a complete SCAN of the keys with prefix.
type scan struct {
	node           int
	prefix         string
	sent, received time.Duration
	counts         map[string]int
}

// keyLifetime bounds the period in which a key exists.
type keyLifetime struct {
	// The key is absent before possibleStart and after possibleEnd, and present from certainStart on.
	possibleStart, possibleEnd, certainStart time.Duration
}

func (l *keyLifetime) canExist(start, end time.Duration) bool {
	return l.possibleStart <= end && start <= l.possibleEnd
}

// getKeyLifetimes derives the lifetime of every key from the writes.
func getKeyLifetimes(h *history) map[string]*keyLifetime {
	lifetimes, writes := map[string]*keyLifetime{}, map[string][]*operation{}
	for index := range staticKeyCount {
		lifetimes[getStaticKey(index)] = &keyLifetime{0, infiniteTime, h.initialized}
	}
	for show := range showCount {
		for _, key := range getShowKeys(show) {
			lifetimes[key] = &keyLifetime{0, infiniteTime, infiniteTime}
		}
		lifetimes[getShowKeys(show)[0]].certainStart = h.initialized
	}
	for _, o := range h.selectOperations(kindAppend, kindRegisterWrite) {
		for _, key := range o.keys {
			if o.canTakeEffect() {
				writes[key] = append(writes[key], o)
			}
		}
	}
	for key, operations := range writes {
		lifetime := &keyLifetime{infiniteTime, infiniteTime, infiniteTime}
		var lastCreation, lastDeletion time.Duration
		for _, o := range operations {
			end := o.received
			if !o.isSuccess() {
				end = infiniteTime
			}
			if o.id == "" {
				lastDeletion = max(lastDeletion, end)
			} else {
				lifetime.possibleStart, lastCreation = min(lifetime.possibleStart, o.sent), max(lastCreation, end)
			}
		}
		for _, o := range operations {
			switch {
			case !o.isSuccess():
			case o.id == "" && o.sent > lastCreation:
				lifetime.possibleEnd = min(lifetime.possibleEnd, o.received)
			case o.id != "" && o.sent >= lastDeletion && (o.kind == kindAppend || o.condition == nil):
				lifetime.certainStart = min(lifetime.certainStart, o.received)
			}
		}
		lifetimes[key] = lifetime
	}
	return lifetimes
}

// checkKeySpace checks that SCAN and DBSIZE see every earlier write, each key once, and no key that cannot exist.
func checkKeySpace(h *history, v violations) {
	lifetimes := getKeyLifetimes(h)
	for _, s := range h.scans {
		for key := range s.counts {
			if lifetime := lifetimes[key]; lifetime == nil || !lifetime.canExist(s.sent, s.received) {
				v.addViolation("SCAN", "node %d, %v to %v: returned %s, which did not exist", s.node, s.sent, s.received, key)
			}
		}
		for key, lifetime := range lifetimes {
			if lifetime.certainStart < s.sent && strings.HasPrefix(key, s.prefix) && s.counts[key] != 1 {
				v.addViolation("SCAN", "node %d, %v to %v: returned %s %d times, expected once", s.node, s.sent, s.received, key, s.counts[key])
			}
		}
	}
	for _, o := range h.selectOperations(kindSize) {
		if !o.isSuccess() {
			continue
		}
		var minSize, maxSize int64
		for _, lifetime := range lifetimes {
			if lifetime.certainStart < o.sent {
				minSize++
			}
			if lifetime.canExist(o.sent, o.received) {
				maxSize++
			}
		}
		if size := o.reply.(int64); size < minSize || size > maxSize {
			v.addViolation("DBSIZE", "expected %d to %d: %v", minSize, maxSize, o)
		}
	}
}
