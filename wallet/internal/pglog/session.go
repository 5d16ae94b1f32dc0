package pglog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
)

const (
	// outagePatience is how long a call goes on trying, which covers a failover of the database.
	outagePatience = 20 * time.Second
	// A try is given up after a time that doubles between these, and that has more for what it carries.
	firstPatience, longestPatience = time.Second, 8 * time.Second
	slowestBytesPerSecond          = 8 << 20
	retryInterval                  = 100 * time.Millisecond
	// failedServerDelay lets any other primary go before the one that has just failed, which may have been replaced.
	failedServerDelay = 300 * time.Millisecond
)

var (
	// ErrOneServer means that the database would report a commit that no second server has.
	ErrOneServer = errors.New("the database does not wait for a second server, so losing one machine could lose money: set synchronous_standby_names, with max_wal_senders above 0 and fsync on")
	// ErrAway means that no server has answered for some time.
	ErrAway = errors.New("the database does not answer, or cannot commit for want of a synchronous standby")
)

// settings hold whatever the server's own are. The last three end a session whose machine has gone, and so free its locks.
const settings = `SET synchronous_commit = on; SET default_transaction_isolation = 'read committed'; SET statement_timeout = 0;
	SET client_min_messages = warning; SET tcp_keepalives_idle = 1; SET tcp_keepalives_interval = 1; SET tcp_keepalives_count = 2`

// A session is a connection to whichever server is the primary, made anew after any failure.
type session struct {
	servers   []*pgx.ConnConfig
	oneServer bool

	conn     *pgx.Conn
	server   *pgx.ConnConfig // that of the last connection
	warning  error           // the last that the server gave during a try
	lastSent time.Time       // when the last try began
}

// parseServers returns a configuration for each server. pgx would try them in turn, and so wait for one that has died.
func parseServers(address string) (servers []*pgx.ConnConfig, _ error) {
	if address == "" {
		return nil, errors.New("the database has no address")
	}
	all, err := pgx.ParseConfig(address)
	if err != nil {
		return nil, fmt.Errorf("write the database's address as postgres://USER@HOST:PORT,HOST:PORT/NAME: %w", err)
	}
	for _, way := range slices.Insert(all.Fallbacks, 0, &pgconn.FallbackConfig{Host: all.Host, Port: all.Port, TLSConfig: all.TLSConfig}) {
		if last := len(servers) - 1; last >= 0 && servers[last].Host == way.Host && servers[last].Port == way.Port { // with TLS, and without
			servers[last].Fallbacks = append(servers[last].Fallbacks, way)
			continue
		}
		one := all.Copy()
		one.Host, one.Port, one.TLSConfig, one.Fallbacks = way.Host, way.Port, way.TLSConfig, nil
		one.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
		servers = append(servers, one)
	}
	return servers, nil
}

// Close drops the connection.
func (s *session) Close() {
	if s.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), retryInterval)
		defer cancel()
		s.conn.Close(ctx)
		s.conn = nil
	}
}

// isLasting reports whether another try would meet the same error: of the user's rights, the database's name, the tables or the data.
func isLasting(err error) bool {
	refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
	return isRefusal && slices.Contains([]string{"22", "23", "28", "3D", "3F", "42", "54"}, refusal.Code[:min(2, len(refusal.Code))]) ||
		errors.Is(err, ErrOneServer) || errors.Is(err, pgx.ErrNoRows)
}

// connect asks every server at once, until one says that it is the primary.
func (s *session) connect(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failed, errs := s.server, make([]error, len(s.servers))
	var dialling sync.WaitGroup
	var first sync.Once
	for i, server := range s.servers {
		dialling.Go(func() {
			if server == failed && len(s.servers) > 1 {
				sleep.For(ctx, failedServerDelay)
			}
			for ; ctx.Err() == nil; sleep.For(ctx, retryInterval) {
				conn, err := s.dial(ctx, server)
				if err == nil {
					if first.Do(func() { s.conn, s.server, conn = conn, server, nil }); conn != nil {
						conn.Close(ctx)
					}
					cancel()
				} else if errs[i] == nil || ctx.Err() == nil {
					errs[i] = err
				}
				if isLasting(err) {
					return
				}
			}
		})
	}
	if dialling.Wait(); s.conn != nil {
		return nil
	}
	return errors.Join(append(errs, ctx.Err())...)
}

