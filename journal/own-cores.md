# Cores of their own, in the benchmarks

- **Question.** On one machine, nine nodes and ten load processes wait for each other's cores, which they would not on separate ones. How much of the headline's latency is that?
- **Answer.** Up to a quarter. Of 32 cores, `-own-cores` gives the sequencer's node four, each other node two, and the loads the rest to share. Runs before [the thirty kills](runs/thirty-kills.md) gave a node 1.75. That is no gain of Switchyard's, so every build that is compared gets the same.
- **Status.** It stands. To measure 0.2.1 so, copy `test/benchmarks` into its tree.

A review by a model switched this on and off within a run of 0.2.1. The p50 was 7.5 to 11.2 ms with it, and 11.3 to 15.2 without. On a noisier host it was 8.7 to 19.8, and 13 to 21.

The review dealt the cores once. Here the sequencer's share follows the sequencer within some tens of milliseconds, or a swap would be measured on a node with two cores. When the sequencer is made to fail, its standby gets that share at once.
