package mixedload

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const maxKeyBytes, maxValueBytes = 4096, 1 << 20

// drawBoundaryWrites returns writes of one key, with lengths at the limits and types that may not match. No model predicts
// their replies. The repeats of their tokens and the replicas' digests check them.
func (g *generator) drawBoundaryWrites() (pipeline []*operation) {
	key := g.drawBoundaryKey()
	// The deadlines of all keys are a few values that no run reaches.
	deadline := strconv.FormatInt(time.Now().Truncate(24*time.Hour).Unix()+int64(drawElement(g.random, 2, 2, 2, 3))*86400, 10)
	for range 1 + g.random.IntN(3) {
		value := strings.Repeat("v", drawElement(g.random, 1, 1, 100, 5000))
		command := drawElement(g.random,
			request{"SET", key, value}, request{"SET", key, value}, request{"SET", key, value, "EXAT", deadline}, request{"SET", key, "1", "PX", "300"},
			request{"EXPIREAT", key, deadline}, request{"EXPIREAT", key, deadline}, request{"PERSIST", key}, request{"DEL", key}, request{"DEL", key},
			request{"APPEND", key, value}, request{"APPEND", key, value}, request{"INCR", key},
			request{"HSET", key, fmt.Sprint(g.random.IntN(10)), value}, request{"RPUSH", key, value}, request{"LPOP", key})
		if g.drawPercent(1) {
			command = request{"SETRANGE", key, strconv.Itoa(maxValueBytes - 1), "v"}
		}
		if g.allowsSeveralSlots() && g.drawPercent(5) {
			command = request{"RENAME", key, g.drawBoundaryKey()}
		}
		o := g.newOperation(command)
		o.keys, o.isWrite, o.token, o.allowedErrors = []string{key}, true, drawElement(g.random, "", o.id), []string{"ERR", "WRONGTYPE", "EXECABORT"}
		if g.drawPercent(20) {
			o.wrapInTransaction()
		} else {
			o.addOncePrefix()
		}
		pipeline = append(pipeline, o)
	}
	return pipeline
}

func (g *generator) drawBoundaryKey() string {
	key := g.getTag(tagCount-1-g.random.IntN(4)) + "boundary"
	return key + strings.Repeat("k", max(0, drawElement(g.random, 0, 0, maxKeyBytes-1, maxKeyBytes)-len(key)))
}
