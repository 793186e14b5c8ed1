package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestProductionCodeImportsNothingFromLab(t *testing.T) {
	const root = "../../"
	exempt := regexp.MustCompile(`_test\.go$|^(internal/lab|test)/|^cmd/mixledger/(bench|audit|localnet)\w*\.go$`)
	checkedCount := 0
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		name := strings.TrimPrefix(filepath.ToSlash(path), root)
		if err != nil || filepath.Ext(name) != ".go" || exempt.MatchString(name) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		checkedCount++
		for _, imported := range file.Imports {
			if strings.Contains(imported.Path.Value, "/internal/lab/") {
				t.Errorf("%s imports %s", name, imported.Path.Value)
			}
		}
		return nil
	})
	if err != nil || checkedCount < 100 {
		t.Fatalf("checked %d files; error %v", checkedCount, err)
	}
}
