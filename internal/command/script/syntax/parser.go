package syntax

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/command/script/number"
)

// tokenSteps is the cost, in interpreter steps, of parsing and compiling one token or one upvalue.
const tokenSteps = 50

// maxDepth bounds the recursion of the parser. It does not bound the height of the tree, because chains of
// left-associative operators and of suffixes are parsed iteratively.
const maxDepth = 200

// TooDeepMessage is the message of the Error for a source that is nested too deeply.
const TooDeepMessage = "chunk has too many syntax levels"

type parser struct {
	lexer
	token          token
	previousLine   int // of the last consumed token
	depth          int
	scope          *functionScope
	visible        map[string]*Variable
	remainingSteps *int
}

// ParseChunk parses source as the body of a variadic function. A returned error has type *Error.
// It subtracts the cost of each token from remainingSteps, and fails when that is negative.
func ParseChunk(source string, remainingSteps *int) (chunk *Function, err error) {
	defer RecoverError(&err)
	function := &Function{IsVariadic: true}
	p := parser{
		lexer:          lexer{source: source, line: 1},
		scope:          &functionScope{function: function},
		visible:        map[string]*Variable{},
		remainingSteps: remainingSteps,
	}
	p.consumeToken()
	function.Body = p.parseStatements()
	p.expectToken(kindEOF)
	return function, nil
}

func (p *parser) consumeToken() token {
	consumed := p.token
	p.previousLine = consumed.line
	p.chargeSteps(tokenSteps)
	p.token = p.scanToken()
	if value, ok := p.token.value.(float64); ok {
		p.chargeSteps(number.GetParseCost(p.token.text, value))
	}
	return consumed
}

func (p *parser) chargeSteps(count int) {
	if *p.remainingSteps -= count; *p.remainingSteps < 0 {
		p.raiseError("chunk exceeds the instruction limit", "")
	}
}

func (p *parser) rejectToken(message string) { p.raiseError(message, p.token.text) }

func (p *parser) acceptToken(kind string) bool {
	if p.token.kind != kind {
		return false
	}
	p.consumeToken()
	return true
}

func (p *parser) expectToken(kind string) token {
	if p.token.kind != kind {
		p.rejectToken("'" + kind + "' expected")
	}
	return p.consumeToken()
}

func (p *parser) expectName() string { return p.expectToken(kindName).text }

func (p *parser) expectClosingToken(closing, opening string, openingLine int) {
	if p.token.kind != closing && openingLine != p.line {
		p.rejectToken(fmt.Sprintf("'%s' expected (to close '%s' at line %d)", closing, opening, openingLine))
	}
	p.expectToken(closing)
}

func (p *parser) increaseDepth() {
	if p.depth++; p.depth > maxDepth {
		p.raiseError(TooDeepMessage, "")
	}
}

func (p *parser) isAtBlockEnd() bool {
	switch p.token.kind {
	case "else", "elseif", "end", "until", kindEOF:
		return true
	}
	return false
}

// parseStatements parses to the end of a block, and leaves the block's variables in scope.
func (p *parser) parseStatements() []Statement {
	p.increaseDepth()
	var statements []Statement
	for isLast := false; !isLast && !p.isAtBlockEnd(); {
		isLast = p.token.kind == "return" || p.token.kind == "break"
		statements = append(statements, p.parseStatement())
		p.acceptToken(";")
	}
	p.depth--
	return statements
}

func (p *parser) parseBlock() []Statement {
	activeCount := len(p.scope.active)
	statements := p.parseStatements()
	p.closeVariables(activeCount)
	return statements
}

func (p *parser) parseStatement() Statement {
	line := p.line
	switch {
	case p.acceptToken("if"):
		return p.parseIf(line)
	case p.acceptToken("while"):
		condition := p.parseExpression()
		p.expectToken("do")
		_, body := p.parseLoopBody(nil, "while", line)
		return &While{Condition: condition, Body: body}
	case p.acceptToken("do"):
		body := p.parseBlock()
		p.expectClosingToken("end", "do", line)
		return &Do{Body: body}
	case p.acceptToken("for"):
		return p.parseFor(line)
	case p.acceptToken("repeat"):
		return p.parseRepeat(line)
	case p.acceptToken("function"):
		return p.parseFunctionStatement(line)
	case p.acceptToken("local"):
		return p.parseDeclaration()
	case p.acceptToken("return"):
		if p.isAtBlockEnd() || p.token.kind == ";" {
			return &Return{}
		}
		return &Return{Values: p.parseExpressionList()}
	case p.acceptToken("break"):
		if p.scope.loopDepth == 0 {
			p.rejectToken("no loop to break")
		}
		return &Break{}
	}
	return p.parseCallOrAssignment()
}

