package booking

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/vurelia/onetrip/client"
)

// ErrUnavailable means that a read failed. Repeat it.
var ErrUnavailable = errors.New("booking: the cluster is unavailable")

// SeatState is the state of a seat in a seat map.
type SeatState uint8

// The states of a seat.
const (
	SeatFree SeatState = iota
	SeatHeld
	SeatSold
)

// GetSeatMap returns the state of every seat from the client's own site, without a wide-area round
// trip. It may be stale, so it is for display: PlaceHold decides who gets a seat.
func (s Show) GetSeatMap(ctx context.Context) ([]SeatState, error) {
	keys := make([]string, s.SeatCount)
	for seat := range keys {
		keys[seat] = s.GetSeatKey(seat)
	}
	replies, err := s.Client.Read(ctx, client.GetStale(keys...))
	if err != nil {
		return nil, fmt.Errorf("%w: read the seat map: %w", ErrUnavailable, err)
	}
	values := replies[0].([]any)
	states := make([]SeatState, len(values))
	for seat, value := range values {
		switch text, _ := value.(string); {
		case strings.HasPrefix(text, soldPrefix):
			states[seat] = SeatSold
		case value != nil:
			states[seat] = SeatHeld
		}
	}
	return states, nil
}
