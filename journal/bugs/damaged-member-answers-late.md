# A damaged etcd member takes requests while the others are down, and answers them when they return

Found from a tester's lead, a wrong answer. **Fixed.**

- **How it showed.** Two nodes of three were killed, and the third's database rotted. Its member then took linearizable reads, which wait for a majority. No wrong answer was seen, but nothing would have kept it from giving one.
- **Cause.** [A damaged member](damaged-member-answers.md) answered whenever no sound voter was seen to be up. It looks once a second, and Raft may have its majority back before that.
- **Fix.** It also needs most of the voters to be damaged. Otherwise every majority has a sound member, which can answer.
- **Tests.** `TestADamagedMemberTakesNoRequestWhileTheOthersAreDown`, in `test/e2e`.
- **Cost.** None: it could answer nothing alone.
