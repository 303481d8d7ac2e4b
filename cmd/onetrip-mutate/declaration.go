package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// sourceFile is a Go file that is not a test.
type sourceFile struct{ path, content string }

// declaration is the byte range of a top-level function, method, type, variable or constant.
type declaration struct {
	file       *sourceFile
	start, end int
}

// declarationIndex lists the declarations of each name, in all packages. A method's name does not include its receiver.
type declarationIndex map[string][]declaration

// indexDeclarations parses the directory internal of root.
func indexDeclarations(root string) (declarationIndex, error) {
	index := declarationIndex{}
	return index, filepath.WalkDir(filepath.Join(root, "internal"), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		return index.addFile(path)
	})
}

func (index declarationIndex) addFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	files := token.NewFileSet()
	syntax, err := parser.ParseFile(files, path, content, parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	file, getOffset := &sourceFile{path, string(content)}, files.File(syntax.Pos()).Offset
	ast.Inspect(syntax, func(node ast.Node) bool {
		var names []*ast.Ident
		switch node := node.(type) {
		case *ast.FuncDecl:
			names = []*ast.Ident{node.Name}
		case *ast.TypeSpec:
			names = []*ast.Ident{node.Name}
		case *ast.ValueSpec:
			names = node.Names
		}
		for _, name := range names {
			index[name.Name] = append(index[name.Name], declaration{file, getOffset(node.Pos()), getOffset(node.End())})
		}
		return names == nil
	})
	return nil
}

// findText returns the only occurrence of text that overlaps a declaration with the name anchor.
func (index declarationIndex) findText(anchor, text string) (file *sourceFile, offset int, err error) {
	count := 0
	for _, d := range index[anchor] {
		start := max(0, d.start-len(text)+1)
		overlap := d.file.content[start:min(len(d.file.content), d.end+len(text)-1)]
		if occurrenceCount := strings.Count(overlap, text); occurrenceCount > 0 {
			count, file, offset = count+occurrenceCount, d.file, start+strings.Index(overlap, text)
		}
	}
	if count != 1 {
		return nil, 0, fmt.Errorf("the %d declarations of %s have %d occurrences of %q; expected 1", len(index[anchor]), anchor, count, text)
	}
	return file, offset, nil
}