func (s *session) dial(ctx context.Context, server *pgx.ConnConfig) (*pgx.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, longestPatience/2)
	defer cancel()
	config, warns := server.Copy(), false
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		if warns && n.SeverityUnlocalized == "WARNING" {
			s.warning = errors.New(n.Message)
		}
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, settings); err != nil {
		conn.Close(ctx)
		return nil, err
	}
	warns = true
	return conn, nil
}

// do runs try, which carries about so many bytes, until it succeeds or cannot.
func (s *session) do(ctx context.Context, bytes int, try func(context.Context, *pgx.Conn) error) error {
	carrying := time.Duration(bytes) * time.Second / slowestBytesPerSecond
	patient, cancel := context.WithTimeout(ctx, outagePatience+carrying)
	defer cancel()
	for timeouts := 0; ; {
		var err error
		if s.conn == nil {
			err = s.connect(patient)
		}
		if err == nil {
			once, cancel := context.WithTimeout(patient, timing.Backoff(firstPatience+carrying, longestPatience+carrying, timeouts))
			s.warning, s.lastSent = nil, time.Now()
			if err = try(once, s.conn); once.Err() != nil {
				timeouts++
			}
			cancel()
		}
		if err == nil {
			return nil
		}
		switch s.Close(); {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case isLasting(err):
			return err
		case !sleep.For(patient, retryInterval):
			return fmt.Errorf("%w (%v)", ErrAway, err)
		}
	}
}

// read scans the one row of a query.
func (s *session) read(ctx context.Context, query string, args []any, into ...any) error {
	return s.do(ctx, 0, func(ctx context.Context, c *pgx.Conn) error { return c.QueryRow(ctx, query, args...).Scan(into...) })
}

// safetyQuery asks whether a commit would wait for a second server.
func (s *session) safetyQuery() string {
	if s.oneServer {
		return `SELECT true`
	}
	return `SELECT current_setting('synchronous_standby_names') <> '' AND current_setting('max_wal_senders') <> '0'
		AND current_setting('synchronous_commit') = 'on' AND current_setting('fsync') = 'on'`
}

// write commits a statement, which must be harmless to repeat, and scans its row if it gives one. It reports whether the statement met any row.
//
// PostgreSQL reports a commit that no standby has in two cases: with a warning if its wait was cancelled, and with none if the setting was
// emptied meanwhile. So a warning is a failure, and the setting is read both before the commit and after it, all in one round trip.
func (s *session) write(ctx context.Context, bytes int, statement string, args []any, into ...any) (met bool, _ error) {
	err := s.do(ctx, bytes, func(ctx context.Context, c *pgx.Conn) error {
		var safeBefore, safeAfter bool
		batch := new(pgx.Batch)
		batch.Queue(`BEGIN`)
		batch.Queue(s.safetyQuery()).QueryRow(func(row pgx.Row) error { return row.Scan(&safeBefore) })
		batch.Queue(statement, args...).Query(func(rows pgx.Rows) error {
			tag, err := pgx.ForEachRow(rows, into, func() error { return nil })
			met = tag.RowsAffected() > 0
			return err
		})
		batch.Queue(`COMMIT`)
		batch.Queue(s.safetyQuery()).QueryRow(func(row pgx.Row) error { return row.Scan(&safeAfter) })
		if err := c.SendBatch(ctx, batch).Close(); err != nil {
			return err
		} else if !safeBefore || !safeAfter {
			return ErrOneServer
		}
		return s.warning
	})
	return met && err == nil, err
}
