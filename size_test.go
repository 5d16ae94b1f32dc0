package kestrel

import (
	"go/ast"
	"path"
	"strings"
	"testing"
)

// maxMethods bounds how much code can reach into one type's state.
const maxMethods = 50

// typeName returns the folder and name of one of our types, or of a pointer to one.
func (s source) typeName(expr ast.Expr) string {
	switch expr := expr.(type) {
	case *ast.Ident:
		return s.dir + "." + expr.Name
	case *ast.StarExpr:
		return s.typeName(expr.X)
	case *ast.IndexExpr:
		return s.typeName(expr.X)
	case *ast.SelectorExpr:
		for _, imported := range s.imports {
			if dir, ours := strings.CutPrefix(imported, module); ours && path.Base(dir) == expr.X.(*ast.Ident).Name {
				return dir + "." + expr.Sel.Name
			}
		}
	}
	return ""
}

// A type's methods are its own, the functions of its package that take it as their first
// argument, and those of the types that it embeds, as far as it can call them.
func TestNoTypeHasTooManyMethods(t *testing.T) {
	own, embedded := map[string][]string{}, map[string][]string{}
	for _, s := range sources(t) {
		ast.Inspect(s.File, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.FuncDecl:
				first := n.Recv
				if first == nil {
					first = n.Type.Params
				}
				if len(first.List) > 0 {
					if name := s.typeName(first.List[0].Type); strings.HasPrefix(name, s.dir+".") {
						own[name] = append(own[name], n.Name.Name)
					}
				}
			case *ast.TypeSpec:
				if fields, ok := n.Type.(*ast.StructType); ok {
					for _, field := range fields.Fields.List {
						if name := s.typeName(n.Name); field.Names == nil {
							embedded[name] = append(embedded[name], s.typeName(field.Type))
						}
					}
				}
			}
			return true
		})
	}
	dirOf := func(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }
	for name := range own {
		methods := map[string]bool{}
		for reached := []string{name}; len(reached) > 0; reached = append(reached[1:], embedded[reached[0]]...) {
			for _, method := range own[reached[0]] {
				if ast.IsExported(method) || dirOf(reached[0]) == dirOf(name) {
					methods[method] = true
				}
			}
		}
		if len(methods) > maxMethods {
			t.Errorf("%s has %d methods, and the limit is %d: split it into parts that own their state", name, len(methods), maxMethods)
		}
	}
}

func TestEveryPackageSaysWhatItIsFor(t *testing.T) {
	described := map[string]bool{}
	for _, s := range sources(t) {
		described[s.dir] = described[s.dir] || s.Doc != nil || ast.IsGenerated(s.File)
	}
	for dir, has := range described {
		if !has {
			t.Errorf("%s has no package comment", dir)
		}
	}
}
