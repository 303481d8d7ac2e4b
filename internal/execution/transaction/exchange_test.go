package transaction

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

func TestExchangeCachesStayWithinTheirLimit(t *testing.T) {
	const inputBytes, limitBytes = 100_000, 1 << 20
	x := NewExchange(Options{CacheBytes: limitBytes}, nil)
	for attempt := range AttemptID(100) {
		x.applyAnswer(&answer{kind: answerInput, attempt: attempt, input: make([]byte, inputBytes)})
	}
	cache := &x.table.earlyAnswers
	if byteCount := (len(cache.current) + len(cache.previous)) * inputBytes; byteCount < limitBytes || byteCount > 2*(limitBytes+inputBytes) {
		t.Errorf("the cache has %d bytes of inputs, expected one to two generations of %d", byteCount, limitBytes)
	}
}

func TestPartnerInputsOmitTheOwnInput(t *testing.T) {
	s := Subtransaction{inputs: [][]byte{[]byte("own"), []byte("partner")}}
	if inputs := s.GetPartnerInputs().Inputs; len(inputs) != 2 || inputs[0] != nil || string(inputs[1]) != "partner" {
		t.Errorf("the logged inputs are %q; expected only that of the partner", inputs)
	}
	if s.isVoid = true; len(s.GetPartnerInputs().Inputs) > 0 {
		t.Error("a void subtransaction has logged inputs; expected none")
	}
}

func TestInvalidTransitionsPanic(t *testing.T) {
	x, position := NewExchange(Options{}, nil), order.Position{Epoch: 1, Timestamp: order.TimestampStep}
	payload := (&Envelope{Attempt: 1, Timestamp: position.Timestamp, Participants: []Participant{{0, 1}, {1, 1}}}).WrapCommand(nil)
	x.AddSubtransaction(nil, position, payload, false)
	pending, negotiator := x.FindSubtransaction(nil, payload), NewNegotiator(&x, nil)
	var suspensions SuspensionTable[int, int]
	suspensions.AddProposal(1, &Suspension[int, int]{}, nil, 0, 0)
	for name, run := range map[string]func(){
		"an effect without inputs":             func() { x.FinishSubtransaction(pending, true) },
		"the end of an unknown subtransaction": func() { x.DropSubtransaction(&Subtransaction{envelope: pending.envelope}) },
		"a second offer in a round":            func() { negotiator.MakeOffer(&Negotiation{state: stateOffered}, Offer{}) },
		"a second suspension":                  func() { suspensions.AddProposal(1, &Suspension[int, int]{}, nil, 0, 0) },
		"the end of an unknown suspension":     func() { suspensions.RemoveProposal(2, position, position, 0) },
		"an answer outside the window":         func() { Windows{}.RemoveRequest([]order.KeyHash{1}, true, 0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if message, _ := recover().(string); !strings.HasPrefix(message, "transaction invariant violated") {
					t.Errorf("the panic message is %q; expected that of a violated invariant", message)
				}
			}()
			run()
		})
	}
}

// FuzzDecodeRows checks that no input makes the decoders of rows, garbage collections and envelopes panic.
func FuzzDecodeRows(f *testing.F) {
	envelope := Envelope{Attempt: 1, Participants: []Participant{{0, 1}, {1, 1}}}
	f.Add(envelope.WrapCommand([]byte("command")))
	f.Add(codec.AppendEncoded(nil, &inputRow{envelope, []byte("input")}, serializeInputRow))
	f.Fuzz(func(_ *testing.T, input []byte) {
		_ = codec.DecodeInto(input, &inputRow{}, serializeInputRow)
		_ = codec.DecodeInto(input, &garbageCollection{}, serializeGarbageCollection)
		DecodeEnvelope(input)
	})
}
