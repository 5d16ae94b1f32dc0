package coinset

import "kestrel.example/kestrel/internal/storage"

// SaveWhole is the rival of the rolling checkpoint: it copies the whole set at
// one moment, and writes the copy in place of every earlier blob.
func (s *Set) SaveWhole() (storage.Save, error) {
	s.journal.release(len(s.journal.chunks))
	for range s.coins.Parts() {
		if err := s.journalImage(); err != nil {
			return storage.Save{}, err
		}
	}
	return s.Save(), nil
}
