package partition

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/operation"
)

func TestOperationThatArrivesJustBeforeItsStartDeadlineStartsNoShedding(t *testing.T) {
	var d admissionDriver
	d.runSteps(time.Millisecond, 0, baselineLimit)
	late := submission{session: operation.Session{Number: d.lastNumber + 1}, deadline: d.now + operation.MinExecutionTime + expiryInterval}
	failTest := func(*submission) { t.Fatal("the late operation did not wait") }
	d.admitOperations(d.now, []submission{late}, failTest, failTest)
	if d.runSteps(3*expiryInterval, 0, 0); len(d.shed) != 1 || d.isShedding(d.now) {
		t.Errorf("%d operations are shed, and isShedding is %t; expected 1 and false", len(d.shed), d.isShedding(d.now))
	}
}
