package mixedload

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

// scriptSource runs the commands in ARGV[1], and returns their replies.
const scriptSource = `local replies = {}
for index, command in ipairs(cjson.decode(ARGV[1])) do replies[index] = redis.call(unpack(command)) end
return replies`

// generator draws operations. It is safe for concurrent use.
type generator struct {
	Mix       Mix
	ReadRuns  ReadRunMix
	random    *rand.Rand
	startTime time.Time
	// objects has those of each tag, the counter first and the fields of the large hash last.
	objects [][]*object
	// spreadCounters is empty unless there are ReadRuns.
	spreadCounters []*object
	operationCount atomic.Int64
}

func newGenerator(seed uint64) *generator {
	random := rand.New(&lockedSource{source: rand.NewPCG(seed, 0)})
	g := &generator{Mix: drawMix(random), ReadRuns: drawReadRunMix(rand.New(rand.NewPCG(seed, 2))), random: random, startTime: time.Now()}
	if g.ReadRuns.Interval > 0 {
		g.spreadCounters = listSpreadCounters()
	}
	for _, index := range random.Perm(10 * tagCount)[:tagCount] {
		g.objects = append(g.objects, listObjects(formatTag(index)))
	}
	return g
}

func (g *generator) listAllObjects() []*object {
	return append(slices.Concat(g.objects...), g.spreadCounters...)
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func (g *generator) drawPercent(percent int) bool { return g.random.IntN(100) < percent }

func (g *generator) allowsSeveralSlots() bool {
	return time.Since(g.startTime) >= g.Mix.SingleSlotDuration
}

// drawSlotCount returns the number of slots of a transaction.
func (g *generator) drawSlotCount(maxCount int) int {
	if !g.allowsSeveralSlots() {
		return 1
	}
	return 1 + g.random.IntN(maxCount)
}

func (g *generator) getTag(index int) string { return g.objects[index][0].tag }

func (g *generator) newOperation(requests ...request) *operation {
	return &operation{id: fmt.Sprint("op", g.operationCount.Add(1)), requests: requests}
}

// drawPipeline returns operations that have many keys in common.
func (g *generator) drawPipeline() (pipeline []*operation) {
	var objects, counters []*object
	for _, index := range g.random.Perm(g.Mix.HotTagCount)[:2+g.random.IntN(3)] {
		counters = append(counters, g.objects[index][0])
		objects = append(objects, g.objects[index][0], drawElement(g.random, g.objects[index][1:]...))
	}
	for range max(1, g.Mix.MaxPipelineLength>>g.random.IntN(6)) {
		switch drawElement(g.random, g.Mix.Kinds...) {
		case kindSingleObject:
			pipeline = append(pipeline, g.drawCommand(g.drawSubset(objects, 1)))
		case kindSeveralObjects:
			pipeline = append(pipeline, g.drawCommand(g.drawSubset(objects, g.drawSlotCount(3))))
		case kindMultiGet:
			pipeline = append(pipeline, g.buildMultiGet(g.drawSubset(counters, 1+g.random.IntN(len(counters)))))
		case kindLargeHash:
			ofTag := drawElement(g.random, g.objects...)
			pipeline = append(pipeline, g.drawCommand(g.drawSubset(ofTag[len(ofTag)-versionedMemberCount:], 1)))
		case kindBooking:
			pipeline = append(pipeline, g.drawBooking())
		default:
			pipeline = append(pipeline, g.drawBoundaryWrites()...)
		}
	}
	return pipeline
}

func (g *generator) drawSubset(objects []*object, count int) (subset []*object) {
	for _, index := range g.random.Perm(len(objects))[:count] {
		subset = append(subset, objects[index])
	}
	return subset
}

func (g *generator) buildMultiGet(counters []*object) *operation {
	o := g.newOperation()
	for index, counter := range counters {
		o.keys, o.accesses = append(o.keys, counter.key), append(o.accesses, access{counter, false, index})
	}
	o.requests, o.hasArrayReply = []request{append(request{"MGET"}, o.keys...)}, true
	return o
}

func (g *generator) buildRead(target *object) *operation {
	o := g.newOperation(target.read)
	o.keys, o.accesses = []string{target.key}, []access{{target, false, 0}}
	return o
}

// drawCommand returns a command, transaction or script that accesses each of objects once.
func (g *generator) drawCommand(objects []*object) *operation {
	return g.drawCommandOfMix(objects, g.Mix)
}

func (g *generator) drawCommandOfMix(objects []*object, mix Mix) *operation {
	o, writePercent := g.newOperation(), drawElement(g.random, 0, 70, 100)
	var tags []string
	for _, target := range objects {
		isWrite := g.drawPercent(writePercent)
		if isWrite {
			o.isWrite, o.requests = true, append(o.requests, target.buildWrite(o.id)...)
		} else {
			o.requests = append(o.requests, target.read)
		}
		o.keys, o.accesses, tags = append(o.keys, target.key), append(o.accesses, access{target, isWrite, len(o.requests) - 1}), append(tags, target.tag)
		if isWrite && target.isCounter() && o.channel == "" && g.drawPercent(mix.PublishPercent) {
			o.channel, o.requests = target.key, append(o.requests, request{"PUBLISH", target.key, o.id})
		}
	}
	if o.isWrite && (g.allowsSeveralSlots() || tags[0] == g.getTag(0)) && g.drawPercent(10) {
		o.queue = g.getQueue()
		o.keys, o.requests, tags = append(o.keys, o.queue), append(o.requests, request{"RPUSH", o.queue, o.id}), append(tags, g.getTag(0))
	}
	if o.isWrite && g.drawPercent(mix.TokenPercent) {
		o.token = o.id
	}
	switch {
	case g.drawPercent(mix.ScriptPercent):
		g.wrapInScript(o, tags, mix.UnlistedKeyPercent)
	case len(o.requests) > 1 || g.drawPercent(10):
		o.wrapInTransaction()
	default:
		o.addOncePrefix()
	}
	return o
}

func (g *generator) getQueue() string { return g.getTag(0) + "jobs" }

func (o *operation) addOncePrefix() {
	if o.token != "" {
		o.requests[0] = append(request{"ONCE", o.token}, o.requests[0]...)
	}
}

func (o *operation) wrapInTransaction() {
	if o.token != "" {
		o.requests = append(o.requests, request{"TOKEN", o.keys[0], o.token})
	}
	o.requests, o.hasArrayReply = slices.Concat([]request{{"MULTI"}}, o.requests, []request{{"EXEC"}}), true
}

// wrapInScript sometimes lists only the slots of the keys, which are those of tags. A source that is also new needs a second attempt.
func (g *generator) wrapInScript(o *operation, tags []string, unlistedKeyPercent int) {
	name, source, keys := "EVAL", scriptSource, o.keys
	if !o.isWrite && g.drawPercent(70) {
		name = "EVAL_RO"
	}
	if o.channel == "" && unlistedKeyPercent > 0 {
		source, keys = source+" -- "+o.id, slices.Clone(keys)
		for index := range keys {
			if g.drawPercent(unlistedKeyPercent) {
				keys[index] = tags[index]
			}
		}
	} else if o.channel == "" && g.drawPercent(40) {
		source, keys = source+" -- "+drawElement(g.random, "undeclared", o.id), tags
	}
	commands, _ := json.Marshal(o.requests) // Strings always have an encoding.
	o.requests, o.hasArrayReply = []request{slices.Concat(request{name, source, strconv.Itoa(len(keys))}, keys, request{string(commands)})}, true
	o.addOncePrefix()
}
