package command

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// ageMargin is added to the age that a client gives RESOLVE. It covers the age's rounding, the time
// until RESOLVE executes, a client library's resends, and the clock differences between sites.
const ageMargin = 30 * time.Second

// maxRecordedReplyBytes bounds the encoded reply in a token's record, errors included, so that a backup can hold its row.
const maxRecordedReplyBytes = 2*MaxReplyBytes - 64<<10

var (
	errAborted       = errors.New("ABORTED RESOLVE has settled this token as aborted; the write did not run")
	errTokenMismatch = errors.New("ERR this token was already used for a different command")
)

// The flags in the first byte of a tokenRecord.
const (
	tokenIsCommitted uint8 = 1 << iota
	tokenIsExpired
	tokenIsFailed
	tokenIsShifted
)

// tokenRecord is the outcome of a token. It is valid until the bound covers it or the sweep removes it.
type tokenRecord struct {
	// createdAt is not before the true time at which the write was proposed.
	createdAt, deadline milliseconds
	isCommitted         bool
	// isFailed marks a transaction that ran without effect. A record with neither flag is from RESOLVE.
	isFailed bool
	// isExpired marks a RowCompactToken that had expired when it was copied. It is covered whatever the bound is.
	isExpired bool
	// fingerprint and reply describe the write, if hasReply. A RowCompactToken has the reply packed.
	fingerprint uint64
	reply       []byte
	// hasDigest selects the function of fingerprint. Releases 358d835 and 387382e used one that has known collisions.
	hasDigest bool
	// timeShift is what shiftTimes has added to createdAt since the digest was computed.
	timeShift milliseconds
}

func (r *tokenRecord) hasReply() bool { return r.isCommitted || r.isFailed }

// digestTokenVersion replaces rowVersion in a tokenRecord with hasDigest.
const digestTokenVersion = 2

// computeFingerprint includes the creation time in a digest, so that no pair of commands collides for every token.
func (r *tokenRecord) computeFingerprint(p *program) uint64 {
	if !r.hasDigest {
		return p.computeFingerprint()
	}
	digest := sha256.Sum256(p.getIdentifyingBytes())
	input := binary.BigEndian.AppendUint64(append(make([]byte, 0, 2*sha256.Size), digest[:]...), uint64(r.createdAt-r.timeShift))
	digest = sha256.Sum256(append(input, selectFlag[uint8](p.isTransaction, 1)))
	return binary.BigEndian.Uint64(digest[:])
}

func (r *tokenRecord) matchesProgram(p *program) bool {
	return r.fingerprint == r.computeFingerprint(p) || !r.hasDigest && r.fingerprint == p.computeLegacyFingerprint()
}

func serializeTokenRecord(c *codec.Coder, r *tokenRecord) {
	if c.IsDecoding() {
		r.hasDigest = !hasVersion(c.GetBytes(), rowVersion)
	}
	version := max(rowVersion, selectFlag[uint8](r.hasDigest, digestTokenVersion))
	flags := serializeVersionAndFlags(c, "token", version, selectFlag(r.isCommitted, tokenIsCommitted)|selectFlag(r.isExpired, tokenIsExpired)|
		selectFlag(r.isFailed, tokenIsFailed)|selectFlag(r.timeShift != 0, tokenIsShifted))
	r.isCommitted, r.isExpired, r.isFailed = flags&tokenIsCommitted != 0, flags&tokenIsExpired != 0, flags&tokenIsFailed != 0
	codec.Signed(c, &r.createdAt, 0)
	codec.Signed(c, &r.deadline, r.createdAt)
	if flags&tokenIsShifted != 0 {
		codec.Signed(c, &r.timeShift, 0)
	}
	if r.hasReply() {
		codec.Fixed(c, &r.fingerprint)
		codec.Bytes(c, &r.reply)
	}
}

// serializeHorizon serializes a slot's horizon: the latest creation time of a token that was removed from it.
func serializeHorizon(c *codec.Coder, horizon *milliseconds) {
	serializeHeader(c, "token horizon")
	codec.Signed(c, horizon, 0)
}

