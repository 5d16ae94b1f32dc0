package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// answerSlack is allowed beyond a documented time, for the call itself and the tester's own delays.
const answerSlack = 300 * time.Millisecond

// A prober tries what docs/protocol.md says of single calls, beside the usual load.
type prober struct {
	*stage
	operator *operator
}

func (s prober) steps() (steps []func() error) {
	for _, step := range []func() error{s.speakEveryProtocol, s.timeAStream, s.reachTheLimits, s.searchTheShards, s.meetARation} {
		steps = append(steps, func() error {
			s.last = "a probe"
			return step()
		})
	}
	return append(steps, s.timeRefusals, s.timeALockedCoin)
}

func (s prober) turn() turn { return turn{s.load, s.fork(), now()} }

// coins takes n coins from the pool, which has thousands to spare.
func (s prober) coins(n int) (coins []coin) {
	for t := s.turn(); len(coins) < n && s.ctx.Err() == nil; {
		coins = append(coins, t.take(t.rng, 1)...)
	}
	return coins
}

func (s prober) speakEveryProtocol() error {
	empty, network := make([]byte, 5), []byte(hex.EncodeToString(s.load.network))
	for contentType, request := range map[string][]byte{"application/grpc": empty, "application/grpc-web+proto": empty, "application/proto": nil, "application/json": []byte("{}")} {
		answered := 0
		for _, v := range s.load.streams() {
			if response, err := post(s.ctx, v.provider, v.url+"ProviderService/Info", contentType, bytes.NewReader(request)); err == nil {
				if reply, _ := io.ReadAll(response.Body); bytes.Contains(reply, network) || bytes.Contains(reply, s.load.network) {
					answered++
				}
				response.Body.Close()
			}
		}
		s.cluster.record.claimed(answered == len(sites), "%d validators answered Info in %s", answered, contentType)
	}
	return nil
}

func (s prober) timeAStream() error {
	const lasting, every = 5 * time.Second, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(s.ctx, lasting)
	defer cancel()
	rest, _ := io.Pipe()
	context.AfterFunc(ctx, func() { rest.Close() })
	v, message := s.load.next(), []byte(`{"payments": ["AQ==", "AQ==", "AQ=="]}`)
	request := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	response, err := post(ctx, v.provider, v.url+"ProviderService/SubmitStream", "application/connect+json", io.MultiReader(bytes.NewReader(request), rest))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var reply struct{ Received json.Number }
	var longest time.Duration
	responses := 0
	for head, last := make([]byte, 5), time.Now(); ; responses++ {
		if _, err := io.ReadFull(response.Body, head); err != nil || ctx.Err() != nil {
			break
		}
		longest, last = max(longest, time.Since(last)), time.Now()
		_ = json.NewDecoder(io.LimitReader(response.Body, int64(binary.BigEndian.Uint32(head[1:])))).Decode(&reply) // the claim shows a bad one
	}
	s.cluster.record.claimed(responses >= int(lasting/every)-2 && longest < every+answerSlack && reply.Received == "3",
		"a stream of 3 payments had %d responses in %v, at most %v apart, and said that it had received %s", responses, lasting, longest, reply.Received)
	return nil
}

