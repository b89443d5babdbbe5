# The simulator of committed state. Its models define Job and ConveyorBase, so the linker takes
# neither from the library, nor anything below them. A member that they lack is a duplicate symbol.
file(GLOB state_sim_sources CONFIGURE_DEPENDS *.cpp)
add_executable(relay-state-sim ${state_sim_sources} ${PROJECT_SOURCE_DIR}/tools/chaos/client/phases.cpp)
target_link_libraries(relay-state-sim PRIVATE chaos_checker relay_internals)
target_link_options(relay-state-sim PRIVATE
                    LINKER:--wrap=write,--wrap=fsync,--wrap=_ZNSt13random_device9_M_getvalEv)
