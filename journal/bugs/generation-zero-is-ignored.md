# A batch of generation 0 and fence 0 lands in a later generation

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** `append --fence 0 --generation 0` landed after `reset-fence`, while the same over HTTP was `FENCED`.
- **Cause.** Go and Python could not tell generation 0 from none. No leader was affected, since a term's fence is never 0.
- **Fix.** Python's default is `None`. Go has the writer's option `InGeneration`, which `append --generation` uses.
- **Tests.** `TestAppendKeepsToGenerationZero` in `test/e2e`, and `test_generation_zero_is_a_generation`.
- **Cost.** None.
