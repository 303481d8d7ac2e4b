package booking

import (
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/client"
)

// ErrUnknown means that a write may or may not take effect. Call ResolveHold after PlaceHold, and repeat any other call.
var ErrUnknown = errors.New("booking: the outcome is unknown")

// The results of ResolveHold for a hold that is not known to have been placed.
var (
	ErrAborted   = client.ErrAborted
	ErrForgotten = client.ErrForgotten
)

// transaction has the steps of one write.
type transaction struct {
	steps []client.Step
	// refusals maps the index of each check to the error for its failure.
	refusals map[int]error
}

func (t *transaction) addSteps(steps ...client.Step) { t.steps = append(t.steps, steps...) }

func (t *transaction) addCheck(refusal error, check client.Step) {
	if t.refusals == nil {
		t.refusals = map[int]error{}
	}
	t.refusals[len(t.steps)] = refusal
	t.addSteps(check)
}

// convertResult takes the result of a call with the steps of t. A refusal becomes ErrUnknown too, since the caller may be
// repeating an earlier call that can still take effect.
func (t *transaction) convertResult(_ []any, err error) error {
	if failed, isFailedCheck := errors.AsType[*client.CheckFailedError](err); isFailedCheck {
		return fmt.Errorf("%w (%s)", t.refusals[failed.Index], failed.Key)
	}
	if err == nil || errors.Is(err, ErrAborted) || errors.Is(err, ErrForgotten) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnknown, err)
}
