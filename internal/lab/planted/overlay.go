package planted

import (
	"os"
	"strings"
)

// Overlay applies some edits, written as those of a bug, to the repository at root. It
// puts the changed files in scratch, and returns the file to give to the go command's -overlay.
func Overlay(root, edits, scratch string) (string, error) {
	var change Bug
	for paragraph := range strings.SplitSeq(strings.TrimSpace(edits), "\n\n") {
		e, err := parseEdit(paragraph)
		if err != nil {
			return "", err
		}
		change.edits = append(change.edits, e)
	}
	files, err := change.patch(os.DirFS(root))
	if err != nil {
		return "", err
	}
	v := variant{scratch: scratch}
	return v.overlay(), v.writeOverlay(files)
}
