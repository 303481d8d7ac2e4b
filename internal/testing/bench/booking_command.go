package bench

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// The key names of a sale, after its keyPrefix. A number follows keySeat and keyCustomer.
const (
	keyUnsold    = "unsold"
	keyAvailable = "available"
	keyStock     = "stock"
	keySeat      = "seat:"
	keyCustomer  = "customer:"
)

// The value of a seat is its state, the token of its hold, a colon and the customer.
const (
	stateHeld = "held:"
	stateSold = "sold:"
	// A token is a hash and an ID in hexadecimal. The hash also covers the customer, and so validates the value.
	tokenHashSize, tokenSize = 16, 24
)

var counterKeys = [...]string{workload.KindGetUnsold: keyUnsold, workload.KindGetAvailable: keyAvailable, workload.KindGetStock: keyStock}

func hashIntegers(first, second uint64) uint64 {
	var buffer [16]byte
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer[:0], first), second))
}

func appendToken(buffer []byte, seed uint64, id, customer uint32) []byte {
	var token [tokenSize / 2]byte
	hash := hashIntegers(seed, uint64(customer)<<32|uint64(id))
	return hex.AppendEncode(buffer, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(token[:0], hash), id))
}

func (s *liveSale) appendSeatValue(buffer []byte, state string, hold history.HoldID, customer uint32) []byte {
	return strconv.AppendUint(append(appendToken(append(buffer, state...), s.seed, uint32(hold), customer), ':'), uint64(customer), 10)
}

// parseSeatValue returns 0 unless text is a result of appendSeatValue.
func (s *liveSale) parseSeatValue(text []byte) history.SeatValue {
	const tokenEnd = len(stateHeld) + tokenSize
	if len(text) <= tokenEnd {
		return 0
	}
	state := stateHeld
	if text[0] == stateSold[0] {
		state = stateSold
	}
	// The comparison rejects a malformed number.
	hold, _ := strconv.ParseUint(string(text[len(state)+tokenHashSize:tokenEnd]), 16, 32)
	customer, _ := strconv.ParseUint(string(text[tokenEnd+1:]), 10, 32)
	var buffer [64]byte
	if !bytes.Equal(text, s.appendSeatValue(buffer[:0], state, history.HoldID(hold), uint32(customer))) {
		return 0
	}
	return history.NewSeatValue(history.HoldID(hold), state == stateSold)
}

// appendSlotKey appends the key that names the slot of the call, for routing and for RESOLVE.
func (c *bookingCall) appendSlotKey(buffer []byte) []byte {
	if c.sale == nil {
		return c.order.appendKey(buffer)
	}
	return append(append(buffer, c.sale.keyPrefix...), keyAvailable...)
}

// countCommands returns the number of commands of a transaction on a hold, or 0 for another call.
func (c *bookingCall) countCommands() int {
	switch seatCount := int(c.Amount); c.Kind {
	case workload.KindHold:
		return 1 + c.countParts()*(6+4*seatCount)
	case workload.KindExtend:
		return 1 + 2*seatCount
	case workload.KindConfirm:
		return 2 + 2*seatCount
	case workload.KindRelease:
		return 3 + 2*seatCount
	}
	return 0
}

// bookingEncoder encodes the recipes of docs/booking.md.
type bookingEncoder struct {
	commandEncoder
	// arena holds the formatted arguments of the current request.
	arena []byte
	// argumentCount counts the arguments in command, which gets its array header last.
	argumentCount int
}

func newBookingEncoder(keys *dataset) *bookingEncoder {
	return &bookingEncoder{commandEncoder: commandEncoder{dataset: keys}}
}

// storeArgument takes the result of appending to the arena, and returns the appended part.
func (e *bookingEncoder) storeArgument(extended []byte) []byte {
	argument := extended[len(e.arena):]
	e.arena = extended
	return argument
}

func (e *bookingEncoder) formatText(text string) []byte {
	return e.storeArgument(append(e.arena, text...))
}

func (e *bookingEncoder) formatInteger(value int) []byte {
	return e.storeArgument(strconv.AppendInt(e.arena, int64(value), 10))
}

func (e *bookingEncoder) formatKey(keyPrefix, name string) []byte {
	return e.storeArgument(append(append(e.arena, keyPrefix...), name...))
}

