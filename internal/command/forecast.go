package command

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/verdict"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A forecast evaluates pending proposals on sets of records, which contain the true record for every outcome of the earlier proposals
// (rules V3 and V4). It changes no row. A proposal that it cannot bound makes its keys unknown.

// A call evaluates no further proposal once maxUndeterminedCount and a quarter of its verdicts are undetermined. The later ones probably depend on those.
const maxUndeterminedCount = 16

// Forecaster has the sets of the current forecast. The zero value is ready for use.
type Forecaster struct {
	byHash map[order.KeyHash]*forecastKey
	keys   []*forecastKey // has reusable elements beyond its length
	// isEffective has, by index in the call, whether a proposal certainly takes effect (rule 8).
	isEffective []bool
	payloads    [16][]byte

	// These belong to the proposal that is being evaluated. programKeys is parallel to program.located. accessed has no duplicates.
	x                     *executor
	programKeys, accessed []*forecastKey
}

// forecastKey is one key of a forecast.
type forecastKey struct {
	name []byte
	// buffer backs name and record, since the State's values do not last.
	buffer []byte
	// isUnknown means that the key, or the token with its hash, may have any record. The bounds are then invalid.
	isUnknown bool
	current   keyBounds
	// While isAccessed, initial and expired are the bounds before the proposal, and after its removal of expired keys.
	isAccessed       bool
	initial, expired keyBounds
	record           rowformat.Record
}

// proposalOutcomes has what a proposal may do.
type proposalOutcomes struct {
	mayChangeNothing, mayOnlyExpire, mayApply bool
}

// ForecastVerdicts sets the results in pending, which must be in position order, and have each proposal that precedes one of them on a key
// and that the rows lack. With isContinued it omits those of the calls since the last one without (rule V11).
// prepareState returns the State for a few consecutive payloads. An error means that the replica must stop.
func (f *Forecaster) ForecastVerdicts(pending []verdict.Pending, isContinued bool, prepareState func(payloads [][]byte) State) error {
	if f.byHash == nil {
		f.byHash = map[order.KeyHash]*forecastKey{}
	}
	if f.isEffective = f.isEffective[:0]; !isContinued {
		clear(f.byHash)
		f.keys = f.keys[:0]
	}
	undeterminedCount := 0
	for group := range slices.Chunk(pending, len(f.payloads)) {
		if undeterminedCount > maxUndeterminedCount+len(f.isEffective)/4 {
			for index := range group {
				f.markUnknown(group[index].Keys...)
			}
			continue
		}
		for index := range group {
			f.payloads[index] = group[index].Payload
		}
		state := prepareState(f.payloads[:len(group)])
		for index := range group {
			p := &group[index]
			for keyIndex := 0; isContinued && keyIndex < len(p.LedKeys); keyIndex++ {
				delete(f.byHash, p.LedKeys[keyIndex])
			}
			if err := f.addProposal(state, p); err != nil {
				return fmt.Errorf("forecast of %v: %w", p.Position, err)
			}
			if p.Inputs != nil && p.Verdict == nil {
				undeterminedCount++
			}
		}
	}
	return nil
}

func (f *Forecaster) addProposal(state State, p *verdict.Pending) (err error) {
	isBounded, isEffective := p.HasNoEffect, false
	if len(p.Payload) > 0 && len(p.Payload) <= maxSeparableBytes {
		x, decodeError := acquireExecutor(state, order.Interval{}, p.Payload)
		x.position, x.declared, x.rules = p.Position, p.Keys, *getPayloadRules(p.Payload)
		if f.x = x; decodeError == nil && x.program.isGuard { // It changes only its token, and may have no effect.
			x.program.locateKeys()
			f.accessToken()
			isBounded = true
		} else if decodeError == nil && x.isForecastable(p) {
			isBounded, isEffective, err = f.evaluateProposal(p)
		}
		x.returnToPool()
	}
	for _, key := range f.accessed {
		key.isAccessed = false
	}
	f.x, f.programKeys, f.accessed, f.isEffective = nil, f.programKeys[:0], f.accessed[:0], append(f.isEffective, isEffective)
	if !isBounded {
		f.markUnknown(p.Keys...)
	}
	return err
}

func (x *executor) isForecastable(p *verdict.Pending) bool {
	s := &x.program.subtransaction
	if x.rules.clusterVersion < 2 || x.program.isPiece && (!s.isRestricted || s.participantIndex >= len(p.Inputs)) || x.program.step != nil || len(x.program.watches) > 0 {
		return false
	}
	x.program.locateKeys()
	return len(x.program.located) <= maxSeparableKeys && (x.now.latest >= x.now.earliest || !x.program.isPiece && !x.program.needsLatest())
}

