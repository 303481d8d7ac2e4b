package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	saleSeatCount, saleCustomerCount = 24, 6
	customerLimit, maxSeatsPerHold   = 4, 3
	saleStock                        = 40
	// holdsPerSale is the number of answered holds after which the clients move on to the next sale.
	holdsPerSale = 40
	// openSaleCount is the number of sales that are opened before their first holds.
	openSaleCount     = 20
	followUpQueueSize = 4096
)

// Indexes in the result of sale.listKeys.
const (
	unsoldIndex = iota
	availableIndex
	stockIndex
	firstCustomerIndex
	firstSeatIndex = firstCustomerIndex + saleCustomerCount
)

// sale identifies one show of docs/booking.md.
type sale int

// getQuota varies, so that each check of a hold fails in some sales.
func (s sale) getQuota() int { return saleSeatCount / 4 * (1 + int(s)%4) }

// hasSeatReads is false for the sales whose abandoned holds are left to the sweep.
func (s sale) hasSeatReads() bool { return s%3 != 0 }

func (s sale) getKey(index int) string {
	switch {
	case index >= firstSeatIndex:
		return fmt.Sprintf("{s%d}:seat:%d", s, index-firstSeatIndex)
	case index >= firstCustomerIndex:
		return fmt.Sprintf("{s%d}:customer:%d", s, index-firstCustomerIndex)
	}
	return fmt.Sprintf("{s%d}:%s", s, []string{"unsold", "available", "stock"}[index])
}

func (s sale) listKeys() (keys []string) {
	for index := range firstSeatIndex + saleSeatCount {
		keys = append(keys, s.getKey(index))
	}
	return keys
}

func (s sale) newOpening() *operation {
	quota := fmt.Sprint(s.getQuota())
	return &operation{kind: kindOpening, sale: s, commands: [][]string{
		{"MSETNX", s.getKey(unsoldIndex), quota, s.getKey(availableIndex), quota, s.getKey(stockIndex), fmt.Sprint(saleStock)}}}
}

// newRead returns an operation of kindSaleRead, kindCounterRead or kindSeatMap.
func (s sale) newRead(kind operationKind) *operation {
	name, keys := "MGET", s.listKeys()
	switch kind {
	case kindCounterRead:
		keys = keys[:firstSeatIndex]
	case kindSeatMap:
		name = "STALEGET"
	}
	o := newOperation(kind, name, keys...)
	o.sale = s
	return o
}

func (s sale) newStockTake(id string, amount int) *operation {
	key := s.getKey(stockIndex)
	return &operation{kind: kindStockTake, sale: s, id: id, hasToken: true, amount: amount, keys: []string{key},
		commands: [][]string{{"ONCE", id, "INCREX", key, "BYINT", fmt.Sprint(-amount), "LBOUND", "0"}}}
}

// booking is one customer's request for seats. customerIndex and seatIndexes are arguments of sale.getKey.
type booking struct {
	sale          sale
	id            string
	customerIndex int
	seatIndexes   []int
}

func (b *booking) getHeldValue() string { return "held:" + b.id }
func (b *booking) getSoldValue() string { return "sold:" + b.id }

func (b *booking) newTransaction(kind operationKind, lifetime time.Duration, commands [][]string) *operation {
	return &operation{kind: kind, sale: b.sale, booking: b, id: b.id, hasToken: kind == kindSeatHold, lifetime: lifetime,
		keys: []string{b.sale.getKey(availableIndex)}, commands: wrapTransaction(commands...)}
}