func (p *parser) parseIf(line int) Statement {
	statement := &If{}
	for hasClause := true; hasClause; hasClause = p.acceptToken("elseif") {
		condition := p.parseExpression()
		p.expectToken("then")
		statement.Clauses = append(statement.Clauses, Clause{Condition: condition, Body: p.parseBlock()})
	}
	if p.acceptToken("else") {
		statement.Else = p.parseBlock()
	}
	p.expectClosingToken("end", "if", line)
	return statement
}

// parseLoopBody parses a block and its "end", with loop variables of the given names.
func (p *parser) parseLoopBody(names []string, keyword string, line int) ([]*Variable, []Statement) {
	activeCount := len(p.scope.active)
	variables := p.declareVariables(names...)
	p.scope.loopDepth++
	body := p.parseStatements()
	p.scope.loopDepth--
	p.closeVariables(activeCount)
	p.expectClosingToken("end", keyword, line)
	return variables, body
}

func (p *parser) parseRepeat(line int) Statement {
	activeCount := len(p.scope.active)
	p.scope.loopDepth++
	body := p.parseStatements()
	p.scope.loopDepth--
	p.expectClosingToken("until", "repeat", line)
	condition := p.parseExpression()
	p.closeVariables(activeCount)
	return &Repeat{Condition: condition, Body: body}
}

func (p *parser) parseNames() []string {
	names := []string{p.expectName()}
	for p.acceptToken(",") {
		names = append(names, p.expectName())
	}
	return names
}

func (p *parser) parseFor(line int) Statement {
	names := p.parseNames()
	if len(names) > 1 || p.token.kind == "in" {
		p.expectToken("in")
		loop := &GenericFor{Line: p.line}
		loop.Values = p.parseExpressionList()
		p.expectToken("do")
		loop.Variables, loop.Body = p.parseLoopBody(names, "for", line)
		return loop
	}
	if !p.acceptToken("=") {
		p.rejectToken("'=' or 'in' expected")
	}
	loop := &NumericFor{Start: p.parseExpression(), Step: &Constant{Value: 1.0}}
	p.expectToken(",")
	loop.Limit = p.parseExpression()
	if p.acceptToken(",") {
		loop.Step = p.parseExpression()
	}
	loop.Line = p.expectToken("do").line
	variables, body := p.parseLoopBody(names, "for", line)
	loop.Variable, loop.Body = variables[0], body
	return loop
}

func (p *parser) parseFunctionStatement(line int) Statement {
	target := p.resolveName(p.expectName())
	for p.acceptToken(".") {
		target = p.parseFieldAccess(target)
	}
	var parameters []string
	if p.acceptToken(":") {
		target, parameters = p.parseFieldAccess(target), []string{"self"}
	}
	return &Assignment{Targets: []Expression{target}, Values: []Expression{p.parseFunction(parameters, line)}, Line: line}
}

func (p *parser) parseDeclaration() Statement {
	if p.acceptToken("function") {
		variable := p.declareVariables(p.expectName())[0]
		return &LocalFunction{Variable: variable, Function: p.parseFunction(nil, p.line)}
	}
	names := p.parseNames()
	var values []Expression
	if p.acceptToken("=") {
		values = p.parseExpressionList()
	}
	return &Declaration{Variables: p.declareVariables(names...), Values: values}
}

func (p *parser) parseCallOrAssignment() Statement {
	target := p.parseSuffixedExpression()
	if call, ok := target.(*Call); ok {
		return call
	}
	var targets []Expression
	for {
		switch target.(type) {
		case *Local, *Upvalue, *Global, *Index:
			targets = append(targets, target)
		default:
			p.rejectToken("syntax error")
		}
		if !p.acceptToken(",") {
			break
		}
		target = p.parseSuffixedExpression()
		p.checkLimit(p.scope, len(targets), maxDepth-p.depth, "variables in assignment")
	}
	p.expectToken("=")
	values := p.parseExpressionList()
	return &Assignment{Targets: targets, Values: values, Line: p.previousLine}
}
