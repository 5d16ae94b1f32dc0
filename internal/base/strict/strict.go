// Package strict reads the fields of an HTTP request, and refuses any that it does not know.
// A misspelt field would otherwise count as zero, and zero may mean "no limit" or "the first shard".
package strict

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// maxEmptyBytes bounds the body of a request that has no fields there.
const maxEmptyBytes = 4 << 10

// Refused reports whether there is an error, and if so answers the request with it.
func Refused(w http.ResponseWriter, errs ...error) bool {
	err := errors.Join(errs...)
	if err != nil {
		http.Error(w, fmt.Sprintf("invalid_argument: %.300s", err), http.StatusBadRequest)
	}
	return err != nil
}

// Require returns an error that names a field, unless it was given.
func Require(field string, given bool) error {
	if given {
		return nil
	}
	return fmt.Errorf("the field %q is missing", field)
}

// JSON decodes a text that holds one value, with no fields but those of into.
func JSON(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); errors.Is(err, io.EOF) {
		return errors.New("the request has no body")
	} else if err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("something follows the request's JSON")
	}
	return nil
}

// A Field takes the text of one field of a query.
type Field func(text string) error

// Fields are those that a query may have, by name.
type Fields map[string]Field

// Number is a field that holds a whole number.
func Number[N int | int64 | uint64](into *N) Field {
	return func(text string) error {
		if json.Unmarshal([]byte(text), into) != nil {
			return fmt.Errorf("%q is not a whole number in range", text)
		}
		return nil
	}
}

// Text is a field that holds anything.
func Text(into *string) Field {
	return func(text string) error {
		*into = text
		return nil
	}
}

// Query reads a request's query, which may have each of some fields once.
func Query(r *http.Request, fields Fields) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return err
	}
	for name, texts := range query {
		if fields[name] == nil {
			return fmt.Errorf("unknown field %q", name)
		} else if len(texts) > 1 {
			return fmt.Errorf("the field %q is repeated", name)
		} else if err := fields[name](texts[0]); err != nil {
			return fmt.Errorf("the field %q: %w", name, err)
		}
	}
	return nil
}

// OnlyQuery is [Query] for a request whose body must be empty, or a JSON object without fields.
func OnlyQuery(r *http.Request, fields Fields) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxEmptyBytes))
	if err == nil && len(bytes.TrimSpace(body)) > 0 {
		err = JSON(body, &struct{}{})
	}
	return errors.Join(err, Query(r, fields))
}

// NoFields passes on only the requests that have none.
func NoFields(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !Refused(w, OnlyQuery(r, nil)) {
			next(w, r)
		}
	}
}
