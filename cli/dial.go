package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

var (
	// errNoProgress is the cause of a context that ended because --timeout passed.
	errNoProgress  = errors.New("no answer in time")
	errInterrupted = errors.New("interrupted")
)

// dial returns a client of the cluster. The caller closes it.
func (f *clientFlags) dial() (*client.Client, error) {
	if f.timeout <= 0 {
		return nil, errors.New("--timeout must be above zero")
	}
	options, err := f.credentials.options()
	if err != nil {
		return nil, err
	}
	return client.Dial(f.endpoints, options...)
}

// call dials the cluster and runs do, which has --timeout in all.
func (f *clientFlags) call(cmd *cobra.Command, do func(context.Context, *client.Client) error) error {
	c, err := f.dial()
	if err != nil {
		return err
	}
	defer c.Close()
	return f.bounded(cmd, func(ctx context.Context) error { return do(ctx, c) })
}

// bounded gives a call --timeout, and explains its error.
func (f *clientFlags) bounded(cmd *cobra.Command, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(cmd.Context(), f.timeout, errNoProgress)
	defer cancel()
	return f.explain(ctx, do(ctx))
}

// problems asks the cluster what is wrong with it, for a third of --timeout and at most 5 s. It returns nothing if that fails.
func (f *clientFlags) problems() []string {
	c, err := f.dial()
	if err != nil {
		return nil
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), min(f.timeout/3, 5*time.Second))
	defer cancel()
	status, _ := c.StatusPage(ctx, &api.StatusRequest{Limit: 1})
	return status.GetProblems()
}

// explain adds what to do next to the error of a call that was made with ctx.
func (f *clientFlags) explain(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	failure := api.AsError(err)
	switch _, remedy, needsOperator := strings.Cut(err.Error(), api.NeedsOperator); {
	case needsOperator:
		return api.Errorf(failure.Code, "%s%s", api.NeedsOperator, remedy)
	case failure.Code == api.Error_REFUSED && errors.Is(context.Cause(ctx), errNoProgress):
		return fmt.Errorf("gave up after %s: %w; 'switchyard status' may say more", f.timeout, err)
	case failure.Retryable() && errors.Is(context.Cause(ctx), errNoProgress):
		if problems := f.problems(); len(problems) > 0 {
			return fmt.Errorf("gave up after %s: %w; 'switchyard status' says: %s", f.timeout, err, strings.Join(problems, " | "))
		}
		return fmt.Errorf("gave up after %s: %w; check that a cluster runs at %s, and its 'switchyard status'", f.timeout, err, strings.Join(f.endpoints, ","))
	case failure.Retryable() && ctx.Err() != nil:
		return errInterrupted
	case failure.Code == api.Error_UNAUTHENTICATED:
		return fmt.Errorf("%w; see --ca and --access-token-file, and 'switchyard access create --help'", err)
	case failure.Code == api.Error_NO_SUCH_LOG:
		return fmt.Errorf("%w; see 'switchyard log list'", err)
	}
	return err
}