// reachTheLimits wants a payment at each limit to be confirmed, and one just beyond it to be called invalid.
func (s prober) reachTheLimits() error {
	t := s.turn()
	try := func(what string, valid bool, d draft) []coin {
		class := untimed
		if !valid {
			class = invalid
		}
		p := t.prepare(class, now(), d)
		reason := t.settle(p)
		s.cluster.record.claimed(valid && reason == settled || !valid && isInvalid(reason), "a payment with %s was %s", what, reason)
		if reason == settled {
			return p.outputs
		}
		return d.inputs
	}
	toOne := func(coins []coin, n int, o *owner) draft {
		d := t.transfer(t.rng, coins, n)
		for i := range d.outputs {
			d.outputs[i].owner = o
		}
		return d
	}
	var keys []ed25519.PrivateKey
	for range 17 {
		_, key, _ := ed25519.GenerateKey(nil)
		keys = append(keys, key)
	}
	coins, one := s.coins(8), s.coins(1)
	try("1,025 outputs", false, toOne(coins, 1025, t.owners[1]))
	coins = try("1,024 outputs", true, toOne(coins, 1024, t.owners[1]))
	try("1,025 inputs", false, t.transfer(t.rng, slices.Concat(coins, one), 1))
	coins = try("1,024 inputs", true, t.transfer(t.rng, coins, 1))
	try("an owner of 17 keys", false, toOne(coins, 1, newOwner(17, keys...)))
	coins = try("an owner of 16 keys", true, toOne(coins, 1, newOwner(16, keys[:16]...)))
	t.put(append(try("16 signatures for one coin", true, t.transfer(t.rng, coins, 8)), one...)...)
	for _, n := range []int{maxMessageItems, maxMessageItems + 1} {
		refs := slices.Repeat([]map[string]any{{"expiry": 1, "digest": strings.Repeat("00", 32)}}, n)
		err := t.call(t.next().validator, "ProviderService/Outcomes", map[string]any{"refs": refs}, new(any))
		s.cluster.record.claimed((err == nil) == (n == maxMessageItems), "a question about %d payments had the error %v", n, err)
	}
	return nil
}

// searchTheShards pays a new owner, and looks for its key and its amounts in the files and the memory of one site's nodes.
// The validators must have them, which shows that the search works.
func (s prober) searchTheShards() error {
	t := s.turn()
	public, key, _ := ed25519.GenerateKey(nil)
	d, payee := t.transfer(t.rng, s.coins(20), 12), newOwner(1, key)
	secrets := [][]byte{public, []byte(payee.address)}
	for i, out := range d.outputs {
		d.outputs[i].owner = payee
		secrets = append(secrets, binary.BigEndian.AppendUint64(nil, out.value), binary.LittleEndian.AppendUint64(nil, out.value), binary.AppendUvarint(nil, out.value))
	}
	p := t.prepare(untimed, now(), d)
	defer t.conclude(p, t.settle(p))
	search := func(members []*member) (found, searched int) {
		look := func(b []byte) {
			searched += len(b)
			for _, secret := range secrets {
				found += bytes.Count(b, secret)
			}
		}
		for _, m := range members {
			if m.APIPort != 0 {
				s.load.streams()[slices.IndexFunc(s.load.streams(), func(v *stream) bool { return v.site == m.site })].submitOnce(p)
			}
			eachFile(m.disk(), "*", func(_ string, b []byte) error { look(b); return nil })
			eachMapping(m.process.Load().Pid, look)
		}
		return found, searched
	}
	site := s.ranked()[:1]
	inShards, searched := search(s.cluster.of("shard-", site))
	inValidators, _ := search(s.cluster.of("validator-", site))
	s.cluster.record.claimed(inShards == 0 && inValidators > 0, "a payment's owner and amounts occurred %d times in %d MiB of the leading shards' files and memory, and %d times in a validator",
		inShards, searched>>20, inValidators)
	return nil
}

// eachMapping shows the writable memory of a node, but for the address space that it has only reserved.
func eachMapping(pid int, look func([]byte)) {
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for line := range strings.Lines(string(maps)) {
		var from, to uint64
		var mode string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode); err == nil && mode == "rw-p" && to-from <= 1<<28 {
			if content := make([]byte, to-from); copyMemory(false, pid, uintptr(from), content) == nil {
				look(bytes.Trim(content, "\x00"))
			}
		}
	}
}

