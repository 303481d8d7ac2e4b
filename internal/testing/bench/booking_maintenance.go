package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/history"
)

// maintenanceRequestsPerNode bounds the concurrent requests that open sales or audit their keys.
const maintenanceRequestsPerNode = 128

// maintenanceResult is the last attempt of a request that opens, audits or deletes keys.
type maintenanceResult struct {
	request
	reply []byte
	cause failure
	// isUncertain means that an earlier attempt may have taken effect.
	isUncertain bool
}

type maintenanceCall chan maintenanceResult

func (c maintenanceCall) completeAttempt(attempt request, reply []byte, cause failure) {
	c <- maintenanceResult{request: attempt, reply: bytes.Clone(reply), cause: cause}
}

// executeMaintenance repeats an idempotent command, at each site in turn from siteIndex on, until one
// answers or RecoveryTimeout ends. decode consumes the reply; a mismatch is a violation, and returns errUnexpectedReply.
func (f *bookingFlow) executeMaintenance(ctx context.Context, siteIndex int, name string, arguments [][]byte, decode func(*maintenanceResult, *replyParser)) error {
	command := resp.AppendRequest(nil, append([][]byte{[]byte(name)}, arguments...)...)
	call, start, isUncertain := make(maintenanceCall, 1), time.Now(), false
	for ; ctx.Err() == nil; siteIndex++ {
		f.sendFollowUp(f.getLoadSite(siteIndex), arguments[0], &request{caller: call}, command)
		result := <-call
		f.measureFollowUp(categoryMaintenance, &result.request, result.cause)
		if result.cause == failureNone {
			parser := replyParser{rest: result.reply}
			result.isUncertain, result.Call, result.Return = isUncertain, result.Call-f.loadStart, result.Return-f.loadStart
			decode(&result, &parser)
			if err := parser.finishReply(); err != nil {
				f.findings.addFinding(history.VerdictFailed, fmt.Sprintf("%s: %s at site %s replied %.120q: %v", arguments[0], name, f.sites[result.Site].name, result.reply, err))
				return errUnexpectedReply
			}
			return nil
		}
		if time.Since(start) > f.RecoveryTimeout {
			return fmt.Errorf("%s %s was not answered within %v", name, arguments[0], f.RecoveryTimeout)
		}
		f.lastFailureTime.Store(int64(f.getOffset()))
		isUncertain = isUncertain || result.cause.getOutcome() == history.OutcomeUnknown
		_ = timer.SleepFor(ctx, bulkRetryInterval) // The loop checks ctx.
	}
	return ctx.Err()
}

// deleteKeys deletes keys of one slot, of which minCount to maxCount must exist.
func (f *bookingFlow) deleteKeys(ctx context.Context, siteIndex int, keys [][]byte, minCount, maxCount int) error {
	return f.executeMaintenance(ctx, siteIndex, "DEL", keys, func(result *maintenanceResult, parser *replyParser) {
		if count := int(parser.readInteger(int64(len(keys)))); count > maxCount || count < minCount && !result.isUncertain {
			parser.requireCondition(false, fmt.Errorf("expected %d to %d existing keys", minCount, maxCount))
		}
	})
}

// reportMaintenanceError makes the run inconclusive if an unanswered request left keys unchecked.
func (f *bookingFlow) reportMaintenanceError(err error) {
	if err != nil && !errors.Is(err, errUnexpectedReply) {
		f.findings.addFinding(history.VerdictInconclusive, err.Error())
	}
}

// measureFollowUp counts a request that is no arrival of the load, if it ends during the load.
func (f *bookingFlow) measureFollowUp(current category, attempt *request, cause failure) {
	if offset := attempt.Return - f.loadStart; f.loadStart > 0 && offset < f.Workload.GetDuration() {
		f.sites[attempt.Site].statistics.addFollowUp(current, cause, attempt.Return-attempt.Call, offset < f.Warmup)
	}
}
