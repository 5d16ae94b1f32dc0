package kv

import (
	"errors"
	"os"
	"time"
)

// A large file is not read through each time that it is opened. Reads check what they use, but nothing reads a mirror until the
// store is lost. So opening reads a large file too if nothing has for a day, or if damage has been met in it, which it can then mend.

// maxCheckedBytes is the largest file that is always read through, which takes about a tenth of a second. Tests lower it.
var maxCheckedBytes int64 = 32 << 20

const (
	maxUnchecked = 24 * time.Hour
	// suspectSuffix ends the name of an empty file that marks a large one as damaged, since nothing may be written to that.
	suspectSuffix = ".suspect"
)

func (f *file) exceeds(bytes int64) bool {
	info, err := os.Stat(f.path)
	return err == nil && info.Size() > bytes
}

func (f *file) isSuspect() bool {
	info, err := os.Lstat(f.path + suspectSuffix)
	return err == nil && info.Size() == 0
}

// suspect marks a large file, if it can. If not, the day's check finds the damage again.
func (f *file) suspect() {
	if !f.exceeds(maxCheckedBytes) {
		return
	}
	if mark, err := os.OpenFile(f.path+suspectSuffix, os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		mark.Close()
	}
}

// FinishChecks must follow [DB.OpenMirror]. It checks the devices of the files that have been read through, or else calls [DB.Verify] if that is due.
func (db *DB) FinishChecks() (err error) {
	for _, f := range db.files() {
		if !f.isLarge && f.isSuspect() {
			os.Remove(f.path + suspectSuffix)
		}
	}
	if !db.IsLarge() {
		db.state.Checked = time.Now().Unix()
	} else if time.Since(time.Unix(db.state.Checked, 0)).Abs() > maxUnchecked {
		return db.Verify()
	}
	for _, f := range db.files() {
		if !f.isLarge {
			err = errors.Join(err, db.checkDevice(f))
		}
	}
	return err
}

// noteChecked leaves the time to be saved by the next commit, unless the next opening would go by it.
func (db *DB) noteChecked() error {
	return db.exclusively(func() error {
		if db.state.Checked = time.Now().Unix(); !db.IsLarge() || db.Err() != nil {
			return nil
		}
		return db.saveState()
	})
}
