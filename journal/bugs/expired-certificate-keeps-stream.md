# A client certificate's expiry does not end a database's stream

A4.6, access. **Fixed.**

- **How it showed.** It was a known limit: a watch that was opened with a client certificate went on after that had expired.
- **Cause.** The date was checked only as a call began. A token's caller has a context that ends when it lapses, and a certificate's had none.
- **Fix.** It has one too, so its streams are cut off as a token's are.
- **Tests.** `TestACertificatesExpiryEndsTheCallsThatAreOpen`, in `internal/serve/auth`.
- **Cost.** A caller whose certificate was renewed while it stayed connected loses its streams when the old one expires, and must connect again.
