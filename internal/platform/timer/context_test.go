package timer

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestPollUntilEndsAtSuccessErrorOrTimeout(t *testing.T) {
	errCondition := errors.New("the condition failed")
	for _, test := range []struct {
		lastCall         int
		err, expectedErr error
		expectedDuration time.Duration
	}{
		{1, nil, nil, 0},
		{3, nil, nil, 4 * time.Second},
		{2, errCondition, errCondition, 2 * time.Second},
		{4, nil, context.DeadlineExceeded, 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			start, callCount := time.Now(), 0
			err := PollUntil(ctx, 2*time.Second, func() (bool, error) {
				if callCount++; callCount < test.lastCall {
					return false, nil
				}
				return test.err == nil, test.err
			})
			if !errors.Is(err, test.expectedErr) || time.Since(start) != test.expectedDuration {
				t.Errorf("%+v: returned %v after %v", test, err, time.Since(start))
			}
		})
	}
}
