package client_test

import (
	"context"
	"fmt"
	"log"
	"sync"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

// spend returns the bytes of a payment that hands a whole coin to a shop.
func spend(info client.Info, index uint16) []byte {
	alice, shop := money.KeyFromSeed(money.Seed{1}), money.KeyFromSeed(money.Seed{2})
	p := money.Payment{
		Network: info.Network,
		Expiry:  info.Expiry(),
		Inputs:  []money.Coin{{Index: index, Output: money.Output{Owner: alice.Owner(), Value: 250}}},
		Outputs: []money.Output{{KeyVersion: info.KeyVersion, Owner: shop.Owner(), Value: 250}},
	}
	info.Steer(&p)
	p.Sign(alice)
	return p.Encode()
}

func ExampleClient_Submit() {
	// A provider would list the five sites' validators, and get Config.TLS from client.LoadTLS.
	sites, config := startFakeCluster()
	defer sites.stop()

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	c, err := client.Dial(ctx, config)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	raw := spend(c.Info(), 0) // save these bytes before sending them
	result, err := c.Submit(ctx, raw)
	if err != nil {
		log.Fatal("no final answer yet; submit the same bytes later: ", err)
	}
	fmt.Println(result)
	// Output: confirmed
}

func ExampleClient_Send() {
	sites, config := startFakeCluster()
	defer sites.stop()
	c, err := client.Dial(context.Background(), config)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	var pending sync.WaitGroup
	answers := make(map[string]int) // callbacks never overlap, so they need no lock
	for i := range uint16(100) {
		pending.Add(1)
		err := c.Send(client.Request{
			Payment:  spend(c.Info(), i),
			Deadline: time.Now().Add(30 * time.Second),
			Done: func(result client.Result) {
				answers[result.String()]++
				pending.Done()
			},
		})
		if err != nil {
			log.Fatal(err)
		}
	}
	pending.Wait()
	fmt.Println(answers)
	// Output: map[confirmed:100]
}