func (e *bookingEncoder) formatNumberedKey(keyPrefix, name string, number uint32) []byte {
	return e.storeArgument(strconv.AppendUint(append(append(e.arena, keyPrefix...), name...), uint64(number), 10))
}

func (e *bookingEncoder) addArguments(arguments ...[]byte) {
	e.argumentCount += len(arguments)
	for _, argument := range arguments {
		addArgument(&e.commandEncoder, argument)
	}
}

// startExec starts an FCALL onetrip_exec, and replaces each of keys with its index.
func (e *bookingEncoder) startExec(keys [][]byte) {
	e.addArguments(e.formatText("FCALL"), e.formatText(command.ExecFunctionName), e.formatInteger(len(keys)))
	e.addArguments(keys...)
	for index := range keys {
		keys[index] = e.formatInteger(index + 1)
	}
}

// startSingleKeyExec is startExec for one key, whose index it returns.
func (e *bookingEncoder) startSingleKeyExec(key []byte) (keyIndex []byte) {
	keys := [][]byte{key}
	e.startExec(keys)
	return keys[0]
}

// addCommand follows startExec.
func (e *bookingEncoder) addCommand(name string, arguments ...[]byte) {
	e.addArguments(e.formatInteger(1+len(arguments)), e.formatText(name))
	e.addArguments(arguments...)
}

// encodeCall completes next as the next attempt of c. The results are valid until the next call.
func (e *bookingEncoder) encodeCall(c *bookingCall, next *request) (key, encoded []byte) {
	e.command, e.arena, e.argumentCount, e.argumentBytes = e.command[:0], e.arena[:0], 0, 0
	key = e.storeArgument(c.appendSlotKey(e.arena))
	switch {
	case c.isResolving:
		e.addCommand("RESOLVE", e.startSingleKeyExec(key), e.formatToken(c), e.formatInteger(1+int((c.client.getOffset()-c.Call)/time.Second)))
	case c.countCommands() > 0:
		e.encodeTransaction(c)
	case c.Kind == workload.KindSetIfAbsent:
		order := e.startSingleKeyExec(key)
		e.addCommand("TOKEN", order, e.formatToken(c))
		e.addCommand("SET", order, e.encodeValue(c.order.getIndex(), history.ValuePreloaded), e.formatText("NX"))
	case c.Kind == workload.KindGet:
		e.addArguments(e.formatText("GET"), key)
	case c.Kind == workload.KindTakeStock:
		stock := e.startSingleKeyExec(e.formatKey(c.sale.keyPrefix, keyStock))
		e.addCommand("TOKEN", stock, e.formatToken(c))
		e.addCommand("INCREX", stock, e.formatText("BYINT"), e.formatInteger(-int(c.Amount)), e.formatText("LBOUND"), e.formatInteger(0))
	case c.Kind == workload.KindGetSeat:
		e.addArguments(e.formatText("GET"), e.formatNumberedKey(c.sale.keyPrefix, keySeat, c.Seat))
	case c.Kind == workload.KindGetCustomer:
		e.addArguments(e.formatText("GET"), e.formatNumberedKey(c.sale.keyPrefix, keyCustomer, c.Customer))
	case c.Kind == workload.KindGetSeatMap:
		seats := e.formatSeatKeys(c, make([][]byte, len(c.seatValues)))
		e.startExec(seats)
		e.addCommand("STALEGET", seats...)
	default:
		e.addArguments(e.formatText("GET"), e.formatKey(c.sale.keyPrefix, counterKeys[c.Kind]))
	}
	e.command = slices.Insert(e.command, 0, e.storeArgument(resp.AppendArrayHeader(e.arena, e.argumentCount))...)
	next.Kind, next.caller, next.argumentBytes, next.isCart = c.Kind, c, e.argumentBytes, len(c.otherHolds) > 0 && !c.isResolving
	return key, e.command
}

func (e *bookingEncoder) formatToken(c *bookingCall) []byte {
	if c.sale == nil {
		return e.storeArgument(appendToken(e.arena, uint64(e.dataset.runTag), uint32(c.order.getIndex()), 0))
	}
	return e.storeArgument(appendToken(e.arena, c.sale.seed, uint32(c.Hold), c.Customer))
}

func (e *bookingEncoder) formatSeatKeys(c *bookingCall, keys [][]byte) [][]byte {
	for offset := range keys {
		keys[offset] = e.formatNumberedKey(c.sale.keyPrefix, keySeat, c.Seat+uint32(offset))
	}
	return keys
}

