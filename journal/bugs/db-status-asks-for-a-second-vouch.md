# Just after a vouch, `db status` asks for another

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** `db status`, run at once after `db vouch`, said that the replicas waited, and named a vouch that would give up writes. They all served, and that vouch was refused.
- **Cause.** A survey kept each replica's last word, although a vouch or a correction had since answered it.
- **Fix.** A word that asks for a vouch no longer counts once a correction has ended that wait, or while a chosen replica runs and has not asked again.
- **Test.** `TestASurveyAsksForNoVouchThatHasBeenGiven`.