func encodeHorizon(horizon milliseconds) []byte {
	encoder := codec.NewEncoder(nil)
	serializeHorizon(encoder, &horizon)
	return encoder.GetBytes()
}

// decodeRow runs code on the row at storageKey, if there is one.
func (x *executor) decodeRow(storageKey []byte, code func(*codec.Coder)) (isStored bool) {
	encoded, isStored := x.state.Get(storageKey)
	if isStored {
		x.decoder = *codec.NewDecoder(encoded)
		code(&x.decoder)
		x.failure, x.decoder = cmp.Or(x.failure, x.decoder.Finish()), codec.Coder{}
	}
	return isStored
}

func (x *executor) getToken(tokenKey []byte) (token tokenRecord, isStored bool) {
	return x.getTokenRow(new(rowkey.NewLookup(tokenKey)))
}

func (x *executor) getTokenRow(row *rowkey.Lookup) (token tokenRecord, isStored bool) {
	encoded, _, isStored := x.getRow(row)
	if isStored {
		decoder := codec.NewDecoder(encoded)
		serializeTokenRecord(decoder, &token)
		x.failure = cmp.Or(x.failure, decoder.Finish())
	}
	return token, isStored
}

// findToken returns the valid record of the program's token, from either kind of row. If there is none,
// token has only the creation time of an expired record that the store has not discarded.
func (x *executor) findToken() (token tokenRecord, isStored bool) {
	x.program.locateKeys()
	token, isStored = x.getTokenRow(&x.program.compactTokenRow)
	if !isStored || token.isExpired || x.getTokenBound().Covers(TokenLifetime{int64(token.createdAt), int64(token.deadline)}) {
		if other, isStored := x.getTokenRow(&x.program.tokenRow); isStored {
			return other, true
		}
		return tokenRecord{createdAt: token.createdAt}, false
	}
	token.reply = unpackReply(token.reply)
	return token, true
}

// visitTokenReads visits the rows of visitTokenRows, and those that the program reads without declaring them.
func (x *executor) visitTokenReads(visit func(storageKey []byte)) {
	x.program.visitTokenRows(visit)
	if x.program.tokenKey != nil {
		x.storageKey = appendCompactTokenKey(x.storageKey[:0], x.program.tokenKey)
		visit(x.storageKey)
	}
	if x.program.isSingle(opcodeResolve) || x.program.isSingle(opcodeRaiseTokenBound) {
		visit([]byte(TokenBoundKey))
	}
}

func (x *executor) getHorizon(horizonKey []byte) (horizon milliseconds, isStored bool) {
	isStored = x.decodeRow(horizonKey, func(c *codec.Coder) { serializeHorizon(c, &horizon) })
	return horizon, isStored
}

// storeToken records the outcome of the program's token, after findToken. A logged proposal of release 358d835
// writes the rows that other replicas already have from it.
func (x *executor) storeToken(token tokenRecord) {
	token.createdAt = x.now.latest + x.program.legacyTokenDelay
	token.deadline = token.createdAt + x.program.retention
	if token.hasReply() {
		token.fingerprint = token.computeFingerprint(x.program)
	}
	isCompact := x.program.isTimeBounded && !isInternalToken(x.program.tokenKey) && !x.isBoundAhead(token.deadline)
	if x.encoded = x.encoded[:0]; isCompact {
		x.encoded = appendPackedReply(x.encoded, token.reply)
		token.reply = x.encoded
	}
	start, encoder := len(x.encoded), codec.NewEncoder(x.encoded)
	serializeTokenRecord(encoder, &token)
	if x.encoded = encoder.GetBytes(); isCompact {
		x.putRow(&x.program.compactTokenRow, x.encoded[start:])
		return
	}
	x.state.Set(x.program.tokenKey, x.encoded[start:])
	x.moveExpiryRow(x.program.tokenKey, 0, token.deadline)
}

// isBoundAhead reports whether the bound has passed the deadline of a new token, as after most wall clocks were ahead.
// A bound never falls, so that token needs a row of kind rowToken, which no bound covers.
func (x *executor) isBoundAhead(deadline milliseconds) bool {
	return x.hasClockChecks && int64(deadline) < x.getTokenBound().Deadline
}

