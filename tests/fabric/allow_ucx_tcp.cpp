// Relay lets a process use UCX's unsafe TCP transport only if this is linked into it, or preloaded.
extern "C" void relay_tests_allow_ucx_tcp() {}
