package lua

import (
	"fmt"
	"strings"

	"github.com/vurelia/onetrip/internal/command/script/syntax"
)

// Prototype is a compiled function. It is immutable, and may be shared between machines.
type Prototype struct {
	body       block
	parameters []*syntax.Variable
	argTable   *syntax.Variable
	isVariadic bool
	usesVararg bool
	slotCount  int
	height     int // of the syntax tree, which is proportional to the Go stack that one call needs
}

// chunkNames holds the name of a chunk, and its abbreviation in runtime error messages.
type chunkNames struct{ full, display string }

// Lua abbreviates a chunk name to fit a buffer of one of these sizes.
const (
	runtimeNameSize = 60
	syntaxNameSize  = 80
)

func abbreviateChunkName(name string, size int) string {
	if literal, ok := strings.CutPrefix(name, "="); ok {
		return literal[:min(len(literal), size-1)]
	}
	if path, ok := strings.CutPrefix(name, "@"); ok {
		if excess := len(path) - (size - 8); excess > 0 {
			return "..." + path[excess:]
		}
		return path
	}
	prefix := name[:min(len(name), size-17)]
	if end := strings.IndexAny(prefix, "\r\n"); end >= 0 {
		prefix = prefix[:end]
	}
	if len(prefix) < len(name) {
		prefix += "..."
	}
	return `[string "` + prefix + `"]`
}

// CompileChunk compiles source. A name that starts with "@" or "=" appears in error messages without that prefix.
// It returns ErrStepLimit if the compilation costs more than stepLimit.
func CompileChunk(source, name string, stepLimit int) (prototype *Prototype, stepCount int, err error) {
	remainingSteps := stepLimit
	prototype, err = compileWithBudget(source, name, &remainingSteps)
	return prototype, stepLimit - remainingSteps, err
}

// LoadChunk is CompileChunk within a run, which it charges.
func (m *Machine) LoadChunk(source, name string) (*Prototype, error) {
	m.ChargeMemory((len(source) + 1) * sourceByteMemory)
	prototype, err := compileWithBudget(source, name, &m.remainingSteps)
	m.ChargeSteps(2 * errorSteps)
	return prototype, err
}

// compileWithBudget subtracts the cost of the compilation from remainingSteps.
func compileWithBudget(source, name string, remainingSteps *int) (*Prototype, error) {
	*remainingSteps -= len(source)
	tree, err := syntax.ParseChunk(source, remainingSteps)
	if *remainingSteps < 0 {
		return nil, ErrStepLimit
	}
	var prototype *Prototype
	if err == nil {
		prototype, err = compileTree(tree, &chunkNames{full: name, display: abbreviateChunkName(name, runtimeNameSize)})
	}
	if err != nil {
		return nil, fmt.Errorf("%s:%w", abbreviateChunkName(name, syntaxNameSize), err)
	}
	return prototype, nil
}

func compileTree(tree *syntax.Function, chunk *chunkNames) (prototype *Prototype, err error) {
	defer syntax.RecoverError(&err)
	return (&compiler{chunk: chunk, line: 1}).compilePrototype(tree), nil
}

// compiler holds the state for one function.
type compiler struct {
	chunk    *chunkNames
	line     int // of the last site
	depth    int // of the current node in the chunk's tree
	maxDepth int
	steps    int // the static cost of the current statement
}

func (c *compiler) compilePrototype(node *syntax.Function) *Prototype {
	inner := compiler{chunk: c.chunk, line: c.line, depth: c.depth, maxDepth: c.depth}
	body := inner.compileBlock(node.Body)
	return &Prototype{
		body: body, parameters: node.Parameters, argTable: node.ArgTable,
		isVariadic: node.IsVariadic, usesVararg: node.UsesVararg,
		slotCount: node.SlotCount, height: inner.maxDepth - c.depth + nativeNesting,
	}
}

func (c *compiler) enterNode() {
	if c.depth++; c.depth > maxTreeHeight {
		panic(&syntax.Error{Line: c.line, Message: syntax.TooDeepMessage})
	}
	c.maxDepth = max(c.maxDepth, c.depth)
	c.steps++
}

func (c *compiler) exitNode() { c.depth-- }

// measureSteps compiles node, and returns its static cost instead of adding that to the current statement.
func measureSteps[Node, Code any](c *compiler, compile func(Node) Code, node Node) (code Code, steps int) {
	outerSteps := c.steps
	code = compile(node)
	steps, c.steps = c.steps-outerSteps, outerSteps
	return code, steps
}

func (c *compiler) newSite(line int, operands ...syntax.Expression) *site {
	c.line = line
	at := &site{chunk: c.chunk, line: line}
	for index, operand := range operands {
		at.operands[index] = describeOperand(operand)
	}
	return at
}

func removeParentheses(node syntax.Expression) syntax.Expression {
	if parenthesized, ok := node.(*syntax.Parenthesized); ok {
		return parenthesized.Inner
	}
	return node
}

func describeOperand(node syntax.Expression) operandName {
	switch node := removeParentheses(node).(type) {
	case *syntax.Local:
		return operandName{"local", node.Variable.Name}
	case *syntax.Upvalue:
		return operandName{"upvalue", node.Name}
	case *syntax.Global:
		return operandName{"global", node.Name}
	case *syntax.Index:
		if name, ok := getConstantString(node.Key); ok {
			return operandName{"field", name}
		}
		return operandName{"field", "?"}
	}
	return operandName{}
}

func getConstantString(node syntax.Expression) (text string, ok bool) {
	if constant, isConstant := removeParentheses(node).(*syntax.Constant); isConstant {
		text, ok = constant.Value.(string)
	}
	return text, ok
}

// isCapturedLocal reports whether node is a local variable that a call can modify. Lua reads a local operand when the
// operation executes, so "n + f()" sees an assignment to n by f.
func isCapturedLocal(node syntax.Expression) bool {
	local, ok := removeParentheses(node).(*syntax.Local)
	return ok && local.Variable.IsCaptured
}
