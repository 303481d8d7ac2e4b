package order

import (
	"cmp"
	"testing"
	"time"
)

func TestPositionsOrderByEpochThenTimestamp(t *testing.T) {
	ascending := []Position{{}, {1, -5}, {1, 0}, {1, 7}, {1, MaxTimestamp}, {2, 1}}
	for leftIndex, left := range ascending {
		for rightIndex, right := range ascending {
			expected := cmp.Compare(leftIndex, rightIndex)
			if left.Compare(right) != expected || left.IsBefore(right) != (expected < 0) {
				t.Errorf("%v against %v: Compare = %d, IsBefore = %v; expected order %d", left, right, left.Compare(right), left.IsBefore(right), expected)
			}
		}
	}
}

func TestTimestampArithmetic(t *testing.T) {
	const start Timestamp = 5
	if later := start.Add(time.Microsecond); later != 1005 || start.Sub(later) != -time.Microsecond {
		t.Errorf("Add = %d and Sub = %v, expected 1005 and -1µs", later, start.Sub(later))
	}
}

func TestPositionString(t *testing.T) {
	if actual := (Position{Epoch: 3, Timestamp: 42}).String(); actual != "3@42" {
		t.Errorf("String = %q, expected 3@42", actual)
	}
}

// Logs and messages contain key hashes, so the function must stay XXH64 with seed 0.
func TestHashKeyIsStable(t *testing.T) {
	for key, expected := range map[string]KeyHash{"": 0xef46db3751d8e999, "a": 0xd24ec4f1a98c6e5b} {
		if actual := HashKey([]byte(key)); actual != expected {
			t.Errorf("HashKey(%q) = %#x, expected %#x", key, actual, expected)
		}
	}
}
