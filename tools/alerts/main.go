// Alerts says which alerts Prometheus would raise for a cluster that went on as it is, without waiting that long.
//
//	alerts RULES DURATION < SCRAPES
//
// Its input is JSON with two scrapes of every node, as {"Before": {"n1": "..."}, "After": {...}}. A node that
// did not answer has an empty text. The time between the two is stretched to DURATION: the counters rise evenly,
// and every other metric has its later value throughout. Prometheus's own engine then evaluates the rules over
// that time. The output is JSON too, with the summary of each alert that is firing at the end, by name.
//
// It is a module of its own, so that Switchyard does not depend on Prometheus's server.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/model/textparse"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/teststorage"
)

// interval is the time between two scrapes, and between two evaluations.
const interval = 30 * time.Second

type scrapes struct{ Before, After map[string]string }

func main() {
	log.SetFlags(0)
	if len(os.Args) != 3 {
		log.Fatal("usage: alerts RULES DURATION < SCRAPES")
	}
	var in scrapes
	duration, err := time.ParseDuration(os.Args[2])
	if err := errors.Join(err, json.NewDecoder(os.Stdin).Decode(&in)); err != nil {
		log.Fatal(err)
	}
	firing, err := evaluate(os.Args[1], in, int(duration/interval))
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(firing)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func evaluate(file string, in scrapes, steps int) (map[string]string, error) {
	alerts, err := load(file)
	if err != nil {
		return nil, err
	}
	db, err := teststorage.NewWithError()
	if err != nil {
		return nil, err
	}
	defer db.Close()
	ctx, start := context.Background(), time.Now()
	at := func(step int) time.Time { return start.Add(time.Duration(step) * interval) }
	samples := db.Appender(ctx)
	for instance := range in.After {
		if err := stretch(samples, instance, in, steps, at); err != nil {
			return nil, fmt.Errorf("the metrics of %s: %w", instance, err)
		}
	}
	if err := samples.Commit(); err != nil {
		return nil, err
	}

	query := rules.EngineQueryFunc(promql.NewEngine(promql.EngineOpts{MaxSamples: 1e7, Timeout: time.Minute}), db)
	firing := map[string]string{}
	for _, rule := range alerts {
		for step := range steps + 1 {
			if _, err := rule.Eval(ctx, 0, at(step), query, nil, 0); err != nil {
				return nil, fmt.Errorf("%s: %w", rule.Name(), err)
			}
		}
		for _, alert := range rule.ActiveAlerts() {
			if alert.State == rules.StateFiring {
				firing[rule.Name()] = alert.Annotations.Get("summary")
			}
		}
	}
	return firing, nil
}

func load(file string) (alerts []*rules.AlertingRule, _ error) {
	promQL, logger := parser.NewParser(parser.Options{}), slog.Default()
	groups, errs := rulefmt.ParseFile(file, false, model.UTF8Validation, promQL, logger)
	if len(errs) > 0 {
		return nil, errors.Join(errs...)
	}
	for _, group := range groups.Groups {
		for _, r := range group.Rules {
			expression, err := promQL.ParseExpr(r.Expr)
			if err != nil {
				return nil, err
			}
			alerts = append(alerts, rules.NewAlertingRule(r.Alert, expression, time.Duration(r.For), time.Duration(r.KeepFiringFor),
				labels.FromMap(r.Labels), labels.FromMap(r.Annotations), labels.EmptyLabels(), "", true, logger))
		}
	}
	return alerts, nil
}

// stretch stores one node's samples for every step.
func stretch(to storage.Appender, instance string, in scrapes, steps int, at func(int) time.Time) error {
	before, err := parse(instance, in.Before[instance])
	if err != nil {
		return err
	}
	after, err := parse(instance, in.After[instance])
	if err != nil {
		return err
	}
	for key, s := range after {
		first := s.value
		if s.counts {
			if first = before[key].value; first > s.value {
				first = 0 // The node has restarted.
			}
		}
		for step := range steps + 1 {
			if _, err := to.Append(0, s.labels, at(step).UnixMilli(), first+(s.value-first)*float64(step)/float64(steps)); err != nil {
				return err
			}
		}
	}
	return nil
}

type sample struct {
	labels labels.Labels
	value  float64
	// counts is set for a counter, and for the parts of a histogram.
	counts bool
}

// parse adds what Prometheus does to a scrape: the target's labels, and the series "up".
func parse(instance, text string) (map[string]sample, error) {
	if text == "" {
		text = "# TYPE up gauge\nup 0\n"
	} else {
		text += "# TYPE up gauge\nup 1\n"
	}
	samples, counts := map[string]sample{}, false
	for p := textparse.NewPromParser([]byte(text), labels.NewSymbolTable(), false); ; {
		switch entry, err := p.Next(); {
		case errors.Is(err, io.EOF):
			return samples, nil
		case err != nil:
			return nil, err
		case entry == textparse.EntryType:
			_, kind := p.Type()
			counts = kind == model.MetricTypeCounter || kind == model.MetricTypeHistogram
		case entry == textparse.EntrySeries:
			var own labels.Labels
			key, _, value := p.Series()
			p.Labels(&own)
			samples[string(key)] = sample{labels.NewBuilder(own).Set("job", "switchyard").Set("instance", instance).Labels(), value, counts}
		}
	}
}
