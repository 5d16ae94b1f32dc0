package main

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const longestLife = 8 * time.Second // of a command that is being killed

// keepRunning runs a command of the program until ctx ends. While killing lasts, it is killed every few seconds and
// started again, and meanwhile is called while it is down.
func (l *local) keepRunning(ctx, killing context.Context, rng *rand.Rand, name string, meanwhile func(), args ...string) (kills int) {
	logs, err := os.Create(filepath.Join(l.out, name+".log"))
	if err != nil {
		l.record.addMishap(err.Error())
		return 0
	}
	defer logs.Close()
	for ; ctx.Err() == nil; kills++ {
		life, end := context.WithCancel(ctx)
		if killing.Err() == nil {
			time.AfterFunc(between(rng, 1000, int(longestLife.Milliseconds())), end)
		}
		cmd := l.tool(life, args...)
		cmd.Stderr = logs
		if err := cmd.Run(); life.Err() == nil {
			l.record.addMishap(name + " ended by itself: " + errors.Join(err, errors.New("see its log")).Error())
			sleep(ctx, time.Second)
		}
		if end(); ctx.Err() == nil {
			meanwhile()
		}
	}
	return kills - 1
}

// tool prepares a command of the program, with a cache directory that belongs to this run.
func (l *local) tool(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, l.program, args...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "XDG_CACHE_HOME="+filepath.Join(l.dir, "cache"))
	return cmd
}

// An archivist makes the steps that keep and check a backup. It follows docs/backup.md.
type archivist struct {
	*stage
	name string // of its credential and its store
}

func (s archivist) dir() string { return filepath.Join(s.cluster.dir, "store-"+s.name) }

func (s archivist) store() string { return "file://" + s.dir() }

func (s archivist) credential() string {
	return filepath.Join(s.cluster.dir, "credentials", "backup-"+s.name+".pem")
}

// start runs the backup until stop is called, and kills it again and again for some time.
func (s archivist) start(killedFor time.Duration) (stop func(), _ error) {
	l := s.cluster
	_, err := command(s.ctx, l.program, "credential", "issue", "backup", s.name, "--cluster", l.file)
	if err = errors.Join(err, os.Mkdir(s.dir(), 0o700)); err != nil {
		return nil, err
	}
	running, end := context.WithCancel(s.ctx)
	killing, spare := context.WithTimeout(running, killedFor)
	var backup sync.WaitGroup
	rng := s.fork()
	backup.Go(func() {
		kills := l.keepRunning(running, killing, rng, "backup-"+s.name, func() {},
			"backup", "run", "--cluster", l.file, "--credential", s.credential(), "--to", s.store(), "--mount-point", "/", "--base-every", "15s")
		l.record.claimed(kills >= int(killedFor/longestLife), "the backup was killed %d times", kills)
	})
	return inTurn(spare, end, backup.Wait), nil
}

// awaitCurrent waits until the store has a base, and all the log from then until the call.
func (s archivist) awaitCurrent() error {
	for from := time.Now(); ; {
		var store struct {
			CurrentAt time.Time `json:"current_at"`
			Gap       string
		}
		said, passed := s.ask("status")
		if passed && json.Unmarshal([]byte(said), &store) == nil && store.Gap == "" && store.CurrentAt.After(from) {
			return nil
		}
		if !sleep(s.ctx, 500*time.Millisecond) || time.Since(from) > recoveryLimit {
			return errors.New("the backup has not caught up: " + said)
		}
	}
}

// ask runs a command on the store, and returns what it printed, on one line.
func (s archivist) ask(args ...string) (said string, passed bool) {
	text, err := s.cluster.tool(s.ctx, slices.Concat([]string{"backup"}, args, []string{"--cluster", s.cluster.file, "--from", s.store(), "--json"})...).Output()
	return strings.Join(strings.Fields(string(text)), " "), err == nil
}

// keepUnderFaults kills a backup again and again, and strikes two sites meanwhile. Its store must then be sound, and
// agree with what the clients were told. It must stay so when it is pruned, and no flipped bit in it may pass.
func (s archivist) keepUnderFaults() error {
	l := s.cluster
	from := now()
	stop, err := s.start(5 * s.hold)
	if err != nil {
		return err
	}
	defer stop()
	s.last = "faults at two sites, beside a backup that is killed"
	storming, calm := context.WithTimeout(s.ctx, 5*s.hold)
	defer calm()
	s.storm(storming, s.fork(), s.ranked()[:2], 3*time.Second)
	if err := s.recover(); err != nil {
		return err
	}
	sleep(s.ctx, 3*s.hold)
	stop()

	life := span{from, now()}
	for _, args := range [][]string{{"status"}, {"verify"}, {"prune", "--keep", "1s"}, {"verify"}} {
		said, passed := s.ask(args...)
		l.record.claimed(passed, "backup %s passed: %v: %s", args[0], passed, said)
		if passed && args[0] == "verify" {
			err = errors.Join(err, s.noteCut(said, life))
		}
	}
	return errors.Join(err, s.flipBits(3))
}

// noteCut records what the store holds at its audit's cut, which rule 6 then judges like any audit.
func (s archivist) noteCut(verified string, life span) error {
	var cut struct {
		Coins, Minted, Redeemed json.Number
		UnspentValue            json.Number `json:"unspent_value"`
	}
	err := json.Unmarshal([]byte(verified), &cut)
	a := Audit{true, string(cut.UnspentValue), string(cut.Minted), string(cut.Redeemed), string(cut.Coins), life.from, life.to}
	s.cluster.record.add(func(r *Record) { r.Audits = append(r.Audits, a) })
	return err
}

// flipBits spoils some of the store's files, one at a time.
func (s archivist) flipBits(count int) error {
	var paths []string
	err := filepath.WalkDir(s.dir(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasSuffix(path, ".tmp") {
			paths = append(paths, path)
		}
		return err
	})
	for ; count > 0 && err == nil && len(paths) > 0; count-- {
		path := paths[s.rng.IntN(len(paths))]
		content, readErr := os.ReadFile(path)
		if readErr != nil || len(content) == 0 {
			return errors.Join(readErr, errors.New("cannot spoil "+path))
		}
		at := s.rng.IntN(len(content))
		flip := func() error {
			content[at] ^= 1
			return errors.Join(os.Chmod(path, 0o600), os.WriteFile(path, content, 0o600))
		}
		err = flip()
		said, passed := s.ask("verify")
		s.cluster.record.claimed(!passed, "with a bit flipped at byte %d of %s, verify passed: %v: %.300s", at, strings.TrimPrefix(path, s.dir()), passed, said)
		err = errors.Join(err, flip())
	}
	return err
}