// evaluateProposal returns false for isBounded if the caller must make the declared keys unknown.
func (f *Forecaster) evaluateProposal(p *verdict.Pending) (isBounded, isEffective bool, err error) {
	program := f.x.program
	if !f.loadProgramKeys() || !f.expireProgramKeys() {
		return false, false, nil
	}
	own, hasExactTimes := f.boundTimes()
	for _, key := range f.accessed {
		key.expired = key.current
	}
	mayPass, mayFail, isBounded := f.evaluateInstructions()
	if !isBounded {
		return false, false, nil
	}
	mayHaveToken := f.accessToken()
	isEffective = !p.MayBeVoid && !slices.ContainsFunc(p.Predecessors, func(index int) bool { return !f.isEffective[index] })
	outcomes := proposalOutcomes{mayChangeNothing: mayHaveToken, mayOnlyExpire: mayFail, mayApply: mayPass}
	if p.HasAllKeys = true; program.isPiece {
		if !mayPass {
			own.Outcome = verdict.Fails
		}
		if hasExactTimes && !mayHaveToken && mayPass != mayFail {
			p.Verdict = own.AppendTo(nil)
		}
		mayBeVoid, err := outcomes.applyVerdicts(p, program.subtransaction.participantIndex)
		if isEffective = isEffective && !mayBeVoid; err != nil {
			return false, false, err
		}
	}
	outcomes.mayChangeNothing = outcomes.mayChangeNothing || !isEffective
	for _, key := range f.accessed {
		key.combineOutcomes(outcomes)
	}
	return true, isEffective, nil
}

// applyVerdicts corrects the outcomes of a subtransaction's own instructions by the known verdicts of its attempt.
func (o *proposalOutcomes) applyVerdicts(p *verdict.Pending, ownIndex int) (mayBeVoid bool, err error) {
	own := p.Inputs[ownIndex]
	if own == nil {
		own = p.Verdict
	} else if !bytes.HasPrefix(own, p.Verdict) {
		return true, fmt.Errorf("%w: it is %q, but %q was published", ErrWrongVerdict, p.Verdict, own)
	}
	summary, err := verdict.Summarize(p.Inputs, ownIndex)
	isComplete := summary.MissingCount == 0 && own != nil
	if own != nil && err == nil {
		var decoded verdict.Verdict
		decoded, _, err = verdict.SplitInput(own)
		summary.AddVerdict(&decoded)
	}
	outcome := summary.GetOutcome()
	o.mayApply = o.mayApply && outcome == verdict.Passes
	o.mayOnlyExpire = outcome == verdict.Fails || outcome == verdict.Passes && !isComplete
	o.mayChangeNothing = !isComplete || outcome > verdict.Fails
	return !isComplete || outcome.IsVoid(), err
}

func (k *forecastKey) combineOutcomes(outcomes proposalOutcomes) {
	if !outcomes.mayApply {
		k.current = keyBounds{}
	}
	if outcomes.mayOnlyExpire {
		k.current.addRecords(&k.expired)
	}
	if outcomes.mayChangeNothing {
		k.current.addRecords(&k.initial)
	}
}

func (f *Forecaster) addKey(hash order.KeyHash) *forecastKey {
	added := appendReused(&f.keys)
	*added, f.byHash[hash] = forecastKey{buffer: added.buffer[:0], record: rowformat.Record{Refunds: added.record.Refunds[:0]}}, added
	return added
}

func (f *Forecaster) markUnknown(hashes ...order.KeyHash) {
	for _, hash := range hashes {
		key := f.byHash[hash]
		if key == nil {
			key = f.addKey(hash)
		}
		key.isUnknown = true
	}
}

// accessKey returns nil if the key is unknown.
func (f *Forecaster) accessKey(name []byte, hash order.KeyHash, fetchEntry func() *entry) *forecastKey {
	key := f.byHash[hash]
	if key == nil {
		key = f.addKey(hash)
		key.loadRecord(name, fetchEntry())
	}
	if key.isUnknown || !bytes.Equal(key.name, name) {
		return nil
	}
	if !key.isAccessed {
		key.isAccessed, key.initial, f.accessed = true, key.current, append(f.accessed, key)
	}
	return key
}

// loadRecord excludes each deadline that depends on a proposal's time bounds, and the deadline of a watch marker.
func (k *forecastKey) loadRecord(name []byte, e *entry) {
	k.isUnknown = e.executor.failure != nil || e.isDirty || e.Type != rowformat.TypeString || e.LargeValue != nil ||
		e.HasLegacyDeadline || e.HasAbsoluteDeadline || !e.HasValue && e.Deadline != 0
	if k.isUnknown {
		return
	}
	k.name = k.copyBytes(name)
	k.record = rowformat.Record{HasValue: e.HasValue, Value: k.copyBytes(e.Value), Deadline: e.Deadline, Refunds: k.record.Refunds, Tombstone: e.Tombstone, Incarnation: e.Incarnation}
	for _, refund := range e.Refunds {
		refund.Counter = k.copyBytes(refund.Counter)
		k.record.Refunds = append(k.record.Refunds, refund)
	}
	if e.Deadline != 0 {
		k.current.stored = &k.record
	} else {
		k.current.others = newRecordBounds(&k.record)
	}
}

