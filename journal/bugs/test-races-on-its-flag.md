# A test of resumed reads races on its own flag

Found by the race detector, a mistake in a test. **Fixed.**

- **How it showed.** `TestAResumedReadDoesNotGoOnInTheNextLogOfThatName` failed once, on four cores.
- **Cause.** The test set a plain `bool` that the client's receiving goroutine read and cleared.
- **Fix.** The flag is atomic. The test's steps and assertions are the same.
