# A Python client can append to only 4,000 logs

Found by a model testing the clients, a limit. **Fixed.**

- **How it showed.** A client that had appended once to each of 4,000 logs failed with `Invalid` at the next, however long it waited. Separately, an asyncio client that was used in a second `asyncio.run` timed out with no hint of why.
- **Cause.** Each log's shared writer kept its stream for ever. And a client's tasks end with their event loop.
- **Fix.** A writer closes its stream after ten idle seconds, as in Rust. A call from another event loop raises `Invalid`, and says why.
- **Tests.** `test_an_idle_writer_gives_its_stream_back` and `test_a_client_says_that_it_belongs_to_another_event_loop`.
- **Cost.** The first append after ten idle seconds opens a stream. The limit still holds for the logs that were written within ten seconds.