// holdArguments holds what the transactions on one hold have in common. It has the indexes of their keys.
type holdArguments struct {
	unsold, available, customer, heldValue, seatCount, milliseconds []byte
	seats                                                           [][]byte
}

func (e *bookingEncoder) encodeTransaction(c *bookingCall) {
	const counterCount = 3
	var keyBuffer [maxCartShowCount * (counterCount + workload.MaxAmount)][]byte
	partKeyCount := counterCount + int(c.Amount)
	for index := range c.countParts() {
		part, keys := c.getPart(index), keyBuffer[index*partKeyCount:]
		prefix := part.sale.keyPrefix
		keys[0], keys[1], keys[2] = e.formatKey(prefix, keyUnsold), e.formatKey(prefix, keyAvailable), e.formatNumberedKey(prefix, keyCustomer, part.Customer)
		e.formatSeatKeys(part, keys[counterCount:partKeyCount])
	}
	e.startExec(keyBuffer[:c.countParts()*partKeyCount])
	var arguments [maxCartShowCount]holdArguments
	for index := range c.countParts() {
		part, keys := c.getPart(index), keyBuffer[index*partKeyCount:]
		arguments[index] = holdArguments{
			unsold: keys[0], available: keys[1], customer: keys[2], seats: keys[counterCount:partKeyCount],
			heldValue:    e.storeArgument(part.sale.appendSeatValue(e.arena, stateHeld, part.Hold, part.Customer)),
			seatCount:    e.formatInteger(int(c.Amount)),
			milliseconds: e.formatInteger(int(c.sale.HoldDuration.Milliseconds())),
		}
	}
	if c.Kind == workload.KindHold {
		e.encodeHold(c, arguments[:c.countParts()])
	} else {
		e.encodeUpdate(c, &arguments[0])
	}
}

func (e *bookingEncoder) encodeHold(c *bookingCall, parts []holdArguments) {
	for index := range parts {
		e.encodeHoldChecks(c, &parts[index])
	}
	e.addCommand("TOKEN", parts[0].available, e.formatToken(c))
	for index := range parts {
		e.encodeHoldWrites(&parts[index])
	}
}

func (e *bookingEncoder) encodeHoldChecks(c *bookingCall, a *holdArguments) {
	e.addCommand("CHECK", a.unsold, e.formatText("EXISTS"))
	e.addCommand("CHECK", a.unsold, e.formatText("GE"), a.seatCount)
	for _, seat := range a.seats {
		e.addCommand("CHECK", seat, e.formatText("ABSENT"))
	}
	e.addCommand("CHECK", a.customer, e.formatText("LE"), e.formatInteger(c.sale.CustomerLimit-len(a.seats)))
	e.addCommand("CHECK", a.available, e.formatText("GE"), a.seatCount)
}

func (e *bookingEncoder) encodeHoldWrites(a *holdArguments) {
	e.addCommand("DECRBY", a.available, a.seatCount)
	e.addCommand("INCRBY", a.customer, a.seatCount)
	for _, seat := range a.seats {
		e.addCommand("SET", seat, a.heldValue, e.formatText("PX"), a.milliseconds)
		e.addCommand("ONEXPIRE", seat, a.available, e.formatText("1"))
		e.addCommand("ONEXPIRE", seat, a.customer, e.formatText("-1"))
	}
}

func (e *bookingEncoder) encodeUpdate(c *bookingCall, a *holdArguments) {
	soldValue := e.storeArgument(c.sale.appendSeatValue(e.arena, stateSold, c.Hold, c.Customer))
	e.addCommand("CHECK", a.seats[0], e.formatText("NE"), soldValue)
	for _, seat := range a.seats {
		e.addCommand("CHECK", seat, e.formatText("EQ"), a.heldValue)
	}
	switch c.Kind {
	case workload.KindExtend:
		for _, seat := range a.seats {
			e.addCommand("PEXPIRE", seat, a.milliseconds, e.formatText("GT"))
		}
	case workload.KindConfirm:
		e.addCommand("DECRBY", a.unsold, a.seatCount)
		for _, seat := range a.seats {
			e.addCommand("SET", seat, soldValue)
		}
	default:
		e.addCommand("INCRBY", a.available, a.seatCount)
		e.addCommand("DECRBY", a.customer, a.seatCount)
		for _, seat := range a.seats {
			e.addCommand("DEL", seat)
		}
	}
}