func (k *forecastKey) copyBytes(original []byte) []byte {
	k.buffer = append(k.buffer, original...)
	return k.buffer[len(k.buffer)-len(original):]
}

func (f *Forecaster) loadProgramKeys() (isBounded bool) {
	for index := range f.x.program.located {
		located := &f.x.program.located[index]
		key := f.accessKey(located.getKey(), located.hash, func() *entry { return f.x.fetchLocatedEntry(located) })
		if key == nil {
			return false
		}
		f.programKeys = append(f.programKeys, key)
	}
	return true
}

// accessToken reports whether the token may have a record. That disregards the token bound, which only drops records.
func (f *Forecaster) accessToken() (mayBeStored bool) {
	p := f.x.program
	if p.tokenKey == nil {
		return false
	}
	hash := order.HashKey(p.tokenKey)
	_, _, isCompact := f.x.getRow(&p.compactTokenRow)
	_, _, isIndexed := f.x.getRow(&p.tokenRow)
	mayBeStored = isCompact || isIndexed || f.byHash[hash] != nil
	f.markUnknown(hash)
	return mayBeStored
}

// expireProgramKeys corresponds to executor.loadKeys.
func (f *Forecaster) expireProgramKeys() (isBounded bool) {
	p, keys := f.x.program, f.programKeys
	switch {
	case p.isSingle(registry.OpcodeClearTombstones):
		return true
	case p.isSingle(registry.OpcodeSweepKeys):
		keys = keys[:len(keys)-int(min(uint64(p.instructions[0].Amount), uint64(len(keys))))]
	default:
		minTombstone, maxTombstone := f.boundTombstone()
		if f.x.now.isRaisedBy(maxTombstone) && minTombstone != maxTombstone {
			return false
		}
		f.x.raiseInterval(maxTombstone)
	}
	return !slices.ContainsFunc(keys, func(key *forecastKey) bool { return !f.expireKey(&key.current) })
}

// boundTombstone bounds the latest tombstone of the program's keys.
func (f *Forecaster) boundTombstone() (minTombstone, maxTombstone order.Milliseconds) {
	for _, key := range f.programKeys {
		bounds := key.current.getBounds()
		minTombstone, maxTombstone = max(minTombstone, bounds.minTombstone), max(maxTombstone, bounds.maxTombstone)
	}
	return minTombstone, maxTombstone
}

// expireKey corresponds to executor.applyExpiry. It bounds only the refunds of the stored record, to declared integers without a deadline.
func (f *Forecaster) expireKey(key *keyBounds) (isBounded bool) {
	stored, hasOthers := key.stored, !key.others.isEmpty()
	if hasOthers && key.others.deadline < f.x.now.earliest {
		return false
	}
	if stored == nil || !stored.IsExpired(f.x.now.earliest) {
		return true
	}
	key.stored = nil
	key.others.addRecords(new(newRecordBounds(&rowformat.Record{Tombstone: max(stored.Tombstone, stored.Deadline)})))
	for _, refund := range stored.Refunds {
		hash := order.HashKey(refund.Counter)
		if !refund.IsBound() || !slices.Contains(f.x.declared, hash) {
			return false
		}
		counter := f.accessKey(refund.Counter, hash, func() *entry { return f.x.fetchHashedEntry(refund.Counter, hash) })
		if counter == nil {
			return false
		}
		bounds := counter.current.prepareChange()
		if bounds.deadline != noDeadline || !bounds.canAdd(refund.Amount) {
			return false
		}
		if !bounds.isIncarnationKnown || bounds.incarnation == refund.Incarnation {
			bounds.addAmount(refund.Amount, hasOthers || !bounds.isIncarnationKnown)
		}
	}
	return true
}

// boundTimes returns the verdict Passes with the times that executor.evaluateOwnKeys would give it, and false if those are undetermined.
func (f *Forecaster) boundTimes() (own verdict.Verdict, isExact bool) {
	if !f.x.program.isPiece {
		return own, false
	}
	own = f.x.program.newVerdict()
	minTombstone, maxTombstone := f.boundTombstone()
	own.Tombstone = max(own.Tombstone, minTombstone)
	minDeadline := own.Deadline
	for _, key := range f.programKeys {
		if minDeadline = min(minDeadline, key.current.getBounds().deadline); key.current.others.isEmpty() {
			own.Deadline = min(own.Deadline, key.current.stored.Deadline)
		}
	}
	return own, maxTombstone <= own.Tombstone && minDeadline == own.Deadline
}
