# A config file's setting means something other than what was typed

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** `zone: 010` and `zone: 08` both became the zone `8`, so two racks counted as one. `1.10` became `1.1`, and `no` became `false`. `dir: [/x/a, /x/b]` started a node in a new directory `/x/a,/x/b`, on neither disk.
  `dir: ~/data` made a directory named `~`, and settings after a `---` line were dropped. None of these gave a warning.
- **Cause.** The file was decoded to YAML's types and printed again, and any list or map was joined with commas, whatever the flag took.
- **Fix.** [The reader](../../cli/configfile.go) walks the syntax tree and passes each scalar on as typed. A list or a map is taken only by a flag of that kind. Whatever is left with two readings is refused with its name and line:
  a leading `~`, an integer with a leading zero, `null`, a value that YAML takes for a tag or a comment, and a second document. The first two are refused in the environment too.
- **Tests.** `TestASettingMeansWhatWasTyped` and `TestASettingThatWouldMeanSomethingElseIsRefusedWithItsNameAndLine`, in `cli`.
- **Cost.** A node whose name or zone was misread gets the typed one at its upgrade. The changelog says how to keep the old one.
- **Attack.** A tester found amounts that were misread, in flags as well as files. `1,5GiB` was 15 GiB, because the library drops commas. A negative `--archive-delete-after` was taken, and so gave no notice before deleting.
  A zero for `--archive-delete-after`, `--scrub-every`, `db --history` and seven others meant the default. All are refused now. `TestAnAmountThatWouldBeTakenForAnotherIsRefused`, in `cli`.
- **Attack.** `metadata: a:2379, b:2379` used only the first member of etcd, since the second's name began with a space. So did a second endpoint with a trailing slash or no port, and a client's `--endpoints`. Nothing showed until the first was down.
  A file, the environment and `client.Dial` now drop such spaces, and a node refuses a malformed address. `TestAListMayHaveSpacesAroundItsCommas` in `cli`, and `TestAMalformedEndpointAmongGoodOnesIsRefused` and `TestEndpointsMayHaveSpacesAfterTheirCommas` in `test/e2e`.
