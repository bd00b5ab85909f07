# A policy that is set while a restored log is read-only goes back, and retention trims

Found by a tester of the tools, a loss. **Fixed.**

- **How it showed.** An operator raised a recovering log's retention from 30 s to a week, and confirmed the log. The late machines returned, the log went on with 30 s, and all 102 entries were trimmed.
- **Cause.** A round that finds a later segment takes the policy from that and from the manifests, which do not record a recovering log. The confirmation stood.
- **Fix.** Until the log has gone on, a new policy and the deletion of a cursor are refused, and while it is recovering so is a move. A round that changes the policy pauses trimming again.
  And confirming a disabled log only enables it, since its policy cannot yet be put right.
- **Tests.** `TestNoSettingOfARecoveringLogIsChangedOrConfirmedBeforeItIsKnown`, in `internal/recovery`.
- **Attack.** A reviewer found that the retry of one `log confirm` counted as the second, and the old policy trimmed the log. The call is now [made once](change-made-twice.md),
  and a log that has been enabled takes no second confirmation until it has gone on: `TestAConfirmationThatIsRepeatedOnlyEnablesTheLog`.
- **Cost.** Those changes wait for the log. One that was disabled needs `log confirm` a second time before it is trimmed.
