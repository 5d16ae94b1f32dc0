package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"unsafe"
)

// A drive is the directory at which an ext4 image is mounted, so that a power cut can lose what was not synced. It needs root.
type drive string

// run runs a shell command with the directory as $1. It is never interrupted, so that a run which is cut short still unmounts.
func (d drive) run(script string) error {
	_, err := command(context.Background(), "sh", "-c", script, "sh", string(d))
	return err
}

func (d drive) create() error {
	return d.run(`mkdir "$1" && truncate -s 4G "$1.image" && mkfs.ext4 -q "$1.image" && mount -o loop "$1.image" "$1"`)
}

func (d drive) remount() error { return d.run(`umount "$1" && mount -o loop "$1.image" "$1"`) }

func (d drive) unmount() error { return d.run(`umount "$1"`) }

// cutPower lets nothing more reach the image. It first writes a byte that it does not sync, by which lostWrites can tell that the cut worked.
func (d drive) cutPower() error {
	root, err := os.Open(string(d))
	if err != nil {
		return err
	}
	defer root.Close()
	var own, parent syscall.Stat_t
	if syscall.Fstat(int(root.Fd()), &own) != nil || syscall.Stat(string(d)+".image", &parent) != nil || own.Dev == parent.Dev {
		return fmt.Errorf("no image is mounted at %s, so a cut would stop the machine's own disk", d)
	}
	if err := os.WriteFile(d.unsynced(), []byte{1}, 0o600); err != nil {
		return err
	}
	const shutdown = 0x8004587d // EXT4_IOC_SHUTDOWN
	noLogFlush := uint32(2)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, root.Fd(), shutdown, uintptr(unsafe.Pointer(&noLogFlush))); errno != 0 {
		return fmt.Errorf("cutting the power of %s: %w", d, errno)
	}
	return nil
}

func (d drive) unsynced() string { return filepath.Join(string(d), "unsynced") }

// lostWrites reports whether the last cut lost its byte, once the drive is mounted again.
func (d drive) lostWrites() bool {
	defer os.Remove(d.unsynced())
	kept, _ := os.ReadFile(d.unsynced())
	return len(kept) == 0
}

// makeDrives gives each site a drive, and moves its replicas' directories there before their first start.
func (l *local) makeDrives() error {
	out, err := filepath.Abs(l.out)
	if err != nil {
		return err
	}
	l.drives = map[rune]drive{}
	for _, site := range sites {
		d := drive(filepath.Join(out, "drive-"+string(site)))
		if err := d.create(); err != nil {
			return fmt.Errorf("the plan unsynced needs root, loop devices and mkfs.ext4: %w", err)
		}
		l.drives[site] = d
		for _, m := range l.replicas(string(site)) {
			if _, err := command(l.ctx, "sh", "-c", `mv "$1" "$2" && ln -s "$2" "$1" && sync -f "$2"`, "sh", filepath.Dir(m.disk()), filepath.Join(string(d), m.name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeDrives leaves the images if they are to be kept.
func (l *local) removeDrives(keep bool) {
	for _, d := range l.drives {
		err := d.unmount()
		if err == nil && !keep {
			err = d.run(`rmdir "$1" && rm "$1.image"`)
		}
		if err != nil {
			log.Print(err)
		}
	}
}

func (s rebooter) losingUnsyncedWrites() []func() error {
	return []func() error{s.loseUnsyncedWrites(5, 0), s.loseUnsyncedWrites(3, 2), s.loseUnsyncedWrites(2, 0), s.loseUnsyncedWrites(5, 0)}
}

// loseUnsyncedWrites cuts the power of the leading sites at one moment. Some others may have been away, and so lack the last payments.
func (s rebooter) loseUnsyncedWrites(count, away int) func() error {
	return func() (err error) {
		l, order := s.cluster, s.ranked()
		dark, absent := order[:count], order[count:count+away]
		s.spell(fmt.Sprintf("sites %s lose their unsynced writes, with %d others away", dark, away), 0, func(context.Context) {
			l.kill(l.at(absent))
			s.untilSettling()
			sleep(s.ctx, between(s.rng, 0, 3000))
			for site := range strings.SplitSeq(dark, "") {
				defer l.record.harm(site)() // a reboot is held to thirty seconds, and not to ten
			}
			resume := l.pauseNow(l.at(dark)) // so that no node sees its disk fail
			for _, site := range dark {
				err = errors.Join(err, l.drives[site].cutPower())
			}
			l.kill(l.at(dark))
			resume()
			lost := 0
			for _, site := range dark {
				if err = errors.Join(err, l.drives[site].remount()); l.drives[site].lostWrites() {
					lost++
				}
			}
			l.record.claimed(lost > 0, "%d of %d drives lost a write that was not synced", lost, count)
			err = errors.Join(err, l.reboot(dark))
			l.start(l.at(dark + absent))
			s.paymentsResume("their start")
			s.load.running.Go(s.load.askAgain)
		})
		return err
	}
}
