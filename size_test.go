package kestrel

import (
	"cmp"
	"go/ast"
	"path"
	"slices"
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

// A census holds what the limit on methods needs to know of each type.
type census struct {
	own      map[string][]string // its methods, and the functions of its package that take it as their first argument
	embedded map[string][]string
	holds    map[string][]string // the types of its package that its fields name, in any way
	pointsAt map[string][]string // those to which it has a plain pointer
}

func takeCensus(all []source) census {
	c := census{map[string][]string{}, map[string][]string{}, map[string][]string{}, map[string][]string{}}
	for _, s := range all {
		ast.Inspect(s.File, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.FuncDecl:
				first := cmp.Or(n.Recv, n.Type.Params)
				if len(first.List) > 0 {
					if name := s.typeName(first.List[0].Type); strings.HasPrefix(name, s.dir+".") {
						c.own[name] = append(c.own[name], n.Name.Name)
					}
				}
			case *ast.TypeSpec:
				if fields, ok := n.Type.(*ast.StructType); ok {
					for _, field := range fields.Fields.List {
						c.noteField(s, s.typeName(n.Name), field)
					}
				}
			}
			return true
		})
	}
	return c
}

func (c census) noteField(s source, of string, field *ast.Field) {
	if field.Names == nil {
		c.embedded[of] = append(c.embedded[of], s.typeName(field.Type))
	}
	if _, pointer := field.Type.(*ast.StarExpr); pointer {
		c.pointsAt[of] = append(c.pointsAt[of], s.typeName(field.Type))
	}
	ast.Inspect(field.Type, func(n ast.Node) bool {
		if name, ok := n.(*ast.Ident); ok {
			c.holds[of] = append(c.holds[of], s.typeName(name))
		}
		_, foreign := n.(*ast.SelectorExpr)
		return !foreign
	})
}

// reach returns a type, and all that some relation leads to from it.
func reach(name string, relation map[string][]string) []string {
	reached := []string{name}
	for i := 0; i < len(reached); i++ {
		for _, next := range relation[reached[i]] {
			if !slices.Contains(reached, next) {
				reached = append(reached, next)
			}
		}
	}
	return reached
}

// methods counts a type's own, those of the types that it embeds as far as it can call them, and those
// of its parts that point back at it. Such a part can reach all of its owner's state, so it divides nothing.
func (c census) methods(name string) int {
	dirOf := func(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }
	callable, embedded := map[string]bool{}, reach(name, c.embedded)
	for _, inner := range embedded {
		for _, method := range c.own[inner] {
			if ast.IsExported(method) || dirOf(inner) == dirOf(name) {
				callable[method] = true
			}
		}
	}
	count := len(callable)
	for _, part := range reach(name, c.holds) {
		if !slices.Contains(embedded, part) && slices.Contains(c.pointsAt[part], name) {
			count += len(c.own[part])
		}
	}
	return count
}

func TestNoTypeHasTooManyMethods(t *testing.T) {
	c := takeCensus(sources(t))
	for name := range c.own {
		if methods := c.methods(name); methods > maxMethods {
			t.Errorf("%s has %d methods, and the limit is %d: split it into parts that own their state", name, methods, maxMethods)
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
