# The leader example issues invoice 1 again after a trim

Found by a model reading the examples, a wrong answer. **Fixed.**

- **How it showed.** Once every invoice was trimmed, the next leader began again at 1.
- **Cause.** It reads from the trim point, and took a ledger without invoices for a new one.
- **Fix.** It refuses to lead unless it has read an invoice, or the log from position 0.
- **Tests.** `TestALeaderDoesNotStartFromOneOnceEveryInvoiceIsTrimmed`.