func (b *booking) newHold(lifetime time.Duration) *operation {
	unsold, available, customer := b.sale.getKey(unsoldIndex), b.sale.getKey(availableIndex), b.sale.getKey(b.customerIndex)
	count := fmt.Sprint(len(b.seatIndexes))
	commands := [][]string{{"CHECK", unsold, "EXISTS"}, {"CHECK", unsold, "GE", count}}
	writes := [][]string{{"CHECK", customer, "LE", fmt.Sprint(customerLimit - len(b.seatIndexes))}, {"CHECK", available, "GE", count},
		{"TOKEN", available, b.id}, {"DECRBY", available, count}, {"INCRBY", customer, count}}
	for _, index := range b.seatIndexes {
		seat := b.sale.getKey(index)
		commands = append(commands, []string{"CHECK", seat, "ABSENT"})
		writes = append(writes, []string{"SET", seat, b.getHeldValue(), "PX", fmt.Sprint(lifetime.Milliseconds())},
			[]string{"ONEXPIRE", seat, available, "1"}, []string{"ONEXPIRE", seat, customer, "-1"})
	}
	return b.newTransaction(kindSeatHold, lifetime, append(commands, writes...))
}

// newUpdate returns an operation of kindExtension, kindConfirmation or kindSeatRelease. Only the first uses lifetime.
func (b *booking) newUpdate(kind operationKind, lifetime time.Duration) *operation {
	count := fmt.Sprint(len(b.seatIndexes))
	commands := [][]string{{"CHECK", b.sale.getKey(b.seatIndexes[0]), "NE", b.getSoldValue()}}
	writes := map[operationKind][][]string{
		kindConfirmation: {{"DECRBY", b.sale.getKey(unsoldIndex), count}},
		kindSeatRelease:  {{"INCRBY", b.sale.getKey(availableIndex), count}, {"DECRBY", b.sale.getKey(b.customerIndex), count}},
	}[kind]
	for _, index := range b.seatIndexes {
		seat := b.sale.getKey(index)
		commands = append(commands, []string{"CHECK", seat, "EQ", b.getHeldValue()})
		writes = append(writes, map[operationKind][]string{
			kindExtension:    {"PEXPIRE", seat, fmt.Sprint(lifetime.Milliseconds()), "GT"},
			kindConfirmation: {"SET", seat, b.getSoldValue()},
			kindSeatRelease:  {"DEL", seat},
		}[kind])
	}
	return b.newTransaction(kind, lifetime, append(commands, writes...))
}

func newSaleResolve(write *operation, now time.Duration) *operation {
	o := newResolve(write, now)
	o.kind, o.sale = kindSaleResolve, write.sale
	return o
}

// bookingWorkload is the state that the clients of the booking flow share.
type bookingWorkload struct {
	*workload
	answeredHoldCount atomic.Int64
	// openSales has a key for each sale whose opening was acknowledged.
	openSales sync.Map
	// followUps holds the operations that are due, for a client at any site. The excess is dropped.
	followUps chan *operation
}

