# `--encrypt-to` writes in clear, or drops a key

Found by a model testing the operator's tools, a wrong answer. **Fixed.**

- **How it showed.** With `--encrypt-to "$(age-keygen -y key.txt)"`, a missing file gave a backup that was not encrypted, and a file with two keys gave one that only the first could open. Both runs succeeded.
- **Cause.** The flag was read as one line of CSV.
- **Fix.** Keys are split at commas and white space, and a value with no key is refused.
- **Tests.** `TestABackupIsEncryptedToEveryKeyThatWasGivenOrNotMade`, in `test/e2e`.
- **Cost.** A command that had lost a key in this way is now refused at its old URL.
