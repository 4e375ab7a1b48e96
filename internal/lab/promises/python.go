//go:build linux

package main

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"github.com/coppicefs/coppice/api"
)

//go:embed visitor.py
var visitorProgram string

// python is doors for the Python package, which races with itself, the SDK and a mount.
type python struct{ doors }

type pythonCall struct {
	Way, Path string
	Data      []byte
	Seen      uint64
}

// interpreter makes a call in a Python process, and gives its exception as the SDK's error of the same meaning.
type interpreter func(pythonCall) ([]byte, error)

func (w *python) start() {
	if command(w.ctx, nil, "python3", "-c", "import sys; sys.exit(sys.version_info < (3, 11))").Run() != nil {
		w.say("NOT RUN: the load python needs python3, of 3.11 or later")
		return
	}
	w.open()
	for _, timeout := range []time.Duration{time.Minute, impatient} {
		ask := w.newInterpreter(timeout)
		w.visitor(60, func(d *door, rng *rand.Rand) { w.byPython(ask, d, rng) })
	}
	h := w.newHand(w.mounts[0])
	w.visitor(200, func(d *door, rng *rand.Rand) { w.byMount(h, d, rng) })
	w.visitor(200, w.bySDK)
}

func (w *python) newInterpreter(timeout time.Duration) interpreter {
	env := append(w.env(), "PYTHONPATH="+binaries+"/python")
	cmd := command(w.ctx, env, "python3", "-P", "-c", visitorProgram, fmt.Sprint(timeout.Seconds()))
	cmd.Stderr = os.Stderr
	in, out := json.NewEncoder(must(cmd.StdinPipe())), json.NewDecoder(must(cmd.StdoutPipe()))
	check(cmd.Start())
	w.atEnd(func() { go func() { _ = cmd.Wait() }() })
	return func(call pythonCall) ([]byte, error) {
		var answer struct {
			Code, Text string
			Data       []byte
		}
		if check(firstOf(in.Encode(call), out.Decode(&answer))); answer.Code != "" {
			return nil, api.Errorf(api.Code(api.Code_value[answer.Code]), call.Path, "%s", answer.Text)
		}
		return answer.Data, nil
	}
}

func (w *python) byPython(ask interpreter, d *door, rng *rand.Rand) {
	get := func() *visit {
		way := oneOf(rng, "read_bytes", "open rb")
		return w.get(d, "Python's "+way, func() ([]byte, error) { return ask(pythonCall{Way: way, Path: d.path}) })
	}
	kind := oneOf(rng, "get", "get", "get", "put", "put", "create", "swap", "delete", "abandon")
	v, from := &visit{Kind: kind, Blob: w.newBlob(d, rng, 0)}, w.now()
	call := pythonCall{Way: kind, Path: d.path, Data: blob(v.Blob)}
	var allowed []result
	switch kind {
	case "get":
		get()
		return
	case "abandon": // It is not recorded, so no order explains a read of its bytes.
		_, err := ask(call)
		w.outcome(err, from, "a file that Python abandons")
		return
	case "put":
		call.Way = oneOf(rng, "write_bytes", "open wb", "transaction")
	case "create":
		call.Way, allowed = "open xb", []result{present}
	case "delete":
		call.Way, allowed = "remove", []result{absent}
	case "swap":
		version, err := ask(pythonCall{Way: "version"})
		saw := get()
		if w.outcome(err, from, "Python's version") != done || saw.Result != done {
			return
		}
		call.Way, call.Seen = "write_bytes", must(strconv.ParseUint(string(version), 10, 64))
		v.Expect, allowed = saw.Blob, []result{absent, refused}
	}
	v.Route = "Python's " + call.Way
	w.try(d, v, func() error { _, err := ask(call); return err }, allowed...)
}
