package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// idLength is the length of every id, so the length of a list gives its element count.
	idLength = 8
	// generationPeriod is the time for which a list or register receives writes.
	generationPeriod = 2 * time.Second
	listTagCount     = 3
	showCount        = 3
	seatCount        = 12
	// initialStock is below seatCount, so that both checks of a hold can fail.
	initialStock   = 10
	staticKeyCount = 200
	staticPrefix   = "static:"
	staticValue    = "static"
)

// workload generates the operations of all clients.
type workload struct {
	idCount atomic.Int64
	// tokenWrites holds the writes that another client is to repeat or resolve. The excess is dropped.
	tokenWrites chan operation
	// batches holds pipelines that any client is to send. Its capacity suffices for a whole run.
	batches chan []*operation
	// movingTags, if not nil, has hash tags of slots that are being handed over. movingKeyCount counts their uses.
	movingTags     atomic.Pointer[[]string]
	movingKeyCount atomic.Int64
	// idleMutex is read-locked by every source of load, so locking it makes the cluster idle.
	idleMutex sync.RWMutex
}

func (w *workload) createID() string {
	id := fmt.Sprintf("%0*d,", idLength-1, w.idCount.Add(1))
	if len(id) != idLength {
		panic(fmt.Sprintf("the id %q is longer than idLength, %d", id, idLength))
	}
	return id
}

func newOperation(kind operationKind, name string, keys ...string) *operation {
	return &operation{kind: kind, keys: keys, commands: [][]string{append([]string{name}, keys...)}}
}

func newCommand(arguments ...string) *operation {
	return &operation{kind: kindOther, commands: [][]string{arguments}}
}

func wrapTransaction(commands ...[]string) [][]string {
	return append(append([][]string{{"MULTI"}}, commands...), []string{"EXEC"})
}

func newResolve(write *operation, now time.Duration) *operation {
	ageSeconds := strconv.Itoa(int(now/time.Second) + 1)
	return &operation{kind: kindResolve, id: write.id, commands: [][]string{{"RESOLVE", write.keys[0], write.id, ageSeconds}}}
}

// getShowKeys returns the stock counter of a show, then its seats.
func getShowKeys(show int) []string {
	keys := []string{fmt.Sprintf("{show:%d}stock", show)}
	for seat := range seatCount {
		keys = append(keys, fmt.Sprintf("{show:%d}seat:%d", show, seat))
	}
	return keys
}

func getStaticKey(index int) string { return fmt.Sprint(staticPrefix, index) }

// session is the state of one client's generator.
type session struct {
	*workload
	*client
	random *rand.Rand
	// lastValues holds the values that this client last wrote to registers.
	lastValues map[string]string
}

// drawKeys returns one key of family, or two in one slot. A fifth of the reads go to an earlier generation.
func (s *session) drawKeys(family string, tagCount int, isPair, isRead bool) []string {
	generation := int(s.recorder.getTime() / generationPeriod)
	if isRead && s.random.IntN(5) == 0 {
		generation = s.random.IntN(generation + 1)
	}
	tag := fmt.Sprintf("{%s:%d:%d}", family, generation, min(s.random.IntN(tagCount), s.random.IntN(tagCount)))
	if tags := s.movingTags.Load(); tags != nil && s.random.IntN(2) == 0 {
		tag = fmt.Sprintf("%s%s:%d:", (*tags)[s.random.IntN(len(*tags))], family, generation)
		s.movingKeyCount.Add(1)
	}
	if isPair {
		return []string{tag + "first", tag + "second"}
	}
	return []string{tag + "single"}
}

// newAppend appends a new id to each of keys. A transaction ends with the APPEND to keys[0].
func (s *session) newAppend(keys []string, hasToken bool, checks ...[]string) *operation {
	o := &operation{kind: kindAppend, keys: keys, id: s.createID(), hasToken: hasToken}
	command := []string{"APPEND", keys[0], o.id}
	switch {
	case len(keys) == 2 && hasToken:
		o.commands = wrapTransaction([]string{"TOKEN", keys[0], o.id}, []string{"APPEND", keys[1], o.id}, command)
	case len(keys) == 2:
		o.commands = wrapTransaction(append(checks, []string{"APPEND", keys[1], o.id}, command)...)
	case hasToken:
		o.commands = [][]string{append([]string{"ONCE", o.id}, command...)}
	default:
		o.commands = [][]string{command}
	}
	return o
}

