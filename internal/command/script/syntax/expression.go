package syntax

const unaryPrecedence = 7

// getPrecedence returns the precedence of a binary operator, or 0 for any other token kind.
func getPrecedence(kind string) (precedence int, isRightAssociative bool) {
	switch kind {
	case "or":
		return 1, false
	case "and":
		return 2, false
	case "<", ">", "<=", ">=", "==", "~=":
		return 3, false
	case "..":
		return 4, true
	case "+", "-":
		return 5, false
	case "*", "/", "%":
		return 6, false
	case "^":
		return 8, true
	}
	return 0, false
}

func (p *parser) parseExpression() Expression { return p.parseOperators(0) }

func (p *parser) parseExpressionList() []Expression {
	expressions := []Expression{p.parseExpression()}
	for p.acceptToken(",") {
		expressions = append(expressions, p.parseExpression())
	}
	return expressions
}

// parseOperators parses an expression whose binary operators have a precedence above outerPrecedence.
func (p *parser) parseOperators(outerPrecedence int) Expression {
	p.increaseDepth()
	left := p.parseOperand()
	for {
		precedence, isRightAssociative := getPrecedence(p.token.kind)
		if precedence <= outerPrecedence {
			p.depth--
			return left
		}
		if isRightAssociative {
			precedence--
		}
		operator := p.consumeToken().kind
		right := p.parseOperators(precedence)
		left = &Binary{Operator: operator, Left: left, Right: right, Line: p.previousLine}
	}
}

func (p *parser) parseOperand() Expression {
	switch p.token.kind {
	case "not", "-", "#":
		operator := p.consumeToken().kind
		operand := p.parseOperators(unaryPrecedence)
		return &Unary{Operator: operator, Operand: operand, Line: p.previousLine}
	case kindNumber, kindString, "nil":
		return &Constant{Value: p.consumeToken().value}
	case "true", "false":
		return &Constant{Value: p.consumeToken().kind == "true"}
	case "...":
		if !p.scope.function.IsVariadic {
			p.rejectToken("cannot use '...' outside a vararg function")
		}
		p.scope.function.UsesVararg = true
		p.consumeToken()
		return &Vararg{}
	case "{":
		return p.parseConstructor()
	case "function":
		p.consumeToken()
		return p.parseFunction(nil, p.line)
	}
	return p.parseSuffixedExpression()
}

func (p *parser) parsePrimaryExpression() Expression {
	if p.token.kind == kindName {
		return p.resolveName(p.expectName())
	}
	line := p.line
	if !p.acceptToken("(") {
		p.rejectToken("unexpected symbol")
	}
	inner := p.parseExpression()
	p.expectClosingToken(")", "(", line)
	if nested, ok := inner.(*Parenthesized); ok {
		return nested
	}
	return &Parenthesized{Inner: inner}
}

func (p *parser) parseSuffixedExpression() Expression {
	expression := p.parsePrimaryExpression()
	for {
		switch {
		case p.acceptToken("."):
			expression = p.parseFieldAccess(expression)
		case p.acceptToken("["):
			key := p.parseExpression()
			expression = &Index{Object: expression, Key: key, Line: p.expectToken("]").line}
		case p.acceptToken(":"):
			expression = p.parseCall(expression, p.expectName())
		case p.token.kind == "(" || p.token.kind == "{" || p.token.kind == kindString:
			expression = p.parseCall(expression, "")
		default:
			return expression
		}
	}
}

func (p *parser) parseFieldAccess(object Expression) Expression {
	name := p.expectToken(kindName)
	return &Index{Object: object, Key: &Constant{Value: name.text}, Line: name.line}
}

func (p *parser) parseCall(callee Expression, method string) Expression {
	call := &Call{Callee: callee, Method: method, Line: p.line}
	switch p.token.kind {
	case "{", kindString:
		call.Arguments = []Expression{p.parseOperand()}
	case "(":
		if p.line != p.previousLine {
			p.rejectToken("ambiguous syntax (function call x new statement)")
		}
		p.consumeToken()
		if p.token.kind != ")" {
			call.Arguments = p.parseExpressionList()
		}
		p.expectClosingToken(")", "(", call.Line)
	default:
		p.rejectToken("function arguments expected")
	}
	return call
}

func (p *parser) parseConstructor() Expression {
	line := p.expectToken("{").line
	constructor := &Constructor{}
	for p.token.kind != "}" {
		key := p.parseFieldKey()
		value := p.parseExpression()
		constructor.Fields = append(constructor.Fields, Field{Key: key, Value: value, Line: p.previousLine})
		if !p.acceptToken(",") && !p.acceptToken(";") {
			break
		}
	}
	p.expectClosingToken("}", "{", line)
	return constructor
}

// parseFieldKey consumes "name =" or "[key] =". It returns nil for a positional field.
func (p *parser) parseFieldKey() Expression {
	var key Expression
	switch lookahead := p.lexer; {
	case p.token.kind == kindName && lookahead.scanToken().kind == "=":
		key = &Constant{Value: p.expectName()}
	case p.acceptToken("["):
		key = p.parseExpression()
		p.expectToken("]")
	default:
		return nil
	}
	p.expectToken("=")
	return key
}

// parseFunction parses a parameter list and a body. parameters holds the names of the implicit parameters.
func (p *parser) parseFunction(parameters []string, line int) *Function {
	function := &Function{}
	p.scope = &functionScope{parent: p.scope, function: function, line: line}
	p.expectToken("(")
	for hasMore := p.token.kind != ")"; hasMore; hasMore = !function.IsVariadic && p.acceptToken(",") {
		switch {
		case p.token.kind == kindName:
			parameters = append(parameters, p.expectName())
		case p.acceptToken("..."):
			function.IsVariadic = true
		default:
			p.rejectToken("<name> or '...' expected")
		}
	}
	function.Parameters = p.declareVariables(parameters...)
	if function.IsVariadic {
		function.ArgTable = p.declareVariables("arg")[0]
	}
	p.expectToken(")")
	function.Body = p.parseStatements()
	p.expectClosingToken("end", "function", line)
	p.closeVariables(0)
	p.scope = p.scope.parent
	return function
}
