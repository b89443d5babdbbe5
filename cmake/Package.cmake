# `cpack` in the build folder makes a Debian package of what `cmake --install` installs.
set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME relay-conveyor)
set(CPACK_PACKAGE_CONTACT "The Relay project" CACHE STRING "The Debian package's maintainer")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "The C++ and C libraries with their headers, the launcher, the benchmark and relay-kmer.")
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# A program that links the static library links libsodium too. One that encrypts loads OpenSSL.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "libsodium-dev, libssl3 | libssl3t64")
set(CPACK_STRIP_FILES ON)
include(CPack)