func (s *session) newRegisterWrite(keys []string) *operation {
	o := &operation{kind: kindRegisterWrite, keys: keys, id: s.createID()}
	lastValue, hasLastValue := s.lastValues[keys[0]]
	switch choice := s.random.IntN(10); {
	case len(keys) == 2:
		o.commands = [][]string{{"MSET", keys[0], o.id, keys[1], o.id}}
	case choice == 0:
		o.id, o.commands = "", [][]string{{"GETDEL", keys[0]}}
	case choice < 5 && hasLastValue:
		o.condition, o.commands = &lastValue, [][]string{{"SET", keys[0], o.id, "IFEQ", lastValue, "GET"}}
	default:
		o.commands = [][]string{{"SET", keys[0], o.id, "GET"}}
	}
	return o
}

func newRead(kind operationKind, keys []string) *operation {
	if len(keys) == 1 {
		return newOperation(kind, "GET", keys...)
	}
	o := newOperation(kind, "MGET", keys...)
	o.isAtomic = true
	return o
}

// newStaticRead reads keys of many slots, which always exist.
func (s *session) newStaticRead() *operation {
	keys := make([]string, 32)
	for index := range keys {
		keys[index] = getStaticKey(s.random.IntN(staticKeyCount))
	}
	return newOperation(kindStaticRead, []string{"MGET", "STALEGET"}[s.random.IntN(2)], keys...)
}

func (s *session) newHold() *operation {
	keys := getShowKeys(s.random.IntN(showCount))
	stock, seat := keys[0], keys[1+s.random.IntN(seatCount)]
	o := &operation{kind: kindHold, keys: []string{seat}, id: s.createID(), lifetime: time.Duration(300+s.random.IntN(1700)) * time.Millisecond}
	o.commands = wrapTransaction([]string{"CHECK", seat, "ABSENT"}, []string{"CHECK", stock, "GE", "1"}, []string{"DECRBY", stock, "1"},
		[]string{"SET", seat, o.id, "PX", fmt.Sprint(o.lifetime.Milliseconds())}, []string{"ONEXPIRE", seat, stock, "1"})
	return o
}

func (s *session) drawOperation() *operation {
	isPair := s.random.IntN(3) == 0
	switch choice := s.random.IntN(100); {
	case choice < 35:
		return s.newAppend(s.drawKeys("list", listTagCount, isPair, false), s.random.IntN(2) == 0)
	case choice < 55:
		return newRead(kindListRead, s.drawKeys("list", listTagCount, isPair, true))
	case choice < 60:
		return newOperation(kindListRead, "MGET", append(s.drawKeys("list", listTagCount, false, true), s.drawKeys("list", listTagCount, false, true)...)...)
	case choice < 65:
		return newOperation(kindStaleRead, "STALEGET", s.drawKeys("list", listTagCount, isPair, true)...)
	case choice < 67:
		return newOperation(kindStaticRead, "STALEGET", getStaticKey(s.random.IntN(staticKeyCount)))
	case choice < 77:
		return s.newRegisterWrite(s.drawKeys("register", 6, isPair, false))
	case choice < 85:
		return newRead(kindRegisterRead, s.drawKeys("register", 6, isPair, true))
	case choice < 93:
		return s.newHold()
	}
	// Show 0 is never read, so the sweep and later holds remove its keys.
	return newOperation(kindShowRead, "MGET", getShowKeys(1+s.random.IntN(showCount-1))...)
}

func (s *session) offerTokenWrite(o *operation) {
	select {
	case s.tokenWrites <- operation{kind: o.kind, commands: o.commands, keys: o.keys, id: o.id, hasToken: true}:
	default:
	}
}

