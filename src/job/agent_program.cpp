// The agent's executable, as data. So it is always there, and always of the library's own version.
#include "job/agent_launch.hpp"

asm(".pushsection .rodata\n"
    ".hidden relay_agent_begin, relay_agent_end\n"
    ".globl relay_agent_begin, relay_agent_end\n"
    "relay_agent_begin: .incbin \"" RELAY_AGENT_FILE
    "\"\n"
    "relay_agent_end:\n"
    ".popsection");

extern "C" const std::byte relay_agent_begin[], relay_agent_end[];

std::span<const std::byte> relay::agent_program() {
  return {relay_agent_begin, relay_agent_end};
}
