# A valid layout makes an idle log roll for ever

CORE12, a hang. **Fixed.**

- **How it showed.** A log on `striped`, with 12 stripes and segments of 4 KiB, rolled 137 times in a simulated second, with no append.
  That would go on until the metadata store had as many segments as it takes, after which no log could be created.
- **Cause.** The description in a segment's first batch counts towards its size, and was larger than that size by itself.
- **Fix.** A segment is never full below twice the size of its description and its checkpoint together. The checkpoint alone already raised the limit in that way.
- **Tests.** `TestALogThatNobodyAppendsToStopsRolling`, in `test/sim`.
- **Cost.** The very smallest segments may be a few kilobytes larger than their layout asks.