// sendMixedBatch sends up to maxDepth operations, of which repeats and RESOLVEs of other clients' writes have priority.
func (s *session) sendMixedBatch(maxDepth int) bool {
	var batch []*operation
	for range 1 + s.random.IntN(maxDepth) {
		select {
		case write := <-s.tokenWrites:
			if s.random.IntN(2) == 0 {
				batch = append(batch, &write)
			} else {
				batch = append(batch, newResolve(&write, s.recorder.getTime()))
			}
		default:
			batch = append(batch, s.drawOperation())
		}
	}
	for _, o := range batch {
		if o.hasToken && s.random.IntN(6) == 0 {
			s.offerTokenWrite(o) // The other client races with this attempt.
		}
	}
	isSuccess := s.sendBatch(batch...)
	for _, o := range batch {
		switch {
		case o.batch == 0:
		case o.hasToken && !o.isSuccess() && s.random.IntN(3) == 0:
			s.offerTokenWrite(o)
		case o.kind == kindRegisterWrite && o.isSuccess() && o.id != "":
			s.lastValues[o.keys[0]] = o.id
		}
	}
	return isSuccess || batch[0].batch != 0 && batch[0].getOutcome() == outcomeRejected
}

// sendConditionalAppend reads a list and appends to it only if it is unchanged, by WATCH or by CHECK.
func (s *session) sendConditionalAppend() {
	keys := s.drawKeys([]string{"list", "conditional"}[s.random.IntN(2)], listTagCount, true, false)
	read := newRead(kindListRead, keys)
	usesWatch := s.random.IntN(2) == 0
	if usesWatch && !s.sendBatch(newCommand("WATCH", keys[0]), read) || !usesWatch && !s.sendBatch(read) {
		s.closeConnection() // This discards the watch.
		return
	}
	value := read.getValue(0)
	var checks [][]string
	switch {
	case usesWatch:
	case value == "":
		checks = [][]string{{"CHECK", keys[0], "ABSENT"}}
	default:
		checks = [][]string{{"CHECK", keys[0], "EQ", value}}
	}
	write := s.newAppend(keys, false, checks...)
	write.condition = &value
	s.sendBatch(write)
}

// sendRelease reads a show and releases one of its holds, which races with the deadline.
func (s *session) sendRelease() {
	read := newOperation(kindShowRead, "MGET", getShowKeys(1)...)
	index := 1 + s.random.IntN(seatCount)
	if !s.sendBatch(read) || read.getValue(index) == "" {
		return
	}
	seat, id := read.keys[index], read.getValue(index)
	s.sendBatch(&operation{kind: kindRelease, keys: []string{seat}, id: id,
		commands: wrapTransaction([]string{"CHECK", seat, "EQ", id}, []string{"DEL", seat}, []string{"INCRBY", read.keys[0], "1"})})
}

// scanKeys records a full SCAN of the keys with prefix. It returns how often each key was returned, or nil if a page failed.
func (c *client) scanKeys(prefix string, pageSize int) map[string]int {
	result := &scan{node: c.node, prefix: prefix, sent: c.recorder.getTime(), counts: map[string]int{}}
	for cursor := "0"; ; {
		page := newCommand("SCAN", cursor, "MATCH", prefix+"*", "COUNT", strconv.Itoa(pageSize))
		if !c.sendBatch(page) {
			return nil
		}
		for _, key := range page.reply.([]any)[1].([]any) {
			result.counts[key.(string)]++
		}
		if cursor = page.getValue(0); cursor == "0" {
			result.received = page.received
			c.recorder.updateHistory(func(h *history) { h.scans = append(h.scans, result) })
			return result.counts
		}
	}
}

// runSession sends operations until ctx ends.
func (s *session) runSession(ctx context.Context, maxDepth int, meanDelay time.Duration) {
	defer s.closeConnection()
	for ctx.Err() == nil {
		s.idleMutex.RLock()
		select {
		case batch := <-s.batches:
			s.sendBatch(batch...)
		default:
		}
		switch choice := s.random.IntN(100); {
		case choice < 8:
			s.sendConditionalAppend()
		case choice < 12:
			s.sendRelease()
		case choice < 13:
			if s.random.IntN(6) == 0 {
				s.scanKeys("", 700)
			} else {
				s.scanKeys(staticPrefix, 150)
			}
			s.sendBatch(newOperation(kindSize, "DBSIZE"))
		case choice < 16:
			s.sendBatch(s.newStaticRead(), newOperation(kindSize, "DBSIZE"))
		case !s.sendMixedBatch(maxDepth):
			time.Sleep(20 * time.Millisecond)
		}
		s.idleMutex.RUnlock()
		time.Sleep(time.Duration(s.random.Int64N(int64(2 * meanDelay))))
	}
}
