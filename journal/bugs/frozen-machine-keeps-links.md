# The replacement of a hung node does not join

Found by a model testing the core, a stall. **Fixed.**

- **How it showed.** A node hung, and was started at another address. After two minutes the new machine still served nothing.
- **Cause.** The peers stayed connected to the old address, where the kernel still answered. The new machine's frames kept them from finding the peer silent.
- **Fix.** The mesh ends a peer's connections when its address changes.
- **Test.** `TestFramesGoToAPeersNewAddressThoughTheOldStaysConnected`, in `internal/transport/mesh`.
