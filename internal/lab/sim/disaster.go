package sim

// A disaster is the end of a schedule under the rule "replicated":
//
//	diarists write ─▶ the log's PUTs may hang ─▶ the leader may be cut off ─▶ the register is lost ─▶ recovery ─▶ audit

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/history"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// statedBound is how much of the last writes the documents say can be lost.
const statedBound = 2 * time.Second

// diary is what clients were told before the disaster.
type diary struct {
	mu      sync.Mutex
	entries []diaryEntry // These are in the order of their answers.
	stored  uint64       // Some answer has said that the bucket has this version.
}

// diaryEntry is the creation of a directory that was acknowledged.
type diaryEntry struct {
	path           string
	version        uint64
	sent, answered time.Time
}

func (w *world) disaster(ctx context.Context) {
	d := dice{rand.New(rand.NewPCG(w.seed, 0xd15a))}
	if !w.step(ctx, "choosing the rule", func(ctx context.Context) error {
		return insist(ctx, func() error { return w.setRule(ctx, true) })
	}) {
		return
	}
	told := w.writeUntilDisaster(ctx, d)

	var disks []register.Remains
	survivors := pick(d, 0, 0, 1, w.members/2+1)
	for i, at := range d.Perm(w.members) {
		m := w.machines[at]
		if i < survivors {
			remains, err := register.Salvage(m.disk.Mount(ctx))
			if err != nil {
				w.fail(fmt.Sprintf("the disk of %s: %v", m.address, err))
			}
			w.count("commits salvaged", uint64(len(remains.Parcels)))
			disks = append(disks, remains)
		}
		m.crashTo(nil)
	}
	w.stalls.Store(nil)
	recovered, err := w.recoverTree(ctx, disks)
	if err != nil {
		w.fail(fmt.Sprintf("%s: the recovery failed: %v", history.AuditRule, err))
		return
	}
	w.store.SetFaults(fakestore.Calm())
	w.step(ctx, "audit of the recovered tree", func(ctx context.Context) error {
		if err := w.callRoll(ctx); err != nil {
			return err
		}
		if err := w.auditDiary(ctx, told, recovered, survivors > w.members/2); err != nil {
			w.fail(fmt.Sprintf("%s: after a recovery of version %d: %v", history.AuditRule, recovered, err))
		}
		_, err := w.witness().check(ctx)
		return err
	})
}

// writeUntilDisaster returns once every machine is down.
func (w *world) writeUntilDisaster(ctx context.Context, d dice) *diary {
	told := new(diary)
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for _, m := range w.machines {
		d := d.fork()
		writers.Go(func() { w.keepDiary(ctx, d, m, told) })
	}
	collector := d.fork()
	writers.Go(func() { w.keepCollecting(ctx, collector, w.witness()) })

	time.Sleep(d.between(100*ms, 1500*ms))
	leader := w.leader(ctx, d)
	view, _ := leader.running().member.Watch()
	root, _ := commitlog.DecodeRoot(view.Value)
	hangs := pick(d,
		func(string) bool { return false },
		func(string) bool { return true },
		func(key string) bool { return crc32.ChecksumIEEE([]byte(strings.TrimSuffix(key, spareSuffix)))%8 == 0 },
		func(key string) bool { return !strings.Contains(key, fmt.Sprintf("%x", root.Epoch.Nonce)) },
	)
	w.stalls.Store(new(func(key string) bool { return strings.HasPrefix(key, block.AllLogs) && hangs(key) }))
	if d.chance(3) {
		w.separate(leader)
		defer w.network.Heal()
	}
	time.Sleep(d.between(0, 4*time.Second))
	w.logger.Info("FAULT the register is lost")
	for _, m := range w.machines {
		m.crash()
	}
	return told
}

// keepDiary makes one directory after another, and now and then waits for the bucket.
func (w *world) keepDiary(ctx context.Context, d dice, m *machine, told *diary) {
	c, err := w.connect(ctx, m.address)
	if err != nil {
		return
	}
	defer c.Close()
	for i := 0; retry.Sleep(ctx, d.between(0, 200*ms)); i++ {
		entry := diaryEntry{path: fmt.Sprintf("/diary/%s-%d", m.address, i), sent: time.Now()}
		var stored uint64
		switch d.IntN(40) {
		case 0:
			stored, err = c.AwaitStored(ctx, 0)
		case 1:
			stored, err = c.NameVersion(ctx, fmt.Sprint(m.address, "-", i), 0)
		default:
			entry.version, err = c.Mkdir(ctx, entry.path, client.MkdirOptions{Parents: true})
		}
		if err != nil {
			continue
		}
		entry.answered = time.Now()
		if p := m.running(); p != nil {
			stored = max(stored, p.server.Describe().GetStored())
		}
		told.mu.Lock()
		told.stored = max(told.stored, stored)
		if entry.version != 0 {
			told.entries = append(told.entries, entry)
		}
		told.mu.Unlock()
	}
}

// recoverTree does what 'coppice recover' does, without --accept-loss, and returns the version that it goes on from.
func (w *world) recoverTree(ctx context.Context, disks []register.Remains) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	store := objstore.Retry(writeOnce{w.store, w})
	plan, err := recovery.Survey(ctx, recovery.Config{
		Store: store, Disks: disks, Settle: time.Second + w.storeFaults.LandWithin + w.storeFaults.ListLag,
		Damage: func(damage *api.Damage) { w.logger.Info("the recovery has found", "damage", damage) },
	})
	if err != nil {
		return 0, err
	}
	root, err := plan.Root(ctx, store)
	if err != nil {
		return 0, err
	}
	w.bootAll()
	return plan.Head.Number, server.InitAt(ctx, w.network.Start("operator").Dial, w.addresses()[:w.members], root)
}

// auditDiary compares the recovered tree with what clients were told. If most disks survived, nothing may be lost.
func (w *world) auditDiary(ctx context.Context, told *diary, recovered uint64, mostSurvived bool) error {
	if told.stored > recovered {
		return fmt.Errorf("version %d was said to be stored", told.stored)
	}
	c, err := w.connect(ctx, w.addresses()...)
	if err != nil {
		return err
	}
	defer c.Close()
	var lost []diaryEntry
	for _, entry := range told.entries {
		var info client.Info
		err := insist(ctx, func() (err error) {
			info, err = c.Stat(ctx, entry.path)
			return err
		})
		switch {
		case entry.version <= recovered && err == nil && info.GetAttached() == entry.version:
		case entry.version > recovered && client.Absent(err) && !mostSurvived:
			lost = append(lost, entry)
			if span := entry.sent.Sub(lost[0].answered); span > statedBound {
				return fmt.Errorf("the writes that are lost span %v", span)
			}
		default:
			return fmt.Errorf("version %d made %s, which is now %v, %w", entry.version, entry.path, info.Entry, err)
		}
	}
	w.count("writes lost with the disks", uint64(len(lost)))
	if len(lost) == 0 {
		return nil
	}
	undone := lost[len(lost)-1].version
	err = insist(ctx, func() error {
		_, err := c.RemoveAll(ctx, "/"+w.witness().address, client.Guarded{Seen: undone})
		return err
	})
	if !errors.Is(err, api.Code_CONFLICT) {
		return fmt.Errorf("a delete that was guarded by the lost version %d got: %w", undone, err)
	}
	if _, err := c.AwaitStored(ctx, undone); !errors.Is(err, api.Code_EXPIRED) {
		return fmt.Errorf("a wait for the lost version %d got: %w", undone, err)
	}
	return nil
}
