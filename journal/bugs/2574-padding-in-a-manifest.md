# Bug 2574: padding in a manifest made equal states differ

**Found by** the tests under ThreadSanitizer, before any release had it.

**How it showed.** With Clang, `state.chain.Chains` and `state.halves.SeesTheStart` ended with "its State differs from that of rank 0". GCC's builds happened to pass.

**Cause.** Processes compare their manifests byte for byte. The new `Call` has seven bytes of padding, and a struct that can be copied as bytes is encoded whole, whatever its `fields()` says.

**Fix.** The manifest encodes the two members by themselves. The other plain structs in it are asserted to have no padding.

**Tests.** Those two, in the stages that are built with Clang.
