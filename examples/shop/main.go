// Shop sells coffee for Kestrel cash. README.md says how to run it against the demo.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/wallet"
)

const price = 350

func main() {
	dir := flag.String("dir", "kestrel-demo", "the demo's directory")
	address := flag.String("listen", "127.0.0.1:8080", "where to serve")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx, *dir, *address); err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, dir, address string) error {
	config, err := client.LoadConfig(filepath.Join(dir, "cluster.toml"), filepath.Join(dir, "credentials", "provider-default.pem"))
	if err != nil {
		return err
	}
	cluster, err := client.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer cluster.Close()

	// A real shop would give the store a passphrase, and put its mirror on another disk.
	till, err := wallet.OpenOrCreate(filepath.Join(dir, "shop.wallet"), config.Network, cluster.Info().Issuer)
	if err != nil {
		return err
	}
	store := till.Store()
	defer store.Close()
	go store.Maintain(ctx, cluster, func(err error) { log.Print(err) })
	go func() { // so that the "kestrel wallet" commands work while the shop has the file open
		if err := store.Serve(ctx, cluster); err != nil {
			log.Print(err)
		}
	}()

	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	fmt.Printf("The shop is at http://%s\n", listener.Addr())
	return http.Serve(listener, routes(till, cluster))
}

func routes(till *wallet.Wallet, cluster *client.Client) http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, reply func(*http.Request) ([]byte, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if body, err := reply(r); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
			} else {
				w.Write(body)
			}
		})
	}
	// A customer orders, and gets a request to pay.
	handle("POST /orders", func(*http.Request) ([]byte, error) {
		request, err := till.NewRequest(rand.Text(), price, time.Now().Add(10*time.Minute))
		return fmt.Appendln(nil, request.URI()), err
	})
	handle("GET /orders/{reference}/qr.png", func(r *http.Request) ([]byte, error) {
		request, err := till.Request(r.PathValue("reference"))
		if err != nil {
			return nil, err
		}
		code, err := request.QR()
		if err != nil {
			return nil, err
		}
		return code.PNG(), nil
	})
	// The customer pays, and hands in the receipt. Receive succeeds once for each order.
	handle("POST /receipts/{receipt}", func(r *http.Request) ([]byte, error) {
		receipt, err := wallet.ParseReceipt(r.PathValue("receipt"))
		if err != nil {
			return nil, err
		}
		if b, err := till.Balance(); err != nil || b.Err() != nil { // a stale wallet may have forgotten a sale
			return nil, errors.New("the shop is closed")
		}
		request, err := till.Receive(r.Context(), cluster, receipt)
		if err == nil && !request.Paid() {
			err = errors.New("thank you for the tip, but that pays no order")
		}
		return fmt.Appendf(nil, "Here is your coffee, for order %s.\n", request.Reference), err
	})
	// If that reply is lost, the order itself says whether it was paid.
	handle("GET /orders/{reference}", func(r *http.Request) ([]byte, error) {
		request, err := till.Request(r.PathValue("reference"))
		if request.Pending || request.Doubtful { // an old copy of the till may be making a sale again
			err = errors.New("the shop cannot say yet: show the receipt again, or ask the staff")
		}
		return fmt.Appendf(nil, "paid: %t\n", request.Paid()), err
	})
	return mux
}
