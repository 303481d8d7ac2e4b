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
