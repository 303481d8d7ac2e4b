package cacheline

import (
	"testing"
	"unsafe"
)

type counter struct{ total int }

func (c *counter) addAmount(amount int) { c.total += amount }

// escapedCallback keeps a closure on the heap, as those of requests are.
var escapedCallback func(int)

// PrefetchReceiver would silently load the wrong memory if a compiler changed this layout.
func TestMethodValueStartsWithItsReceiver(t *testing.T) {
	receiver := new(counter)
	escapedCallback = receiver.addAmount
	if found, expected := getClosure(escapedCallback).firstCaptured, uintptr(unsafe.Pointer(receiver)); found != expected {
		t.Errorf("firstCaptured is %#x; expected the receiver's address %#x", found, expected)
	}
	for _, callback := range []func(int){escapedCallback, func(int) {}, nil} {
		PrefetchCallback(callback)
		PrefetchReceiver(callback, lineSize)
	}
}

func TestBurstHasEveryLineOfARange(t *testing.T) {
	for start := uintptr(lineSize); start < 2*lineSize; start++ {
		for size := uintptr(1); size <= 4*lineSize; size++ {
			var burst Burst
			burst.AddRange(start, size)
			isAdded := map[uintptr]bool{}
			for _, address := range burst.addresses[:burst.count] {
				isAdded[address/lineSize] = true
			}
			if expected := (start+size-1)/lineSize - start/lineSize + 1; len(isAdded) != int(expected) {
				t.Fatalf("%d bytes at %d have %d lines, expected %d", size, start, len(isAdded), expected)
			}
		}
	}
}

func TestBurstPrefetchesInvalidAddressesWhenItIsFull(t *testing.T) {
	var burst Burst
	for address := range uintptr(burstLength + 1) {
		burst.AddLine(address)
	}
	if burst.count != 1 {
		t.Errorf("count is %d, expected 1", burst.count)
	}
}
