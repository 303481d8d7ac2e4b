// Package syntax parses Lua 5.1 into a syntax tree with resolved variables, in time linear in the source length.
// Its error messages are those of the reference implementation.
package syntax

// Variable is a local variable or a parameter.
type Variable struct {
	Name       string
	Slot       int  // index in the frame of the function that declares it
	IsCaptured bool // a nested function refers to it

	owner    *Function
	shadowed *Variable
}

// Expression is a pointer to one of the expression nodes.
type Expression interface{ markExpression() }

// The expression nodes. Line is the line that a runtime error of the operation reports.
type (
	// Constant is a literal. Value is nil, a bool, a float64 or a string.
	Constant struct{ Value any }
	// Vararg is "...".
	Vararg struct{}
	// Local refers to a variable of the current function.
	Local struct{ Variable *Variable }
	// Upvalue refers to an element of the current function's Captures.
	Upvalue struct {
		Name  string
		Index int
	}
	// Global refers to a global variable.
	Global struct {
		Name string
		Line int
	}
	// Index is Object[Key].
	Index struct {
		Object, Key Expression
		Line        int
	}
	// Call is Callee(Arguments), or Callee:Method(Arguments) if Method is not empty.
	Call struct {
		Callee    Expression
		Method    string
		Arguments []Expression
		Line      int
	}
	// Parenthesized truncates Inner to one value.
	Parenthesized struct{ Inner Expression }
	// Unary applies a prefix operator.
	Unary struct {
		Operator string
		Operand  Expression
		Line     int
	}
	// Binary applies an infix operator.
	Binary struct {
		Operator    string
		Left, Right Expression
		Line        int
	}
	// Constructor creates a table.
	Constructor struct{ Fields []Field }
	// Function is a function literal or a whole chunk.
	Function struct {
		Parameters []*Variable
		IsVariadic bool
		UsesVararg bool
		// ArgTable is the implicit local "arg" of a variadic function literal. It holds the extra arguments unless UsesVararg.
		ArgTable  *Variable
		Captures  []Expression // a Local or an Upvalue of the enclosing function for each upvalue
		SlotCount int
		Body      []Statement
	}
)

// Field is an element of a Constructor. Key is nil for a positional element.
type Field struct {
	Key, Value Expression
	Line       int
}

// Statement is a pointer to one of the statement nodes, or to a Call.
type Statement interface{ markStatement() }

// The statement nodes.
type (
	// Declaration is "local Variables = Values".
	Declaration struct {
		Variables []*Variable
		Values    []Expression
	}
	// LocalFunction is "local function", whose Variable is in scope in Function.
	LocalFunction struct {
		Variable *Variable
		Function *Function
	}
	// Assignment is "Targets = Values".
	Assignment struct {
		Targets, Values []Expression
		Line            int
	}
	// Do is a nested block.
	Do struct{ Body []Statement }
	// If runs the body of the first clause whose condition is true, or Else.
	If struct {
		Clauses []Clause
		Else    []Statement
	}
	// While is a loop that tests its condition first.
	While Clause
	// Repeat is a loop that ends when its condition is true after the body.
	Repeat Clause
	// NumericFor is "for Variable = Start, Limit, Step".
	NumericFor struct {
		Variable           *Variable
		Start, Limit, Step Expression
		Body               []Statement
		Line               int
	}
	// GenericFor is "for Variables in Values".
	GenericFor struct {
		Variables []*Variable
		Values    []Expression
		Body      []Statement
		Line      int
	}
	// Return ends a function.
	Return struct{ Values []Expression }
	// Break ends the innermost loop.
	Break struct{}
)

// Clause is a condition and the block that it controls.
type Clause struct {
	Condition Expression
	Body      []Statement
}

func (*Constant) markExpression()      {}
func (*Vararg) markExpression()        {}
func (*Local) markExpression()         {}
func (*Upvalue) markExpression()       {}
func (*Global) markExpression()        {}
func (*Index) markExpression()         {}
func (*Call) markExpression()          {}
func (*Parenthesized) markExpression() {}
func (*Unary) markExpression()         {}
func (*Binary) markExpression()        {}
func (*Constructor) markExpression()   {}
func (*Function) markExpression()      {}

func (*Call) markStatement()          {}
func (*Declaration) markStatement()   {}
func (*LocalFunction) markStatement() {}
func (*Assignment) markStatement()    {}
func (*Do) markStatement()            {}
func (*If) markStatement()            {}
func (*While) markStatement()         {}
func (*Repeat) markStatement()        {}
func (*NumericFor) markStatement()    {}
func (*GenericFor) markStatement()    {}
func (*Return) markStatement()        {}
func (*Break) markStatement()         {}