// meetARation has a second provider offer one validator three times its rate limit, and then three times its dust.
func (s prober) meetARation() error {
	const limit, seconds, dust = 30, 5, 3000
	for _, args := range [][]string{{"issue", "provider", "small"}, {"limit", "small", fmt.Sprint(limit)}, {"limit", "small", fmt.Sprint(dust), "--dust"}} {
		if _, err := s.operator.operate(append([]string{"credential"}, args...)...); err != nil {
			return err
		}
	}
	config, err := s.cluster.credential("provider", "small")
	if err != nil {
		return err
	}
	sleep(s.ctx, revocationLimit)
	usual := s.load.next()
	v := &validator{ctx: s.ctx, record: s.cluster.record, name: usual.name, site: usual.site, url: usual.url, provider: newHTTPClient(config)}
	err = v.callWith(v.provider, callPatience, "ProviderService/Info", struct{}{}, new(any))
	offer := func(count, outputs int, gap time.Duration) (confirmed int, took time.Duration) {
		var all sync.WaitGroup
		var taken atomic.Int32
		from := time.Now()
		for _, k := range s.coins(count) {
			t := s.turn()
			p := t.prepare(untimed, now(), t.transfer(t.rng, []coin{k}, outputs))
			all.Go(func() {
				if v.submitOnce(p) == settled {
					taken.Add(1)
				}
				t.conclude(p, t.settle(p))
			})
			sleep(s.ctx, gap)
		}
		took = time.Since(from)
		all.Wait()
		return int(taken.Load()), took
	}
	confirmed, took := offer(3*limit*seconds, 1, time.Second/(3*limit))
	s.cluster.record.claimed(confirmed >= limit*seconds/2 && float64(confirmed) <= limit*(took.Seconds()+1.5),
		"a provider with a limit of %d a second offered %d payments in %v, and %d were confirmed", limit, 3*limit*seconds, took, confirmed)
	sleep(s.ctx, 2*time.Second)
	confirmed, _ = offer(3*dust/300, 303, time.Second)
	s.cluster.record.claimed(confirmed > 0 && confirmed*300 <= dust, "a provider with a ration of %d offered %d coins of dust, and added %d", dust, 3*dust, confirmed*300)
	return err
}

// timeRefusals wants every validator to say that it is unavailable within three seconds, when none has a majority.
func (s prober) timeRefusals() error {
	order := s.ranked()
	s.last = fmt.Sprintf("partition %s | %s | %s", order[:2], order[2:4], order[4:])
	defer s.cluster.partition(order[:2], order[2:4], order[4:])()
	s.cluster.during(majorityLost, s.last, func() {
		var all sync.WaitGroup
		for _, v := range s.load.streams() {
			t := s.turn()
			p := t.prepare(untimed, now(), t.transfer(t.rng, s.coins(1), 1))
			all.Go(func() {
				from := time.Now()
				reason := v.submitOnce(p)
				took := time.Since(from)
				s.cluster.record.claimed(reason == "UNAVAILABLE" && took < 3*time.Second+answerSlack, "just after a %s, site %c said %s in %v", s.last, v.site, reason, took)
				s.load.running.Go(func() { t.conclude(p, t.settle(p)) })
			})
		}
		sleep(s.ctx, s.hold)
		all.Wait()
	})
	return nil
}

// timeALockedCoin leaves a payment in doubt at one shard, and looks up its inputs, most of which are locked at the others.
func (s prober) timeALockedCoin() error {
	t, lost := s.turn(), s.ranked()[2:]
	p := t.prepare(untimed, now(), t.transfer(t.rng, s.coins(24), 24))
	s.last = "shard-0 killed at sites " + lost
	defer s.cluster.killNow(s.cluster.of("shard-0-", lost))()
	s.load.running.Go(func() { t.conclude(p, t.settle(p)) })
	var err error
	s.cluster.during(oneGroupLost, s.last, func() {
		sleep(s.ctx, time.Second)
		v, from := t.next(), time.Now()
		_, open := v.readOnce(examinerPatience, p.inputs)
		took := time.Since(from)
		if took >= examinerPatience {
			err = errors.New("a look-up of locked coins had no answer")
		}
		s.cluster.record.claimed(len(open) > 0 && took < 3*time.Second+2*answerSlack, "a look-up of 24 inputs of a payment in doubt said \"try again\" of %d, after %v", len(open), took)
		sleep(s.ctx, s.hold/2)
	})
	return err
}