// bookingSession is one client of the booking flow.
type bookingSession struct {
	*bookingWorkload
	*client
	random *rand.Rand
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// drawLifetime returns the lifetime of a hold. The longest ones outlast a restart of all nodes.
func (s *bookingSession) drawLifetime() time.Duration {
	limit := []time.Duration{time.Second, 3 * time.Second, 8 * time.Second, 20 * time.Second}[s.random.IntN(4)]
	return (300*time.Millisecond + drawDuration(s.random, limit)).Truncate(time.Millisecond)
}

func (s *bookingSession) drawOperation() *operation {
	if s.random.IntN(4) != 0 {
		select {
		case o := <-s.followUps:
			return o
		default:
		}
	}
	current := sale(max(0, int(s.answeredHoldCount.Load()/holdsPerSale)-int(s.random.ExpFloat64()*2)))
	_, isOpen := s.openSales.Load(current)
	switch choice := s.random.IntN(100); {
	case choice < 5:
		return (current + sale(s.random.IntN(openSaleCount))).newOpening()
	case !isOpen && choice >= 10:
		return current.newOpening()
	case choice < 50:
		b := &booking{sale: current, id: s.createID(), customerIndex: firstCustomerIndex + s.random.IntN(saleCustomerCount)}
		for _, seat := range s.random.Perm(saleSeatCount)[:1+s.random.IntN(maxSeatsPerHold)] {
			b.seatIndexes = append(b.seatIndexes, firstSeatIndex+seat)
		}
		return b.newHold(s.drawLifetime())
	case choice < 75:
		return current.newStockTake(s.createID(), 1+s.random.IntN(4))
	case choice < 85:
		return current.newRead(kindSeatMap)
	case choice < 95 && current.hasSeatReads():
		return current.newRead(kindSaleRead)
	}
	return current.newRead(kindCounterRead)
}

// scheduleOperation queues a copy of o without its result after delay.
func (s *bookingSession) scheduleOperation(delay time.Duration, o *operation) {
	followUp := *o
	followUp.reply, followUp.connectionError = nil, nil
	time.AfterFunc(delay, func() {
		select {
		case s.followUps <- &followUp:
		default:
		}
	})
}

// scheduleRepeat queues o again, or a RESOLVE of its token.
func (s *bookingSession) scheduleRepeat(delay time.Duration, o *operation) {
	if o.hasToken && s.random.IntN(2) == 0 {
		o = newSaleResolve(o, s.recorder.getTime()+recoveryTimeout)
	}
	s.scheduleOperation(delay, o)
}

// scheduleHoldUpdates decides how hold ends. Its updates race with each other and with its deadline.
func (s *bookingSession) scheduleHoldUpdates(hold *operation) {
	for _, kind := range []operationKind{kindConfirmation, kindConfirmation, kindSeatRelease, kindExtension} {
		if s.random.IntN(4) == 0 {
			delay := []time.Duration{0, drawDuration(s.random, hold.lifetime+time.Second), hold.lifetime - (hold.received - hold.sent)}[s.random.IntN(3)]
			s.scheduleOperation(delay, hold.booking.newUpdate(kind, s.drawLifetime()))
		}
	}
	if hold.sale.hasSeatReads() {
		s.scheduleOperation(hold.lifetime-drawDuration(s.random, time.Second), hold.sale.newRead(kindSaleRead))
		s.scheduleOperation(hold.lifetime+clockTolerance, hold.sale.newRead(kindSaleRead))
	} else {
		s.scheduleOperation(drawDuration(s.random, hold.lifetime), hold.sale.newRead(kindSeatMap))
		s.scheduleOperation(hold.lifetime+expiryLimit, hold.sale.newRead(kindCounterRead))
	}
}

func (s *bookingSession) handleResult(o *operation) {
	switch {
	case !o.isAnswered() && s.random.IntN(3) != 0:
		s.scheduleRepeat(drawDuration(s.random, time.Second), o)
	case o.isSuccess() && o.hasToken && s.random.IntN(8) == 0:
		s.scheduleRepeat(s.drawLifetime(), o)
	}
	switch {
	case o.kind == kindOpening && o.isSuccess():
		s.openSales.Store(o.sale, true)
	case o.kind == kindSeatHold && o.isAnswered():
		if s.answeredHoldCount.Add(1); o.isSuccess() {
			s.scheduleHoldUpdates(o)
		}
	}
}

// sendOperations sends one pipeline of count operations, and reports whether any was answered.
func (s *bookingSession) sendOperations(count int) bool {
	if s.connection == nil && !s.openConnection() {
		s.closeConnection()
		return false
	}
	batch := make([]*operation, count)
	for index := range batch {
		if batch[index] = s.drawOperation(); batch[index].hasToken && s.random.IntN(10) == 0 {
			s.scheduleRepeat(0, batch[index]) // Another client races with this attempt.
		}
	}
	s.sendBatch(batch...)
	for _, o := range batch {
		s.handleResult(o)
	}
	return slices.ContainsFunc(batch, (*operation).isAnswered)
}

// runSession sends operations until ctx ends.
func (s *bookingSession) runSession(ctx context.Context, maxDepth int, meanDelay time.Duration) {
	defer s.closeConnection()
	for ctx.Err() == nil {
		if !s.sendOperations(1 + s.random.IntN(maxDepth)) {
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(drawDuration(s.random, 2*meanDelay))
	}
}
