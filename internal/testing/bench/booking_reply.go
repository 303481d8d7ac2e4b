package bench

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// The replies to RESOLVE inside onetrip_exec. The write's own reply follows replyCommitted.
const (
	replyCommitted = "*1\r\n*2\r\n$9\r\ncommitted\r\n"
	replyAborted   = "*1\r\n*1\r\n$7\r\naborted\r\n"
	replyForgotten = "*1\r\n*1\r\n$9\r\nforgotten\r\n"
)

// decodeReply sets the answer of c, or says why reply is wrong.
func (c *bookingCall) decodeReply(reply []byte) error {
	if c.isResolving {
		recorded, isCommitted := bytes.CutPrefix(reply, []byte(replyCommitted))
		switch {
		case string(reply) == replyForgotten:
			c.Answer = history.AnswerUnknown
			return nil
		case string(reply) == replyAborted && c.firstReply != nil:
			return errors.New("RESOLVE aborted an acknowledged write")
		case string(reply) == replyAborted:
			return nil // The answer remains AnswerAborted.
		case !isCommitted:
			return errUnexpectedReply
		}
		reply = recorded
	}
	if c.firstReply != nil {
		if !bytes.Equal(reply, c.firstReply) {
			return fmt.Errorf("a retry expected the first reply, %.120q", c.firstReply)
		}
		return nil
	}
	if failedCheck, isRefusal := bytes.CutPrefix(reply, []byte("-CHECKFAILED ")); isRefusal && !c.isResolving {
		return c.decodeRefusal(failedCheck)
	}
	c.Answer = history.AnswerGranted
	return c.decodeResult(reply)
}

// decodeRefusal maps the index of the failed check to an answer. See encodeHold and encodeUpdate.
func (c *bookingCall) decodeRefusal(failedCheck []byte) error {
	digits, _, _ := bytes.Cut(failedCheck, []byte(" "))
	index, err := strconv.ParseUint(string(digits), 10, 8)
	seatCount, isHold := uint64(c.Amount), c.Kind == workload.KindHold
	if checkCount := 4 + seatCount; isHold {
		c.refusedPart, index = int(index/checkCount), index%checkCount
	}
	switch {
	case err != nil || c.refusedPart >= c.countParts():
		return errUnexpectedReply
	case isHold && index == 0:
		return errors.New("the sale is not open, though its opening was acknowledged")
	case isHold && index == 1:
		c.Answer = history.AnswerSoldOut
	case isHold && index < 2+seatCount:
		c.Answer = history.AnswerSeatTaken
	case isHold && index == 2+seatCount:
		c.Answer = history.AnswerCustomerLimit
	case isHold && index == 3+seatCount:
		c.Answer = history.AnswerQuotaHeld
	case !c.Kind.IsHoldUpdate() || index > seatCount:
		return errUnexpectedReply
	case c.isUncertain && (c.Kind == workload.KindConfirm) == (index == 0):
		c.Answer = history.AnswerInEffect
	case index == 0:
		c.Answer = history.AnswerAlreadySold
	default:
		c.Answer = history.AnswerHoldEnded
	}
	return nil
}

func (c *bookingCall) decodeResult(reply []byte) error {
	parser, seatCount := replyParser{rest: reply}, int(c.Amount)
	switch c.Kind {
	case workload.KindGet:
		value := parser.readBulk()
		if err := parser.finishReply(); err != nil {
			return err
		}
		return c.order.checkRead(value)
	case workload.KindSetIfAbsent:
		parser.expectArray(2)
		parser.expectText(resp.OK, 2)
	case workload.KindHold:
		parser.expectArray(c.countCommands())
		parser.expectText(resp.OK, c.countParts()*(4+seatCount)+1)
		for index := range c.countParts() {
			part := c.getPart(index)
			part.Value, part.CustomerValue = parser.readInteger(math.MaxInt32), int8(parser.readInteger(math.MaxInt8))
			parser.expectText(resp.OK, 3*seatCount)
		}
	case workload.KindExtend, workload.KindConfirm, workload.KindRelease:
		c.decodeUpdateResult(&parser)
	case workload.KindTakeStock:
		parser.expectArray(2)
		parser.expectText(resp.OK, 1)
		parser.expectArray(2)
		c.Value = parser.readInteger(math.MaxInt32)
		if increment := parser.readInteger(workload.MaxAmount); increment == 0 {
			c.Answer = history.AnswerOutOfStock
		} else if int(increment) != -seatCount {
			return errUnexpectedReply
		}
	case workload.KindGetSeat:
		c.Value = int32(parser.readSeat(c.sale))
	case workload.KindGetSeatMap:
		parser.expectArray(1)
		parser.expectArray(len(c.seatValues))
		for index := range c.seatValues {
			c.seatValues[index] = parser.readSeat(c.sale)
		}
	default:
		c.Value = parser.readCounter(c.Kind == workload.KindGetCustomer)
	}
	return parser.finishReply()
}

