package syntax

import (
	"fmt"
	"slices"
)

// The limits of Lua 5.1 for one function.
const (
	maxLocalCount   = 200
	maxUpvalueCount = 60
)

// functionScope is the state of a function that is being parsed.
type functionScope struct {
	parent    *functionScope
	function  *Function
	line      int         // of the definition; 0 for a chunk
	active    []*Variable // by slot
	captured  []*Variable // by upvalue index
	loopDepth int
}

func (p *parser) checkLimit(scope *functionScope, count, limit int, description string) {
	if count <= limit {
		return
	}
	subject := "main function"
	if scope.line != 0 {
		subject = fmt.Sprintf("function at line %d", scope.line)
	}
	p.raiseError(fmt.Sprintf("%s has more than %d %s", subject, limit, description), "")
}

// declareVariables brings new variables into scope.
func (p *parser) declareVariables(names ...string) []*Variable {
	scope := p.scope
	p.checkLimit(scope, len(scope.active)+len(names), maxLocalCount, "local variables")
	variables := make([]*Variable, len(names))
	for index, name := range names {
		variable := &Variable{Name: name, Slot: len(scope.active), owner: scope.function, shadowed: p.visible[name]}
		variables[index], p.visible[name] = variable, variable
		scope.active = append(scope.active, variable)
	}
	scope.function.SlotCount = max(scope.function.SlotCount, len(scope.active))
	return variables
}

// closeVariables ends the scope of all but the first activeCount variables of the current function.
func (p *parser) closeVariables(activeCount int) {
	for _, variable := range slices.Backward(p.scope.active[activeCount:]) {
		p.visible[variable.Name] = variable.shadowed
	}
	p.scope.active = p.scope.active[:activeCount]
}

func (p *parser) resolveName(name string) Expression {
	if variable := p.visible[name]; variable != nil {
		return p.resolveVariable(p.scope, variable)
	}
	return &Global{Name: name, Line: p.previousLine}
}

// resolveVariable returns the expression for variable in scope, and adds the upvalues that it needs.
func (p *parser) resolveVariable(scope *functionScope, variable *Variable) Expression {
	if variable.owner == scope.function {
		return &Local{Variable: variable}
	}
	index := slices.Index(scope.captured, variable)
	if index < 0 {
		p.chargeSteps(tokenSteps)
		index = len(scope.captured)
		variable.IsCaptured = true
		scope.function.Captures = append(scope.function.Captures, p.resolveVariable(scope.parent, variable))
		scope.captured = append(scope.captured, variable)
		p.checkLimit(scope, len(scope.captured), maxUpvalueCount, "upvalues")
	}
	return &Upvalue{Name: variable.Name, Index: index}
}
