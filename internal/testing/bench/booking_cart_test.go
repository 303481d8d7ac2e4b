package bench

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func newCartOptions(t *testing.T) (Options, *fakeBookingStore) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, store := newBookingOptions(t, "")
	options.Workload.Hot.KeyCount, options.Workload.Booking.CartShare = 4, 0.5
	return options, store
}

func TestCartsAreTheirShareOfTheHolds(t *testing.T) {
	options, _ := newCartOptions(t)
	latency := runWithVerdict(t, options, history.VerdictPassed).Overall.Latency
	grantedCount, refusedCount := latency["granted_carts"].Count, latency["refused_carts"].Count
	cartCount := grantedCount + refusedCount
	share := float64(cartCount) / float64(cartCount+latency["granted_holds"].Count+latency["refused_holds"].Count)
	if grantedCount == 0 || refusedCount == 0 || math.Abs(share-0.5) > 0.1 || cartCount+latency["writes_except_carts"].Count != latency["all_writes"].Count {
		t.Errorf("the cart share is %v, expected 0.5, both answers and counts that sum to all_writes: %+v", share, latency)
	}
}

func TestCartsPassUnderFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options := newBookingFaultOptions(t)
	options.Workload.Booking.CartShare = 0.5
	mergeWithVerdict(t, recordSites(t, options), time.Millisecond, history.VerdictPassed)
}

func TestBookingFindsHalfOfACart(t *testing.T) {
	for violation, isGranted := range map[string]bool{"lost hold|seat granted twice": true, "never granted this seat": false} {
		t.Run(violation, func(t *testing.T) {
			options, store := newCartOptions(t)
			store.defect = func(store *fakeBookingStore, arguments []string) string {
				text := strings.Join(arguments, " ")
				if arguments[0] != "EXEC" || strings.Count(text, "EXISTS") < 2 {
					return ""
				}
				reply, lastSet := store.runCorrectCommand(arguments), strings.Fields(text[strings.LastIndex(text, " SET "):])
				switch seat, value := lastSet[1], lastSet[2]; {
				case isGranted && store.values[seat] == value:
					delete(store.values, seat)
				case !isGranted && reply[0] == '-' && store.values[seat] == "":
					store.values[seat] = value
				}
				return reply
			}
			if violations := runWithVerdict(t, options, history.VerdictFailed).Checks.Violations; !slices.ContainsFunc(violations, regexp.MustCompile(violation).MatchString) {
				t.Errorf("no violation matches %q:\n%s", violation, strings.Join(violations, "\n"))
			}
		})
	}
}