func (c *bookingCall) decodeUpdateResult(parser *replyParser) {
	parser.expectArray(c.countCommands())
	parser.expectText(resp.OK, 1+int(c.Amount))
	seatReply := ":1\r\n"
	switch c.Kind {
	case workload.KindExtend:
		for range c.Amount {
			parser.readInteger(1) // GT keeps a later deadline.
		}
		return
	case workload.KindConfirm:
		c.Value, seatReply = parser.readInteger(math.MaxInt32), resp.OK
	default:
		c.Value, c.CustomerValue = parser.readInteger(math.MaxInt32), int8(parser.readInteger(math.MaxInt8))
	}
	parser.expectText(seatReply, int(c.Amount))
}

// replyParser consumes an encoded reply without allocating. finishReply reports any mismatch.
type replyParser struct {
	rest []byte
	err  error
}

func (p *replyParser) requireCondition(isMet bool, err error) {
	if !isMet && p.err == nil {
		p.err = err
	}
}

func (p *replyParser) finishReply() error {
	p.requireCondition(len(p.rest) == 0, errUnexpectedReply)
	return p.err
}

func (p *replyParser) skipText(text string) (isFound bool) {
	if isFound = len(p.rest) >= len(text) && string(p.rest[:len(text)]) == text; isFound {
		p.rest = p.rest[len(text):]
	}
	return isFound
}

func (p *replyParser) expectText(text string, repeatCount int) {
	for range repeatCount {
		p.requireCondition(p.skipText(text), errUnexpectedReply)
	}
}

func (p *replyParser) expectArray(expectedCount int) {
	elementCount, rest, err := resp.ParseArrayHeader(p.rest)
	p.requireCondition(err == nil && elementCount == expectedCount, errUnexpectedReply)
	p.rest = rest
}

func (p *replyParser) readValue(expectedType resp.Type) resp.Value {
	value, err := resp.ParseReply(p.rest)
	p.requireCondition(err == nil && value.Type == expectedType, errUnexpectedReply)
	_, p.rest, _ = resp.SplitReply(p.rest) // It fails only if ParseReply does.
	return value
}

func (p *replyParser) readInteger(maxMagnitude int64) int32 {
	value := p.readValue(resp.TypeInteger).Integer
	p.requireCondition(-maxMagnitude <= value && value <= maxMagnitude, errUnexpectedReply)
	return int32(value)
}

// readBulk returns nil for an absent key.
func (p *replyParser) readBulk() []byte {
	if p.skipText(resp.Null) {
		return nil
	}
	return p.readValue(resp.TypeBulk).Text
}

var (
	errInvalidCounter = errors.New("the counter is missing or not an integer")
	errInvalidSeat    = errors.New("no hold of the sale wrote this value")
)

func (p *replyParser) readCounter(mayBeAbsent bool) int32 {
	text := p.readBulk()
	if text == nil && mayBeAbsent {
		return 0
	}
	value, err := strconv.ParseInt(string(text), 10, 32)
	p.requireCondition(err == nil, errInvalidCounter)
	return int32(value)
}

func (p *replyParser) readSeat(sale *liveSale) history.SeatValue {
	text := p.readBulk()
	if text == nil {
		return 0
	}
	value := sale.parseSeatValue(text)
	p.requireCondition(value != 0, errInvalidSeat)
	return value
}