// executeWithToken runs ONCE, RESOLVE, or a transaction with TOKEN. The token takes precedence over
// watches and checks, which the first execution has usually made false.
func (x *executor) executeWithToken() {
	token, isStored := x.findToken()
	switch {
	case x.failure != nil:
	case x.program.isSingle(opcodeResolve):
		x.resolveToken(token, isStored, x.program.instructions[0].amount)
	case !isStored:
		x.reply.isDiscarding = false
		if x.executeProgram() && !x.isCommandRefused() {
			x.storeToken(tokenRecord{isCommitted: true, hasDigest: !x.usesLegacyRules, reply: x.reply.buffer})
		} else if x.hasTransactionFailed() {
			x.storeToken(tokenRecord{isFailed: true, hasDigest: true, reply: x.reply.buffer})
		}
	case !token.hasReply():
		x.reply.writeError(errAborted)
	case !token.matchesProgram(x.program):
		x.reply.writeError(errTokenMismatch)
	default:
		x.reply.writeEncoded(token.reply)
	}
}

// hasTransactionFailed reports whether a transaction without effect has an error reply that its duplicates must get too.
// A failed WATCH has no error, and fails in each duplicate anyway. -NOQUORUM and -OVERLOADED ask for a retry with the same token.
func (x *executor) hasTransactionFailed() bool {
	return x.recordsFailures() && x.program.isTransaction && x.reply.firstError != nil && x.undeclared == nil && x.failure == nil && !x.hasUnknownTime
}

// isCommandRefused reports whether the program is one command, which a limit or a bad argument has kept from running.
func (x *executor) isCommandRefused() bool {
	return x.reply.hasRefusal && !x.program.isTransaction && !x.usesLegacyRules
}

func (x *executor) resolveToken(token tokenRecord, isStored bool, ageSeconds int64) {
	switch {
	case token.isCommitted:
		x.reply.writeConstant("*2\r\n$9\r\ncommitted\r\n")
		x.reply.writeEncoded(token.reply)
	case !isStored && x.mayBeForgotten(ageSeconds, token.createdAt):
		x.reply.writeConstant("*1\r\n$9\r\nforgotten\r\n")
	default:
		if !isStored {
			x.storeToken(tokenRecord{})
		}
		x.reply.writeConstant("*1\r\n$7\r\naborted\r\n")
	}
}

// mayBeForgotten reports whether a write sent ageSeconds ago may have had a record that is gone.
// The horizon decides this even if the write ran under a shorter retention than the present one.
func (x *executor) mayBeForgotten(ageSeconds int64, expiredCreatedAt milliseconds) bool {
	if ageSeconds > int64(x.program.retention-1)/1000 {
		return true
	}
	horizon, _ := x.getHorizon(buildHorizonKey(x.program.tokenKey))
	// If any replica has discarded the expired record, it is not above the discard bound, so the maximum is the same.
	horizon = max(horizon, expiredCreatedAt, milliseconds(x.getTokenBound().getDiscardBound().CreatedAt))
	return x.failure != nil || horizon != 0 && horizon >= x.now.earliest-milliseconds(ageSeconds*1000)-convertDuration(ageMargin)
}

// sweepTokens removes the rows of kind rowToken that are past their deadline, and advances their slots' horizons.
func (x *executor) sweepTokens(tokenKeys [][]byte) {
	for _, tokenKey := range tokenKeys {
		token, isStored := x.getToken(tokenKey)
		if !isStored || token.deadline >= x.now.earliest {
			continue
		}
		horizonKey := buildHorizonKey(tokenKey)
		horizon, hasHorizon := x.getHorizon(horizonKey)
		if x.failure != nil {
			return
		}
		if !hasHorizon || horizon < token.createdAt {
			x.state.Set(horizonKey, encodeHorizon(token.createdAt))
		}
		x.state.Delete(tokenKey)
		x.moveExpiryRow(tokenKey, token.deadline, 0)
	}
	x.reply.writeConstant(replyOK)
}
