package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
)

// The selector package exists only in the overlay. It holds the ID of the one active mutation of a process and its children.
const (
	selectorVariable  = "ONETRIP_MUTATION"
	selectorDirectory = "internal/mutationselector"
	selectorImport    = `; import "github.com/vurelia/onetrip/` + selectorDirectory + `"`
	selectorSource    = `package mutationselector; import "os"; var ID = os.Getenv("` + selectorVariable + `")`
)

// mutantBranch is a statement at the start of a function. If its mutation is active, it runs the mutated body as a
// function literal and returns. One binary can thus hold many mutants.
type mutantBranch struct {
	offset, importOffset int // in the original file
	statement            string
}

// buildBranch returns nil if the mutant needs its own build: if the change is not within one function body, if that
// body calls recover, which has no effect in a nested call, or if the body cannot name the types of its own signature.
func buildBranch(m mutation, original *sourceFile, mutated string) *mutantBranch {
	files, source := token.NewFileSet(), original.content
	file, err := parser.ParseFile(files, original.path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil // The build reports it.
	}
	getOffset := files.File(file.Pos()).Offset
	getText := func(start, end token.Pos) string { return source[getOffset(start):getOffset(end)] }
	for node := range ast.Preorder(file) {
		var receiver *ast.FieldList
		var signature *ast.FuncType
		var body *ast.BlockStmt
		switch function := node.(type) {
		case *ast.FuncDecl:
			receiver, signature, body = function.Recv, function.Type, function.Body
		case *ast.FuncLit:
			signature, body = function.Type, function.Body
		}
		if body == nil {
			continue
		}
		start := files.Position(body.Lbrace + 1)
		statements, hasPrefix := strings.CutPrefix(mutated, source[:start.Offset])
		statements, hasSuffix := strings.CutSuffix(statements, source[getOffset(body.Rbrace):])
		if !hasPrefix || !hasSuffix {
			continue
		}
		parameters, arguments := formatParameters(signature.Params, getText)
		// The line directives make a compiler error name the mutation, and keep the line numbers of the original code.
		literal := fmt.Sprintf("func(%s)%s/*line mutation %q:%d*/%s}", parameters, getText(signature.Params.End(), body.Lbrace+1), m.name, start.Line, statements)
		if _, err := parser.ParseExpr(literal); err != nil || strings.Contains(statements, "recover()") || hasShadowedType(receiver, signature.Params, signature.Results) {
			return nil
		}
		call := literal + "(" + arguments + ")"
		if signature.Results.NumFields() == 0 {
			call += "; return"
		} else {
			call = "return " + call
		}
		return &mutantBranch{start.Offset, getOffset(file.Name.End()),
			fmt.Sprintf("if mutationselector.ID == %q { %s };/*line %s:%d*/", m.getID(), call, filepath.Base(original.path), start.Line)}
	}
	return nil
}

// hasShadowedType reports whether a name that fieldLists declare also occurs in one of their types.
func hasShadowedType(fieldLists ...*ast.FieldList) bool {
	var fields []*ast.Field
	for _, list := range fieldLists {
		if list != nil {
			fields = append(fields, list.List...)
		}
	}
	isUsed := map[string]bool{}
	for _, field := range fields {
		for node := range ast.Preorder(field.Type) {
			if identifier, isIdentifier := node.(*ast.Ident); isIdentifier {
				isUsed[identifier.Name] = true
			}
		}
	}
	return slices.ContainsFunc(fields, func(field *ast.Field) bool {
		return slices.ContainsFunc(field.Names, func(name *ast.Ident) bool { return isUsed[name.Name] })
	})
}

// formatParameters returns the declarations of the parameters that a body can refer to, and the arguments that pass them on.
func formatParameters(parameters *ast.FieldList, getText func(start, end token.Pos) string) (declarations, arguments string) {
	for _, field := range parameters.List {
		for _, name := range field.Names {
			if name.Name == "_" {
				continue
			}
			declarations += name.Name + " " + getText(field.Type.Pos(), field.Type.End()) + ","
			arguments += name.Name
			if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
				arguments += "..."
			}
			arguments += ","
		}
	}
	return declarations, arguments
}

// insertBranches returns source with branches, of which there must be at least one.
func insertBranches(source string, branches []*mutantBranch) string {
	for _, branch := range slices.SortedStableFunc(slices.Values(branches), func(a, b *mutantBranch) int { return cmp.Compare(b.offset, a.offset) }) {
		source = source[:branch.offset] + branch.statement + source[branch.offset:]
	}
	return source[:branches[0].importOffset] + selectorImport + source[branches[0].importOffset:]
}
