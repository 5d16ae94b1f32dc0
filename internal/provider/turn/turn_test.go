package turn

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"
)

func at(epoch, number uint64, tag byte) Turn {
	return Turn{Epoch: epoch, Number: number, Tag: [16]byte{tag}}
}

func TestOnlyOneCopyGoesOn(t *testing.T) {
	var none Turn
	t3, t4, t8, t9 := at(1, 3, 'a'), at(1, 4, 'a'), at(1, 8, 'a'), at(1, 9, 'a')
	for name, c := range map[string]struct {
		held Held
		Advance
		want Verdict
	}{
		"a new store looks":                         {Held{}, Advance{}, Won},
		"a first turn":                              {Held{}, Advance{To: at(1, 1, 'a')}, Won},
		"a second first turn":                       {Held{Turn: at(1, 1, 'a')}, Advance{To: at(1, 1, 'b')}, Lost},
		"a copy from before the first looks":        {Held{Turn: t3}, Advance{From: none, To: none}, Lost},
		"the next turn":                             {Held{Turn: t3}, Advance{From: t3, To: t4}, Won},
		"a repeat":                                  {Held{Turn: t4}, Advance{From: t3, To: t4}, Won},
		"a twin":                                    {Held{Turn: t4}, Advance{From: t3, To: at(1, 4, 'b')}, Lost},
		"a twin that has run ahead":                 {Held{Turn: t4}, Advance{From: t8, To: t9}, Lost},
		"a step back":                               {Held{Turn: t4}, Advance{From: t4, To: t3}, Lost},
		"a copy that is accepted":                   {Held{Turn: t9}, Advance{From: t3, To: at(2, 4, 'b')}, Won},
		"a second that is accepted with it":         {Held{Turn: at(2, 4, 'b')}, Advance{From: t8, To: at(2, 9, 'c')}, Lost},
		"the copy that it deposed":                  {Held{Turn: at(2, 4, 'b')}, Advance{From: t8, To: t9}, Lost},
		"a replay after a restore":                  {Held{Turn: t3, Restore: 7}, Advance{From: t3, To: t4}, Restored},
		"a replay from an earlier restore":          {Held{Turn: t3, Restore: 7}, Advance{From: t3, To: t4, Restore: 6}, Restored},
		"the latest copy after a restore":           {Held{Turn: t3, Restore: 7}, Advance{From: t8, To: t9, Restore: 7}, Won},
		"a copy from before the backup":             {Held{Turn: t8, Restore: 7}, Advance{From: t3, To: t4, Restore: 7}, Lost},
		"a twin that had lost before the backup":    {Held{Turn: t4, Restore: 7}, Advance{From: t3, To: at(1, 4, 'b'), Restore: 7}, Lost},
		"a second copy that names the same restore": {Held{Turn: t4}, Advance{From: t8, To: t9, Restore: 7}, Lost},
	} {
		want := c.held
		if c.want == Won && c.To != c.held.Turn {
			want = Held{Turn: c.To}
		}
		if after, answer := c.held.Decide(c.Advance); answer.Verdict != c.want || after != want {
			t.Errorf("%s: the verdict is %d, want %d, and %+v is held", name, answer.Verdict, c.want, after)
		}
	}
}

func TestTheSignatureCoversEveryByte(t *testing.T) {
	raw := Advance{From: at(1, 1, 1), To: at(1, 2, 2), Restore: 3}.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))).Encode()
	for i := -1; i < len(raw); i++ {
		changed := append([]byte(nil), raw...)
		if i >= 0 {
			changed[i] ^= 1
		}
		if s, err := Decode(changed); err != nil || (s.Verify() == nil) != (i < 0) {
			t.Errorf("with byte %d changed: %v, %v", i, err, s.Verify())
		}
	}
}

func TestAFilterHasWhatEitherHalfHad(t *testing.T) {
	a, b, c := sha256.Sum256([]byte("a")), sha256.Sum256([]byte("b")), sha256.Sum256([]byte("c"))
	if f := (Filter{}).With(a).Union(Filter{}.With(b)); !f.Has(a) || !f.Has(b) || f.Has(c) {
		t.Errorf("the filter is %x", f)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Signed{}.Encode())
	f.Fuzz(func(t *testing.T, raw []byte) {
		if s, err := Decode(raw); err == nil && string(s.Encode()) != string(raw) {
			t.Fatalf("%x came back as %x", raw, s.Encode())
		}
	})
}
