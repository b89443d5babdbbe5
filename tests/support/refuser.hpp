// A library that has the system refuse this process a chosen descriptor, thread or allocation.
// Link it or preload it, but not beside a sanitizer.
#pragma once

extern "C" {

/// `kind` is "descriptor", "thread" or "allocation". It refuses the nth from now on, counted from
/// 1, and if `lasts` all that follow and are no smaller. Zero refuses nothing more.
void refuse(const char* kind, long nth, bool lasts);
bool has_refused();
}
